package pool

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Half of the lives in [TestLives] dwell on one study or sweep. This file has their steps, and the promises of a set that each step must keep.

const strict = schema.Assurance_ASSURANCE_STRICT

// A plan is what an analyst has said of a set's latest run. The test keeps its own, since the ledger's record is what it checks.
type plan struct {
	group string
	// places is how many jobs the run must have, or zero until that has been said.
	places int
}

// A member is how one of a set's jobs stood before a step.
type member struct {
	screened            uint64
	current, unfinished bool
}

func (l *life) stepInSet(kind schema.SetKind) {
	before, paused := map[*ledger.Job]member{}, false
	if s := l.setOfKind(kind); s != nil {
		for _, j := range s.Jobs() {
			before[j] = member{j.Screened(), slices.Contains(s.Current(), j), j.Unfinished()}
			paused = paused || j.Running() && j.Settings().Paused
		}
		paused = s.Record().Settings.Paused && (paused || s.Record().MoreToCome)
	}
	l.moveSet(kind)
	s := l.setOfKind(kind)
	if s == nil {
		return
	}
	if l.ledger.RulesVersion() < schema.Version {
		if kind == study && !s.Record().MoreToCome { // see journal/bugs/old-study-forgets-a-deleted-job.md
			l.plan.places = min(l.plan.places, len(s.Current()))
		}
		return
	}
	l.checkTerms(s, before, paused)
	l.checkSealed(s)
	if stop := l.asked.GetStopSet(); stop != nil {
		l.checkStop(s, before, stop.Shards)
	}
}

func (l *life) setOfKind(kind schema.SetKind) *ledger.Set {
	for _, s := range l.ledger.SetsByKey(kind, "key") {
		l.set = s.ID()
	}
	return l.ledger.Set(l.set)
}

func (l *life) moveSet(kind schema.SetKind) {
	random, s, jobs := l.random, l.ledger.Set(l.set), l.unburied()
	roll, hasSets := random.IntN(100), l.ledger.RulesVersion() >= 5
	switch {
	case !hasSets && (len(jobs) == 0 || roll < 30):
		l.plan = plan{places: 3}
		l.submitByLabels(1+random.IntN(3), 3)
		return
	case l.stopsNext:
		l.stopsNext = false
		l.stopSet(random.Uint64N(4))
		return
	case hasSets && (s == nil || roll < 8):
		l.beginRun(kind, s)
		return
	case hasSets && roll < 12 && !s.Record().Settings.Paused: // a pause could end in the middle of that step
		l.sealAChain()
		return
	case hasSets && (len(jobs) == 0 || roll < 30):
		l.addToSet(s)
		return
	}
	j := jobs[len(jobs)-1-random.IntN(min(len(jobs), 4))]
	shard := random.Uint64N(j.Contract().Shards)
	change := func(c *schema.Configure) { l.ask(&schema.Command{Op: &schema.Command_Configure{Configure: c}}) }
	switch {
	case roll < 45:
		for _, j := range slices.DeleteFunc(jobs, func(j *ledger.Job) bool { return !j.Running() }) {
			l.runToItsEnd(j)
		}
	case roll < 60:
		l.runTo(j, shard)
	case roll < 63:
		l.operate()
	case roll < 68 && s != nil && len(s.Current()) > 0:
		l.ask(&schema.Command{Op: &schema.Command_Delete{Delete: oneOf(random, s.Current()...).ID()}})
	case roll < 78 || s == nil:
		l.control(j, shard)
	case roll < 86:
		l.stopSet(oneOf(random, 0, shard))
	case roll < 91:
		l.ask(&schema.Command{Op: &schema.Command_Seal{Seal: l.set}})
	case roll < 94:
		change(&schema.Configure{Job: l.set, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: true}})
	case roll < 96:
		if change(&schema.Configure{Job: l.set, Group: "north"}); l.asked != nil {
			l.plan.group = "north"
		}
	case roll < 97:
		l.shareSet(oneOf(random, "reader", "other"))
	case s.Record().MoreToCome && kind == study:
		l.plan.places = len(s.Current())
		change(&schema.Configure{Job: l.set, Fields: []string{"complete"}})
	}
}

