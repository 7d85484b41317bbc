package replica

import (
	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

func (n *Node) peerWithID(id uint64) *peers.Peer {
	for _, p := range n.peers.All() {
		if p.Stamp.ID == id {
			return p
		}
	}
	return n.peers.Named(n.applied.Roster.SeatOf(id).Name)
}

func (n *Node) learnRoster(r roster.Roster) {
	if n.peers.Learn(r) {
		n.marks.KeepOnly(r.Holds)
	}
}

func (n *Node) stamp() rollback.Stamp {
	mark := rollback.Mark{ID: n.durable.ID, Boot: n.durable.Boots, Nonce: n.nonce, Writes: n.durable.Writes}
	return rollback.Stamp{Mark: mark, WritesAtBoot: n.writesAtBoot}
}

func (n *Node) envelope() protocol.Message {
	return protocol.Message{From: n.cfg.Name, Group: n.durable.Group, Stamp: n.stamp()}
}

func (n *Node) greetAll() {
	for _, p := range n.peers.All() {
		// One that has left the group is answered, but not sought.
		if len(n.peers.Roster().Seats) == 0 || n.peers.Roster().Find(p.Name) >= 0 || n.peers.HeardLately(p) || n.raft == nil {
			n.greet(p)
		}
	}
}

func (n *Node) greet(p *peers.Peer) {
	if n.moving || n.stopped != nil {
		return
	}
	m := n.envelope()
	m.Hello = &protocol.Hello{To: p.Name, Address: n.cfg.Address, Standing: n.standing(), Leads: n.leads(), Roster: n.peers.Roster(), Echo: p.Stamp.Nonce}
	m.Hello.Founding, m.Hello.Diverged, m.Hello.Timeline = n.wouldFound(), n.diverged(), n.cfg.Timeline()
	m.Hello.Incomplete, m.Hello.Applied, m.Hello.Behind = n.incomplete(), n.runner.Index(), n.behind()
	m.Hello.Version, m.Hello.Fingerprints, m.Hello.Differences = n.cfg.Version, n.digests.Own(), n.differences
	m.Hello.History = n.history().Since(p.Hello.History)
	m.Hello.FromCopies, m.Hello.Returned = n.fromCopies, n.counters.Returned()
	m.Hello.Damage = n.damage()
	n.describeLinks(m.Hello, p)
	m.Hello.Seen = n.marks.Of(p.Stamp.ID)
	if n.mayJoin(p) {
		m.Hello.Joining = n.wantedID()
	}
	for _, address := range n.peers.AddressesOf(p, n.cfg.Peers[p.Name]) {
		n.env.Send(address, m)
	}
}

func (n *Node) stepHello(m protocol.Message) {
	p, before := n.peers.Hear(m)
	if p == nil {
		return
	}
	news := m.Stamp.Nonce != before.Stamp.Nonce || m.Group != before.Group
	resigned := before.Hello.Leads && !m.Hello.Leads
	if m.Group == n.state.Group && m.Group != 0 && n.sharesHistory(p) {
		n.learnRoster(m.Hello.Roster)
		n.fromCopies = n.fromCopies || m.Hello.FromCopies
		n.noteMark(m.Stamp)
	} else if n.state.Group == 0 && m.Hello.Standing == protocol.Fit {
		n.peers.Seek(m.Hello.Roster)
	}
	if news {
		n.greet(p)
	}
	if resigned {
		n.suspect(p, "it has stepped down")
	}
	n.compareStates()
	n.recover()
	n.govern()
}

// noteMark reports false for a message from an old disk, or from a boot that is over.
func (n *Node) noteMark(s rollback.Stamp) bool { return n.marks.Note(s, n.peers.Roster().Holds(s.ID)) }

// CountHellos says how many each peer has sent, by name.
func (n *Node) CountHellos() map[string]uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	counts := map[string]uint64{}
	for _, p := range n.peers.All() {
		counts[p.Name] = p.Hellos()
	}
	return counts
}
