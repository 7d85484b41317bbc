package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A crowdedRig has three voters, of which one has a full disk, and a seat whose coordinator has never started.
type crowdedRig struct{ *rig }

func (crowdedRig) Status() replica.Status {
	return replica.Status{Members: []replica.Member{
		{Name: "c1", Address: "1", Voter: true}, {Name: "c2", Address: "2", Voter: true}, {Name: "c3", Address: "3", Voter: true}, {Name: "c4", Address: "4"},
	}}
}

func (crowdedRig) Reports() []objects.Report {
	roomy, full := objects.Space{TotalBytes: 1 << 40, FreeBytes: 1 << 39}, objects.Space{TotalBytes: 1 << 40}
	return []objects.Report{{Name: "c1", Space: roomy}, {Name: "c2", Space: full}, {Name: "c3", Space: roomy}}
}

func TestAnEmptySeatDoesNotLetOneFullDiskStopThePool(t *testing.T) {
	r := crowdedRig{newRig(t, 1, 1)}
	r.core.log, r.core.config.Objects, r.core.members = r, r, memberAddresses(r.Status())
	if storage := r.core.Storage(); storage.Full || storage.RoomBytes == 0 {
		t.Errorf("got %+v", storage)
	}
}

// A learningRig has one voter, whose disk is full, and two learners with room.
type learningRig struct{ crowdedRig }

func (learningRig) Status() replica.Status {
	return replica.Status{Members: []replica.Member{{ID: 1, Name: "c2", Address: "2", Voter: true}, {ID: 2, Name: "c1", Address: "1"}, {ID: 3, Name: "c3", Address: "3"}}}
}

func TestALearnersRoomDoesNotHideThatTheVotersAreFull(t *testing.T) {
	r := learningRig{crowdedRig{newRig(t, 1, 1)}}
	r.core.log, r.core.config.Objects = r, r
	if storage := r.core.Storage(); !storage.Full || storage.RoomBytes > 0 {
		t.Errorf("got %+v", storage)
	}
}

// crowd returns a job that has done its first shard and has gone back to its line, behind a more urgent one. The disk has working room for only one.
func crowd(t *testing.T) (m *mapsRig, urgent *ledger.Job) {
	m = newMapsRig(t, 100, 1, 2, 3)
	m.diskBytes = 15 << 20
	value := m.valueOf(0, 0, 1)
	hash := contract.HashOf(value)
	for _, session := range m.sessions {
		vote := &schema.Vote{Job: testJob, Worker: uint32(session), Hash: hash[:], Value: &schema.Tail{Data: value}}
		if session > 1 {
			vote.Drawn = m.index
		}
		m.do(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: []*schema.Vote{vote}}}})
	}
	if m.job().SettledPrefix() == 0 {
		t.Fatal("three votes have not settled the shard")
	}
	for _, session := range m.sessions {
		m.send(&wire.Event{Session: session, Detach: true})
	}
	m.sessions = nil
	m.newLeader()
	order := m.job().Order().CloneVT()
	order.Id++
	m.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order, Settings: &schema.Settings{Priority: 1}}}})
	return m, m.core.Ledger().Job(order.Id)
}

func TestJobsThatLackWorkingRoomRunOneAfterTheOther(t *testing.T) {
	m, urgent := crowd(t)
	var order []uint64
	m.delays = func(lease *wire.Lease) bool {
		order = append(order, lease.Block.Job)
		return false
	}
	m.add(4, 5, 6)
	m.until("both were sealed", func() bool { return m.job().Sealed() && urgent.Sealed() })
	if order = slices.Compact(order); len(order) != 2 {
		t.Errorf("the jobs had leases in the order %v", order)
	}
}

// blockedLine returns two jobs of maps of a second analyst, which lack working room until the rig's own job ends. That one's leases are never answered.
func blockedLine(t *testing.T) (m *mapsRig, first, second *ledger.Job) {
	m = newMapsRig(t, 100)
	m.diskBytes, m.delays = 15<<20, func(lease *wire.Lease) bool { return lease.Block.Job == testJob }
	m.newLeader()
	m.until("the disks were looked at", func() bool { return m.health != nil })
	return m, m.submitForBea(testJob+1, mapColumns), m.submitForBea(testJob+2, mapColumns)
}

func (m *mapsRig) submitForBea(id uint64, columns uint32) *ledger.Job {
	order, terms := m.job().Order().CloneVT(), *m.contract
	terms.Outputs = []contract.Output{{Name: "sums", Type: contract.F64, Length: columns, Reduce: contract.Sum}}
	order.Id, order.Analyst, order.Contract = id, "bea", terms.Encode()
	m.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return m.core.Ledger().Job(id)
}

func TestAJobThatNeedsLittleRoomPassesThoseThatWaitForTheirs(t *testing.T) {
	m, _, _ := blockedLine(t)
	little, leased := m.submitForBea(testJob+3, 1), map[uint64]bool{}
	m.delays = func(lease *wire.Lease) bool {
		leased[lease.Block.Job] = true
		return true
	}
	m.add(1, 2, 3, 4, 5, 6)
	m.until("the little job had a lease", func() bool { return leased[little.ID()] })
	if leased[testJob+1] || leased[testJob+2] {
		t.Errorf("jobs without working room had leases: %v", leased)
	}
}

func TestAJobInLineBehindOneThatLacksRoomHasTheSameHindrance(t *testing.T) {
	m, first, second := blockedLine(t)
	m.add(1, 2, 3)
	m.until("the first job was held back", func() bool { return m.health.Hindrances[first.ID()] != "" })
	if why := m.health.Hindrances[m.core.reign.dispatcher.AsksForRoom(second.ID())]; !strings.Contains(why, "working room") {
		t.Errorf("the second job says %q", why)
	}
}
