package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A value that is stored by itself is sent to every coordinator, read back, merged and sent
// again. Towards the end of a job, when blocks are single shards, no link carries all that. So
// the values of decided neighbours that arrive together are gathered: they are merged in
// the keepers' memory, and only their subtree is stored. Their blocks are accepted when
// that merge commits. If anything goes wrong, each is tried alone, which finds the culprit.

const (
	// From fastInflow values a second, they wait with their holders for a subtree of a level between these two.
	fastInflow                        = 32
	leastGatherLevel, mostGatherLevel = 3, 5
	// gatherBytes bounds the values of one gathering, which is one goroutine's work.
	gatherBytes = 64 << 20
)

// inflow counts the values that are decided and held, for all jobs together.
type inflow struct {
	values int
	since  time.Duration
	fast   bool
	// extraLevels rises while the keepers have all that they can take. Large groups cost the disks less, but come later.
	extraLevels uint8
}

func (f *inflow) review(now time.Duration, underWay int) {
	passed := now - f.since
	if passed < time.Second {
		return
	}
	behind := underWay > unparkedAtOnce/2
	if behind && f.extraLevels < mostGatherLevel-leastGatherLevel {
		f.extraLevels++
	} else if underWay < unparkedAtOnce/4 && f.extraLevels > 0 {
		f.extraLevels--
	}
	f.fast = behind || f.extraLevels > 0 || float64(f.values) > fastInflow*passed.Seconds()
	f.values, f.since = 0, now
}

// A gathering is uploads that make up a subtree, in order.
type gathering struct {
	span    reduce.Block
	uploads []*upload
	bytes   int
}

func compareUploads(a, b *upload) int {
	return cmp.Or(cmp.Compare(a.vote.Job, b.vote.Job), cmp.Compare(a.vote.Start, b.vote.Start))
}

// gatherings joins the uploads that have come, or are coming, into the largest subtrees that they fill.
// Nobody waits for one that has gone silent, or is so slow that its promise has ended.
func (r *reign) gatherings(now time.Duration) []gathering {
	var lone, joined []gathering
	var held []*upload
	for _, u := range r.uploads.all {
		inTurn := u.state == queued && r.sessionOf(u.worker()) != nil
		coming := u.promiseEnds > 0 && (inTurn || u.state == receiving && now-max(u.heard, u.began) < rivalPatience)
		if u.counted && !u.alone && (coming || u.state == received) && r.sealerOf[u.vote.Job] != nil && r.ledger.AwaitsValue(u.vote) {
			held = append(held, u)
		} else if u.state == received {
			lone = append(lone, gathering{uploads: []*upload{u}})
		}
	}
	// A block with more votes than it needed has several holders. Only the one that is furthest counts, or it would part its neighbours.
	slices.SortStableFunc(held, func(a, b *upload) int { return cmp.Or(compareUploads(a, b), cmp.Compare(b.state, a.state)) })
	held = slices.CompactFunc(held, func(a, b *upload) bool { return compareUploads(a, b) == 0 })
	for i, u := range held {
		g := gathering{u.span(), held[i : i+1], u.rawBytes()}
		for last := len(joined) - 1; last >= 0 && r.mayJoin(joined[last], g); last-- {
			left := joined[last]
			left.span.Level++
			g, joined = gathering{left.span, left.uploads[:len(left.uploads)+len(g.uploads)], left.bytes + g.bytes}, joined[:last]
		}
		joined = append(joined, g)
	}
	// The jobs take turns, in the order in which their values were asked for.
	all := slices.Concat(lone, joined)
	slices.SortStableFunc(all, func(a, b gathering) int { return cmp.Compare(a.uploads[0].began, b.uploads[0].began) })
	return all
}

func (r *reign) mayJoin(left, right gathering) bool {
	job := left.uploads[0].vote.Job
	return job == right.uploads[0].vote.Job && left.span.IsLeftOf(right.span) &&
		left.bytes+right.bytes <= gatherBytes && left.span.Level < r.ledger.Job(job).MergeLevel(right.span)
}

func (r *reign) gatheringChore(g gathering) *Chore {
	j := r.ledger.Job(g.uploads[0].vote.Job)
	overturns := j.Overturns()
	return r.sendingChore(keeper.Subtree, g.span, g.uploads, func(plan ledger.Plan, agreed []keeper.Agreed) {
		command := r.mergesOf(j, overturns, []ledger.Plan{plan}, agreed)
		if command == nil {
			r.finishGathering(g)
			return
		}
		r.noteStoring(j.ID(), nil)
		r.proposeAgreed(j, command, func() { r.finishGathering(g) })
	})
}

// finishGathering lets the holders go whose values are now stored.
func (r *reign) finishGathering(g gathering) {
	for _, u := range g.uploads {
		switch {
		case r.over() || u.state == ended:
		case r.ledger.AwaitsValue(u.vote):
			u.state, u.alone = received, true
		default:
			r.dismiss(u)
		}
	}
}
