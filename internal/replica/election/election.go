// Package election says when a member gives its leader up, and when it stands itself.
//
// Raft's own timer is never ticked on a follower: it cannot be seeded, nor hurried when the leader's connection closes.
// A mistake here can delay an election, but Raft alone decides who may win one.
package election

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"

	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

const (
	// A leader may miss eight heartbeats, which a loaded machine rarely makes it do.
	silenceTicks = protocol.TicksPerSecond / 2
	// Candidates stand in turn, far enough apart for a round trip and a sync.
	turnTicks = 6
	// noticeTicks lets the others notice a loss too, before the first stands.
	noticeTicks = 2
)

// A Timer knows who leads, and when to stand if nobody does. All times are in ticks.
type Timer struct {
	leader  uint64
	heardAt int64
	ledTerm uint64 // the last term with a known leader
	standAt int64
	// pledgedUntil is when the lost leader may be followed again, or 0 if no candidate has asked since.
	pledgedUntil int64
}

// NewTimer is for a member that enters Raft in some term.
func NewTimer(term uint64) Timer { return Timer{ledTerm: term} }

// Leader returns the leader's id, or [raft.None].
func (t *Timer) Leader() uint64 { return t.leader }

// SetLeader takes the leader of a term, or [raft.None]. It reports that this is the first to be known in that term.
func (t *Timer) SetLeader(leader, term uint64) (isNew bool) {
	t.leader = leader
	if leader == raft.None || t.ledTerm == term {
		return false
	}
	t.ledTerm = term
	return true
}

// HearLeader reports whether to take a leader's message of some term.
func (t *Timer) HearLeader(now int64, term uint64) bool {
	if term == t.ledTerm && now < t.pledgedUntil {
		return false
	}
	t.heardAt, t.pledgedUntil = now, 0
	return true
}

// LeaderIsSilent reports that the leader should be given up.
func (t *Timer) LeaderIsSilent(now int64) bool { return now-t.heardAt >= silenceTicks }

// HearCandidate stays away from a lost leader for as long as a candidate needs. If that
// leader's late messages won this member back between the candidate's two rounds,
// the group would be split over two terms until the leader had heard of it.
func (t *Timer) HearCandidate(now int64) {
	if t.leader == raft.None && t.pledgedUntil == 0 {
		t.pledgedUntil = now + 2*turnTicks
	}
}

// StandInTurn avoids a split vote: it lets so many others stand first.
func (t *Timer) StandInTurn(now int64, others int) {
	t.standAt = now + noticeTicks + int64(others)*turnTicks
}

// StandLater waits longer after each term that has had no leader, so that slow disks or links still elect someone.
func (t *Timer) StandLater(now int64, term uint64, random *rand.Rand) {
	const firstWaitTicks, maxDoublings = 2 * turnTicks, 3
	wait := int64(firstWaitTicks) << min(term-t.ledTerm, maxDoublings)
	t.standAt = now + wait + random.Int64N(wait)
}

// IsDue reports that a member without a leader should stand.
func (t *Timer) IsDue(now int64) bool { return now >= t.standAt }
