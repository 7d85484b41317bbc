package replica

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// Most coordinators may have been down during a restore. Once they are back they elect a leader, and nothing on their
// disks tells them that the pool has gone on elsewhere. So the restored pool's leader keeps calling their addresses.

const (
	// toReplaced is no coordinator's name. So a hello to it makes no peer of its sender, who offers no seat.
	toReplaced = "(replaced)"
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
			m := n.envelope()
			m.Hello = &Hello{To: toReplaced, Address: n.cfg.Address, Leads: true, Timeline: n.cfg.Timeline()}
			n.env.Send(address, m)
		}
	}
}

// An otherPool is one with the same keys, whose leader has been heard.
type otherPool struct {
	group   uint64
	leader  string
	heardAt int64
	timeline.Timeline
}

func (n *Node) hearOfOtherPool(m Message) {
	if m.Hello.Leads && !m.Hello.Roster.Restored && m.Group != n.state.Group && m.Hello.Timeline.Epoch >= n.otherPool.Epoch {
		n.otherPool = otherPool{m.Group, m.From + " at " + m.Hello.Address, n.now, m.Hello.Timeline}
	}
}

// A Replacement says that an operator has chosen another group's history over this one's.
type Replacement struct {
	// Leader is that group's, in words.
	Leader string
	Epoch  uint64
	// AtWork says that it has been heard in the last seconds.
	AtWork bool
}

// replacement is nil unless this member serves, since only then is its own epoch known to be current.
func (n *Node) replacement() *Replacement {
	other := n.otherPool
	if !n.office.serving || other.group == n.state.Group || !other.Supersedes(n.cfg.Timeline().Epoch) {
		return nil
	}
	return &Replacement{other.leader, other.Epoch, n.now-other.heardAt < atWorkTicks}
}
