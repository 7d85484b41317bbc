package coordinator

import (
	"iter"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A coordinator has one reign for each cell that the ledger's table gives it. Each has links, sessions
// and a dispatcher of its own, and they share only the ledger. The first cell's is the leader's, and it alone seals.

// reignOf returns nil unless this coordinator holds the cell.
func (c *Core) reignOf(cell int) *reign {
	if cell == ledger.FirstCell {
		return c.reign
	}
	return c.otherReigns[cell]
}

func (c *Core) reigns() iter.Seq[*reign] {
	return func(yield func(*reign) bool) {
		for cell := range c.ledger.Cells() {
			if r := c.reignOf(cell); r != nil && !yield(r) {
				return
			}
		}
	}
}

// Dispatchers yields those of the cells that this coordinator holds, each with its cell.
func (c *Core) Dispatchers() iter.Seq2[int, *dispatch.Dispatcher] {
	return func(yield func(int, *dispatch.Dispatcher) bool) {
		for r := range c.reigns() {
			if !yield(r.cell, r.dispatcher) {
				return
			}
		}
	}
}

// holds takes no cell that an earlier run of this coordinator was given. That run may have drawn
// for blocks whose first votes this one has yet to apply, and they would get their budgets twice.
func (c *Core) holds(cell int) bool {
	row := c.ledger.Cell(cell)
	return row != nil && (row.Holder == "" && c.reign != nil || row.Holder != "" && row.Run == c.run)
}

// followTable begins and ends the reigns of all cells but the first.
func (c *Core) followTable() {
	for cell := ledger.FirstCell + 1; cell < ledger.MostCells; cell++ {
		if r := c.otherReigns[cell]; r != nil && (!c.holds(cell) || r.isOutdated()) {
			c.endCell(cell)
		}
		if c.otherReigns[cell] == nil && c.holds(cell) {
			c.otherReigns[cell] = newReign(c, cell)
			c.announceLeadership(cell)
		}
	}
}

// giveUpCells ends all reigns, and this run's claim to any.
func (c *Core) giveUpCells() {
	c.run = 0
	c.Follow()
	c.followTable()
}

func (t *tenure) isOutdated() bool { return t.since != t.ledger.Cell(t.cell).GetSince() }

func (c *Core) endCell(cell int) {
	if r := c.otherReigns[cell]; r != nil {
		c.otherReigns[cell] = nil
		r.abandonUnlogged()
		c.announceLeadership(cell)
	}
}

// sinceOnWire is zero for the first cell, whose gateways go by the term alone.
func (t *tenure) sinceOnWire() uint64 {
	if t.cell == ledger.FirstCell {
		return 0
	}
	return t.since
}

// redirectIfStray ends the session of another cell's worker. Gateways do not know the pool's secret, so this is how they learn where it belongs.
func (t *sessionTable) redirectIfStray(s *session, w *ledger.Worker) (redirected bool) {
	cell := t.ledger.CellOf(w)
	if cell != t.cell {
		t.redirect(s, cell)
	}
	return cell != t.cell
}

func (t *sessionTable) redirect(s *session, cell int) {
	frame := s.link.frame()
	frame.Deliveries = append(frame.Deliveries, &wire.Delivery{Session: s.id, BelongsIn: new(uint32(cell))})
	t.detach(s)
}

func (t *tenure) proposed(command *schema.Command) bool {
	return int(command.Sender.GetCell()) == t.cell
}

// tellWhoWaits has the first cell decide that for all. Two cells that each gave the room to another job would hold both up for ever.
func (t *tenure) tellWhoWaits(s *sealer) {
	if waits := s.Waits != room.Nothing; t.cell == ledger.FirstCell && t.ledger.Spreads(s.job) && waits != s.job.WaitsForRoom() {
		t.Propose(&schema.Command{Op: &schema.Command_DecideRoom{DecideRoom: &schema.RoomDecision{Job: s.job.ID(), Waits: waits}}}, nil)
	}
}

func (t *tenure) isToldToWait(j *ledger.Job) bool {
	return t.cell != ledger.FirstCell && j.WaitsForRoom()
}
