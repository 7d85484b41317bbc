package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader's heartbeats may flow while the network makes it useless: clients cannot reach it, it is far from
// the rest, or its entries are lost. In each case it gives way only if the hellos show that another would do better.

const (
	// A restarted gateway is linked to every member within a second.
	unreachedLimit = 3 * second
	// A leader is far if its round trip to a majority is twice another's, and farTicks more, for farLimit without a break.
	farTicks, farLimit = 3 * second / 20, 5 * second
	// A member that was far does not ask to lead for this long. If its successor is far too, it is the load that slows
	// a leader's links, and that one stays.
	farPause = 600 * second
	// uncommittedLimit is the time for the largest entry at under 4 Mbit/s. It doubles each time, for links that are slower still.
	uncommittedLimit, maxUncommittedDoublings = 10 * second, 4
	// abstainTicks lets the others elect one of themselves, though the old leader has the longest log.
	abstainTicks = 3 * second
)

// A placement is what a member remembers of giving way.
type placement struct {
	farUntil, abstainsUntil int64
	doublings               int
}

// A misplacement counts the ticks for which each fault of a leader has lasted.
type misplacement struct {
	unreached, far, uncommitted int64
	commit                      uint64
	// loaded says that its distance is put down to its load, until that falls.
	loaded bool
}

func lasted(ticks *int64, lasts bool) int64 {
	if *ticks++; !lasts {
		*ticks = 0
	}
	return *ticks
}

// BeginTransfer is for one that may fill this member's uplink, and that a change of leader would break off.
func (h *Host) BeginTransfer() (end func()) {
	h.node.transfers.Add(1)
	return func() { h.node.transfers.Add(-1) }
}

func (n *Node) reached() bool { return n.cfg.Reached != nil && n.cfg.Reached() }

func (n *Node) describeLinks(hello *Hello, to *peer) {
	hello.Reached, hello.Tick = n.reached(), n.now
	hello.Unburdened = n.vetted && !n.diskBusy() && !n.snapshot.receiving && n.snapshot.refusesUntil == 0
	if to.hello.Tick != 0 {
		hello.EchoTick = to.hello.Tick + n.now - to.heardAt
	}
	if hello.WasFar = n.now < n.placement.farUntil; !hello.WasFar {
		hello.Distance = n.distance()
	}
}

func (n *Node) timeRoundTrip(p *peer) {
	if p.roundTrip = 0; n.present(p) && p.hello.EchoTick != 0 {
		p.roundTrip = max(n.now-p.hello.EchoTick, 1)
	}
}

// distance is the round trip to the nearest majority, or 0 if there is none.
func (n *Node) distance() (nearest int64) {
	for _, p := range n.peers {
		within := func(s Seat) bool {
			other := n.peerNamed(s.Name)
			return s.Name == n.cfg.Name || n.fellow(other, Fit) && other.roundTrip != 0 && other.roundTrip <= p.roundTrip
		}
		if p.roundTrip != 0 && (nearest == 0 || p.roundTrip < nearest) && n.newest.majority(within) {
			nearest = p.roundTrip
		}
	}
	return nearest
}

// tickPlacement has a leader give way to one that is better placed.
func (n *Node) tickPlacement() {
	m, reached, distance := &n.office.misplacement, n.reached(), n.distance()
	betterReached := func(p *peer) bool { return !reached && p.hello.Reached }
	nearer := func(p *peer) bool {
		return p.hello.Distance != 0 && distance >= 2*p.hello.Distance+farTicks && (p.hello.Reached || !reached)
	}
	some := func(better func(*peer) bool) bool {
		return slices.ContainsFunc(n.peers, func(p *peer) bool { return n.fellow(p, Fit) && better(p) })
	}
	if lasted(&m.unreached, some(betterReached)) >= unreachedLimit && n.handOverTo(betterReached) {
		m.unreached = 0
		n.cfg.Logger.Warn("handing over the leadership", "because", "this coordinator is cut off from the gateways or the bucket")
	}
	far := some(nearer)
	m.loaded = far && (m.loaded || some(func(p *peer) bool { return p.hello.WasFar }))
	// The count rests during a transfer. It does not start again, or snapshots that keep failing would hide a real lag.
	if n.transfers.Load() == 0 && lasted(&m.far, far && !m.loaded) >= farLimit {
		n.placement.farUntil = n.now + farPause
		n.abdicate("this coordinator's links lag far more than the others'")
		return
	}
	stands := n.state.Commit == m.commit && n.lastIndex > m.commit && n.newest.majority(func(s Seat) bool {
		p := n.peerNamed(s.Name)
		return n.fellow(p, Fit) && p.stamp.ID == s.Voter && p.hello.Unburdened
	})
	m.commit = n.state.Commit
	if lasted(&m.uncommitted, stands) >= uncommittedLimit<<min(n.placement.doublings, maxUncommittedDoublings) {
		n.placement.doublings++
		n.abdicate("the others hear this coordinator, but its entries do not reach them")
	}
}

// abdicate steps down without a successor, who would first have to acknowledge the whole log over the faulty links.
// Raft has no call for that, but any message of a later term does it.
func (n *Node) abdicate(why string) {
	n.cfg.Logger.Warn("stepping down", "because", why)
	n.placement.abstainsUntil = n.now + abstainTicks
	_ = n.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(n.applied.Roster.otherVoter(n.state.ID)), To: new(n.state.ID), Term: new(n.state.Term + 1)})
}

func (r Roster) otherVoter(id uint64) uint64 {
	for _, s := range r.Seats {
		if s.Voter != 0 && s.Voter != id {
			return s.Voter
		}
	}
	return raft.None
}
