package pool

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestStoppingASweepAtTheLengthOfABaseTakesThatBase(t *testing.T) {
	r, _, second := sealedSweep(t)
	r.compute(r.add("2", "b", 100, extending(second)), 10, "right")
	for range 2 {
		r.does(r.stopAll(0))
		r.stands("1 sealed 4/4, 2 sealed 4/4")
	}
}

func TestStoppingASweepKeepsTheWorkOfTheExtensionThatHasComeFurthest(t *testing.T) {
	r, first, second := sealedSweep(t)
	r.compute(r.add("1", "a", 100, extending(first)), 12, "right")
	r.compute(r.add("2", "b", 100, extending(second)), 10, "right")
	r.add("1", "a", 200, extending(first))
	r.add("2", "b", 200, extending(second))
	for range 2 {
		r.does(r.stopAll(0))
		r.stands("1 running 10/10, 2 running 10/10")
	}
	r.does(r.stopAll(3))
	r.stands("1 running 0/3, 2 running 0/3")
}

func TestARefusedStopCutsNoVariant(t *testing.T) {
	r, first, _ := sealedSweep(t)
	r.compute(r.add("1", "a", 100, extending(first)), 12, "right")
	r.refuses(r.stopAll(8), "has only 4 shards")
	r.stands("1 running 12/100, 2 sealed 4/4")
}

func TestStoppingAStudyCutsOnlyItsUnfinishedJobs(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	r.mustComplete(r.add("flows", "a", 9), "")
	r.compute(r.add("years", "b", 100), 7, "right")
	r.compute(r.add("other years", "c", 100), 6, "right")
	for range 2 {
		r.does(r.stopAll(0))
		r.stands("flows sealed 9/9, other years running 6/6, years running 7/7")
	}
}

func TestAStopSparesWhatLaterJobsRestOn(t *testing.T) {
	for _, shards := range []uint64{0, 5} {
		r := newSetRig(t)
		r.open(&schema.Set{Kind: study, Assurance: screening})
		floods := r.screen(r.add("floods", "a", 40), "water")
		years := r.screen(r.add("years", "b", 40, reading(floods, "water")), "loss")
		r.does(r.seal(r.set))
		r.compute(floods, 8, "right")
		r.compute(years, 8, "right")
		r.refuses(r.stopOne(floods, shards), "rests on all of its shards")
		r.does(r.stopAll(shards))
		r.mustComplete(floods, "water")
		r.mustComplete(cmp.Or(r.ledger.Job(years).StoppedAs(), years), "loss")
		r.stands(fmt.Sprintf("floods sealed 40/40, years sealed %d/%[1]d", cmp.Or(shards, 40)))
	}
}

// screen ends a screening job on as few votes as it takes.
func (r *setRig) screen(job uint64, root string) uint64 {
	r.t.Helper()
	r.mustComplete(job, root)
	if j := r.ledger.Job(job); j.Sealed() || j.Accepted() == j.Contract().Shards {
		r.t.Fatalf("job %d has no votes left to buy", job)
	}
	return job
}

func TestASweepIsNotCutToAlmostNothingUnasked(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	r.compute(r.add("1", "a", 100), 80, "right")
	r.compute(r.add("2", "b", 100), 2, "right")
	s := r.ledger.Set(r.set)
	cuts, err := r.ledger.PlanStop(s, 0)
	r.does(err)
	r.refuses(r.ledger.CheckCuts(s, cuts, false), "78 of the 82 that are done would be lost")
	r.does(r.ledger.CheckCuts(s, cuts, true))
}

func TestAYoungSweepIsCutToWhatAllItsVariantsHaveBegun(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	r.compute(r.add("1", "a", 100), 40, "right")
	slow, s := r.add("2", "b", 100), r.ledger.Set(r.set)
	for _, stage := range []struct {
		begun, named uint64
		refusal      string
	}{{0, 0, "has not finished any shard"}, {3, 0, "has not finished any shard"}, {30, 30, ""}} {
		r.compute(slow, stage.begun, "right", "ann")
		if _, named, err := r.ledger.ChooseStop(s, 0); stage.refusal != "" {
			r.refuses(err, stage.refusal)
		} else if err != nil || named != stage.named {
			t.Fatalf("with %d shards begun, the stop names %d: %v", stage.begun, named, err)
		}
	}
	r.compute(slow, 20, "right")
	if cuts, named, err := r.ledger.ChooseStop(s, 0); err != nil || named != 0 || cuts[0].Shards != 20 {
		t.Fatalf("with 20 shards done, the stop names %d: %v", named, err)
	}
	r.does(r.stopAll(30))
	r.stands("1 running 30/30, 2 running 20/30")
}

