package replica

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestWorkThatFailsOnEveryLeaderPassesTheLeadRoundOnce(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	g := newGroup(t, 3, crashable)
	var failing atomic.Bool
	var tried [3]atomic.Bool
	for i, m := range g.members {
		m.cfg.Failing = func() error {
			if failing.Load() && m.ledger.leading.Load() {
				tried[i].Store(true)
				return errors.New("the bucket denies writes")
			}
			return nil
		}
	}
	g.start(g.members...)
	g.converge()
	failing.Store(true)
	g.eventually("each has led", func() bool { return tried[0].Load() && tried[1].Load() && tried[2].Load() })
	last := g.leader()
	term := last.host().Status().Term
	if time.Sleep(time.Duration(failingLimit+second) * TickInterval); last.host().Status().Term != term {
		t.Error("the lead goes round again")
	}
}

func TestALeaderThatIsCutOffFromTwoBesideAFullDiskGivesWay(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	g := newGroup(t, 5, crashable)
	var full atomic.Pointer[member]
	for _, m := range g.members {
		m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() == m && op.Kind == errorfs.OpFileWriteAt {
				return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
			return nil
		}))
	}
	g.start(g.members...)
	g.converge()
	old := g.leader()
	away := g.others(old)[:2]
	for _, m := range g.members {
		m.intercept(func(address string, _ Message, send func()) {
			toAway := slices.ContainsFunc(away, func(m *member) bool { return m.cfg.Address == address })
			if cut := m == old && toAway || slices.Contains(away, m) && address == old.cfg.Address; !cut {
				send()
			}
		})
	}
	full.Store(g.others(old)[2])
	defer full.Store(nil)
	old.host().Propose(numbered(0, 100), nil)
	g.leadPassesFrom(old)
}
