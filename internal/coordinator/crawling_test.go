package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// crawlingChore returns a chore that never ends, for the job's only value. That lies with the rig's gateway.
func (m *mapsRig) crawlingChore() *Chore {
	holder, ask := m.firstWindow()
	m.send(&wire.Event{Session: holder, Pieces: []*wire.Piece{{Block: ask.Block, Size: 2000, Parcel: 1, ParcelBytes: 2000}}})
	return m.core.Chores()[0]
}

func TestAChoreLeavesASlowKeeperOnlyForOneThatMayBeFaster(t *testing.T) {
	m := newMapsRig(t, 1, 1, 2, 3)
	chore, gateways := m.crawlingChore(), []uint64{m.link.number}
	for i, names := range [][]string{{"a", "b", "c"}, {"b", "c", "a"}, {"c", "a", "b"}} {
		chore.panel, chore.hasLeftAKeeper = keeper.Panel{Names: names}, false
		if chore.noteCrawl(names[0], nil) {
			t.Errorf("it left %s, which has all its parcels", names[0])
		}
		if left := chore.noteCrawl(names[0], gateways); left != (i < 2) {
			t.Errorf("with %d others known to be slow, it left %s: %v", i, names[0], left)
		}
	}
}

func TestAValueAtASlowGatewayIsMadeAgainOnlyIfThereIsAnother(t *testing.T) {
	m := newMapsRig(t, 1, 1, 2, 3)
	chore := m.crawlingChore()
	chore.noteCrawl(chore.panel.Names[0], []uint64{m.link.number})
	runs := m.job().Runs()
	if m.pass(time.Minute); m.job().Runs() != runs {
		t.Fatalf("with one gateway it took %d more runs", m.job().Runs()-runs)
	}
	m.link, m.sessions = m.core.OpenLink(func() {}), nil
	m.add(4, 5, 6)
	if m.pass(3 * time.Minute); !m.job().Sealed() {
		t.Error("the job still waits for the slow gateway")
	}
}

func TestAGatewayWhoseAgentsArePausedIsNoFaster(t *testing.T) {
	m := newMapsRig(t, 1, 1, 2, 3)
	chore, slow := m.crawlingChore(), m.link.number
	chore.noteCrawl(chore.panel.Names[0], []uint64{slow})
	m.link, m.sessions = m.core.OpenLink(func() {}), nil
	m.add(4)
	for _, slots := range []uint32{0, 1} {
		m.send(&wire.Event{Session: 4, Capacity: &wire.Capacity{Slots: slots, MemoryBytes: 1 << 30, ContractVersion: wire.ContractVersion}})
		if outpaced := m.core.reign.isOutpaced(m.now, slow, testJob); outpaced != (slots > 0) {
			t.Errorf("beside an agent with %d slots, it is %v that the slow gateway is outpaced", slots, outpaced)
		}
	}
}

func TestAGroupsValueIsNotMadeAgainForAGatewayThatHasNoneOfItsMachines(t *testing.T) {
	m := newMapsRig(t, 1)
	m.core.ledger.Invitations()[0].Group, m.job().Order().Group = "lab", "lab"
	for _, paused := range []bool{true, false} { // so that the dispatcher takes the job on afresh
		m.do(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: testJob, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: paused}}}})
	}
	m.add(1, 2, 3)
	chore := m.crawlingChore()
	chore.noteCrawl(chore.panel.Names[0], []uint64{m.link.number})
	slow := m.link
	m.core.ledger.Invitations()[0].Group = ""
	m.link, m.sessions = m.core.OpenLink(func() {}), nil
	if m.add(4); m.core.reign.isOutpaced(m.now, slow.number, testJob) {
		t.Error("a machine outside the group counts as a faster way")
	}
	m.core.ledger.Invitations()[0].Group = "lab"
	if m.add(5); !m.core.reign.isOutpaced(m.now, slow.number, testJob) {
		t.Error("a machine of the group does not count as a faster way")
	}
}
