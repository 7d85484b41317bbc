package replica

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/fitness"
	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// Package fitness says when a leader should give way. Here the node tells it how things stand, and tells its peers whether it could lead.

const (
	// A write that is this much overdue is on a disk that is full or hangs.
	overdueTicks = second
	// abstainTicks lets the others elect one of themselves, though the old leader has the longest log.
	abstainTicks = 3 * second
)

var (
	errUnreached = errors.New("this coordinator is cut off from the gateways, or from where objects are stored")
	errStanding  = errors.New("this coordinator's entries are not committed")
)

func (n *Node) reached() bool { return n.cfg.Reached == nil || n.cfg.Reached() }

// takesEntries reports that this member would soon acknowledge an entry that reached it.
func (n *Node) takesEntries() bool {
	awaitsSnapshot := n.harm() == protocol.Unharmed && (n.snapshot.receiving || n.snapshot.refusesUntil != 0)
	return n.vetted && !awaitsSnapshot && (n.writeDue == idle || n.now < n.writeDue+overdueTicks)
}

func (n *Node) fitToLead() bool {
	backs := func(s roster.Seat) bool {
		p := n.peers.Named(s.Name)
		return s.Voter == n.state.ID || n.peers.VotesNow(s) && p.Hello.TakesEntries
	}
	return n.failure() == nil && !n.fitness.FailedLately(n.now) && n.takesEntries() && !n.behind() && n.peers.Roster().Majority(backs)
}

// failure returns what keeps this member from doing a leader's work, if anything.
func (n *Node) failure() error {
	switch {
	case !n.reached():
		return errUnreached
	case n.fitness.LogHasFailed():
		return errStanding
	case n.cfg.Failing != nil && n.transfers.Load() == 0: // a backup may fill the uplink, and would never end
		return n.cfg.Failing()
	}
	return nil
}

func (n *Node) tickWork() {
	n.fitness.TickLog(n.now, n.state.Commit, n.lastIndex)
	failure := n.failure()
	// Any that is reached does better than one that is not, if only to say what else is wrong.
	isFit := func(p *peers.Peer) bool {
		return p.Hello.Reached && (!p.Hello.Hindered || !n.reached()) && n.maySucceed(p)
	}
	mustGiveWay := n.fitness.TickFailing(failure != nil && n.peers.SomeFit(isFit))
	switch {
	case !mustGiveWay:
		return
	case !n.fitness.LogMoves():
		n.abdicate(failure.Error())
	case n.handOverTo(isFit):
		n.cfg.Logger.Warn("handing over the leadership", "because", failure)
	default:
		return
	}
	n.fitness.GaveWay(n.now, errors.Is(failure, errUnreached))
}

// abdicate steps down without a successor. Raft has no call for that, but any message of a later term does it.
// That is always safe: a peer that had stood for election could have sent the same.
func (n *Node) abdicate(why string) {
	n.cfg.Logger.Warn("stepping down", "because", why)
	n.abstainsUntil = n.now + abstainTicks
	_ = n.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(n.applied.Roster.OtherVoter(n.state.ID)), To: new(n.state.ID), Term: new(n.state.Term + 1)})
}

// holdsGroupBack finds a leader whose heartbeats flow while its work does not, and says why.
func (n *Node) holdsGroupBack() (why string) {
	stored, _ := n.log.LastIndex()
	why = n.fitness.TickLanes(fitness.Lanes{
		// Only what the followers have committed without it shows that they are faster.
		DiskLags: n.writeDue != idle && n.now > n.writeDue && n.state.Commit > stored,
		// Also while it does not serve: it cannot start to, after a failed handover or an election, until it has applied its log.
		Unapplied:  n.dispatched > n.applied.Applied.Index,
		Storing:    n.runner.Storing(),
		Progressed: n.runner.TakeProgress(),
	})
	if n.differences > 0 {
		return "this coordinator's state has differed from the others'"
	}
	return why
}

// BeginTransfer is for one that may fill this member's uplink, and that a change of leader would break off.
func (n *Node) BeginTransfer() (end func()) {
	n.transfers.Add(1)
	return func() { n.transfers.Add(-1) }
}

func (n *Node) describeLinks(hello *protocol.Hello, to *peers.Peer) {
	hello.Reached, hello.Hindered, hello.TakesEntries, hello.Tick = n.reached(), !n.fitToLead(), n.takesEntries(), n.now
	hello.EchoTick = to.EchoTick(n.now)
	if hello.WasFar = n.fitness.WasFar(n.now); !hello.WasFar {
		hello.Distance = n.peers.Distance()
	}
}

func (n *Node) tickPlacement() {
	distance := n.peers.Distance()
	isNearer := func(p *peers.Peer) bool {
		return fitness.IsFar(distance, p.Hello.Distance) && (p.Hello.Reached || !n.reached()) && n.maySucceed(p)
	}
	mustGiveWay := n.fitness.TickDistance(n.now, fitness.Distance{
		Far:          n.peers.SomeFit(isNearer),
		OtherWasFar:  n.peers.SomeFit(func(p *peers.Peer) bool { return p.Hello.WasFar }),
		Transferring: n.transfers.Load() != 0,
	})
	if mustGiveWay {
		n.abdicate("this coordinator's links lag far more than the others'")
	}
}