func (l *life) stopSet(shards uint64) {
	l.ask(&schema.Command{Op: &schema.Command_StopSet{StopSet: &schema.StopSet{Set: l.set, Seed: l.newID(), Shards: shards}}})
}

// sealAChain has the next step stop the set while a job and its source are being sealed. Single steps would seldom get so far.
func (l *life) sealAChain() {
	source := l.ledger.Job(l.offerWithKernel("1", fmt.Sprint(l.newID()), 4, assured(screening)))
	if source == nil {
		return
	}
	l.runToItsEnd(source)
	l.offerWithKernel("2", fmt.Sprint(l.newID()), 4, reading(source.ID(), string(source.Result().GetRoot())))
	l.stopsNext = l.seal(l.set) == nil
}

// submitByLabels is how release 0.5.0 submits a sweep's variant.
func (l *life) submitByLabels(variant, of int) {
	l.offerWithKernel("", fmt.Sprint(variant), 4, func(s *schema.Submit) {
		s.Order.Key, s.Order.Assurance = fmt.Sprint("sweep:key:", variant), oneOf(l.random, standard, screening, strict)
		s.Settings = &schema.Settings{Labels: []string{"sweep:key", fmt.Sprintf("variant:%d/%d", variant, of)}}
	})
}

func (l *life) offerWithKernel(place, seed string, shards uint64, changes ...func(*schema.Submit)) uint64 {
	l.must(&schema.Command{Actor: "analyst", Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	return l.offer(place, seed, shards, changes...).Job
}

func (l *life) beginRun(kind schema.SetKind, s *ledger.Set) {
	if kind == sweep && s != nil { // which has only one run
		_, _ = l.cancel(l.set), l.remove(l.set)
		l.asked = &schema.Command{Op: &schema.Command_Delete{Delete: l.set}}
		return
	}
	random := l.random
	open := &schema.OpenSet{Set: &schema.Set{
		Id: l.newID(), Analyst: "analyst", Key: "key", Kind: kind, Places: oneOf[uint32](random, 0, 2, 3),
		Group: oneOf(random, l.plan.group, l.plan.group, "", "north", "south"), Assurance: oneOf(random, screening, screening, standard, strict),
	}}
	if kind == study && random.IntN(4) == 0 {
		open.Jobs = []uint64{l.offerWithKernel("", "loose", 3, func(s *schema.Submit) { s.Order.Set = 0 })}
	}
	if l.ask(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: open}}); l.asked != nil {
		l.plan = plan{group: open.Set.Group, places: int(open.Set.Places)}
	}
}

// addToSet submits a job, which may extend or read a member.
func (l *life) addToSet(s *ledger.Set) {
	random := l.random
	ended := slices.DeleteFunc(slices.Clone(s.Jobs()), func(j *ledger.Job) bool { return j.Result() == nil })
	place, seed, shards := fmt.Sprint(1+random.IntN(3)), fmt.Sprint(random.IntN(2)), 4+2*random.Uint64N(2)
	change := func(*schema.Submit) {}
	if roll := random.IntN(4); len(ended) > 0 && roll < 3 {
		j := ended[len(ended)-1-random.IntN(min(len(ended), 2))]
		change = reading(j.ID(), string(j.Result().GetRoot()))
		if roll == 0 {
			place, seed, shards, change = j.Order().Place, j.Contract().Seed, j.Contract().Shards+3, extending(j.ID())
		}
	}
	l.offerWithKernel(place, seed, shards, change, assured(screening)) // which the set's own assurance must overrule
}

