package replica

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func (g *group) copyAll() (putBack func()) {
	var putBacks []func()
	for _, m := range g.members {
		putBacks = append(putBacks, copyOf(g.t.(*testing.T), m))
	}
	return func() {
		for _, putBack := range putBacks {
			putBack()
		}
	}
}

func TestAMovedPoolWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(strings.Repeat("c", size), func(t *testing.T) {
			g := startGroup(t, size)
			g.write(3, 100)
			g.stop(g.members...)
			g.copyAll()()
			g.start(g.members...)
			g.says(g.members[0], "run `tidepool recover`")
			if time.Sleep(4 * time.Second); g.leaderNow() != nil {
				t.Fatal("it has guessed that the copies are current")
			}
			g.goOnFromCopies(g.members...)
			g.converge()
		})
	}
}

// Their settings have gone back too, and the later coordinators are down. So nothing tells them from a pool that was moved.
func TestCopiesFromBeforeThePoolGrewDoNotGoOnWithoutTheLaterHosts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(strings.Repeat("c", size), func(t *testing.T) {
			g := startGroup(t, size)
			first := slices.Clone(g.members)
			g.stop(first...)
			putBack := g.copyAll()
			g.start(first...)
			g.growToThreeAndStop() // which adds two
			putBack()
			g.start(first...)
			if time.Sleep(8 * time.Second); g.leaderNow() != nil {
				t.Error("they go on without the later coordinators and their writes")
			}
		})
	}
}

func TestAnOperatorsWordDoesNotOutweighAPeerThatKnowsBetter(t *testing.T) {
	g := startGroup(t, 3)
	old, witness := g.members[0], g.members[2]
	g.stop(g.members...)
	putBack := copyOf(t, old)
	g.start(g.members...)
	g.converge()
	g.stop(g.members...)
	putBack()
	g.start(old)
	if err := old.host().node.GoOnFromCopies([]string{"c1", "c3"}); !errors.Is(err, errUnheard) {
		t.Fatalf("before it has heard its fellow: %v", err)
	}
	g.start(witness)
	g.goOnFromCopies(old, witness)
	g.says(old, "older than a peer remembers")
}

func TestACopyStillKnowsAfterARestartThatItsFolderHasGoneBack(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	m := g.members[0]
	g.openTallies()
	g.start(m)
	g.write(1, 100)
	g.stop(m)
	earlier := copyOf(t, m)
	g.start(m)
	g.write(1, 100)
	g.stop(m)
	latest := copyOf(t, m)
	earlier()
	for start := range 3 {
		if g.start(m); !m.host().Holding().WentBack {
			t.Errorf("at start %d it passes for a copy of the newest disk", start)
		}
		if h := m.host().Holding(); !h.Had.Passes(h.Has) {
			t.Errorf("at start %d its log ends at %v, and its tally at %v", start, h.Has, h.Had)
		}
		if start == 1 { // as release 0.7.0 leaves it
			must(t, m.cfg.Tally.(*os.File).Truncate(97))
		}
		g.stop(m)
	}
	latest()
	if g.start(m); m.host().Holding().WentBack {
		t.Error("a copy of the newest disk passes for an earlier one")
	}
	g.goOnFromCopies(m)
	g.converge()
}
