package replica

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// Most coordinators may have been down during a restore. Once they are back they elect a leader, and nothing on their
// disks tells them that the pool has gone on elsewhere. So the restored pool's leader keeps calling their addresses.
// A leader there answers, since it may be the restore that an operator has given up.

const (
	// These are no coordinator's names. So a hello to one makes no peer of its sender, who offers no seat.
	toReplaced, toCaller = "(replaced)", "(caller)"
	// noticeTicks is less than a group takes to start while a member is absent.
	noticeTicks = graceTicks / 2
	// atWorkTicks outlasts a change of the other pool's leader.
	atWorkTicks = 10 * second
)

func (n *Node) tellReplaced() {
	if !n.office.serving || n.now%noticeTicks != 0 {
		return
	}
	for _, address := range n.newest.Replaced {
		if !slices.ContainsFunc(n.newest.Seats, func(s Seat) bool { return s.Address == address }) {
			n.sendClaim(toReplaced, address)
		}
	}
}

func (n *Node) sendClaim(to, address string) {
	m := n.envelope()
	m.Hello = &Hello{To: to, Address: n.cfg.Address, Leads: true, Roster: n.newest, Timeline: n.cfg.Timeline(), Claim: n.claim()}
	n.env.Send(address, m)
}

// claim is nil unless this member serves, since only then is its own epoch known to be current.
func (n *Node) claim() *timeline.Claim {
	if !n.office.serving {
		return nil
	}
	claim := n.cfg.Claim()
	claim.GivenUp = union(claim.GivenUp, n.newest.ReplacedEpochs...)
	return &claim
}

// An otherPool is one with the same keys, whose leader has been heard.
type otherPool struct {
	group   uint64
	leader  string
	seats   []Seat
	heardAt int64
	timeline.Claim
}

func (n *Node) hearOfOtherPool(m Message) {
	claim := m.Hello.Claim
	if claim == nil || m.Group == n.state.Group {
		return
	}
	n.otherPools = slices.DeleteFunc(n.otherPools, func(o otherPool) bool { return o.group == m.Group })
	n.otherPools = slices.Insert(n.otherPools, 0, otherPool{m.Group, m.From + " at " + m.Hello.Address, m.Hello.Roster.Seats, n.now, *claim})
	if m.Hello.To == toReplaced {
		n.sendClaim(toCaller, m.Hello.Address)
	}
}

// withOtherPools returns nil unless the roster lacks an address of one that has been heard. A restore of this
// data must call those too, or it would never meet the restore that it undoes.
func (n *Node) withOtherPools(r Roster) *Roster {
	known := len(r.Replaced)
	for _, other := range n.otherPools {
		for _, s := range other.seats {
			if other.group != n.state.Group { // which it may have joined since
				r.Replaced = union(r.Replaced, s.Address)
			}
		}
	}
	if len(r.Replaced) == known {
		return nil
	}
	return &r
}

// A Replacement says that an operator has chosen another group's history over this one's, or may have.
type Replacement struct {
	// Leader is that group's, in words.
	Leader string
	Epoch  uint64
	// AtWork says that it has been heard in the last seconds.
	AtWork bool
	// Mutual says that it halts too.
	Mutual bool
}

func (n *Node) replacement() *Replacement {
	for _, other := range n.otherPools {
		if own := n.claim(); own != nil && other.group != n.state.Group && own.YieldsTo(other.Claim) {
			return &Replacement{other.leader, other.Epoch, n.now-other.heardAt < atWorkTicks, other.YieldsTo(*own)}
		}
	}
	return nil
}
