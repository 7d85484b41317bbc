package objects

import (
	"context"
	"errors"
	"iter"
	"sync"
)

// A batch is the objects that are read at once. One that is larger than batchBytes is read alone.
const (
	batchObjects = 16
	// batchBytes is small, since a backup's client hears nothing while a batch crosses a slow link.
	batchBytes = slowestBytes
)

// A getResult is what [Store.Get] has returned.
type getResult struct {
	data []byte
	err  error
}

// getEach gets the objects in order. It asks for small ones in batches, since a pool has thousands, and
// each costs a round trip to a bucket. No read is under way while the caller has its turn.
func (s *Store) getEach(ctx context.Context, names []Name) iter.Seq2[Name, getResult] {
	return func(yield func(Name, getResult) bool) {
		for rest := names; len(rest) > 0; {
			batch := firstBatch(rest)
			rest = rest[len(batch):]
			results := make([]getResult, len(batch))
			var reads sync.WaitGroup
			for i, name := range batch {
				reads.Go(func() { results[i].data, results[i].err = s.Get(ctx, name) })
			}
			reads.Wait()
			for i, read := range results {
				// A slow link, or a server that limits its callers, may fail only what comes at once.
				if len(batch) > 1 && read.err != nil && !errors.Is(read.err, ErrNotFound) {
					read.data, read.err = s.Get(ctx, batch[i])
				}
				if !yield(batch[i], read) {
					return
				}
			}
		}
	}
}

func firstBatch(names []Name) []Name {
	count, bytes := 1, names[0].Size
	for count < min(len(names), batchObjects) && bytes+names[count].Size <= batchBytes {
		count, bytes = count+1, bytes+names[count].Size
	}
	return names[:count]
}
