package sandbox

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// batchTime is long enough to hide the quarter of a millisecond that asking a cell can take.
	batchTime = 4 * time.Millisecond
	// A batch also ends with so many shards, or so many bytes of outputs and logs.
	maxBatchShards, maxBatchBytes = 512, 1 << 20
	// maxBatches bounds the results that nobody comes for, since their lease was cancelled.
	maxBatches = 64
)

// A lookahead has a cell run short shards in batches, and hands out their results one by one.
// It keeps only successes. Any other end is left for the shard's own caller to find.
type lookahead struct {
	// run computes the shard, and as many of the next count-1 as succeed quickly.
	// An error is the first's, and comes with one result.
	run func(ctx context.Context, shard, count uint64, opts RunOptions) ([]Result, error)

	mu      sync.Mutex
	size    uint64 // of the next batch, by the pace of the last
	batches []*batch
}

type batch struct {
	start, end uint64
	done       chan struct{}
	results    map[uint64]Result // that are not yet taken
}

func (l *lookahead) result(ctx context.Context, shard uint64, opts RunOptions) (Result, error) {
	l.mu.Lock()
	theirs, ours := l.find(shard), (*batch)(nil)
	switch {
	case theirs == nil:
		ours = l.begin(shard, max(opts.WantedUpTo, shard+1))
	case theirs.results == nil: // rather than wait idle, do what callers will soon want
		next := shard
		for b := theirs; b != nil; b = l.find(next) {
			next = b.end
		}
		if l.size > 1 && next < opts.WantedUpTo {
			ours = l.begin(next, opts.WantedUpTo)
		}
	}
	l.mu.Unlock()

	if theirs == nil {
		return l.fill(ctx, ours, opts, true)
	}
	if ours != nil {
		early := opts
		early.Timeout = earlyTimeout(opts.Timeout)
		_, _ = l.fill(ctx, ours, early, false)
	}
	select {
	case <-theirs.done:
	case <-ctx.Done():
		return Result{}, ctx.Err()
	}
	if result, ok := l.take(theirs, shard); ok {
		return result, nil
	}
	return l.fill(ctx, &batch{start: shard, end: shard + 1, done: make(chan struct{})}, opts, true)
}

// earlyTimeout is for a shard that nobody has asked for yet. If it is a long one, it must not hold up the others.
func earlyTimeout(timeout time.Duration) time.Duration {
	if timeout > 0 {
		return min(timeout, watchPeriod)
	}
	return watchPeriod
}

// find and begin need the lock held.
func (l *lookahead) find(shard uint64) *batch {
	for _, b := range l.batches {
		if b.start <= shard && shard < b.end {
			return b
		}
	}
	return nil
}

func (l *lookahead) begin(start, end uint64) *batch {
	b := &batch{start: start, end: min(end, start+max(l.size, 1)), done: make(chan struct{})}
	for _, other := range l.batches {
		if other.start > start {
			b.end = min(b.end, other.start)
		}
	}
	if l.size > 1 {
		l.batches = append(l.batches[max(len(l.batches)-maxBatches+1, 0):], b)
	}
	return b
}

// fill runs a batch. If the caller wants its first shard, that is returned and not kept.
func (l *lookahead) fill(ctx context.Context, b *batch, opts RunOptions, wantsFirst bool) (first Result, err error) {
	began := time.Now()
	results, err := l.run(ctx, b.start, b.end-b.start, opts)
	took := time.Since(began)

	l.mu.Lock()
	defer l.mu.Unlock()
	defer close(b.done)
	if b.results, first = map[uint64]Result{}, results[0]; err != nil {
		results = nil
	}
	l.size = min(uint64(len(results))*uint64(batchTime)/uint64(took+1), maxBatchShards)
	b.end = b.start + uint64(len(results))
	for i, result := range results {
		if i > 0 || !wantsFirst {
			b.results[b.start+uint64(i)] = result
		}
	}
	l.dropIfEmpty(b)
	return first, err
}

func (l *lookahead) take(b *batch, shard uint64) (Result, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	result, ok := b.results[shard]
	delete(b.results, shard)
	l.dropIfEmpty(b)
	return result, ok
}

func (l *lookahead) dropIfEmpty(b *batch) {
	if len(b.results) == 0 {
		l.batches = slices.DeleteFunc(l.batches, func(other *batch) bool { return other == b })
	}
}
