package sandbox

import (
	"context"

	"github.com/tidepool-compute/tidepool/inputs"
)

// A shardReader reads inputs for one slot, and stops its shard's clock while a read waits for the network.
type shardReader struct {
	*inputs.Reader
	watched *watched
	ctx     context.Context
	// reading is ctx with that hook. It is made by the first read, since many shards make none.
	reading context.Context
}

func (r *shardReader) start(ctx context.Context) { r.ctx = ctx }

func (r *shardReader) finish() {
	r.ctx, r.reading = nil, nil
	r.Release()
}

func (r *shardReader) read(input int, p []byte, offset uint64) error {
	return r.ReadAt(r.context(), input, p, offset)
}

func (r *shardReader) open(input int, file uint64) (inputs.Chunk, error) {
	return r.OpenKept(r.context(), input, file)
}

func (r *shardReader) context() context.Context {
	if r.reading == nil {
		r.reading = inputs.OnWait(r.ctx, r.setWaiting)
	}
	return r.reading
}

func (r *shardReader) setWaiting(waiting bool) {
	r.watched.mu.Lock()
	defer r.watched.mu.Unlock()
	r.watched.waiting = waiting
}
