package files

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// trimsAtOnce is how many packs share one reading of an index.
const trimsAtOnce = 256

// Trim takes the chunks that nothing needs out of the loose packs, but for those of analysts who are busy.
// What fails stays loose for the next call. It returns the first error.
func (s Store) Trim(ctx context.Context, busy func(analyst string) bool) error {
	var loose []uint64
	failed := s.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		loose = slices.Clone(l.Pool().LoosePacks)
		return nil
	})
	for batch := range slices.Chunk(loose, trimsAtOnce) {
		uses := slices.DeleteFunc(s.usesOf(batch), func(use ledger.PackUse) bool { return busy(use.Analyst) })
		needed, err := s.neededChunks(ctx, uses)
		failed = cmp.Or(failed, err)
		for _, use := range uses {
			if chunks, known := needed[use.Pack]; known && !busy(use.Analyst) {
				failed = cmp.Or(failed, s.trim(ctx, use, chunks))
			}
		}
	}
	return failed
}

// usesOf takes the coordinator's lock anew for each pack, since each takes a look at all jobs.
func (s Store) usesOf(packs []uint64) (uses []ledger.PackUse) {
	for _, id := range packs {
		_ = s.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
			if use, loose := l.UseOf(id); loose && !s.IsLost(use.Places[0].Object()) {
				uses = append(uses, use)
			}
			return nil
		})
	}
	return uses
}

// neededChunks leaves out each pack whose users have an index that cannot be read.
func (s Store) neededChunks(ctx context.Context, uses []ledger.PackUse) (needed map[uint64]map[contract.Hash]bool, failed error) {
	needed = map[uint64]map[contract.Hash]bool{}
	all := map[contract.Hash]contract.Input{}
	for _, use := range uses {
		needed[use.Pack] = maps.Clone(use.InBlobs)
		maps.Copy(all, use.Inputs)
	}
	for hash, input := range all {
		named, err := chunksOf(ctx, runningPool{s}, input)
		failed = cmp.Or(failed, err)
		for _, use := range uses {
			if _, needs := use.Inputs[hash]; !needs || needed[use.Pack] == nil {
				continue
			} else if err != nil {
				delete(needed, use.Pack)
			}
			for _, place := range use.Places {
				if named[place.Hash()] {
					needed[use.Pack][place.Hash()] = true
				}
			}
		}
	}
	return needed, failed
}

func chunksOf(ctx context.Context, site RescueSite, input contract.Input) (map[contract.Hash]bool, error) {
	indexes, err := inputs.LoadIndexes([]contract.Input{input}, func(contract.Input) ([]byte, error) { return site.ReadBlob(ctx, input.Hash) })
	if err != nil {
		return nil, err
	}
	named := map[contract.Hash]bool{}
	for _, chunk := range indexes[0].Chunks {
		named[chunk.Hash] = true
	}
	return named, nil
}

func trimCommand(use ledger.PackUse, kept *schema.Pack) *schema.Command {
	return &schema.Command{Op: &schema.Command_Trim{Trim: &schema.Trim{Pack: use.Pack, Use: use.Digest(), Kept: kept}}}
}

func (s Store) trim(ctx context.Context, use ledger.PackUse, needed map[contract.Hash]bool) error {
	kept := slices.DeleteFunc(slices.Clone(use.Places), func(place ledger.Place) bool { return !needed[place.Hash()] })
	if len(kept) == len(use.Places) || len(kept) == 0 { // nothing lists the latter, so the sweeps take it
		_, err := s.Node.Do(ctx, trimCommand(use, nil))
		return err
	}
	name := objects.Name(ledger.NameOf(kept[0].Object()))
	old, err := s.Node.Objects().Get(ctx, name)
	if err != nil {
		return err
	}
	pack := NewPack(contract.Hash{}, len(old))
	for _, place := range kept {
		_ = pack.ReadChunk(bytes.NewReader(old[place.Offset():]), int(place.Size())) // the bytes are all there
	}
	_, err = s.Node.ReplaceObject(ctx, name, pack.data, func(stored *schema.Object) *schema.Command {
		return trimCommand(use, &schema.Pack{Object: stored, Table: pack.table})
	})
	return err
}
