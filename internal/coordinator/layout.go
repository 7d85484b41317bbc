package coordinator

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The leader decides how many cells there are. A new layout sends most machines to another cell, which costs the
// runs that are under way, and each open block a third vote. So it must be rare, and wait for a time when it is cheap.
const (
	// A layout is replaced once it has not suited the fleet for layoutPatience, and for patiencePerLoss times the work that each slot would lose.
	layoutPatience, patiencePerLoss = time.Second, 20
	// A group is spread once each cell would have leastOfAGroup of its machines.
	leastOfAGroup = 32
	// A stripe has up to mostStripeShards, so that a small job's first votes, which tell its cost, are in one cell.
	mostStripeShards = 128
	// With more than mostThreads, a coordinator only waits longer for its log.
	mostThreads = 4
)

// CellPolicy says how many cells a pool gets. A [Core] with the zero value keeps it one, and a [Coordinator] fills in defaults.
type CellPolicy struct {
	// A pool has up to PerCoordinator cells for each coordinator, as far as each gets LeastMachines.
	PerCoordinator int `toml:"per_coordinator,omitempty"`
	LeastMachines  int `toml:"least_machines,omitempty"`
	// They last until they have had under a quarter as many for ShrinkAfter, and so outlast a restart of the gateways, and most nights.
	ShrinkAfter time.Duration `toml:"-"`
	// LeaderOnly keeps all cells on the leader, which spares their votes the way there. It is off because one server then bounds
	// the pool, and its death stops every cell. Turn it on if the others are far away or weak. See journal/real-cells.md.
	LeaderOnly bool `toml:"leader_only,omitempty"`
}

// orDefaults fills in what an operator has left out.
func (p CellPolicy) orDefaults(cores int) CellPolicy {
	const coresPerCell, leastMachines = 2, 2500 // one for its thread, and one for its sockets and proofs
	p.PerCoordinator = cmp.Or(p.PerCoordinator, min(max(cores/coresPerCell, 1), mostThreads))
	p.LeastMachines, p.ShrinkAfter = cmp.Or(p.LeastMachines, leastMachines), 5*time.Minute
	return p
}

// Validate says what is wrong with an operator's policy.
func (p CellPolicy) Validate() error {
	if p.PerCoordinator < 0 || p.PerCoordinator > ledger.MostCells {
		return fmt.Errorf("a coordinator has 1 to %d cells, not %d", ledger.MostCells, p.PerCoordinator)
	}
	if p.LeastMachines < 0 {
		return fmt.Errorf("a cell has at least 1 machine, not %d", p.LeastMachines)
	}
	return nil
}

// nextLayout returns nil while the present one is to stay.
func (r *cellRunner) nextLayout(now time.Duration) *schema.Cells {
	p := &r.placing
	cells, patience, suits := r.judgeLayout()
	if suits {
		p.suitedAt = now
	}
	if suits || now-max(p.suitedAt, r.began+firstProving) < patience { // so that followers can have their cells at once
		return nil
	}
	p.suitedAt = now
	table := r.ledger.PlanCells(cells, leastOfAGroup*cells)
	if cells == r.ledger.Cells() && slices.Equal(slices.Sorted(slices.Values(table.SpreadGroups)), slices.Sorted(slices.Values(r.ledger.Pool().Cells.SpreadGroups))) {
		return nil
	}
	const machinesPerShard = 4 // of a stripe, so that a cell can start all of one at once
	table.StripeLevel = uint32(bits.Len(uint(max(min(r.config.Cells.LeastMachines/machinesPerShard, mostStripeShards), 1))) - 1)
	return table
}

// judgeLayout returns how many cells the fleet should have, how long that can wait, and whether the present ones are near enough.
func (r *cellRunner) judgeLayout() (wanted int, patience time.Duration, suits bool) {
	const leastShare, lopsidedOneIn, groupsPatience = 4, 20, time.Minute
	policy, cells, machines := r.config.Cells, r.ledger.Cells(), 0
	if slices.ContainsFunc(r.links, func(l *Link) bool { return l.knowsOneCell }) {
		return 1, 0, cells == 1 // or most of that gateway's agents would get no work
	}
	for cell := range cells {
		machines += r.machinesIn(cell)
	}
	most := max(min(policy.PerCoordinator*max(len(r.members), 1), ledger.MostCells), 1)
	wanted = max(min(machines/max(policy.LeastMachines, 1), most), 1)
	if hosts := len(r.members); wanted > hosts && hosts > 0 {
		wanted -= wanted % hosts // or the busiest would bound them all
	}
	switch {
	case wanted > cells && (wanted >= min(2*cells, most) || cells < len(r.members)):
		patience = layoutPatience
	case wanted < cells && (cells > most || leastShare*machines/cells < policy.LeastMachines):
		patience = max(longestReports/2, policy.ShrinkAfter)
	case r.machinesIn(ledger.FirstCell) > machines/cells+machines/lopsidedOneIn: // a group that is kept together may have grown
		wanted, patience = cells, groupsPatience
	default:
		return cells, 0, true
	}
	if wanted <= cells || !r.dispatcher.Load().ShortOfVotes { // or else to wait would cost more
		patience = max(patience, patiencePerLoss*r.dispatcher.WorkUnderWay())
	}
	return wanted, patience, false
}
