package election

import (
	"testing"

	"go.etcd.io/raft/v3"
)

func TestALostLeaderCannotWinAMemberBackWhileACandidateStands(t *testing.T) {
	const leader, term = 7, 3
	timer := NewTimer(term)
	timer.SetLeader(leader, term)
	if timer.HearCandidate(10); !timer.HearLeader(11, term) {
		t.Error("a candidate has drawn it away from a leader that it still follows")
	}
	timer.SetLeader(raft.None, term)
	if timer.HearCandidate(100); timer.HearLeader(101, term) {
		t.Error("it went back to the lost leader at once")
	}
	if later := timer; !later.HearLeader(101, term+1) {
		t.Error("it refused the winner")
	}
	// A candidate that can never win must not keep it away for good.
	if timer.HearCandidate(100 + turnTicks); !timer.HearLeader(100+2*turnTicks, term) {
		t.Error("it stays away from the only leader")
	}
}
