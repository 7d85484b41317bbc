package bundle

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Subtree is one kept subtree, with the hash of its encoded value.
type Subtree struct {
	reduce.Block
	Hash contract.Hash
}

// scanSubtrees calls read with each value in subtrees.bin. It must read it all.
func (e *Export) scanSubtrees(read func(index int, block reduce.Block, value *io.LimitedReader) error) error {
	return e.archive.use(subtreesPart, math.MaxUint64, func(part io.Reader, partSize uint64) error {
		body := bufio.NewReader(part)
		for i, block := range e.Seal.LeastLevel.Kept(e.Contract) {
			var size uint64
			if err := binary.Read(body, binary.BigEndian, &size); err != nil {
				return fmt.Errorf("%v: %w", block, err)
			}
			if size > min(partSize, uint64(reduce.MaxEncodedBytes(e.Contract, block))) {
				return fmt.Errorf("%v: a value cannot have %d bytes", block, size)
			}
			if err := read(i, block, &io.LimitedReader{R: body, N: int64(size)}); err != nil {
				return fmt.Errorf("%v: %w", block, err)
			}
		}
		switch _, err := body.ReadByte(); {
		case err == nil:
			return errors.New("bytes follow the last subtree")
		case !errors.Is(err, io.EOF):
			return err
		}
		return nil
	})
}

// hashSubtrees comes before any decoding, so that an altered part costs no memory.
func (e *Export) hashSubtrees() error {
	var hashes []contract.Hash
	err := e.scanSubtrees(func(_ int, block reduce.Block, value *io.LimitedReader) error {
		hasher := sha256.New()
		_, err := io.CopyN(hasher, value, value.N)
		hash := contract.Hash(hasher.Sum(nil))
		hashes, e.Subtrees = append(hashes, hash), append(e.Subtrees, Subtree{block, hash})
		return err
	})
	if err == nil && SubtreesHash(hashes) != e.Seal.Subtrees {
		return refuse(subtreesPart, "was altered: its values are not those that were sealed")
	}
	return err
}

// EachSubtree calls visit with each kept subtree's encoded value, in order.
// The bytes are valid only during the call.
func (e *Export) EachSubtree(visit func(index int, encoded []byte) error) error {
	var encoded []byte
	return e.scanSubtrees(func(i int, _ reduce.Block, value *io.LimitedReader) error {
		encoded = slices.Grow(encoded[:0], int(value.N))[:value.N]
		if _, err := io.ReadFull(value, encoded); err != nil {
			return err
		}
		if contract.HashOf(encoded) != e.Subtrees[i].Hash {
			return errors.New("the file changed after it was opened")
		}
		return visit(i, encoded)
	})
}

func (e *Export) foldSubtrees() error {
	folder := reduce.NewFolder(e.Contract, 0)
	err := e.EachSubtree(func(i int, encoded []byte) error { return folder.AddEncoded(e.Subtrees[i].Block, encoded) })
	if err != nil {
		return err
	}
	if e.Root, err = folder.Root(); err != nil {
		return refuse(subtreesPart, "does not fold to any result: %w", err)
	}
	if got := reduce.ResultHash(e.Contract, e.Root); got != e.Seal.Result {
		return refuse(subtreesPart, "folds to the result %.12s…, but %s says %.12s…", got, sealPart, e.Seal.Result)
	}
	return nil
}

// SubtreesAt returns the subtrees that the export would have at a least level no lower than its own.
func (e *Export) SubtreesAt(least reduce.LeastLevel) (subtrees []Subtree, err error) {
	kept := least.Kept(e.Contract)
	if len(kept) >= len(e.Subtrees) {
		return e.Subtrees, nil
	}
	folder := reduce.NewFolder(e.Contract, 0)
	err = e.EachSubtree(func(i int, encoded []byte) error {
		block := kept[len(subtrees)]
		if err := folder.AddEncoded(e.Subtrees[i].Block, encoded); err != nil || folder.Next() < block.End() {
			return err
		}
		value, err := folder.Encode()
		subtrees = append(subtrees, Subtree{block, contract.HashOf(value)})
		folder.Reset(block.End())
		return err
	})
	return subtrees, err
}