func TestStoppingASweepCutsAVariantThatFailedAtALaterShard(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	r.compute(r.add("1", "a", 100), 9, "right")
	failing := r.add("2", "b", 100)
	r.compute(failing, 7, "right")
	r.failAt(failing, 7)
	r.stands("1 running 9/100, 2 failed 7/100")
	r.does(r.stopAll(5))
	r.stands("1 running 5/5, 2 running 5/5")
}

func TestStoppingASweepTakesAFailedExtensionBackToItsBase(t *testing.T) {
	for shards, want := range map[uint64]string{4: "1 sealed 4/4, 2 sealed 4/4", 3: "1 running 0/3, 2 running 0/3"} {
		r, _, second := sealedSweep(t)
		failing := r.add("2", "b", 100, extending(second))
		r.compute(failing, 7, "right")
		r.failAt(failing, 7)
		r.does(r.stopAll(shards))
		r.stands(want)
	}
}

func TestAStudysStopKeepsTheWorkOfAnEarlierRunsExtension(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	r.compute(r.add("years", "a", 200, extending(r.mustComplete(r.add("years", "a", 4), ""))), 12, "right")
	r.open(&schema.Set{Kind: study})
	r.compute(r.add("years", "a", 100), 5, "right")
	r.does(r.stopAll(0))
	r.stands("years running 12/12")
}

func TestAnOperatorCancelsAJobThatAnotherWaitsFor(t *testing.T) {
	r := newSetRig(t)
	r.must(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "keeper", Role: schema.Role_ROLE_OPERATOR, TokenHash: testKernel[:]}}})
	r.open(&schema.Set{Kind: study, Assurance: screening})
	floods := r.screen(r.add("floods", "a", 40), "water")
	r.screen(r.add("years", "b", 40, reading(floods, "water")), "loss")
	r.does(r.seal(r.set))
	r.refuses(r.cancel(floods), "cancel it first")
	r.must(&schema.Command{Actor: "keeper", Op: &schema.Command_Cancel{Cancel: floods}})
}

func TestNoStopOfAStudyFailsAJobOrShrinksWhatItHasDone(t *testing.T) {
	stops := 0
	for seed := range uint64(300) {
		r, random := newSetRig(t), rand.New(rand.NewPCG(seed, 1))
		for range 10 + seed%40 {
			_ = r.randomStep(random, study)
		}
		s := r.ledger.Set(r.set)
		if s == nil {
			continue
		}
		done := map[*ledger.Job]uint64{}
		for _, j := range s.Current() {
			if j.Unfinished() {
				r.compute(j.ID(), 1+random.Uint64N(j.Contract().Shards), "right")
				done[j] = j.Done()
			}
		}
		if r.stopAll(0) != nil {
			continue
		}
		for j, shards := range done {
			if shorter := r.ledger.Job(j.StoppedAs()); shorter != nil {
				j, stops = shorter, stops+1
			}
			if j.State() == schema.State_STATE_FAILED || j.Contract().Shards < shards {
				t.Errorf("seed %d: a job that had done %d shards is %v with %d", seed, shards, j.State(), j.Contract().Shards)
			}
		}
	}
	if stops < 10 {
		t.Errorf("only %d jobs were cut", stops)
	}
}

func (r *setRig) failAt(job, shard uint64) {
	for _, name := range []string{"ann", "bob", "cy"} {
		failure := &schema.Failure{Shard: &shard, Text: []byte("it trapped")}
		r.count(&schema.Vote{Worker: uint32(r.ids[name]), Job: job, Start: shard, Failure: failure, Drawn: r.ledger.Pool().Applied})
	}
}

func TestAStopReachesTheJobsOfAStudysEarlierRuns(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	begun, idle := r.add("years", "a", 8), r.add("maps", "a", 8)
	r.compute(begun, 3, "right", "ann", "bob", "cy")
	r.open(&schema.Set{Kind: study})
	current := r.mustComplete(r.add("years", "changed", 2), "")
	r.does(r.stopAll(0))
	shorter, now := r.ledger.Job(r.ledger.Job(begun).StoppedAs()), r.ledger.Set(r.set).Current()
	if shorter == nil || shorter.Accepted() != 3 || r.ledger.Job(idle).Running() || len(now) != 1 || now[0].ID() != current {
		t.Errorf("after the stop: %s", r.everything())
	}
}