// checkTerms holds that every job which may run has the set's group and readers, and that one which has just begun to has its other terms.
func (l *life) checkTerms(s *ledger.Set, before map[*ledger.Job]member, wasPaused bool) {
	isStop := l.asked.GetStop() != nil || l.asked.GetStopSet() != nil // which ends a pause
	for _, j := range s.Jobs() {
		was, wasMember := before[j]
		var lacks string
		switch group := l.ledger.GroupOf(j); {
		case j.Unfinished() && l.plan.group != "" && group != l.plan.group && group != ledger.Nobody:
			lacks = "group"
		case !wasMember:
			lacks = lacksTerm(j, s, wasPaused, s.Record().Cancelled)
		case wasPaused && !isStop && !was.unfinished && j.Running() && !j.Settings().Paused:
			lacks = "pause"
		case !l.upgraded && len(j.Settings().SharedWith) < len(s.Record().Settings.SharedWith):
			lacks = "reader"
		}
		inherited := isStop && l.upgraded && lacks == "reader" // a shorter job shows the longer's outputs, so it has only that one's readers
		if lacks != "" && !inherited {
			l.t.Fatalf("after %v, job %d lacks its set's %s", l.asked, j.ID(), lacks)
		}
		isRegrouped := l.asked.GetOpenSet() != nil || l.asked.GetConfigure() != nil
		if isRegrouped && was.unfinished && was.screened == j.Contract().Shards && j.State() == schema.State_STATE_CANCELLED {
			l.t.Fatalf("%v cancelled job %d, which had all its outputs", l.asked, j.ID())
		}
	}
}

// checkSealed holds that a set is sealed only if each place that was planned is, at the assurance that the set shows.
func (l *life) checkSealed(s *ledger.Set) {
	if slices.ContainsFunc(s.Jobs(), (*ledger.Job).Running) || s.EndOf(s.TotalsFor("analyst")) != schema.State_STATE_SEALED {
		return
	}
	places := map[string]bool{}
	for _, j := range s.Current() {
		if !j.Sealed() || j.Deleted() || s.Assurance() == strict && !j.Strict() {
			l.t.Fatalf("set %d is sealed at %v, but job %d is %v at %v", s.ID(), s.Assurance(), j.ID(), j.State(), j.Order().Assurance)
		}
		places[j.Order().Place] = true
	}
	if len(places) < l.plan.places {
		l.t.Fatalf("set %d is sealed with %d of its %d places", s.ID(), len(places), l.plan.places)
	}
}

// checkStop holds that a stop which succeeds has cut every job that nothing rests on, has left each its sources, and has kept a study's work.
func (l *life) checkStop(s *ledger.Set, before map[*ledger.Job]member, shards uint64) {
	isSource := map[uint64]bool{}
	for _, j := range slices.Backward(l.unburied()) {
		if isSource[j.ID()] || !j.Deleted() && (j.Open() || j.Result() != nil || before[j].unfinished) {
			for _, id := range append(slices.Clone(j.Order().RestsOn), j.Order().Extends) {
				isSource[id] = true
			}
		}
	}
	for _, j := range s.Jobs() {
		was, shorter := before[j], l.ledger.Job(j.StoppedAs())
		switch {
		case !was.unfinished:
		case isSource[j.ID()] && j.State() == schema.State_STATE_CANCELLED:
			l.t.Fatalf("a stop cut job %d, which another rests on", j.ID())
		case shards == 0 && s.Record().Kind == study && was.current && shorter != nil && shorter.Contract().Shards < was.screened:
			l.t.Fatalf("a stop kept %d of the %d shards that job %d had done", shorter.Contract().Shards, was.screened, j.ID())
		case s.Record().Kind == sweep && !was.current && j.Order().Extends == 0 && was.screened == j.Contract().Shards: // its seal was asked for by itself
		case shards > 0 && !isSource[j.ID()] && (j.Running() || was.current && j.Unfinished()) && j.Contract().Shards > shards:
			l.t.Fatalf("a stop at %d shards succeeded, but job %d is %v with %d: it was %+v in a %v", shards, j.ID(), j.State(), j.Contract().Shards, was, s.Record().Kind)
		}
	}
}
