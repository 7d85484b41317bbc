package uploads

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// findPacks checks the inputs' indexes, which are the caller's own files, and fills in those
// inputs' sizes. It returns the packs that hold their chunks, if the caller has uploaded them all.
func (s *Server) findPacks(c *gate.Call, terms *contract.Contract) ([]uint64, error) {
	if terms.Version() == 1 {
		return nil, nil
	}
	end, err := s.takeTurn(c.Account.Name) // indexes take memory, as uploads do
	if err != nil {
		return nil, err
	}
	defer end()
	defer c.ShowLife()()
	indexes, err := s.readIndexes(c.Context(), terms.Inputs)
	if err != nil {
		return nil, err
	}
	packs := map[uint64]bool{}
	var incomplete []contract.Hash
	for i, input := range terms.Inputs {
		if !input.Kind.HasIndex() {
			continue
		}
		places, missing, err := s.files.FindChunks(c.Account.Name, inputs.HashesOf(indexes[i].Chunks))
		if err != nil {
			return nil, err
		} else if len(missing) > 0 {
			incomplete = append(incomplete, input.Hash)
			continue
		}
		for n, place := range places {
			if packs[place.Pack()] = true; place.Size() != indexes[i].Chunks[n].Size {
				return nil, refuse.Invalid("input %q: its index gives the chunk %v another size than it has", input.Name, place.Hash())
			}
		}
	}
	if len(incomplete) > 0 {
		return nil, missingFiles(incomplete)
	}
	return slices.Sorted(maps.Keys(packs)), nil
}

// readIndexes expects the size of each index in its input, and replaces it with the input's own.
func (s *Server) readIndexes(ctx context.Context, all []contract.Input) ([]*inputs.Index, error) {
	encoded, room := map[string][]byte{}, uint64(inputs.MaxIndexBytes)
	for i, input := range all {
		if !input.Kind.HasIndex() {
			continue
		} else if input.Size > room {
			return nil, refuse.Invalid("input %q takes the job's indexes past their limit of %d MiB", input.Name, inputs.MaxIndexBytes>>20)
		}
		room -= input.Size
		blob, err := s.files.OpenBlob(ctx, input.Hash)
		if err == nil {
			encoded[input.Name], err = io.ReadAll(blob)
		}
		if err != nil {
			return nil, err
		}
		if all[i].Size, err = inputs.IndexedSize(encoded[input.Name]); err != nil {
			return nil, refuse.Invalid("input %q: %v", input.Name, err)
		}
	}
	indexes, err := inputs.LoadIndexes(all, func(input contract.Input) ([]byte, error) { return encoded[input.Name], nil })
	return indexes, refuse.InvalidIf(err)
}

func isGone(err error) bool {
	return errors.Is(err, ledger.ErrFilesGone) || errors.Is(err, replica.ErrNotFound) || errors.Is(err, objects.ErrNotFound)
}

// FindFiles completes a contract and its order from the files that the caller has uploaded.
func (s *Server) FindFiles(c *gate.Call, kernel contract.Hash, terms *contract.Contract, order *schema.Order) (err error) {
	if err := s.sizeFiles(c, kernel, terms); err != nil {
		return err
	}
	if terms.Kernel, err = s.admissions.admitted(c.Context(), c.Account.Name, kernel); err != nil {
		return err
	}
	order.Packs, err = s.findPacks(c, terms)
	return err
}

// sizeFiles fills in the size of each whole input or index, or refuses with the list of files to upload.
func (s *Server) sizeFiles(c *gate.Call, kernel contract.Hash, terms *contract.Contract) error {
	return s.gate.Check(func(l *ledger.Ledger) error {
		var missing []contract.Hash
		sizeOf := func(hash contract.Hash) uint64 {
			blob := s.files.Held(l, c.Account.Name, hash)
			if blob == nil && !slices.Contains(missing, hash) {
				missing = append(missing, hash)
			}
			return blob.GetSize()
		}
		if sizeOf(kernel) > contract.MaxKernelBytes {
			return refuse.Invalid("kernel: it passes the limit of %d MiB", contract.MaxKernelBytes>>20)
		}
		for i, input := range terms.Inputs {
			if input.Kind != contract.Kept {
				terms.Inputs[i].Size = sizeOf(input.Hash)
			}
		}
		if len(missing) == 0 {
			return nil
		}
		return missingFiles(missing)
	})
}

func missingFiles(missing []contract.Hash) error {
	refusal := refuse.With(http.StatusConflict, "upload the job's files first: %d are missing, such as %v", len(missing), missing[0])
	refusal.Missing = missing
	return refusal
}
