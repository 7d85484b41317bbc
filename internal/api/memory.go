package api

import (
	"context"
	"math/bits"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A request that reads a job's outputs holds them in memory until it has been answered: about
// three times their encoded size, at its peak. So requests for large ones wait for their turns.
const (
	// readingBytes bounds the encoded size of all that is being read. One analyst may take half.
	readingBytes = 512 << 20
	// Outputs of under smallBytes never wait behind large ones.
	smallBytes = 1 << 20
)

type readingRoom struct {
	all      *semaphore.Weighted
	analysts sync.Map // of each one's name to a semaphore
}

// enter waits until there is room for outputs of some size.
func (r *readingRoom) enter(ctx context.Context, analyst string, bytes int64) (leave func(), err error) {
	bytes = min(bytes, readingBytes/2)
	stored, _ := r.analysts.LoadOrStore(analyst, semaphore.NewWeighted(readingBytes/2))
	own := stored.(*semaphore.Weighted)
	if err := own.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	if err := r.all.Acquire(ctx, bytes); err != nil {
		own.Release(bytes)
		return nil, err
	}
	return func() { r.all.Release(bytes); own.Release(bytes) }, nil
}

// reserveOutputs keeps room for a job's outputs until the call ends.
func (s *server) reserveOutputs(c *call, job snapshot) (err error) {
	bytes := int64(reduce.MaxEncodedBytes(job.contract, reduce.Block{Level: uint8(bits.Len64(job.contract.Shards - 1))}))
	if bytes < smallBytes || c.release != nil {
		return nil
	}
	defer c.showLife()()
	c.release, err = s.reading.enter(c.Context(), c.account.Name, bytes)
	return err
}
