package ledger

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// This file has the commands that change the table of cells, and those by which cells deal with each other.

var (
	// ErrFenced refuses the command of a cell that has since been given to another, or been laid out anew.
	ErrFenced error = Refusal("its cell has moved")
	// ErrOutOfTurn refuses a copy of a follower's command, or one that has overtaken another.
	ErrOutOfTurn error = Refusal("it is not the next of its cell's commands")
)

// admitSender lets each command of a cell's present holder take effect once, and in order.
func (c *clerk) admitSender(sender *schema.Sender) error {
	if sender == nil {
		return nil
	}
	switch cell := c.Cell(int(sender.Cell)); {
	case cell == nil || cell.Since != sender.Since:
		return ErrFenced
	case cell.Holder == "": // the leader's own proposals keep their order
	case sender.Number != cell.Commands+1:
		return ErrOutOfTurn
	default:
		cell.Commands++
	}
	return nil
}

// setCells begins those cells anew that have another holder, or all if anything else has changed.
func (l *Ledger) setCells(table *schema.Cells) error {
	const mostStripeLevel = 32
	isEmpty := func(cell *schema.Cell) bool { return cell.Machines == 0 }
	if len(table.Cells) == 0 || len(table.Cells) > MostCells || table.Cells[FirstCell].Holder != "" ||
		slices.ContainsFunc(table.Cells, isEmpty) || table.StripeLevel > mostStripeLevel {
		return refuse("a pool has 1 to %d cells with machines in each, and the leader holds the first", MostCells)
	}
	old, table := l.pool.Cells, table.CloneVT()
	sameLayout := slices.EqualFunc(old.GetCells(), table.Cells, func(a, b *schema.Cell) bool { return a.Machines == b.Machines }) &&
		slices.Equal(old.SpreadGroups, table.SpreadGroups) && old.StripeLevel == table.StripeLevel
	for i, cell := range table.Cells {
		cell.Since, cell.Commands, cell.ObjectFloor = l.index, 0, l.pool.ObjectFloor
		if sameLayout && cell.Holder == old.Cells[i].Holder && cell.Run == old.Cells[i].Run && cell.Roster == old.Cells[i].Roster {
			table.Cells[i] = old.Cells[i]
		}
	}
	l.pool.Cells, table.Since = table, old.GetSince()
	if !sameLayout {
		table.Since = l.index
		l.dealAnew()
	}
	return nil
}

// dealAnew follows a new layout. Nothing says which cell has a held job's liar now, so all must search.
func (l *Ledger) dealAnew() {
	for _, j := range l.OpenJobs() {
		if held := j.isHeld(); held || j.record.ReferredPages != nil {
			j.record.ReferredPages, j.record.Holds = nil, nil
			l.saveJob(j)
			if held {
				l.holdForAll(j)
			}
		}
	}
}

// raiseFloor keeps the pool's floor below the objects that any cell is still putting.
func (c *clerk) raiseFloor(sender *schema.Sender, floor uint64) {
	if sender != nil {
		own := c.Cell(int(sender.Cell))
		own.ObjectFloor = max(own.ObjectFloor, floor)
	}
	for _, cell := range c.pool.Cells.GetCells() {
		floor = min(floor, cell.ObjectFloor)
	}
	c.pool.ObjectFloor = max(c.pool.ObjectFloor, floor)
}

// refer gives another cell some of the sender's pages and blocks. The job may be deleted, since others may rest on it.
func (book *voteBook) refer(from int, referral *schema.Referral) error {
	j, to := book.Job(referral.Job), int(referral.To)
	isForeign := func(page uint32) bool {
		return int(page) >= j.Pages() || book.CellOfPage(j, j.peek(int(page)).span.Start) != from
	}
	if j == nil || j.VotesDropped() || !book.Spreads(j) || to >= book.Cells() || to == from || slices.ContainsFunc(referral.Pages, isForeign) {
		return ErrStale
	}
	if r := j.record; len(referral.Pages) > 0 && j.Open() {
		r.ReferredPages = append(r.ReferredPages, make([]byte, j.Pages()-len(r.ReferredPages))...)
		for _, page := range referral.Pages {
			r.ReferredPages[page] = byte(to + 1)
		}
		book.saveJob(j)
	}
	for _, named := range referral.Blocks {
		span := reduce.Block{Start: named.Start, Level: uint8(named.Level)}
		if b := j.Block(span); !b.Exists() || b.Settled() || book.Home(b) != from {
			continue
		}
		book.thaw(j.pageOf(span.Start))
		b, _ := j.lookup(span)
		b.ReferredTo, b.Referrals = uint8(to+1), min(b.Referrals, math.MaxUint8-1)+1
		book.toReview = append(book.toReview, BlockRef{j, span})
	}
	return nil
}

// followReferral is for a block that has just been counted.
func (c *clerk) followReferral(j *Job, b *block) {
	if b.ReferredTo == 0 {
		return
	}
	c.outcome.Referred = append(c.outcome.Referred, BlockRef{j, spanOf(b)})
	if b.Settled {
		b.ReferredTo, b.Referrals = 0, 0
	}
}

// A fault search may void votes, so no job ends while any cell has one. The leader cannot see into other cells. So a catch
// holds the job for the liar's cell, a search that widens holds it for all, and each logs when it has searched.

// HeldSince returns the log index of the last event that a cell has yet to finish a search for, or zero.
func (j *Job) HeldSince(cell int) uint64 {
	if cell >= len(j.record.Holds) {
		return 0
	}
	return j.record.Holds[cell]
}

func (j *Job) isHeld() bool { return j.record.Holds != nil }

func (c *clerk) hold(j *Job, cell int) {
	if r := j.record; c.Spreads(j) && j.Running() {
		r.Holds = append(r.Holds, make([]uint64, c.Cells()-len(r.Holds))...)
		r.Holds[cell] = c.index
		c.saveJob(j)
	}
}

func (c *clerk) holdForAll(j *Job) {
	for cell := range c.Cells() {
		c.hold(j, cell)
	}
}

func (c *clerk) release(j *Job, cell int, searchedThrough uint64) {
	if since, r := j.HeldSince(cell), j.record; since != 0 && since <= searchedThrough {
		if r.Holds[cell] = 0; slices.Max(r.Holds) == 0 {
			r.Holds = nil
		}
		c.saveJob(j)
	}
}

// WaitsForRoom returns what the first cell has last told the others of a running job.
func (j *Job) WaitsForRoom() bool { return j.record.WaitsForRoom }

// carryOutForCell is for a command that a cell sends to the others.
func (l *Ledger) carryOutForCell(command *schema.Command) error {
	from := int(command.Sender.GetCell())
	switch op := command.Op.(type) {
	case *schema.Command_Widen:
		return l.withJob(op.Widen.Job, func(j *Job) error {
			l.holdForAll(j)
			return nil
		})
	case *schema.Command_DecideRoom:
		return l.withJob(op.DecideRoom.Job, func(j *Job) error {
			j.record.WaitsForRoom = op.DecideRoom.Waits
			l.saveJob(j)
			return nil
		})
	case *schema.Command_Searched:
		return l.withJob(op.Searched.Job, func(j *Job) error {
			l.release(j, from, op.Searched.Through)
			l.forgetSlips(j, from, op.Searched.Through)
			return nil
		})
	}
	return l.refer(from, command.GetRefer())
}
