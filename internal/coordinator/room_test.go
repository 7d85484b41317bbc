package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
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
