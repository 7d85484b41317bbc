package pool

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (r *setRig) shown() float64 {
	return r.ledger.Progress(r.ledger.Set(r.set), "analyst")
}

// [TestLives] checks that progress never falls.
func TestAStudyDoesNotClaimMostOfItsWorkBeforeItsShardsAreDone(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Shards: 1000})
	for round := range 8 {
		r.mustComplete(r.add(fmt.Sprint("flows-", round), "a", 2), "")
	}
	small := r.shown()
	years := r.add("years", "b", 1000)
	r.compute(years, 900, "right", "ann", "bob", "cy")
	late := r.shown()
	r.does(r.cancel(r.set))
	if cancelled := r.shown(); small > 0.5 || late < 0.85 || cancelled != late {
		t.Errorf("it read %v after 16 shards of 1,016, %v after 916, and %v once it was cancelled", small, late, cancelled)
	}
}

func TestASweepThatIsExtendedJobByJobShowsWhatIsLeft(t *testing.T) {
	r, first, second := sealedSweep(t)
	r.add("1", "a", 16, extending(first))
	r.add("2", "b", 16, extending(second))
	if done := r.shown(); done != 0.25 {
		t.Errorf("with a quarter of each variant, it reads %v", done)
	}
}

func TestAnUpgradeKeepsTheProgressThatAStudyHasShown(t *testing.T) {
	r := newSetRig(t)
	r.ledger.Pool().Rules = 5
	r.open(&schema.Set{Kind: study})
	r.mustComplete(r.add("flows", "a", 2), "")
	r.mustComplete(r.add("floods", "b", 2), "")
	r.add("years", "c", 1000)
	before := r.shown()
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	if r.reload(); before != 0.5 || r.shown() != 0.5 {
		t.Errorf("release 0.6.0 showed two jobs of four, and now it reads %v and then %v", before, r.shown())
	}
}

func TestProgressDoesNotFallForAReaderOfSomeJobs(t *testing.T) {
	for seed := range uint64(100) {
		r, random, shown := newSetRig(t), rand.New(rand.NewPCG(seed, 3)), map[watchedRun]shownProgress{}
		for range 60 {
			if s := r.ledger.Set(r.set); s != nil && len(s.Jobs()) > 0 && random.IntN(4) == 0 {
				readers := &schema.Settings{SharedWith: oneOf(random, nil, []string{"reader"}, []string{"other", "reader"})}
				r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: oneOf(random, s.Jobs()...).ID(), Fields: []string{"shared_with"}, Settings: readers}}})
			} else {
				_ = r.enterAnyhow(random, schema.SetKind(seed%2)) // which may be refused
			}
			s := r.ledger.Set(r.set)
			for _, reader := range []string{"reader", "other"} {
				if s == nil {
					continue
				}
				_, hasLooked := shown[watchedRun{s.ID(), s.Record().Began, reader}]
				if jobs, _ := s.CurrentFor(reader); hasLooked || len(jobs) > 0 {
					r.watchProgress(s, reader, shown)
				}
			}
		}
	}
}

func TestAReaderWhoIsGivenAWholeSweepSeesItsProgress(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	ahead := r.add("1", "a", 8, func(s *schema.Submit) { s.Settings = &schema.Settings{SharedWith: []string{"reader"}} })
	r.add("2", "b", 8)
	r.compute(ahead, 7, "right")
	r.add("2", "b", 8, func(s *schema.Submit) { s.Afresh = true })
	if r.shareSet("reader"); r.ledger.Progress(r.ledger.Set(r.set), "reader") != r.shown() {
		t.Errorf("the reader sees %v, and its analyst %v", r.ledger.Progress(r.ledger.Set(r.set), "reader"), r.shown())
	}
}

func TestProgressDoesNotFallForAReaderWhoIsGivenMore(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	r.compute(r.add("1", "a", 8, func(s *schema.Submit) { s.Settings = &schema.Settings{SharedWith: []string{"reader"}} }), 7, "right")
	r.add("2", "b", 8)
	before := r.ledger.Progress(r.ledger.Set(r.set), "reader")
	r.shareSet("reader")
	if after := r.ledger.Progress(r.ledger.Set(r.set), "reader"); after < before {
		t.Errorf("the reader saw %v, and then %v", before, after)
	}
}

func TestNoListSkipsAStudyInSilenceBeforeTheRulesRise(t *testing.T) {
	r := newSetRig(t)
	r.ledger.Pool().Rules = 5
	r.open(&schema.Set{Kind: study})
	r.add("flows", "a", 2)
	firstPage := r.ledger.Pool().Applied
	r.open(&schema.Set{Kind: study})
	_, err := r.ledger.SetsOf("analyst", ledger.Position{Index: firstPage}, firstPage)
	r.refuses(err, "start from the first page")
}

func TestASweepThatIsExtendedStartsAgainOnceThoughAVariantHasFailed(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 3})
	first, second, failed := r.mustComplete(r.add("1", "a", 8), ""), r.mustComplete(r.add("2", "b", 8), ""), r.add("3", "c", 8)
	r.compute(failed, 7, "right")
	r.failAt(failed, 7)
	r.add("1", "a", 800, extending(first))
	began := r.shown()
	r.add("2", "b", 800, extending(second))
	if r.reload(); began > 0.3 || r.shown() < began {
		t.Errorf("it read %v after one extension, and %v after two", began, r.shown())
	}
}

func TestThroughputCountsDeletedShardsAndNoInheritedOnes(t *testing.T) {
	r := newSetRig(t)
	base := r.mustComplete(r.add("", "a", 8), "")
	longer := r.add("", "a", 16, extending(base))
	r.does(r.stopOne(longer, 9))
	shorter := r.mustComplete(r.ledger.Job(longer).StoppedAs(), "")
	for _, job := range []uint64{shorter, longer, base} {
		r.does(r.remove(job))
	}
	if computed := r.ledger.JobCounts().Computed; computed != 9 {
		t.Errorf("9 shards were computed, and %d count", computed)
	}
}
