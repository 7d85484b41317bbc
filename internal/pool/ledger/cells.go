package ledger

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A cell is one dispatcher, with some of the workers and some of each job's pages. It gives out the first votes of
// those pages. Each block then goes to its home, which draws its confirmers. This file says where everything is.
//
// A worker's cell and a block's home both follow from the pool's secret, and a cell is home to as large a share of
// the blocks as it has of the machines. So each machine has the chance in a draw that one dispatcher would give it.
// See journal/cells.md.

const (
	// FirstCell is always the leader's. It has the vouched machines and the small groups, whose rules need all of them in one place.
	FirstCell = 0
	// MostCells bounds a table.
	MostCells = 32
)

// These keep the secret numbers of one use apart from those of another, and from a shard's.
const forHome, forChecks, forWorker = 1 << 60, 2 << 60, 3 << 60

// Cells returns how many the pool has. Until a table is logged, that is one.
func (c *clerk) Cells() int { return max(len(c.pool.Cells.GetCells()), 1) }

// Cell returns a cell's row of the table, or nil if it has none.
func (c *clerk) Cell(cell int) *schema.Cell {
	if cells := c.pool.Cells.GetCells(); cell < len(cells) {
		return cells[cell]
	}
	return nil
}

// ShareOfCell returns its part of the pool's machines.
func (c *clerk) ShareOfCell(cell int) float64 {
	if c.Cells() == 1 {
		return 1
	}
	return float64(c.Cell(cell).Machines) / float64(c.machinesInCells())
}

func (c *clerk) machinesInCells() (total uint64) {
	for _, cell := range c.pool.Cells.Cells {
		total += uint64(cell.Machines)
	}
	return total
}

// cellAt turns evenly spread numbers into cells, in proportion to their machines.
func (c *clerk) cellAt(number uint64) (cell int) {
	machine, _ := bits.Mul64(number, c.machinesInCells())
	for cells := c.pool.Cells.Cells; machine >= uint64(cells[cell].Machines); cell++ {
		machine -= uint64(cells[cell].Machines)
	}
	return cell
}

func spreadsGroup(table *schema.Cells, group string) bool {
	return len(table.GetCells()) > 1 && (group == "" || slices.Contains(table.SpreadGroups, group))
}

// KeepsGroupTogether reports whether all of a group's machines are in the first cell.
func (c *clerk) KeepsGroupTogether(group string) bool { return !spreadsGroup(c.pool.Cells, group) }

// Spreads reports whether the machines that may run a job are in several cells. Otherwise the first has all of the job.
func (c *clerk) Spreads(j *Job) bool { return spreadsGroup(c.pool.Cells, j.Order().GetGroup()) }

// CellOf returns the only cell that may give a worker leases.
func (c *clerk) CellOf(w *Worker) int { return c.cellIn(c.pool.Cells, w) }

func (c *clerk) cellIn(table *schema.Cells, w *Worker) int {
	if !spreadsGroup(table, w.Group()) || w.Vouched() {
		return FirstCell
	}
	var text [16]byte
	binary.BigEndian.PutUint64(text[8:], forWorker|uint64(w.id))
	c.secret.Encrypt(text[:], text[:])
	return int(binary.BigEndian.Uint64(text[:]) % uint64(len(table.Cells)))
}

// CellOfPage returns the cell that cuts a shard's page into blocks. That needs no secrecy, so stripes of
// pages are dealt in steps of the golden ratio, which gives each cell its share of any run of them.
func (c *clerk) CellOfPage(j *Job, shard uint64) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	if !c.Spreads(j) {
		return FirstCell
	}
	if page, referred := j.pageNumber(shard), j.record.ReferredPages; page < len(referred) && referred[page] != 0 {
		return int(referred[page]) - 1
	}
	stripe := shard >> max(j.pageLevel, uint8(c.pool.Cells.StripeLevel))
	return c.cellAt((j.Serial() + stripe) * goldenRatio)
}

// FirstHome returns a block's home, unless that has referred it to another.
func (c *clerk) FirstHome(j *Job, span reduce.Block) int {
	if !c.Spreads(j) || j.Order().Vouched {
		return FirstCell
	}
	return c.cellAt(c.secretNumber(j, forHome|span.Start))
}

// Home returns the only cell that may draw for a block that exists.
func (c *clerk) Home(b Block) int {
	if b.Referred() && c.Spreads(b.job) {
		return (int(b.record.ReferredTo) - 1) % c.Cells()
	}
	return c.FirstHome(b.job, b.Span())
}

// Referred reports whether the block has left its first home. It goes back once it is settled.
func (b Block) Referred() bool { return b.record.ReferredTo != 0 }

// Referrals returns how often it has gone to another cell since its last vote.
func (b Block) Referrals() int { return int(b.record.Referrals) }

// CellToCheck returns the cell whose idle machines check a page of a sealed job.
func (c *clerk) CellToCheck(j *Job, page int) int {
	if !c.Spreads(j) {
		return FirstCell
	}
	return c.cellAt(c.secretNumber(j, forChecks|uint64(page)))
}

// CellOfPromise returns the cell that most likely has the voter who holds a block's value.
func (book *workerBook) CellOfPromise(b Block) int {
	for _, v := range slices.Backward(b.record.Votes) {
		if isRight(b.record, v) {
			return book.CellOf(book.voter(v))
		}
	}
	return FirstCell
}

// PlanCells returns a table of so many cells, all the leader's, with the weights that the workers at hand give them.
// A group is spread if it has leastSpread of those.
func (book *workerBook) PlanCells(cells, leastSpread int) *schema.Cells {
	members := slices.DeleteFunc(slices.Clone(book.WorkersAtHand()), func(w *Worker) bool { return w.Left() || w.Banned() })
	table, weights := &schema.Cells{SpreadGroups: groupsToSpread(members, leastSpread)}, make([]float64, cells)
	for range cells {
		table.Cells = append(table.Cells, &schema.Cell{})
	}
	for _, w := range members {
		if spreadsGroup(table, w.Group()) || w.Vouched() {
			weights[book.cellIn(table, w)]++
		} else {
			weights[FirstCell] += 1 / float64(cells) // as in its draws
		}
	}
	for i, weight := range weights {
		table.Cells[i].Machines = uint32(max(weight, 1))
	}
	return table
}

// groupsToSpread keeps only the smallest together. Their machines seldom confirm the jobs of all, which raises everybody else's chance.
func groupsToSpread(members []*Worker, leastSpread int) []string {
	const togetherOneIn = 20
	sizes := map[string]int{}
	for _, w := range members {
		if w.Group() != "" {
			sizes[w.Group()]++
		}
	}
	groups := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[a], sizes[b]), cmp.Compare(a, b)) })
	for room := len(members) / togetherOneIn; len(groups) > 0 && sizes[groups[0]] <= min(leastSpread-1, room); groups = groups[1:] {
		room -= sizes[groups[0]]
	}
	return groups
}
