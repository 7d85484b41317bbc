package coordinator

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/reduce"
)

// ReadValue returns the value that key names, joined from its parts.
func ReadValue(store replica.Reader, key []byte) ([]byte, error) {
	var value []byte
	for number := uint32(0); ; number++ {
		part, err := store.Get(ledger.PartKey(key, number))
		if err != nil {
			return nil, fmt.Errorf("reading value %x: %w", key, err)
		}
		if number == 0 {
			value = part
		} else {
			value = append(value, part...)
		}
		if len(part) < ledger.PartBytes {
			return value, nil
		}
	}
}

// addPiece reads a piece's value into a folder, and returns its hash.
func addPiece(folder *reduce.Folder, store replica.Reader, piece ledger.Piece) (contract.Hash, error) {
	encoded, err := ReadValue(store, piece.Key)
	if err != nil {
		return contract.Hash{}, err
	}
	return addValue(folder, piece, encoded)
}

// addValue checks the hash where the ledger has one, so that only what was voted for is sealed.
func addValue(folder *reduce.Folder, piece ledger.Piece, encoded []byte) (contract.Hash, error) {
	hash := contract.HashOf(encoded)
	if piece.Hash != (contract.Hash{}) && hash != piece.Hash {
		return hash, fmt.Errorf("the stored value of %v has hash %s, not %s", piece.Span, hash, piece.Hash)
	}
	return hash, folder.AddEncoded(piece.Span, encoded)
}

func foldPieces(c *contract.Contract, store replica.Reader, pieces []ledger.Piece) (*reduce.Value, error) {
	folder := reduce.NewFolder(c, pieces[0].Span.Start)
	end := pieces[len(pieces)-1].Span.End()
	for len(pieces) > 0 {
		added, err := addNeighbours(folder, store, pieces, end)
		if err == nil && added == 0 {
			added = 1
			_, err = addPiece(folder, store, pieces[0])
		}
		if err != nil {
			return nil, err
		}
		pieces = pieces[added:]
	}
	return folder.Value()
}

// addNeighbours adds the first pieces in one pass over the store, if they lie
// side by side in it. That costs a fraction of looking each one up. It leaves a
// value of several parts, and all after it, to the caller.
func addNeighbours(folder *reduce.Folder, store replica.Reader, pieces []ledger.Piece, end uint64) (added int, err error) {
	prefix := pieces[0].NeighbourPrefix(end)
	if prefix == nil {
		return 0, nil
	}
	err = store.Scan(prefix, func(key, value []byte) error {
		if added == len(pieces) || !bytes.HasPrefix(key, pieces[added].Key) {
			return nil // outvoted
		}
		if len(value) == ledger.PartBytes {
			return errSeveralParts
		}
		added++
		_, err := addValue(folder, pieces[added-1], value)
		return err
	})
	if errors.Is(err, errSeveralParts) {
		err = nil
	}
	return added, err
}

var errSeveralParts = errors.New("the value has several parts")
