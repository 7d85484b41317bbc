package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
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

// A valueSource reads values wherever they are kept.
type valueSource struct {
	store   replica.Reader
	objects Objects
}

// An objectError is a failure to read a piece's object, or to put a new one. Unlike others, it says nothing of this coordinator's store.
type objectError struct {
	piece ledger.Piece
	err   error
}

func (e objectError) Error() string { return e.err.Error() }
func (e objectError) Unwrap() error { return e.err }

// visit passes a piece's value to use, which must not keep it. An object is checked against its
// own hash, and was checked against the vote's when it came. Any other is checked against the vote's now.
func (s valueSource) visit(piece ledger.Piece, use func(encoded []byte) error) error {
	if piece.Object != nil {
		packed, err := s.objects.Get(nameOf(piece.Object))
		if err != nil {
			return objectError{piece, fmt.Errorf("reading the value of %v: %w", piece.Span, err)}
		}
		return wire.Unpack(packed, math.MaxInt, use)
	}
	encoded, err := ReadValue(s.store, piece.Key)
	if err != nil {
		return err
	}
	return cmp.Or(checkValue(piece, encoded), use(encoded))
}

// checkValue checks the hash where the ledger has one, so that only what was voted for is sealed.
func checkValue(piece ledger.Piece, encoded []byte) error {
	if piece.Hash != (contract.Hash{}) && contract.HashOf(encoded) != piece.Hash {
		return fmt.Errorf("the stored value of %v does not have hash %s", piece.Span, piece.Hash)
	}
	return nil
}

// addPiece reads a piece's value into a folder, and returns its hash.
func addPiece(folder *reduce.Folder, source valueSource, piece ledger.Piece) (hash contract.Hash, err error) {
	err = source.visit(piece, func(encoded []byte) error {
		hash = contract.HashOf(encoded)
		return folder.AddEncoded(piece.Span, encoded)
	})
	return hash, err
}

func foldPieces(c *contract.Contract, source valueSource, pieces []ledger.Piece) (*reduce.Value, error) {
	folder := reduce.NewFolder(c, pieces[0].Span.Start)
	end := pieces[len(pieces)-1].Span.End()
	for len(pieces) > 0 {
		added, err := addNeighbours(folder, source.store, pieces, end)
		if err == nil && added == 0 {
			piece := pieces[0]
			added, err = 1, source.visit(piece, func(encoded []byte) error { return folder.AddEncoded(piece.Span, encoded) })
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
		if added == len(pieces) || pieces[added].Object != nil || !bytes.HasPrefix(key, pieces[added].Key) {
			return nil // outvoted
		}
		if len(value) == ledger.PartBytes {
			return errSeveralParts
		}
		piece := pieces[added]
		added++
		return cmp.Or(checkValue(piece, value), folder.AddEncoded(piece.Span, value))
	})
	if errors.Is(err, errSeveralParts) {
		err = nil
	}
	return added, err
}

var errSeveralParts = errors.New("the value has several parts")
