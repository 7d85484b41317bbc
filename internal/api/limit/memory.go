package limit

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns has a semaphore for each analyst.
type Turns struct{ byAnalyst sync.Map }

// Of returns an analyst's semaphore. The size counts only the first time.
func (t *Turns) Of(analyst string, size int64) *semaphore.Weighted {
	own, _ := t.byAnalyst.LoadOrStore(analyst, semaphore.NewWeighted(size))
	return own.(*semaphore.Weighted)
}

// A request that reads a job's outputs holds them in memory until it has been answered: about
// three times their encoded size, at its peak. So requests for large ones wait for their turns.
const (
	// readingBytes bounds the encoded size of all that is being read. One analyst may take half.
	readingBytes = 512 << 20
	// Outputs of under SmallBytes never wait behind large ones.
	SmallBytes = 1 << 20
	// Those of up to modestBytes do not either: while the room is full, they have asideBytes to themselves.
	modestBytes, asideBytes = 16 << 20, 64 << 20
)

// Memory shares out the room for outputs that are being read.
type Memory struct {
	all, aside *semaphore.Weighted
	analysts   Turns
}

// NewMemory returns one that is all free.
func NewMemory() *Memory {
	return &Memory{all: semaphore.NewWeighted(readingBytes), aside: semaphore.NewWeighted(asideBytes)}
}

// Enter waits until there is room for outputs of some size.
func (r *Memory) Enter(ctx context.Context, analyst string, bytes int64) (leave func(), err error) {
	bytes = min(bytes, readingBytes/2)
	own := r.analysts.Of(analyst, readingBytes/2)
	if err := own.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	room := r.all
	if !room.TryAcquire(bytes) {
		if bytes <= modestBytes {
			room = r.aside
		}
		if err := room.Acquire(ctx, bytes); err != nil {
			own.Release(bytes)
			return nil, err
		}
	}
	return func() { room.Release(bytes); own.Release(bytes) }, nil
}
