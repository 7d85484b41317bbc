package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	// One chore folds at most foldPages pages, and takes no more once their values have foldBytes.
	foldPages = 256
	foldBytes = 4 << 20
	// To plan foldBlocks blocks takes the leader about 15 ms. So does an entry with entryBlocks, since its pages are encoded.
	foldBlocks, entryBlocks = 48 << 10, 12 << 10
	// A goroutine is worth starting for piecesPerFolder values.
	piecesPerFolder = 256
)

// folds is a chore's pages. Most of a large job's pages wait for one slow block
// until its last seconds, so they are folded on all cores.
type folds struct {
	plans  []ledger.FoldPlan
	values [][]byte // of the first plans
	failed ledger.FoldPlan
}

func (r *reign) planFolds(s *sealer, plans []ledger.FoldPlan) *folding {
	f, c, folders := &folds{plans: plans}, s.job.Contract(), r.config.Folders
	return &folding{
		run: func(source valueSource) error { return f.run(c, source, folders) },
		propose: func(done func(ledger.Outcome)) {
			if len(f.values) < len(plans) || len(plans) == foldPages || blocksIn(plans) >= foldBlocks {
				s.nextFold = 0 // there are more
			}
			f.propose(r, s.job, done)
		},
		upheld: func() bool { return s.job.Upholds([]ledger.Piece{{Span: f.failed.Span, Version: f.failed.Version}}) },
	}
}

func blocksIn(plans []ledger.FoldPlan) (blocks int) {
	for _, plan := range plans {
		blocks += len(plan.Pieces)
	}
	return blocks
}

func (f *folds) run(c *contract.Contract, source valueSource, folders int) error {
	values, errs := make([][]byte, len(f.plans)), make([]error, len(f.plans))
	var taken, bytes atomic.Int64
	fold := func() {
		for bytes.Load() < foldBytes {
			i := int(taken.Add(1) - 1)
			if i >= len(f.plans) {
				return
			}
			if value, err := foldPieces(c, source, f.plans[i].Pieces); err != nil {
				errs[i] = err
			} else {
				values[i] = value.Encode()
			}
			bytes.Add(int64(len(values[i])))
		}
	}
	inParallel(min(folders, len(f.plans)*len(f.plans[0].Pieces)/piecesPerFolder), fold)

	if at := slices.IndexFunc(errs, func(err error) bool { return err != nil }); at >= 0 {
		f.failed = f.plans[at]
		return errs[at]
	}
	f.values = values[:min(int(taken.Load()), len(values))]
	return nil
}

// inParallel runs work on so many goroutines, of which the caller's is always one.
func inParallel(goroutines int, work func()) {
	var others sync.WaitGroup
	for range goroutines - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// propose calls done with the outcome of the last of its entries.
func (f *folds) propose(r *reign, j *ledger.Job, done func(ledger.Outcome)) {
	entry, bytes, blocks := &schema.Folds{Job: j.ID()}, 0, 0
	for i, value := range f.values {
		if bytes >= ledger.PartBytes || blocks >= entryBlocks {
			r.Propose(&schema.Command{Op: &schema.Command_Folds{Folds: entry}}, nil)
			entry, bytes, blocks = &schema.Folds{Job: j.ID()}, 0, 0
		}
		plan := f.plans[i]
		tail := r.proposeParts(j.ID(), j.KeptKey(plan.Page), value)
		entry.Pages = append(entry.Pages, &schema.Fold{Page: uint32(plan.Page), Version: plan.Version, Value: tail})
		bytes, blocks = bytes+len(tail.Data), blocks+len(plan.Pieces)
	}
	r.Propose(&schema.Command{Op: &schema.Command_Folds{Folds: entry}}, done)
}
