package replica

import (
	"cmp"
	"slices"
	"strings"
)

// A peer is another coordinator, as last heard.
type peer struct {
	name, address string
	hearsay       string // its address in another's roster, for a member that has none
	group         uint64
	stamp         Stamp
	hello         Hello
	heardAt       int64 // the tick of its last hello, or idle
	hellos        uint64
	roundTrip     int64 // in ticks and at least 1, or 0 if unknown

	clock ClockReading
}

// meet returns the named peer. The address counts only if the peer has none yet.
func (n *Node) meet(name, address string) *peer {
	if name == n.cfg.Name {
		return nil
	}
	i, found := slices.BinarySearchFunc(n.peers, name, func(p *peer, name string) int { return strings.Compare(p.name, name) })
	if !found {
		n.peers = slices.Insert(n.peers, i, &peer{name: name, heardAt: idle})
	}
	n.peers[i].address = cmp.Or(n.peers[i].address, address)
	return n.peers[i]
}

func (n *Node) peerNamed(name string) *peer {
	for _, p := range n.peers {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (n *Node) peerWithID(id uint64) *peer {
	for _, p := range n.peers {
		if p.stamp.ID == id {
			return p
		}
	}
	return n.peerNamed(n.applied.Roster.seatOf(id).Name)
}

func (n *Node) heardLately(p *peer) bool {
	return p != nil && p.heardAt != idle && n.now-p.heardAt < absentTicks
}

// present reports that the peer is up, and has heard of this boot.
func (n *Node) present(p *peer) bool { return n.heardLately(p) && p.hello.Echo == n.nonce }

// fellow reports that the peer is present, in this group, with that standing.
func (n *Node) fellow(p *peer, standing Standing) bool {
	return n.present(p) && p.group == n.state.Group && p.hello.Standing == standing
}

// alone reports that no peer could mend this member's disk.
func (n *Node) alone() bool {
	if seats := n.newest.Seats; len(seats) > 0 {
		return len(seats) == 1 && seats[0].Name == n.cfg.Name
	}
	return len(n.peers) == 0
}

func (n *Node) learnRoster(r Roster) {
	if r.At.Index <= n.newest.At.Index {
		return
	}
	for _, s := range r.Seats {
		p := n.meet(s.Name, s.Address)
		if i := n.newest.find(s.Name); p != nil && i >= 0 && n.newest.Seats[i].Address != s.Address {
			p.address = s.Address
		}
	}
	n.newest = r
	n.marks = slices.DeleteFunc(n.marks, func(m Mark) bool { return !r.holds(m.ID) })
}

func (n *Node) stamp() Stamp {
	return Stamp{Mark{n.durable.ID, n.durable.Boots, n.nonce, n.durable.Writes}, n.writesAtBoot}
}

func (n *Node) envelope() Message {
	return Message{From: n.cfg.Name, Group: n.durable.Group, Stamp: n.stamp()}
}

func (n *Node) greetAll() {
	for _, p := range n.peers {
		// One that has left the group is answered, but not sought.
		if len(n.newest.Seats) == 0 || n.newest.find(p.name) >= 0 || n.heardLately(p) || n.raft == nil {
			n.greet(p)
		}
	}
}

func (n *Node) greet(p *peer) {
	if n.moving || n.stopped != nil {
		return
	}
	m := n.envelope()
	m.Hello = &Hello{To: p.name, Address: n.cfg.Address, Standing: n.standing(), Leads: n.leads(), Roster: n.newest, Echo: p.stamp.Nonce}
	m.Hello.Founding, m.Hello.Witness, m.Hello.Timeline = n.wouldFound(), n.witness(), n.cfg.Timeline()
	m.Hello.Incomplete, m.Hello.Applied, m.Hello.Behind = n.incomplete(), n.machineAt.Load(), n.behind()
	m.Hello.Version, m.Hello.Fingerprints, m.Hello.Differences = n.cfg.Version, n.fingerprints, n.differences
	m.Hello.History = n.history().since(p.hello.History)
	m.Hello.FromCopies = n.fromCopies
	m.Hello.Damage, m.Hello.Claim = n.damage(), n.claim()
	m.Hello.WantsCheckpoint, m.Hello.Checkpoint = n.wantsCheckpoint(), n.checkpointFor(p)
	n.describeLinks(m.Hello, p)
	n.tellDate(m.Hello)
	if seen := n.markOf(p.stamp.ID); seen != nil {
		m.Hello.Seen = *seen
	}
	if n.mayJoin(p) {
		m.Hello.Joining = n.wantedID()
	}
	for _, address := range n.addressesOf(p) {
		n.env.Send(address, m)
	}
}

// addressesOf seeks a silent peer wherever it is said to be, since the settings or the roster may be out of date.
func (n *Node) addressesOf(p *peer) []string {
	if n.heardLately(p) {
		return []string{p.address}
	}
	var addresses []string
	said := []string{p.address, n.cfg.Peers[p.name], p.hearsay}
	if i := n.newest.find(p.name); i >= 0 {
		said = append(said, n.newest.Seats[i].Address)
	}
	for _, address := range said {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// namesake finds a hello from a second process with a peer's name, such as a replaced host that boots again.
// The one that is being heard keeps the name, unless the other has more of a seat.
func (n *Node) namesake(p *peer, m Message) bool {
	seat, heard := n.newest.seatOf(m.Stamp.ID), n.newest.seatOf(p.stamp.ID)
	seated := m.Hello.Standing == Fit && (seat.holds(m.Stamp.ID) && !heard.holds(p.stamp.ID) || seat.votes(m.Stamp.ID) && !heard.votes(p.stamp.ID))
	return n.heardLately(p) && m.Hello.Address != p.hello.Address && m.Stamp.Nonce != p.stamp.Nonce && !seated
}

func (n *Node) stepHello(m Message) {
	n.hearOfOtherPool(m)
	if m.Hello.To != "" && m.Hello.To != n.cfg.Name {
		return
	}
	p := n.meet(m.From, m.Hello.Address)
	if n.namesake(p, m) {
		return
	}
	news := m.Stamp.Nonce != p.stamp.Nonce || m.Group != p.group
	resigned := p.hello.Leads && !m.Hello.Leads
	p.address, p.group, p.stamp, p.hello, p.heardAt = m.Hello.Address, m.Group, m.Stamp, *m.Hello, n.now
	p.hellos++
	n.timeRoundTrip(p)
	n.hearDate(p)
	if m.Group == n.state.Group && m.Group != 0 && n.sharesHistory(p) {
		n.learnRoster(m.Hello.Roster)
		n.fromCopies = n.fromCopies || m.Hello.FromCopies
		n.noteMark(m.Stamp)
	} else if n.state.Group == 0 && m.Hello.Standing == Fit {
		n.seekMembers(m.Hello.Roster)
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

// seekMembers lets an empty member find a leader that has moved or joined since its settings were written.
func (n *Node) seekMembers(r Roster) {
	for _, s := range r.Seats {
		if p := n.meet(s.Name, s.Address); p != nil {
			p.hearsay = s.Address
		}
	}
}

func (n *Node) markOf(id uint64) *Mark {
	for i := range n.marks {
		if n.marks[i].ID == id {
			return &n.marks[i]
		}
	}
	return nil
}

// noteMark remembers how far a member has come. It reports false for a message
// from an old disk, or from a boot that is over.
func (n *Node) noteMark(s Stamp) bool {
	seen := n.markOf(s.ID)
	switch {
	case seen == nil:
		if n.newest.holds(s.ID) {
			n.marks, n.marksDirty = append(n.marks, s.Mark), true
		}
	case s.behind(*seen):
		return false
	case s.Nonce != seen.Nonce || s.Writes > seen.Writes:
		*seen, n.marksDirty = s.Mark, true
	}
	return true
}
