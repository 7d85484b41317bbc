package coordinator

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/reduce"
)

// ReadValue returns the value that key names, joined from its parts.
func ReadValue(store replica.Reader, key []byte) ([]byte, error) {
	var value []byte
	for number := uint32(0); ; number++ {
		part, err := store.Get(pool.PartKey(key, number))
		if err != nil {
			return nil, fmt.Errorf("reading value %x: %w", key, err)
		}
		if number == 0 {
			value = part
		} else {
			value = append(value, part...)
		}
		if len(part) < pool.PartBytes {
			return value, nil
		}
	}
}

// addPiece reads a piece's value into a folder, and returns its hash. It checks
// the hash where the ledger has one, so that only what was voted for is sealed.
func addPiece(folder *reduce.Folder, store replica.Reader, piece pool.Piece) (contract.Hash, error) {
	encoded, err := ReadValue(store, piece.Key)
	if err != nil {
		return contract.Hash{}, err
	}
	hash := contract.HashOf(encoded)
	if piece.Hash != (contract.Hash{}) && hash != piece.Hash {
		return hash, fmt.Errorf("the stored value of %v has hash %s, not %s", piece.Span, hash, piece.Hash)
	}
	return hash, folder.AddEncoded(piece.Span, encoded)
}

func foldPieces(c *contract.Contract, store replica.Reader, pieces []pool.Piece) (*reduce.Value, error) {
	folder := reduce.NewFolder(c, pieces[0].Span.Start)
	for _, piece := range pieces {
		if _, err := addPiece(folder, store, piece); err != nil {
			return nil, err
		}
	}
	return folder.Value()
}
