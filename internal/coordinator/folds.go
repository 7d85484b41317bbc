package coordinator

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// One step folds at most foldPages pages.
	foldPages = 256
	// To plan foldBlocks blocks takes the leader about 15 ms. So does an entry with entryBlocks, since its pages are encoded.
	foldBlocks, entryBlocks = 48 << 10, 12 << 10
	// mergesAtOnce bounds one step, and so what is on the disks twice until it commits. It is shared out in tasks of mergesPerTask.
	mergesAtOnce, mergesPerTask = 128, 16
)

// foldingChores fold the pages of a job of small values, which stay until it ends.
func (r *reign) foldingChores(s *sealer) []*Chore {
	plans := s.beforeOverflow(r.ledger.FoldPlans(s.job, foldPages, foldBlocks))
	if len(plans) == 0 {
		return nil
	}
	return []*Chore{r.step(s, keeper.Page, plans, func(agreed []keeper.Agreed) {
		if len(agreed) < len(plans) || len(plans) == foldPages || piecesIn(plans) >= foldBlocks {
			s.nextFold = 0 // there are more
		}
		r.proposeFolds(s, plans, agreed)
	})}
}

func piecesIn(plans []ledger.Plan) (pieces int) {
	for _, plan := range plans {
		pieces += len(plan.Pieces)
	}
	return pieces
}

func (r *reign) proposeFolds(s *sealer, plans []ledger.Plan, agreed []keeper.Agreed) {
	j := s.job
	entry, bytes, blocks := &schema.Folds{Job: j.ID()}, 0, 0
	for i, made := range agreed {
		if made.Err() == nil {
			page := j.PageOf(plans[i].Span.Start).Number()
			fold := &schema.Fold{Page: uint32(page), Version: plans[i].Version, Value: r.proposeParts(j.ID(), j.KeptKey(page), made.Value)}
			if r.witnessed() {
				fold.Hash, fold.Witness = made.Hash[:], made.Witness
			}
			entry.Pages, bytes, blocks = append(entry.Pages, fold), bytes+len(fold.Value.Data), blocks+len(plans[i].Pieces)
		}
		if len(entry.Pages) > 0 && (bytes >= ledger.PartBytes || blocks >= entryBlocks || i == len(agreed)-1) {
			r.proposeStep(s, &schema.Command{Op: &schema.Command_Folds{Folds: entry}})
			entry, bytes, blocks = &schema.Folds{Job: j.ID()}, 0, 0
		}
	}
}

// mergingChores replace settled neighbours with their subtrees, in a job whose values are large or short of room.
func (r *reign) mergingChores(s *sealer) (chores []*Chore) {
	overturns := s.job.Overturns()
	all := s.beforeOverflow(r.ledger.MergePlans(s.job, mergesAtOnce, s.room >= scarce))
	if len(all) == mergesAtOnce {
		s.nextFold = 0 // there are more
	}
	for plans := range slices.Chunk(all, mergesPerTask) {
		chores = append(chores, r.step(s, keeper.Subtree, plans, func(agreed []keeper.Agreed) {
			if command := r.mergesOf(s.job, overturns, plans, agreed); command != nil {
				r.proposeStep(s, command)
			}
		}))
	}
	return chores
}

// mergesOf returns nil if no plan has given a subtree.
func (r *reign) mergesOf(j *ledger.Job, overturns uint64, plans []ledger.Plan, agreed []keeper.Agreed) *schema.Command {
	merges := &schema.Merges{Job: j.ID(), Overturns: overturns}
	for i, made := range agreed {
		if made.Err() != nil {
			continue
		}
		merge := &schema.Merge{Subtree: subtreeOf(plans[i].Span), LoggedBytes: made.LoggedBytes}
		if merge.Subtree.Object = made.Object; r.witnessed() {
			merge.Subtree.Hash, merge.Witness = made.Hash[:], made.Witness
		}
		merges.Merges = append(merges.Merges, merge)
	}
	if len(merges.Merges) == 0 {
		return nil
	}
	return &schema.Command{Op: &schema.Command_Merges{Merges: merges}}
}

func subtreeOf(span reduce.Block) *schema.Subtree {
	return &schema.Subtree{Start: span.Start, Level: uint32(span.Level)}
}
