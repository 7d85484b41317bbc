package coordinator

import (
	"iter"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A coordinator has one runner for each cell that the ledger's table gives it. Each has links, sessions
// and a dispatcher of its own, and they share only the ledger. The first cell's is the leader's, and it alone seals.

// runnerOf returns nil unless this coordinator holds the cell.
func (c *Core) runnerOf(cell int) *cellRunner {
	if cell == ledger.FirstCell {
		return c.firstRunner
	}
	return c.otherRunners[cell]
}

func (c *Core) runners() iter.Seq[*cellRunner] {
	return func(yield func(*cellRunner) bool) {
		for cell := range c.ledger.Cells() {
			if r := c.runnerOf(cell); r != nil && !yield(r) {
				return
			}
		}
	}
}

// Dispatchers yields those of the cells that this coordinator holds, each with its cell.
func (c *Core) Dispatchers() iter.Seq2[int, *dispatch.Dispatcher] {
	return func(yield func(int, *dispatch.Dispatcher) bool) {
		for r := range c.runners() {
			if !yield(r.cell, r.dispatcher) {
				return
			}
		}
	}
}

func (c *Core) holdsAny() bool {
	return c.firstRunner != nil || c.otherRunners != [ledger.MostCells]*cellRunner{}
}

// holds takes no cell that an earlier run of this coordinator was given. That run may have drawn
// for blocks whose first votes this one has yet to apply, and they would get their budgets twice.
func (c *Core) holds(cell int) bool {
	row := c.ledger.Cell(cell)
	return row != nil && (row.Holder == "" && c.firstRunner != nil || row.Holder != "" && row.Run == c.run)
}

// followTable begins and ends the runners of all cells but the first.
func (c *Core) followTable() {
	var granted []int
	for cell := ledger.FirstCell + 1; cell < ledger.MostCells; cell++ {
		if r := c.otherRunners[cell]; r != nil && (!c.holds(cell) || r.isOutdated()) {
			c.endCell(cell)
		}
		if c.otherRunners[cell] == nil && c.holds(cell) {
			granted = append(granted, cell)
		}
	}
	if len(granted) > 0 {
		c.beginCells(granted)
	}
}

// beginCells makes their runners side by side, since each reads all the open blocks of the pool.
func (c *Core) beginCells(cells []int) {
	var made [ledger.MostCells]*cellRunner
	before := c.config.Uptime()
	c.inCells(cells, func(cell int) { made[cell] = newCellRunner(c, cell) })
	for _, cell := range cells {
		if made[cell] != nil && c.holds(cell) { // or else the store has failed
			c.otherRunners[cell] = made[cell]
			c.announceLeadership(cell)
		}
	}
	// No gateway or follower could be heard meanwhile, so that time uses up nobody's patience.
	now := c.config.Uptime()
	for r := range c.runners() {
		r.began, r.lastReport = min(r.began+now-before, now), min(r.lastReport+now-before, now)
	}
}

// giveUpCells ends all runners, and this run's claim to any.
func (c *Core) giveUpCells() {
	c.run = 0
	c.Follow()
	c.followTable()
}

func (t *cellContext) isOutdated() bool { return t.since != t.ledger.Cell(t.cell).GetSince() }

func (c *Core) endCell(cell int) {
	if r := c.otherRunners[cell]; r != nil {
		c.otherRunners[cell] = nil
		c.pastLosses.add(r.dispatcher)
		r.abandonUnlogged()
		c.announceLeadership(cell)
	}
}

// sinceOnWire is zero for the first cell, whose gateways go by the term alone.
func (t *cellContext) sinceOnWire() uint64 {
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

func (t *cellContext) proposed(command *schema.Command) bool {
	return int(command.Sender.GetCell()) == t.cell
}

// tellWhoWaits has the first cell decide that for all. Two cells that each gave the room to another job would hold both up for ever.
func (t *cellContext) tellWhoWaits(s *sealer) {
	if waits := s.Waits != room.Nothing; t.cell == ledger.FirstCell && t.ledger.Spreads(s.job) && waits != s.job.WaitsForRoom() {
		t.Propose(&schema.Command{Op: &schema.Command_DecideRoom{DecideRoom: &schema.RoomDecision{Job: s.job.ID(), Waits: waits}}}, nil)
	}
}

func (t *cellContext) isToldToWait(j *ledger.Job) bool {
	return t.cell != ledger.FirstCell && j.WaitsForRoom()
}
