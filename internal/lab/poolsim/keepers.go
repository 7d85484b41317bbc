package poolsim

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/keeper"
)

// runChore lets the other coordinators catch up first, as each would for a while. The tasks then take no time.
func (c *coreApp) runChore(chore *coordinator.Chore) {
	s, applied := c.f.s, c.p.watch.applied
	deadline := s.now + s.outage()
	var try func()
	try = func() {
		lags := func(m *member) bool { return m.process != nil && m.process.watch.applied < applied }
		if s.now < deadline && slices.ContainsFunc(s.members, lags) {
			c.p.after(s.upTo(20*time.Millisecond), try)
			return
		}
		// A deposed leader's store may have moved on, and its core then ignores the chore.
		chore.Run(c.ask)
		c.p.after(s.upTo(5*time.Millisecond), func() { c.FinishChore(chore) })
	}
	c.p.after(s.upTo(5*time.Millisecond), try)
}

func (c *coreApp) ask(name string, task *keeper.Task) func() ([]keeper.Outcome, error) {
	return func() ([]keeper.Outcome, error) {
		other := c.p.shelf.reach(addressOf(name))
		if other == nil || other.p.watch.applied < task.Applied {
			return nil, errBroken
		} else if err := (keeper.Roster{Disks: coordinator.DiskIDs(other.p.node.Status())}).Check(task); err != nil {
			return nil, err
		}
		if other.p != c.p {
			c.f.s.count("task done by a follower")
		}
		return other.p.doTask(task, c.receiver(task)), nil
	}
}

// receiver has the gateways ship a task's parcels in an instant, or now and then not at all.
func (c *coreApp) receiver(task *keeper.Task) func(uint64, [][]byte) error {
	return func(gateway uint64, places [][]byte) error {
		s := c.f.s
		var shipment []byte
		for _, g := range c.f.gateways {
			if g.leader != nil && g.leader.p == c.p && g.leader.number == gateway && (s.healed || s.chance(0.95)) {
				s.count("parcels shipped")
				for _, id := range task.Shipments()[gateway] {
					shipment = append(shipment, g.parcels[id]...)
				}
			}
		}
		return keeper.Fill(bytes.NewReader(shipment), places)
	}
}
