package recovery

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A world has the answer of each address that gives one.
type world map[string]Holding

func (w world) survey(lost ...string) Survey {
	return Take(Host{"c1", "a:1"}, lost, func(host Host) (Holding, error) {
		if holding, up := w[host.Address]; up {
			return holding, nil
		}
		return Holding{}, errors.New("no route")
	})
}

func (w world) change(address string, change func(*Holding)) {
	holding := w[address]
	change(&holding)
	w[address] = holding
}

func restoreBesideEmptyDisks() world {
	members := map[string]string{"c1": "a:1", "c2": "b:1", "c3": "c:1"}
	empty := Holding{Holding: replica.Holding{Standing: replica.Blank}}
	return world{"a:1": {Holding: replica.Holding{Standing: replica.Fit, Group: 7, Staged: true, Epoch: 5, Members: members}}, "b:1": empty, "c:1": empty}
}

func TestARestoreGoesOnOnlyPastWhatIsEmptyOrGivenUp(t *testing.T) {
	data := func(standing replica.Standing) func(*Holding) {
		return func(h *Holding) { h.Standing, h.Group = standing, 1 }
	}
	for name, c := range map[string]struct {
		change func(world)
		// lost is what the refusal asks for.
		lost string
	}{
		"silent":  {func(w world) { delete(w, "b:1") }, "c2"},
		"data":    {func(w world) { w.change("b:1", data(replica.Fit)) }, "c2"},
		"copies":  {func(w world) { w.change("b:1", data(replica.Copied)) }, "c2"},
		"damaged": {func(w world) { w.change("c:1", func(h *Holding) { h.Standing = replica.Unfit }) }, "c3"},
		"known to a peer's note": {func(w world) {
			w.change("c:1", func(h *Holding) { h.Former = []map[string]string{{"c4": "d:1"}} })
		}, "c4"},
		"at a former address": {func(w world) {
			w.change("a:1", func(h *Holding) { h.Former = []map[string]string{{"c2": "old:1"}} })
		}, "old:1"},
		"known to a gateway": {func(w world) {
			w.change("b:1", func(h *Holding) { h.Callers = map[string]peer.Memory{"g1": {Coordinators: []string{"a:1", "e:1"}}} })
		}, "e:1"},
		"a silent member of a restore that replaces the pool": {func(w world) {
			w.change("a:1", func(h *Holding) { h.Replaces, h.Former = true, []map[string]string{{"c9": "z:1"}} })
			delete(w, "c:1")
		}, "c3"},
	} {
		w := restoreBesideEmptyDisks()
		if err := w.survey().Check(); err != nil {
			t.Fatal(err)
		}
		c.change(w)
		if err := w.survey().Check(); err == nil || !strings.HasSuffix(err.Error(), "--lost "+c.lost) {
			t.Errorf("%s: %v", name, err)
		}
		if err := w.survey(c.lost).Check(); err != nil {
			t.Errorf("%s, once that is given up: %v", name, err)
		}
	}
}

func TestNoWordConfirmsARestoreBesideAPoolAtWorkOrOneThatIsNotThere(t *testing.T) {
	w := restoreBesideEmptyDisks()
	if err := w.survey("c22").Check(); err == nil || !strings.Contains(err.Error(), `"c22"`) {
		t.Errorf("with a typing error: %v", err)
	}
	w.change("b:1", func(h *Holding) { h.Standing, h.Group, h.Serving = replica.Fit, 1, true })
	if err := w.survey("c2", "c3").Check(); err == nil || !strings.Contains(err.Error(), "at work") {
		t.Errorf("beside a leader: %v", err)
	}
	w.change("a:1", func(h *Holding) { h.Staged = false })
	if err := w.survey().Check(); !errors.Is(err, ErrNoRestore) {
		t.Errorf("without a restore: %v", err)
	}
}

func TestTheSurveyHasTheLatestEpochOfAnyNodeThatIsNotGivenUp(t *testing.T) {
	w := restoreBesideEmptyDisks()
	w.change("b:1", func(h *Holding) { h.Epoch = 6 })
	w.change("c:1", func(h *Holding) {
		h.Callers = map[string]peer.Memory{"g1": {Epoch: 8}, "stolen": {Epoch: 9, Coordinators: []string{"x:1"}}}
	})
	if s := w.survey("stolen"); s.Epoch != 8 || s.Group != 7 || s.Check() != nil {
		t.Errorf("epoch %d, group %d: %v", s.Epoch, s.Group, s.Check())
	}
}

func reach(term, index uint64) replica.Reach {
	return replica.Reach{Group: 7, End: wal.Position{Term: term, Index: index}}
}

func movedPool() world {
	members := map[string]string{"c1": "a:1", "c2": "b:1", "c3": "c:1"}
	copied := Holding{Holding: replica.Holding{Standing: replica.Copied, Group: 7, Votes: true, Has: reach(2, 12), Had: reach(2, 12), Members: members, Voters: members}}
	return world{"a:1": copied, "b:1": copied, "c:1": copied}
}

