package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// stop returns the runs that the shorter job starts with.
func (m *mapsRig) stop(shards uint64) (runs uint64) {
	m.Helper()
	old := m.job()
	m.do(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: old.ID(), NewId: old.ID() + 1, Shards: shards}}})
	// The rig knows one contract at a time, so its sessions leave the old job's leases alone.
	m.contract, m.delays = m.job().Contract(), func(lease *wire.Lease) bool { return lease.Block.Job != m.job().ID() }
	return m.job().Runs()
}

func (m *mapsRig) wantOnlyKeptSubtrees() {
	m.Helper()
	if m.pass(2 * time.Second); len(m.shelf) != len(reduce.Kept(m.contract)) {
		m.Errorf("%d objects are left for %d kept subtrees", len(m.shelf), len(reduce.Kept(m.contract)))
	}
}

func TestABulkyJobIsStoppedAndSealedWithNoMoreRuns(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 4000, 1, 2, 3)
	m.until("some were merged", func() bool { return m.job().SettledPrefix() > 900 })
	runs := m.stop(0)
	if m.wantSealedRight(); m.job().Runs() != runs || m.contract.Shards <= 900 {
		t.Errorf("%d shards took %d more runs", m.contract.Shards, m.job().Runs()-runs)
	}
	m.wantOnlyKeptSubtrees()
}

func TestABulkyJobCanBeStoppedAnywhereAndTwice(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, cuts := range [][]uint64{{871}, {1100, 603}} {
		t.Run(fmt.Sprint(cuts), func(t *testing.T) {
			t.Parallel()
			m := newMapsRig(t, 4000, 1, 2, 3)
			m.until("some were merged", func() bool { return m.job().SettledPrefix() > 900 })
			for _, shards := range cuts {
				m.stop(shards)
				m.reload()
				m.step()
			}
			m.newLeader()
			for _, session := range m.sessions {
				m.send(&wire.Event{Session: session, Attach: hello(byte(session), 1)})
			}
			m.wantSealedRight()
			m.wantOnlyKeptSubtrees()
		})
	}
}