func TestACancelledExtensionChangesNothingInASweepsStop(t *testing.T) {
	for shards, want := range map[uint64]string{
		0: "1 running 10/10, 2 running 10/10", 8: "1 running 8/8, 2 running 8/8", 4: "1 sealed 4/4, 2 sealed 4/4", 3: "1 running 0/3, 2 running 0/3",
	} {
		for _, inBoth := range []bool{false, true} {
			r, first, second := sealedSweep(t)
			r.compute(r.add("1", "a", 100, extending(first)), 12, "right")
			r.compute(r.add("2", "b", 100, extending(second)), 10, "right")
			r.add("2", "b", 150, extending(second))
			if r.does(r.cancel(r.add("2", "b", 200, extending(second)))); inBoth {
				r.does(r.cancel(r.add("1", "a", 200, extending(first))))
			}
			for range 2 {
				r.does(r.stopAll(shards))
				r.stands(want)
			}
		}
	}
}

func TestAStopReachesAnExtensionOfAnotherGroupThanTheCurrentJob(t *testing.T) {
	r, first, _ := sealedSweep(t)
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Group: "north"}}})
	newest := r.add("1", "a", 100, extending(first))
	r.add("1", "a", 200, extending(first))
	r.does(r.cancel(newest))
	r.does(r.remove(newest))
	r.does(r.stopAll(2))
	r.stands("1 running 0/2, 2 running 0/2")
}

func TestAStopRerunsAJobAtItsSetsAssurance(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Assurance: strict}, r.mustComplete(r.add("", "a", 4), ""))
	for range 2 {
		r.does(r.stopAll(2))
		if s := r.ledger.Set(r.set); len(s.Jobs()) != 2 || !s.Current()[0].Strict() || s.Assurance() != strict {
			t.Errorf("after the stop: %s", r.everything())
		}
	}
}

func TestAStopThatCannotCutAnEarlierJobIsRefused(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Assurance: screening})
	earlier := r.screen(r.add("years", "a", 40), "loss")
	r.open(&schema.Set{Kind: study, Assurance: screening})
	r.does(r.cancel(r.set))
	r.does(r.seal(earlier))
	r.refuses(r.stopAll(5), "takes no more jobs")
}

func TestASweepsStopTakesTheWorkOfExtensionsThatHaveEnded(t *testing.T) {
	r, first, second := sealedSweep(t)
	r.add("1", "a", 100, extending(first))
	failed := r.add("1", "a", 200, extending(first))
	r.compute(failed, 12, "right")
	r.failAt(failed, 12)
	r.mustComplete(r.add("2", "b", 10, extending(second)), "")
	r.does(r.cancel(r.add("2", "b", 200, extending(second))))
	for range 2 {
		r.does(r.stopAll(10))
		r.stands("1 running 10/10, 2 sealed 10/10")
	}
}

func TestASweepsStopGoesByWhatAFailedExtensionHasKept(t *testing.T) {
	r, first, second := sealedSweep(t)
	r.add("1", "a", 100, extending(first))
	failed := r.add("1", "a", 200, extending(first))
	r.compute(failed, 12, "right")
	r.failAt(failed, 12)
	r.compute(r.add("2", "b", 100, extending(second)), 20, "right")
	r.does(r.stopAll(0))
	r.stands("1 running 12/12, 2 running 12/12")
}

func TestAVariantWhoseExtensionsAreAllCancelledIsAgainItsBase(t *testing.T) {
	for name, end := range map[string]func(r *setRig, older, newer uint64){
		"the newer first": func(r *setRig, older, newer uint64) { r.does(r.cancel(newer)); r.does(r.cancel(older)) },
		"the older first": func(r *setRig, older, newer uint64) { r.does(r.cancel(older)); r.does(r.cancel(newer)) },
		"the whole sweep": func(r *setRig, _, _ uint64) { r.does(r.cancel(r.set)) },
		"after a stop":    func(r *setRig, _, _ uint64) { r.does(r.stopAll(8)); r.does(r.cancel(r.set)) },
	} {
		t.Run(name, func(t *testing.T) {
			r, first, second := sealedSweep(t)
			older := r.add("1", "a", 100, extending(first))
			r.compute(older, 12, "right")
			r.compute(r.add("2", "b", 100, extending(second)), 10, "right")
			newer := r.add("1", "a", 200, extending(first))
			end(r, older, newer)
			r.does(r.cancel(r.set))
			r.stands("1 sealed 4/4, 2 sealed 4/4")
			r.does(r.remove(older))
			r.does(r.remove(newer))
			r.stands("1 sealed 4/4, 2 sealed 4/4")
		})
	}
}