func TestCopiesGoOnOnlyOnceAllThatMayBeNewerIsGivenUp(t *testing.T) {
	formerly := func(name, address string) func(*Holding) {
		return func(h *Holding) { h.Former = []map[string]string{{name: address}} }
	}
	for name, c := range map[string]struct {
		change func(world)
		lost   string
		voters int
	}{
		"a later host that is down": {func(w world) { w.change("c:1", formerly("c4", "d:1")) }, "c4", 3},
		"a later host that is up": {func(w world) {
			w.change("c:1", formerly("c4", "d:1"))
			w["d:1"] = w["b:1"]
		}, "c4", 3},
		"the original of a copy": {func(w world) {
			w.change("a:1", formerly("c2", "old:1"))
			w["old:1"] = w["b:1"]
		}, "old:1", 3},
	} {
		w := movedPool()
		if err := w.survey().Check(); err != nil {
			t.Fatal(err)
		}
		c.change(w)
		if err := w.survey().Check(); err == nil || !strings.HasSuffix(err.Error(), "--lost "+c.lost) {
			t.Errorf("%s: %v", name, err)
		}
		if s := w.survey(c.lost); s.Check() != nil || len(s.Voters()) != c.voters {
			t.Errorf("%s, once that is given up: %d go on: %v", name, len(s.Voters()), s.Check())
		}
	}
}

func TestNoWordLetsAMinorityOfCopiesGoOn(t *testing.T) {
	w := movedPool()
	for _, address := range []string{"b:1", "c:1"} {
		w.change(address, func(h *Holding) { h.Standing = replica.Fit })
	}
	if err := w.survey().Check(); !errors.Is(err, ErrNoRestore) {
		t.Errorf("beside most of the pool's own disks: %v", err)
	}
	delete(w, "b:1")
	delete(w, "c:1")
	if err := w.survey("c2", "c3").Check(); err == nil || !strings.Contains(err.Error(), "every coordinator that votes") {
		t.Errorf("alone: %v", err)
	}
}

func TestNoWordLetsCopiesGoOnThatAreKnownToBeOld(t *testing.T) {
	wentBack := func(to uint64) func(*Holding) {
		return func(h *Holding) { h.WentBack, h.Has, h.Had = true, reach(2, to), reach(2, 14) }
	}
	history := func(sum uint32) func(*Holding) {
		return func(h *Holding) {
			h.History = replica.History{Reigns: []replica.Reign{{From: 5, Term: 2, Sum: sum}}, Through: 12}
		}
	}
	for name, changes := range map[string]map[string]func(*Holding){
		"most are old":                  {"a:1": wentBack(11), "c:1": wentBack(11)},
		"the others are as old":         {"a:1": wentBack(12)},
		"the others are even older":     {"c:1": wentBack(13)},
		"the others are a little newer": {"a:1": wentBack(11)},
		"an empty disk has had more":    {"c:1": func(h *Holding) { h.Holding = replica.Holding{Standing: replica.Blank, Had: reach(2, 13)} }},
		"a damaged disk has had more":   {"c:1": func(h *Holding) { h.Standing, h.Has, h.Had = replica.Unfit, replica.Reach{}, reach(3, 9) }},
		"they have forked":              {"b:1": history(1), "c:1": history(2)},
		"a learner has more":            {"c:1": func(h *Holding) { h.Votes, h.Has, h.Had = false, reach(2, 13), replica.Reach{} }},
	} {
		w := movedPool()
		for address, change := range changes {
			w.change(address, change)
		}
		for _, lost := range [][]string{nil, {"c1", "c3"}} {
			if err := w.survey(lost...).Check(); err == nil || !strings.Contains(err.Error(), "restore the pool") || strings.Contains(err.Error(), "--lost") {
				t.Errorf("%s, with %v given up: %v", name, lost, err)
			}
		}
	}
}

func TestNoWordLetsCopiesGoOnPastAVoterWithoutASoundLog(t *testing.T) {
	answers := func(h replica.Holding) func(world) { return func(w world) { w["c:1"] = Holding{Holding: h} } }
	for name, change := range map[string]func(world){
		"silent":                     func(w world) { delete(w, "c:1") },
		"emptied":                    answers(replica.Holding{Standing: replica.Blank, Had: reach(2, 12)}),
		"emptied in an earlier term": answers(replica.Holding{Standing: replica.Blank, Had: reach(1, 20)}),
		"damaged":                    func(w world) { w.change("c:1", func(h *Holding) { h.Standing = replica.Unfit }) },
		"a learner":                  func(w world) { w.change("c:1", func(h *Holding) { h.Votes = false }) },
		"other data":                 func(w world) { w.change("c:1", func(h *Holding) { h.Group = 8 }) },
		"gone back":                  func(w world) { w.change("a:1", func(h *Holding) { h.WentBack, h.Has = true, reach(2, 11) }) },
		"set up afresh":              answers(replica.Holding{Standing: replica.Blank}),
		"known to a newer copy alone": func(w world) {
			w.change("b:1", func(h *Holding) { h.Voters = map[string]string{"c1": "a:1", "c2": "b:1", "c3": "c:1", "c4": "d:1"} })
		},
	} {
		w := movedPool()
		change(w)
		var all []string
		for _, f := range w.survey().Findings {
			all = append(all, f.Name)
		}
		for _, lost := range [][]string{nil, all} {
			if err := w.survey(lost...).Check(); err == nil || !strings.Contains(err.Error(), "every coordinator that votes") || strings.Contains(err.Error(), "--lost") {
				t.Errorf("%s, with %v given up: %v", name, lost, err)
			}
		}
	}
}

