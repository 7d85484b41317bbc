package fleetsim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// sealing follows a running job, folds its pages and ends it. On the way it
// checks the promises that the rules make, and panics if one is broken.
type sealing struct {
	*Job
	accepted, screened uint64

	foldAt time.Duration
	busy   bool // a fold or the finish is on its way
}

// foldEvery is how often finished pages are folded, in ticks.
const foldEvery = 100

func (l *leader) advanceSealing() {
	var ended []*sealing
	l.running = slices.DeleteFunc(l.running, func(s *sealing) bool {
		j := l.ledger.Job(s.ID)
		if j.Accepted() < s.accepted || j.Screened() < s.screened || j.Screened() > s.Shards {
			panic(fmt.Sprintf("progress went from %d and %d to %d and %d", s.accepted, s.screened, j.Accepted(), j.Screened()))
		}
		s.accepted, s.screened, s.Runs = j.Accepted(), j.Screened(), j.Runs()
		s.Accepted = s.accepted
		s.progress(l.sim.now, j.Screened())
		if !j.Running() {
			ended = append(ended, s)
			return true
		}
		if !s.busy {
			l.advance(s, j)
		}
		return false
	})
	for _, s := range ended {
		s.Wrong = len(s.wrongPages) > 0
		s.end(l.sim.now)
	}
}

func (l *leader) advance(s *sealing, j *ledger.Job) {
	version, complete := j.Complete()
	switch {
	case complete && !l.dispatcher.Hunting(s.ID):
		result := &schema.Result{}
		if j.Order().Assurance != schema.Assurance_ASSURANCE_SCREENING {
			result.Seal = []byte("seal")
		}
		finish := &schema.Finish{Job: s.ID, Version: version, Result: result, Root: someValue}
		l.proposeFor(s, l.sim.config.Delays.Seal, &schema.Command{Op: &schema.Command_Finish{Finish: finish}})
	case !complete && (j.Unsettled() == 0 || l.sim.now >= s.foldAt):
		s.foldAt = l.sim.now + foldEvery*l.sim.config.Delays.Tick
		folds := &schema.Folds{Job: s.ID}
		for _, plan := range l.ledger.FoldPlans(j, math.MaxInt) {
			s.fold(plan)
			folds.Pages = append(folds.Pages, &schema.Fold{Page: uint32(plan.Page), Version: plan.Version, Value: someValue})
		}
		if len(folds.Pages) > 0 {
			l.proposeFor(s, 0, &schema.Command{Op: &schema.Command_Folds{Folds: folds}})
		}
	}
}

func (l *leader) proposeFor(s *sealing, after time.Duration, command *schema.Command) {
	s.busy = true
	l.afterInTerm(after, func() { l.request(command, func(ledger.Outcome) { s.busy = false }) })
}

// fold checks that each of a page's shards enters it once, and notes whether all their values are right.
func (s *sealing) fold(plan ledger.FoldPlan) {
	delete(s.wrongPages, plan.Page)
	next, right := plan.Span.Start, twist(0).hash()
	for _, piece := range plan.Pieces {
		if piece.Span.Start != next {
			break
		}
		if next = piece.Span.End(); !bytes.HasSuffix(piece.Key, right[:]) {
			s.wrongPages[plan.Page] = true
		}
	}
	if next != plan.Span.End() {
		panic(fmt.Sprintf("the pieces of %v do not fit at shard %d", plan.Span, next))
	}
}

// Seal buys the votes that a screened job lacks.
func (s *Sim) Seal(j *Job) {
	l := s.leader
	j.Ended = 0
	l.request(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID}}, func(outcome ledger.Outcome) {
		mustSucceed(outcome)
		l.running = append(l.running, &sealing{Job: j})
	})
}
