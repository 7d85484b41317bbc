// Package peers is what one member knows of the others: where each is, what it last said, and which of them belong to the group.
//
// All of it comes from hellos, so it is there even while Raft does not run. The caller passes each hello to [Table.Hear], and each
// roster that it can believe to [Table.Learn]. The table only answers questions, and sends nothing. It is not safe for concurrent use.
package peers

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// A Peer is another coordinator, as last heard.
type Peer struct {
	Name, Address string
	hearsay       string // its address in another's roster, for a member that has none
	Group         uint64
	Stamp         rollback.Stamp
	Hello         protocol.Hello
	heardAt       int64 // the tick of its last hello, or never
	hellos        uint64
	roundTrip     int64 // in ticks and at least 1, or 0 if unknown
}

// EchoTick is the peer's own time from its last hello, plus the ticks since that came. Sent back, it shows the peer their round trip.
func (p *Peer) EchoTick(now int64) int64 {
	if p.Hello.Tick == 0 {
		return 0
	}
	return p.Hello.Tick + now - p.heardAt
}

// Hellos counts those that the peer has been heard to send.
func (p *Peer) Hellos() uint64 { return p.hellos }

// Self is the member whose table it is.
type Self struct {
	Name string
	// Nonce was drawn at this boot.
	Nonce uint64
	// Now counts ticks.
	Now func() int64
	// Group and Disk are its ids, which change when it joins afresh.
	Group, Disk func() uint64
}

// A Table has every coordinator that a member has heard of.
type Table struct {
	self        Self
	absentTicks int64
	all         []*Peer // by name
	roster      roster.Roster
}

const never = -1

// NewTable returns an empty one, in which a peer counts as absent after so many ticks of silence.
func NewTable(self Self, absentTicks int64) *Table {
	return &Table{self: self, absentTicks: absentTicks}
}

// All returns the peers in the order of their names, with those that have no seat.
func (t *Table) All() []*Peer { return t.all }

// Roster is the newest that is known to be committed. This member may have yet to apply it.
func (t *Table) Roster() roster.Roster { return t.roster }

// Learn takes a committed roster, and reports whether it is the newest so far.
func (t *Table) Learn(r roster.Roster) bool {
	if r.At.Index <= t.roster.At.Index {
		return false
	}
	for _, s := range r.Seats {
		p := t.Meet(s.Name, s.Address)
		if i := t.roster.Find(s.Name); p != nil && i >= 0 && t.roster.Seats[i].Address != s.Address {
			p.Address = s.Address
		}
	}
	t.roster = r
	return true
}

// ForgetRoster is for a member that starts afresh, perhaps in a group whose log is shorter.
func (t *Table) ForgetRoster() { t.roster = roster.Roster{} }

// Hear takes a message with a hello. It returns the sender, and a copy of that from before. It returns
// nil for a hello that is meant for another, or that comes from a second process with a peer's name.
func (t *Table) Hear(m protocol.Message) (p *Peer, before Peer) {
	if m.Hello.To != "" && m.Hello.To != t.self.Name {
		return nil, Peer{}
	}
	p = t.Meet(m.From, m.Hello.Address)
	if t.namesake(p, m) {
		return nil, Peer{}
	}
	before = *p
	p.Address, p.Group, p.Stamp, p.Hello, p.heardAt = m.Hello.Address, m.Group, m.Stamp, *m.Hello, t.self.Now()
	p.hellos++
	p.roundTrip = 0
	if t.Present(p) && p.Hello.EchoTick != 0 {
		p.roundTrip = max(p.heardAt-p.Hello.EchoTick, 1)
	}
	return p, before
}

// Meet returns the named peer. The address counts only if the peer has none yet.
func (t *Table) Meet(name, address string) *Peer {
	if name == t.self.Name {
		return nil
	}
	i, found := slices.BinarySearchFunc(t.all, name, func(p *Peer, name string) int { return strings.Compare(p.Name, name) })
	if !found {
		t.all = slices.Insert(t.all, i, &Peer{Name: name, heardAt: never})
	}
	t.all[i].Address = cmp.Or(t.all[i].Address, address)
	return t.all[i]
}

// Named returns nil for a stranger's name, and for this member's own.
func (t *Table) Named(name string) *Peer {
	for _, p := range t.all {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Seek lets an empty member find a leader that has moved or joined since its settings were written.
func (t *Table) Seek(r roster.Roster) {
	for _, s := range r.Seats {
		if p := t.Meet(s.Name, s.Address); p != nil {
			p.hearsay = s.Address
		}
	}
}

// namesake finds a hello from a second process with a peer's name, such as a replaced host that boots again.
// The one that is being heard keeps the name, unless the other has more of a seat.
func (t *Table) namesake(p *Peer, m protocol.Message) bool {
	seat, heard := t.roster.SeatOf(m.Stamp.ID), t.roster.SeatOf(p.Stamp.ID)
	seated := m.Hello.Standing == protocol.Fit && (seat.Holds(m.Stamp.ID) && !heard.Holds(p.Stamp.ID) || seat.Votes(m.Stamp.ID) && !heard.Votes(p.Stamp.ID))
	return t.HeardLately(p) && m.Hello.Address != p.Hello.Address && m.Stamp.Nonce != p.Stamp.Nonce && !seated
}

// AddressesOf seeks a silent peer wherever it is said to be, since the settings or the roster may be out of date.
func (t *Table) AddressesOf(p *Peer, configured string) []string {
	if t.HeardLately(p) {
		return []string{p.Address}
	}
	var addresses []string
	said := []string{p.Address, configured, p.hearsay}
	if i := t.roster.Find(p.Name); i >= 0 {
		said = append(said, t.roster.Seats[i].Address)
	}
	for _, address := range said {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
