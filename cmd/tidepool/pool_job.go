package main

import (
	"context"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A poolJob lets this machine run shards of a pool's job. It is an [inputs.Source] that downloads only what they read.
type poolJob struct {
	ctx  context.Context
	pool *client.Client
	id   string
	kept map[int]inputs.Kept

	mu     sync.Mutex
	chunks map[contract.Hash][]byte
	bytes  int
}

// keptChunkBytes bounds the downloads that a poolJob keeps, beside the last.
const keptChunkBytes = 256 << 20

// openAnyJobSource takes a job's id too.
func openAnyJobSource(cmd *cobra.Command, word string) (jobSource, error) {
	if namesFile(word) {
		return openJobSource(cmd, word, poolKeyFlag{})
	}
	pool, err := connect()
	if err != nil {
		return jobSource{}, err
	}
	terms, err := pool.Contract(cmd.Context(), word)
	if err != nil {
		pool.Close()
		return jobSource{}, err
	}
	return jobSource{contract: terms, onPool: &poolJob{ctx: cmd.Context(), pool: pool, id: word}}, nil
}

func (p *poolJob) load(engine sandbox.Engine, c *contract.Contract) (*compute.Runner, error) {
	kernel, err := p.pool.JobFile(p.ctx, p.id, c.Kernel)
	if err != nil {
		return nil, err
	}
	indexes, err := inputs.LoadIndexes(c.Inputs, func(input contract.Input) ([]byte, error) { return p.pool.JobFile(p.ctx, p.id, input.Hash) })
	if err != nil {
		return nil, err
	}
	p.kept = map[int]inputs.Kept{}
	for i, input := range c.Inputs {
		if input.Kind == contract.Kept {
			p.kept[i] = p.pool.KeptInput(p.id, input)
		}
	}
	return compute.Load(engine, c, kernel, inputs.NewSet(c.Inputs, indexes, p))
}

func (p *poolJob) ReadListing(ctx context.Context, input int, number uint64) ([]byte, error) {
	return p.kept[input].Listing(ctx, number)
}

func (p *poolJob) ReadChunk(ctx context.Context, input int, chunk inputs.Chunk, into []byte, within uint64) error {
	if kept, ok := p.kept[input]; ok {
		return kept.Read(ctx, chunk.KeptFile(), into, within)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	data, has := p.chunks[chunk.Hash]
	if !has {
		var err error
		if data, err = p.pool.JobFile(ctx, p.id, chunk.Hash); err != nil {
			return err
		}
		if p.chunks == nil || p.bytes > keptChunkBytes {
			p.chunks, p.bytes = map[contract.Hash][]byte{}, 0
		}
		p.chunks[chunk.Hash], p.bytes = data, p.bytes+len(data)
	}
	copy(into, data[min(within, uint64(len(data))):])
	return nil
}

func (*poolJob) Expect(context.Context, int, []inputs.Chunk) {}

// Discard has nothing to mend, since each download is checked.
func (*poolJob) Discard(context.Context, int, inputs.Chunk) {}