// Whoever is slow to start is silent in the survey. That may hold copies back, but must never let them go on.
func TestSilenceOfVotersNeverLetsCopiesGoOnThatTheirAnswersWouldStop(t *testing.T) {
	accepted := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		members, all := map[string]string{"c1": "a:1"}, world{}
		for i := range 2 + 2*random.IntN(2) {
			members[fmt.Sprint("c", i+2)] = fmt.Sprint("b:", i)
		}
		names := slices.Sorted(maps.Keys(members))
		for _, name := range names {
			has := reach(2, 10+random.Uint64N(2))
			h := replica.Holding{Standing: replica.Copied, Group: 7, Votes: true, Has: has, Had: has, Members: members, Voters: members}
			switch random.IntN(10) {
			case 0:
				h.WentBack, h.Had = true, reach(2, has.End.Index+1)
			case 1:
				h = replica.Holding{Standing: replica.Blank, Had: reach(2, has.End.Index+1)}
			case 2:
				h.Standing = replica.Unfit
			}
			all[members[name]] = Holding{Holding: h}
		}
		some := maps.Clone(all)
		for _, name := range names {
			if random.IntN(8) == 0 {
				delete(some, members[name])
			}
		}
		if some.survey(names...).Check() != nil {
			continue
		}
		if accepted++; all.survey(names...).Check() != nil {
			t.Fatalf("seed %d: the copies go on only because some are silent: %v", seed, all.survey(names...).Check())
		}
	}
	if accepted < 500 {
		t.Errorf("only %d surveys let copies go on", accepted)
	}
}

func TestNoWordLetsCopiesGoOnThatALaterHostShowsToBeOld(t *testing.T) {
	w := movedPool()
	w.change("c:1", func(h *Holding) { h.Former = []map[string]string{{"c4": "d:1"}} })
	w["d:1"] = Holding{Holding: replica.Holding{Standing: replica.Blank, Had: reach(2, 13)}}
	if err := w.survey("c4").Check(); err == nil || !strings.Contains(err.Error(), "lack writes that c4") {
		t.Error(err)
	}
}

// Each word reaches only some of the copies, and the operator tries again from any host.
func TestMostVotersGoOnButNeverMostWithShortLogs(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		members, w, longest := map[string]string{}, world{}, uint64(0)
		for i := range 1 + random.IntN(5) {
			name, has := fmt.Sprint("c", i+1), reach(2, 10+random.Uint64N(3))
			members[name], longest = name+":1", max(longest, has.End.Index)
			w[name+":1"] = Holding{Holding: replica.Holding{Standing: replica.Copied, Group: 7, Votes: true, Has: has, Had: has, Members: members, Voters: members}}
		}
		for fit, short, tries := 0, 0, 0; 2*fit <= len(w); tries++ {
			own := fmt.Sprint("c", 1+random.IntN(len(w)))
			s := Take(Host{own, members[own]}, nil, func(host Host) (Holding, error) { return w[host.Address], nil })
			if tries > 1000 {
				t.Fatalf("seed %d: only %d of %d go on: %v", seed, fit, len(w), s.Check())
			}
			for _, f := range s.Released() {
				if s.Check() == nil && random.IntN(2) == 0 {
					w.change(f.Address, func(h *Holding) { h.Standing = replica.Fit })
					if fit++; f.answer.Has.End.Index < longest {
						short++
					}
				}
			}
			if 2*short > len(w) {
				t.Fatalf("seed %d: %d of %d go on with short logs, and can elect a leader", seed, short, len(w))
			}
		}
	}
}

func TestOnlyCopiesAwaitAHostThatIsNamedAsLost(t *testing.T) {
	for _, w := range []world{movedPool(), restoreBesideEmptyDisks()} {
		w.change("a:1", func(h *Holding) { h.Former = []map[string]string{{"c4": "d:1"}} })
		if s := w.survey("c4"); s.Check() != nil || s.AwaitsAnswer() == s.Staged {
			t.Errorf("with a restore %v, it waits %v: %v", s.Staged, s.AwaitsAnswer(), s.Check())
		}
	}
}

func TestCopiesAtNewAddressesAreHeldBackOnlyByAnOldHostThatStillRuns(t *testing.T) {
	w := movedPool()
	for address := range w {
		w.change(address, func(h *Holding) { h.Members = map[string]string{"c1": "old:1", "c2": "old:2", "c3": "old:3"} })
	}
	if s := w.survey(); s.Check() != nil || s.AwaitsAnswer() {
		t.Errorf("with the old hosts off: %v", s.Check())
	}
	w["old:2"] = w["b:1"]
	if err := w.survey().Check(); err == nil || !strings.HasSuffix(err.Error(), "--lost old:2") {
		t.Errorf("with one of them on: %v", err)
	}
}
