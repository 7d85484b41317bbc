package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (r *setRig) stopOne(job, shards uint64) error {
	return r.apply(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: job, NewId: r.newID(), Shards: shards}}}).Err
}

func (r *setRig) shareSet(reader string) {
	change := &schema.Configure{Job: r.set, Fields: []string{"shared_with"}, Settings: &schema.Settings{SharedWith: []string{reader}}, Share: []string{reader}}
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: change}})
}

// variantByLabels is how release 0.5.0 submits one.
func variantByLabels(numbers string) func(*schema.Submit) {
	return func(s *schema.Submit) {
		s.Order.Set, s.Order.Place, s.Settings = 0, "", &schema.Settings{Labels: []string{"sweep:s", "variant:" + numbers}}
	}
}

func TestAJobOfAnEarlierRunPassesOnNoPlace(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	sealed, running := r.mustComplete(r.add("flows", "a", 4), ""), r.add("years", "b", 100)
	r.compute(running, 5, "right")
	r.open(&schema.Set{Kind: study})
	r.add("flows", "changed", 2)
	r.add("years", "b", 50)
	r.does(r.stopOne(running, 5))
	r.add("flows", "a", 8, extending(sealed))
	r.stands("flows running 0/2, stray flows, stray years, years running 0/50")
}

func TestAStopTakesUpNoJobWithWeakerTerms(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	r.mustComplete(r.add("years", "a", 4), "")
	r.open(&schema.Set{Kind: study})
	r.add("years", "a", 100, func(s *schema.Submit) { s.Order.Vouched = true })
	r.does(r.stopAll(4))
	r.stands("years running 0/4")
}

func TestAStopMakesNoJobOutsideItsStudysGroup(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	job := r.add("years", "a", 100)
	r.compute(job, 7, "right")
	r.failAt(job, 7)
	r.open(&schema.Set{Kind: study, Group: "insurer"})
	r.refuses(r.stopOne(job, 0), "would run outside the group")
}

func TestALaterRunResumesAJobThatRanOutOfTime(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	job := r.add("years", "a", 4)
	r.compute(job, 2, "right")
	r.must(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: job, Failure: &schema.Failure{Shard: new(uint64(2))}}}})
	r.open(&schema.Set{Kind: study})
	if r.add("years", "a", 4, func(s *schema.Submit) { s.Order.TimeoutMs = 9000 }); r.ledger.Job(job).Order().TimeoutMs != 9000 {
		t.Error("it has its old timeout")
	}
	r.stands("years running 2/4")
}

func TestAStudyOutlivesItsOnlyJobWhileMoreAreToCome(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Places: 3})
	r.does(r.remove(r.mustComplete(r.add("floods", "a", 4), "")))
	if r.reload(); r.ledger.Set(r.set) == nil {
		t.Fatal("the study is gone")
	}
	if r.does(r.remove(r.set)); r.ledger.Set(r.set) != nil {
		t.Error("it cannot be deleted")
	}
}

func TestTheSealOfASetNamesEveryJobThatItReopens(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Assurance: screening})
	for _, place := range []string{"1", "2", "3"} {
		r.screen(r.add(place, place, 40), "")
	}
	named := r.ledger.ToSeal(r.set)
	if r.does(r.seal(r.set)); len(named) != 3 || r.ledger.TakenBy("analyst").Jobs != 3 {
		t.Errorf("it named %d jobs, and reopened %d", len(named), r.ledger.TakenBy("analyst").Jobs)
	}
}

func TestAnUpgradeTellsASweepThatBrokeOffFromAStudyThatIsComplete(t *testing.T) {
	r := newSetRig(t)
	r.ledger.Pool().Rules = 4
	first := r.add("", "a", 4, variantByLabels("1/2"), func(s *schema.Submit) { s.Order.Key = "sweep:s:1" })
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: 5}})
	r.open(&schema.Set{Kind: study, Places: 3})
	r.add("years", "a", 4)
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Fields: []string{"complete"}}}})
	r.reload()
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	for id, unfilled := range map[uint64]int{r.set: 0, r.ledger.Job(first).Order().Set: 1} {
		if s := r.ledger.Set(id); int(s.Record().Places)-len(s.Current()) != unfilled || s.Record().MoreToCome != (unfilled > 0) {
			t.Errorf("%v has %d jobs", s.Record(), len(s.Current()))
		}
	}
}

func TestAPauseEndsOnceEachJobIsResumed(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 1})
	job := r.add("1", "a", 4)
	r.does(r.pause(r.set, true))
	r.does(r.pause(job, false))
	r.add("1", "a", 8, extending(r.mustComplete(job, "")))
	r.stands("1 running 4/8")
}

// Jobs enter in every way that there is, while the set's terms change.
func TestEveryJobThatEntersASetHasItsTerms(t *testing.T) {
	for seed := range uint64(200) {
		r, random, kind := newSetRig(t), rand.New(rand.NewPCG(seed, 2)), schema.SetKind(seed%2)
		members, cancelledAt := map[uint64]bool{}, uint64(0)
		for step := range 50 {
			s := r.ledger.Set(r.set)
			wasPaused := s != nil && s.Record().Settings.Paused &&
				(s.Record().MoreToCome || slices.ContainsFunc(s.Jobs(), func(j *ledger.Job) bool { return j.Running() && j.Settings().Paused }))
			if s != nil && random.IntN(16) == 0 && r.cancel(r.set) == nil {
				cancelledAt = r.ledger.Pool().Applied
			}
			err := r.enterAnyhow(random, kind)
			if s = r.ledger.Set(r.set); s == nil || err != nil {
				continue
			}
			for _, j := range s.Jobs() {
				if fault := lacksTerm(j, s, wasPaused, kind == study && cancelledAt > s.Record().Began); fault != "" && !members[j.ID()] {
					t.Fatalf("seed %d, step %d: a new member lacks the set's %s: %v", seed, step, fault, j.Order())
				}
				members[j.ID()] = true
			}
		}
	}
}

