package replay

import (
	"bytes"
	"context"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A Handover passes the files that one export's shards keep to the exports that read them, which would
// otherwise each run those shards again. A reader still checks every file against its own contract, and
// makes any that is not here. A nil Handover has none.
type Handover struct {
	files *fileStore
	// Each export has its own copy of a source. These find the one copy under which its files are stored.
	byContract map[contract.Hash]*bundle.Recipe
	byCopy     map[*bundle.Recipe]*bundle.Recipe
}

func newHandover(shares []Share) *Handover {
	h := &Handover{files: newFileStore(), byContract: map[contract.Hash]*bundle.Recipe{}, byCopy: map[*bundle.Recipe]*bundle.Recipe{}}
	for _, share := range shares {
		for _, source := range share.Export.Sources {
			hash := source.Contract.Hash()
			if h.byContract[hash] == nil {
				h.byContract[hash] = source
			}
			h.byCopy[source] = h.byContract[hash]
		}
	}
	return h
}

func (h *Handover) get(s sourceShard) *madeShard {
	if h == nil {
		return nil
	}
	return h.files.get(sourceShard{h.byCopy[s.source], s.shard})
}

func (h *Handover) forget(s sourceShard) {
	if h != nil {
		h.files.forget(sourceShard{h.byCopy[s.source], s.shard})
	}
}

// collectFrom has a runner's shards leave their files here, if any export reads them.
func (h *Handover) collectFrom(runner *compute.Runner) {
	if source := h.byContract[runner.Contract.Hash()]; source != nil {
		runner.Program = handingOver{runner.Program, source, h.files}
	}
}

type handingOver struct {
	sandbox.Runner
	source *bundle.Recipe
	files  *fileStore
}

func (h handingOver) Run(ctx context.Context, shard uint64, opts sandbox.RunOptions) (sandbox.Result, error) {
	result, err := h.Runner.Run(ctx, shard, opts)
	if err != nil {
		return result, err
	}
	// A shard whose outputs are refused has failed after all, so what it wrote is not what it keeps.
	if _, refusal := reduce.Leaf(h.source.Contract, shard, result.Outputs); refusal == nil {
		h.leave(shard, result.Outputs)
	}
	return result, nil
}

func (h handingOver) leave(shard uint64, outputs [][]byte) {
	files := make([][]byte, len(outputs))
	for i, output := range h.source.Contract.Outputs {
		if output.Reduce == contract.Files {
			files[i] = bytes.Clone(outputs[i]) // which the next shard may overwrite
		}
	}
	_, _ = h.files.put(sourceShard{h.source, shard}, files) // what finds no room is made again
}
