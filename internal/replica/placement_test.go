package replica

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// intercept passes a member's messages through a function, which may call send.
func (m *member) intercept(through func(address string, message Message, send func())) {
	n := m.host().node
	n.locked(func() {
		send := n.env.Send
		n.env.Send = func(address string, message Message) { through(address, message, func() { send(address, message) }) }
	})
}

func (g *group) leadPassesFrom(old *member) {
	g.t.Helper()
	g.eventually("another leads", func() bool { now := g.leaderNow(); return now != nil && now != old })
	g.write(1, 100)
}

func TestALeaderThatNoClientReachesHandsOver(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	g := newGroup(t, 3, crashable)
	var cutOff atomic.Pointer[member]
	for _, m := range g.members {
		m.cfg.Reached = func() bool { return cutOff.Load() != m }
	}
	g.start(g.members...)
	g.converge()
	cutOff.Store(g.leader())
	g.leadPassesFrom(cutOff.Load())
}

func TestALeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	g := newGroup(t, 3, crashable)
	g.start(g.members...)
	g.converge()
	old := g.leader()
	old.intercept(func(_ string, message Message, send func()) {
		if !message.Bulk() {
			send()
		}
	})
	old.host().Propose(numbered(0, 100), nil)
	g.leadPassesFrom(old)
}

func TestALeaderThatIsFarFromTheRestStepsDown(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	g := newGroup(t, 3, crashable)
	g.start(g.members...)
	g.converge()
	old := g.leader()
	g.slowLinksOf(func() *member { return old })
	g.leadPassesFrom(old)
}

func TestALoadThatSlowsWhoeverLeadsMovesTheLeadAtMostOnce(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, backup := range []bool{false, true} {
		t.Run(fmt.Sprint("backup ", backup), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, crashable)
			g.start(g.members...)
			g.converge()
			var loaded atomic.Pointer[member]
			g.slowLinksOf(loaded.Load)
			if loaded.Store(g.leader()); backup {
				defer loaded.Load().host().BeginTransfer()()
			} else {
				g.leadPassesFrom(loaded.Load())
				loaded.Store(g.leader())
			}
			time.Sleep(time.Duration(farLimit+3*second) * TickInterval)
			if loaded.Load().gaveWayForItsDistance() {
				t.Error("it gave way for its own load")
			}
		})
	}
}

func TestALeaderWhoseLinksASnapshotFillsStaysUntilThatEnds(t *testing.T) {
	tier.Long(t)
	g, away, disk := awayUntilItNeedsASnapshot(t)
	rest := g.others(away)
	g.stop(rest...)
	for _, m := range rest {
		m.cfg.Patience = time.Minute
	}
	g.start(rest...)
	g.write(1, 100)
	old := g.leader()
	disk.hangs.Store(true)
	defer disk.hangs.Store(false)
	g.start(away)
	g.eventually("a snapshot is on its way", func() (receiving bool) {
		n := away.host().node
		n.locked(func() { receiving = n.snapshot.receiving })
		return receiving
	})
	g.slowLinksOf(func() *member { return old })
	time.Sleep(time.Duration(farLimit+2*second) * TickInterval)
	if old.gaveWayForItsDistance() {
		t.Fatal("it broke its own snapshot off")
	}
	disk.hangs.Store(false)
	g.leadPassesFrom(old)
}

func (g *group) slowLinksOf(chosen func() *member) {
	for _, m := range g.members {
		m.intercept(func(address string, _ Message, send func()) {
			if slow := chosen(); slow != nil && (m == slow || address == slow.cfg.Address) {
				time.AfterFunc(150*time.Millisecond, send)
			} else {
				send()
			}
		})
	}
}

func (m *member) gaveWayForItsDistance() (gave bool) {
	n := m.host().node
	n.locked(func() { gave = n.farUntil != 0 })
	return gave
}