func lacksTerm(j *ledger.Job, s *ledger.Set, paused, cancelled bool) string {
	terms, strict := s.Record(), schema.Assurance_ASSURANCE_STRICT
	hasRun := j.Order().Place == ledger.JobName(j.ID()) || j.StoppedFrom() != 0
	switch {
	case cancelled:
		return "cancellation"
	case slices.Contains(terms.Settings.SharedWith, "reader") && !slices.Contains(j.Settings().SharedWith, "reader"):
		return "reader"
	case paused && terms.Settings.Paused && j.Running() && !j.Settings().Paused && j.StoppedFrom() == 0: // a stop resumes its job
		return "pause"
	case terms.Assurance == strict && !j.Strict() && !hasRun, s.Assurance() == strict && !j.Strict() && slices.Contains(s.Current(), j):
		return "assurance"
	}
	return ""
}

// enterAnyhow is [setRig.randomStep] with the other ways into a set.
func (r *setRig) enterAnyhow(random *rand.Rand, kind schema.SetKind) error {
	switch s, move := r.ledger.Set(r.set), random.IntN(16); {
	case s == nil || move == 0:
		var joining []uint64
		if outcome := r.offer("", "loose", 4, func(s *schema.Submit) { s.Order.Set = 0 }); outcome.Err == nil && kind == study {
			joining = append(joining, outcome.Job)
		}
		wanted := &schema.Set{Id: r.newID(), Analyst: "analyst", Key: "s", Kind: kind, Assurance: schema.Assurance(random.IntN(3))}
		r.set = r.must(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: wanted, Jobs: joining}}}).Job
	case move == 1:
		r.shareSet("reader")
	case move == 2 && len(s.Jobs()) > 0:
		return r.stopOne(s.Jobs()[random.IntN(len(s.Jobs()))].ID(), 2)
	case move == 3 && kind == sweep:
		return r.offer("", "9", 6, variantByLabels("9/9")).Err
	default:
		return r.randomStep(random, kind)
	}
	return nil
}

func TestAFailedVariantIsSealedOnceItIsCutIfItsSweepIs(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 1, Assurance: screening})
	job := r.add("1", "a", 8)
	r.compute(job, 5, "right")
	r.failAt(job, 5)
	r.does(r.seal(r.set))
	r.does(r.stopOne(job, 5))
	if got := r.ledger.Set(r.set).Assurance(); got != standard {
		t.Errorf("the sweep is back at %v", got)
	}
	r.mustComplete(r.ledger.Job(job).StoppedAs(), "")
	r.stands("1 sealed 5/5")
}

func (r *setRig) regroup(group string) error {
	return r.apply(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Group: group}}}).Err
}

func TestANewGroupCostsAJobThatIsBeingSealedNoWork(t *testing.T) {
	for _, former := range []string{"", "south"} {
		r := newSetRig(t)
		r.open(&schema.Set{Kind: study, Assurance: screening, Group: former})
		job := r.screen(r.add("years", "a", 40), "loss")
		r.does(r.seal(r.set))
		if former == "" {
			r.does(r.regroup("north"))
		} else {
			r.refuses(r.regroup("north"), ledger.JobName(job))
		}
		if j := r.ledger.Job(job); !j.Running() || r.ledger.GroupOf(j) != r.ledger.Set(r.set).Record().Group {
			t.Errorf("the job is %v in the group %q", j.State(), r.ledger.GroupOf(j))
		}
	}
}

func TestASealDoesNotRunAPausedSet(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2, Assurance: screening})
	first := r.screen(r.add("1", "a", 40), "loss")
	r.add("2", "b", 40)
	r.does(r.pause(r.set, true))
	if r.does(r.seal(r.set)); !r.ledger.Job(first).Settings().Paused {
		t.Error("the screened variant runs")
	}
	r.does(r.pause(r.set, false))
	r.mustComplete(first, "loss")
	r.stands("1 sealed 40/40, 2 running 0/40")
}

// It counts allocations, of which each visit to a job with many sources makes some.
func TestFindingTheGroupsOfAChainVisitsEachJobOnce(t *testing.T) {
	r := newSetRig(t)
	var chain []uint64
	for link := range 60 {
		sources := slices.Clone(chain[max(link-12, 0):])
		chain = append(chain, r.mustComplete(r.add("", ledger.JobName(uint64(link)), 1, func(s *schema.Submit) { s.Order.RestsOn = sources }), ""))
	}
	cost := func(jobs []uint64) float64 {
		return testing.AllocsPerRun(3, func() {
			groups := r.ledger.Groups()
			for _, id := range jobs {
				groups.Of(r.ledger.Job(id))
			}
		})
	}
	if all, last := cost(chain), cost(chain[len(chain)-1:]); all > 5*last {
		t.Errorf("all jobs take %v allocations, and the last alone %v", all, last)
	}
}
