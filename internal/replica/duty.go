package replica

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft keeps a leader for as long as its heartbeats arrive, and those are small and use old connections. So a leader
// is judged by its real work, under one rule: if that keeps failing, and another member says that it is fit, it gives way.
//
// A member is fit if it knows of nothing that would make it fail too. That alone keeps the lead still during a fault of
// the whole group, such as full disks. But some faults show only in real work. So one that has failed at that is not
// fit for a while, which doubles each time. The lead then goes round once, and stays with the last.

const (
	// failingLimit lets a restarted gateway link to every member, which takes a second.
	failingLimit = 3 * second
	// standingLimit, with failingLimit, is the time for the largest entry at under 4 Mbit/s. It doubles too, for links that are slower still.
	standingLimit = 7 * second
	// unfitTicks is how long a member is not fit after its first failure.
	unfitTicks, maxFailureDoublings = 30 * second, 4
	// A write that is this much overdue is on a disk that is full or hangs.
	overdueTicks = second
	// abstainTicks lets the others elect one of themselves, though the old leader has the longest log.
	abstainTicks = 3 * second
)

var (
	errUnreached = errors.New("this coordinator is cut off from the gateways, or from where objects are stored")
	errStanding  = errors.New("this coordinator's entries are not committed")
)

// A record is what a member remembers of having given way.
type record struct {
	unfitUntil, abstainsUntil int64
	doublings                 int
}

// A duty counts the ticks for which a leader's log has stood still, and for which any of its work has failed.
type duty struct {
	commit            uint64
	standing, failing int64
}

func lasted(ticks *int64, lasts bool) int64 {
	if *ticks++; !lasts {
		*ticks = 0
	}
	return *ticks
}

func (n *Node) reached() bool { return n.cfg.Reached == nil || n.cfg.Reached() }

// takesEntries reports that this member would soon acknowledge an entry that reached it.
func (n *Node) takesEntries() bool {
	awaitsSnapshot := n.harm() == Unharmed && (n.snapshot.receiving || n.snapshot.refusesUntil != 0)
	return n.vetted && !awaitsSnapshot && (n.writeDue == idle || n.now < n.writeDue+overdueTicks)
}

func (n *Node) fitToLead() bool {
	backs := func(s Seat) bool {
		p := n.peerNamed(s.Name)
		return s.Voter == n.state.ID || n.votesNow(s) && p.hello.TakesEntries
	}
	return n.failure() == nil && n.now >= n.record.unfitUntil && n.takesEntries() && !n.behind() && n.newest.majority(backs)
}

// failure returns what keeps this member from doing a leader's work, if anything.
func (n *Node) failure() error {
	switch {
	case !n.reached():
		return errUnreached
	case n.office.duty.standing >= standingLimit<<n.record.doublings:
		return errStanding
	case n.cfg.Failing != nil && n.transfers.Load() == 0: // a backup may fill the uplink, and would never end
		return n.cfg.Failing()
	}
	return nil
}

func (n *Node) tickDuty() {
	d := &n.office.duty
	lasted(&d.standing, n.state.Commit == d.commit && n.lastIndex > d.commit)
	d.commit = n.state.Commit
	if n.now >= n.record.unfitUntil+unfitTicks<<maxFailureDoublings && d.standing == 0 {
		n.record.doublings = 0
	}

	failure := n.failure()
	// Any that is reached does better than one that is not, if only to say what else is wrong.
	isFit := func(p *peer) bool { return p.hello.Reached && (!p.hello.Hindered || !n.reached()) && n.maySucceed(p) }
	if lasted(&d.failing, failure != nil && n.someFellow(isFit)) < failingLimit {
		return
	}
	switch {
	case d.standing >= failingLimit-second: // a successor would first have to acknowledge the whole log, perhaps over the faulty links
		n.abdicate(failure.Error())
	case n.handOverTo(isFit):
		n.cfg.Logger.Warn("handing over the leadership", "because", failure)
	default:
		return
	}
	if d.failing = 0; !errors.Is(failure, errUnreached) { // which it sees as well when it follows
		n.record.unfitUntil = n.now + unfitTicks<<n.record.doublings
		n.record.doublings = min(n.record.doublings+1, maxFailureDoublings)
	}
}

// abdicate steps down without a successor. Raft has no call for that, but any message of a later term does it.
// That is always safe: a peer that had stood for election could have sent the same.
func (n *Node) abdicate(why string) {
	n.cfg.Logger.Warn("stepping down", "because", why)
	n.record.abstainsUntil = n.now + abstainTicks
	_ = n.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(n.applied.Roster.otherVoter(n.state.ID)), To: new(n.state.ID), Term: new(n.state.Term + 1)})
}

func (r Roster) otherVoter(id uint64) uint64 {
	for _, s := range r.Seats {
		if s.Voter != 0 && s.Voter != id {
			return s.Voter
		}
	}
	return 0
}
