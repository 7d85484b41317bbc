package coordinator

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// One step folds at most foldPages pages.
	foldPages = 1024
	// To plan foldBlocks blocks takes the leader about 15 ms. They are shared out in tasks of about taskBlocks, whose pages then make one entry.
	foldBlocks, taskBlocks = 48 << 10, 6 << 10
	// mergesAtOnce bounds those that are under way, and so what is on the disks twice. They are shared out in tasks of mergesPerTask.
	mergesAtOnce, mergesPerTask = 128, 4
	// To plan merges the leader looks at all blocks that are in none, so it does that less often in a large job.
	mergePausePerShard, longestMergePause = time.Microsecond, 300 * time.Millisecond
)

// foldingChores fold the pages of a job of small values, which stay until it ends.
func (r *sealing) foldingChores(s *sealer) (chores []*Chore) {
	all := s.beforeOverflow(r.ledger.FoldPlans(s.job, foldPages, foldBlocks))
	if len(all) == foldPages || piecesIn(all) >= foldBlocks {
		s.nextFold = 0 // there are more
	}
	for _, plans := range shareOut(all) {
		chores = append(chores, r.step(s, keeper.Page, plans, func(agreed []keeper.Agreed) {
			if len(agreed) < len(plans) {
				s.nextFold = 0
			}
			r.proposeFolds(s, plans, agreed)
		}))
	}
	return chores
}

func shareOut(plans []ledger.Plan) (tasks [][]ledger.Plan) {
	first, blocks := 0, 0
	for i, plan := range plans {
		blocks += len(plan.Pieces)
		if blocks >= taskBlocks || i == len(plans)-1 {
			tasks, first, blocks = append(tasks, plans[first:i+1]), i+1, 0
		}
	}
	return tasks
}

func piecesIn(plans []ledger.Plan) (pieces int) {
	for _, plan := range plans {
		pieces += len(plan.Pieces)
	}
	return pieces
}

func (r *sealing) proposeFolds(s *sealer, plans []ledger.Plan, agreed []keeper.Agreed) {
	j := s.job
	entry, bytes := &schema.Folds{Job: j.ID()}, 0
	for i, made := range agreed {
		if made.Err() == nil {
			page := j.PageOf(plans[i].Span.Start).Number()
			fold := &schema.Fold{Page: uint32(page), Version: plans[i].Version, Value: r.proposeParts(j.ID(), j.KeptKey(page), made.Value)}
			fold.Hash, fold.Witness = made.Hash[:], made.Witness
			entry.Pages, bytes = append(entry.Pages, fold), bytes+len(fold.Value.Data)
		}
		if len(entry.Pages) > 0 && (bytes >= ledger.PartBytes || i == len(agreed)-1) {
			r.proposeStep(s, &schema.Command{Op: &schema.Command_Folds{Folds: entry}})
			entry, bytes = &schema.Folds{Job: j.ID()}, 0
		}
	}
}

// mergingChores replace settled neighbours with their subtrees, in a job whose values are large or short of room.
func (r *sealing) mergingChores(s *sealer) (chores []*Chore) {
	overturns := s.job.Overturns()
	s.nextFold += min(time.Duration(s.job.Contract().Shards)*mergePausePerShard, longestMergePause)
	all := slices.DeleteFunc(s.beforeOverflow(r.ledger.MergePlans(s.job, mergesAtOnce, s.Pressure >= room.Scarce)), func(plan ledger.Plan) bool {
		return slices.ContainsFunc(s.merging, func(span reduce.Block) bool { return span.Start < plan.Span.End() && plan.Span.Start < span.End() })
	})
	for plans := range slices.Chunk(all[:min(len(all), mergesAtOnce-len(s.merging))], mergesPerTask) {
		for _, plan := range plans {
			s.merging = append(s.merging, plan.Span)
		}
		done := func() {
			s.merging = slices.DeleteFunc(s.merging, func(span reduce.Block) bool {
				return slices.ContainsFunc(plans, func(plan ledger.Plan) bool { return plan.Span == span })
			})
		}
		chores = append(chores, r.step(s, keeper.Subtree, plans, func(agreed []keeper.Agreed) {
			command := r.mergesOf(s.job, overturns, plans, agreed)
			if command == nil {
				done()
				return
			}
			s.underWay++
			r.proposeAgreed(s.job, command, func() { s.underWay--; done() })
		}))
	}
	return chores
}

// mergesOf returns nil if no plan has given a subtree.
func (r *sealing) mergesOf(j *ledger.Job, overturns uint64, plans []ledger.Plan, agreed []keeper.Agreed) *schema.Command {
	merges := &schema.Merges{Job: j.ID(), Overturns: overturns}
	for i, made := range agreed {
		if made.Err() != nil {
			continue
		}
		merge := &schema.Merge{Subtree: subtreeOf(plans[i].Span), LoggedBytes: made.LoggedBytes}
		merge.Subtree.Object = made.Object
		merge.Subtree.Hash, merge.Witness = made.Hash[:], made.Witness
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
