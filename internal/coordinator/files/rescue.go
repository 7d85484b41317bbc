package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Rescuer is for a pool with a bucket that runs on earlier copies of its disks. A later state may have trimmed
// packs that this one needs, so it takes back what is left of them: all but the files of jobs which that state deleted.
type Rescuer struct {
	site RescueSite
	// left has the chunks that were found in each successor, which is so read only once unless it is of use.
	left map[finding][]contract.Hash
	// named has the chunks of some indexes, or nil for one that cannot be read just now.
	named map[contract.Hash]map[contract.Hash]bool
}

type finding struct {
	pack uint64
	in   objects.Name
}

// A RescueSite is a pool at work, or a restore that tries what the pool will do.
type RescueSite interface {
	UsesOf(objects.Name) []ledger.PackUse
	Get(context.Context, objects.Name) ([]byte, error)
	ReadBlob(context.Context, contract.Hash) ([]byte, error)
	// Put stores an object, and carries out the command that names it.
	Put(ctx context.Context, data []byte, naming func(*schema.Object) *schema.Command) error
}

// RescuerAt returns one that is not safe for concurrent use.
func RescuerAt(site RescueSite) *Rescuer {
	return &Rescuer{site, map[finding][]contract.Hash{}, map[contract.Hash]map[contract.Hash]bool{}}
}

// RescueFrom takes the successors of lost objects. If it has moved something, more indexes may be read in another call.
func (r *Rescuer) RescueFrom(ctx context.Context, all map[objects.Name][]objects.Name) (movedAny bool, failed error) {
	defer clear(r.named)
	for former, successors := range all {
		for _, successor := range successors {
			for _, use := range r.site.UsesOf(former) {
				moved, err := r.rescue(ctx, use, successor)
				movedAny, failed = movedAny || moved, cmp.Or(failed, err)
			}
		}
	}
	return movedAny, failed
}

func (r *Rescuer) rescue(ctx context.Context, use ledger.PackUse, successor objects.Name) (moved bool, err error) {
	if left, known := r.left[finding{use.Pack, successor}]; known {
		if _, mends := r.mendedBy(ctx, use, left); !mends {
			return false, nil
		}
	}
	data, err := r.site.Get(ctx, successor)
	if errors.Is(err, objects.ErrNotFound) { // it has been trimmed in turn
		return false, nil
	} else if err != nil {
		return false, err
	}
	found, left := sift(use.Places, data)
	r.left[finding{use.Pack, successor}] = left
	jobs, mends := r.mendedBy(ctx, use, left)
	if !mends {
		return false, nil
	}
	err = r.site.Put(ctx, found.data, func(stored *schema.Object) *schema.Command {
		return &schema.Command{Op: &schema.Command_Rescue{Rescue: &schema.Rescue{Pack: use.Pack, Found: &schema.Pack{Object: stored, Table: found.table}, Jobs: jobs}}}
	})
	return err == nil, err
}

// sift finds a pack's chunks in a trimmed one, which has some of them in their order.
func sift(places []ledger.Place, trimmed []byte) (found *Pack, hashes []contract.Hash) {
	found = NewPack(contract.Hash{}, len(trimmed))
	for _, place := range places {
		if size := int(place.Size()); size <= len(trimmed) && contract.HashOf(trimmed[:size]) == place.Hash() {
			_ = found.ReadChunk(bytes.NewReader(trimmed), size) // the bytes are all there
			trimmed, hashes = trimmed[size:], append(hashes, place.Hash())
		}
	}
	return found, hashes
}

// mendedBy returns the jobs that are known to need only some of a pack's chunks, and whether there is such a job or blob.
func (r *Rescuer) mendedBy(ctx context.Context, use ledger.PackUse, left []contract.Hash) (jobs []uint64, mends bool) {
	isGone := func(chunk contract.Hash) bool { return !slices.Contains(left, chunk) }
	wanting := map[contract.Hash]bool{}
	for hash, input := range use.Inputs {
		named := r.chunksOf(ctx, input)
		wanting[hash] = named == nil || slices.ContainsFunc(use.Places, func(p ledger.Place) bool { return named[p.Hash()] && isGone(p.Hash()) })
	}
	for id, indexes := range use.Jobs {
		if !slices.ContainsFunc(indexes, func(hash contract.Hash) bool { return wanting[hash] }) {
			jobs = append(jobs, id)
		}
	}
	isWhole := func(chunks []contract.Hash) bool { return !slices.ContainsFunc(chunks, isGone) }
	return jobs, len(left) > 0 && (len(jobs) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(use.Blobs)), isWhole))
}

func (r *Rescuer) chunksOf(ctx context.Context, input contract.Input) map[contract.Hash]bool {
	const mostIndexes = 16
	if _, tried := r.named[input.Hash]; !tried {
		if len(r.named) == mostIndexes {
			clear(r.named)
		}
		r.named[input.Hash], _ = chunksOf(ctx, r.site, input) // a deleted job's index has gone too
	}
	return r.named[input.Hash]
}
