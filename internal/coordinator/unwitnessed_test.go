package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// besideAnOldCoordinator puts a rig under the rules of release 0.3.0.
func (r *rig) besideAnOldCoordinator() *mixedLog {
	log := &mixedLog{r, schema.OldestVersion}
	r.core.SetLog(log)
	r.core.Ledger().Pool().Rules = schema.OldestVersion
	return log
}

func TestASumThatWentWrongInAHalfUpgradedPoolIsNotSealed(t *testing.T) {
	sound := newRig(t, 4, 1)
	sound.besideAnOldCoordinator()
	sound.join(1, 2, 3)
	sound.work(1, 1, 2, 3)
	if !sound.job().Sealed() {
		t.Fatal("sound sums were not sealed")
	}

	r := newRig(t, 4, 1)
	log := r.besideAnOldCoordinator()
	// The leader's memory fails once both runs have agreed.
	r.spoil = func(task *keeper.Task, outcomes []keeper.Outcome) {
		for i := range outcomes {
			if task.Product == keeper.Page && len(outcomes[i].Value) > 0 {
				outcomes[i].Value = r.answer(&wire.Lease{Block: &wire.Block{Start: task.Plans[i].Span.Start}}, 2).Value
			}
		}
	}
	r.join(1, 2, 3)
	r.work(1, 1, 2, 3)
	if j := r.job(); j.Sealed() || j.FoldedPages() != len(reduce.Kept(r.contract)) {
		t.Fatalf("beside an old coordinator the job is %v, with %d pages", j.State(), j.FoldedPages())
	}

	r.spoil, log.other = nil, schema.Version
	r.work(1)
	if got, want := r.job().Result().GetHash(), sound.job().Result().GetHash(); string(got) != string(want) {
		t.Errorf("after the upgrade its hash is %x, want %x", got, want)
	}
}

func TestMapsThatWereMergedInAHalfUpgradedPoolAreMadeAgain(t *testing.T) {
	m := newMapsRig(t, 16)
	log := m.besideAnOldCoordinator()
	m.add(1, 2, 3)
	m.until("all was merged", func() bool { _, complete := m.job().Complete(); return complete })
	m.pass(time.Second)
	if why := m.health.Hindrances[testJob]; m.job().Sealed() || !strings.Contains(why, "upgrading") {
		t.Fatalf("the job is %v, and waits because %q", m.job().State(), why)
	}
	log.other = schema.Version
	m.until("its sums were dropped", func() bool { return m.job().Unsettled() > 0 })
	m.link, m.sessions = m.core.OpenLink(func() {}), nil
	m.add(1, 2, 3)
	m.wantSealedRight()
}
