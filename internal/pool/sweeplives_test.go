package pool

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// TestLivesOfSweeps is [TestLives] for sweeps that come in one entry, and of which single variants are shared.
// Half of the pools begin under the rules of release 0.7.0, so that a sweep made one variant at a time is later filled at once.
func TestLivesOfSweeps(t *testing.T) {
	tier.Numerical(t)
	const steps = 100
	for seed := range *lives / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, seed, []uint32{6, schema.Version}[seed/2%2])
			for step := range steps {
				if step == steps/3 {
					l.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
				}
				l.checkedStep((*life).stepInSweep)
				l.checkEveryReadersTotals()
			}
			l.checkStores()
			l.deleteEverything()
		})
	}
}

func (l *life) stepInSweep() {
	s := l.setOfKind(sweep)
	switch roll := l.random.IntN(100); {
	case s != nil && (roll < 12 || len(s.Jobs()) == 0):
		l.fillSweep()
	case s != nil && roll < 24:
		share := &schema.Configure{Job: oneOf(l.random, s.Jobs()...).ID(), Fields: []string{"shared_with"}, Settings: &schema.Settings{}}
		share.Settings.SharedWith = oneOf(l.random, nil, []string{"reader"}, []string{"other", "reader"})
		l.ask(&schema.Command{Op: &schema.Command_Configure{Configure: share}})
	case s != nil && roll < 28 && l.ledger.MayAskForChecks():
		l.ask(&schema.Command{Actor: "analyst", Op: &schema.Command_AskChecks{AskChecks: l.set}})
	default:
		l.moveSet(sweep)
	}
}

// fillSweep holds that the sweep then has every variant, or is as it was.
func (l *life) fillSweep() {
	l.must(&schema.Command{Actor: "analyst", Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	request, had := l.variants(2+l.random.IntN(4), 4), len(l.ledger.Set(l.set).Jobs())
	if l.ledger.RulesVersion() < schema.Version {
		all, err := ledger.ReadVariants(request)
		l.does(err)
		_, submit := all.At(l.random.IntN(len(request.Variants)))
		submit.Order.Id = l.newID()
		l.apply(&schema.Command{Op: &schema.Command_Submit{Submit: submit}})
		return
	}
	err := l.submitVariants(request)
	s := l.ledger.Set(l.set)
	for i := range request.Variants {
		if err == nil && !s.Fills(fmt.Sprint(i+1)) || err != nil && len(s.Jobs()) != had {
			l.t.Fatalf("the sweep had %d jobs, and has %d after %d variants gave %v", had, len(s.Jobs()), len(request.Variants), err)
		}
	}
}

// checkEveryReadersTotals holds both ledgers' totals to a walk over the jobs, and to each other.
func (l *life) checkEveryReadersTotals() {
	s := l.setOfKind(sweep)
	if s == nil {
		return
	}
	for _, reader := range []string{"analyst", "reader", "other"} {
		isShared := func(j *ledger.Job) bool { return slices.Contains(j.Settings().SharedWith, reader) }
		if s.ShowsAnyTo(reader) != slices.ContainsFunc(s.Jobs(), isShared) {
			l.t.Fatalf("the sweep is wrong about whether %s may read any of it", reader)
		}
		current, partial := s.CurrentFor(reader)
		l.checkTotals(s.TotalsFor(reader), current, partial)
		if l.random.IntN(8) > 0 { // so that the follower sometimes forgets the set
			continue
		}
		theirs := l.follower.ledger.Set(l.set)
		current, partial = theirs.CurrentFor(reader)
		l.checkTotals(theirs.TotalsFor(reader), current, partial)
		if ours, followers := l.ledger.Progress(s, reader), l.follower.ledger.Progress(theirs, reader); ours != followers {
			l.t.Fatalf("the leader shows %s the progress %v, and the follower %v", reader, ours, followers)
		}
	}
}
