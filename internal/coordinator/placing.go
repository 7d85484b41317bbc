package coordinator

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The leader decides how many cells there are, and who holds each. A cell that moves costs its open blocks a third
// vote each. A new layout costs that in every cell, and the runs that are under way too. So both must be rare.
const (
	// cellRules is the first version of the rules that has cells.
	cellRules = 5
	// A coordinator loses its cells once it is holderPatience behind the leader, or silent. It gets one after provingTime without that.
	holderPatience, provingTime = time.Second, 2 * time.Second
	// A layout is replaced once it has not suited the fleet for layoutPatience.
	layoutPatience = 5 * time.Second
	// A group is spread once each cell would have leastOfAGroup of its machines.
	leastOfAGroup = 32
	// A stripe has up to mostStripeShards, so that a small job's first votes, which tell its cost, are in one cell.
	mostStripeShards = 128
)

// CellPolicy says how many cells a pool gets. With the zero value it stays one.
//
// Real pools leave it zero, since their gateways link to the first cell alone, and nothing carries relays.
// journal/cells.md has what cells gain, and what is needed before they are turned on.
type CellPolicy struct {
	// A pool has up to PerCoordinator cells for each coordinator, as far as each gets LeastMachines. They last until they have half as many.
	PerCoordinator, LeastMachines int
}

// placing is what the leader knows of the cells and their holders.
type placing struct {
	followers []*follower
	cells     [ledger.MostCells]heardCell
	due       time.Duration
	// suitedAt is when the layout last suited the fleet.
	suitedAt  time.Duration
	proposing bool
}

// A follower is one run of a coordinator. It has applied all that the leader had at caughtUpAt, and has kept up since fitSince.
type follower struct {
	name                 string
	run                  uint64
	caughtUpAt, fitSince time.Duration
	// The leader had applied so much at markedAt.
	mark     uint64
	markedAt time.Duration
}

// A heardCell is the last news of a follower's cell, and how many of its commands the leader has proposed.
type heardCell struct {
	since, proposed uint64
	machines        int
}

func (f *follower) keepsUp(now time.Duration) bool { return now-f.caughtUpAt <= holderPatience }

func (p *placing) find(run uint64) *follower {
	if at := slices.IndexFunc(p.followers, func(f *follower) bool { return f.run == run }); at >= 0 {
		return p.followers[at]
	}
	return nil
}

func (r *reign) noteFollower(message *schema.Relay) {
	f, now := r.placing.find(message.Run), r.config.Uptime()
	if f == nil {
		f = &follower{name: message.Holder, run: message.Run, caughtUpAt: now, fitSince: now, mark: r.ledger.Pool().Applied, markedAt: now}
		r.placing.followers = append(r.placing.followers, f)
	}
	if message.Applied >= f.mark && int(message.Gateways) >= len(r.links) {
		f.caughtUpAt, f.mark, f.markedAt = f.markedAt, r.ledger.Pool().Applied, now
	}
}

func (r *reign) reviewCells(now time.Duration) {
	p := &r.placing
	if now < p.due || p.proposing || r.ledger.RulesVersion() < cellRules || r.ledger.Pool().Halted != "" {
		return
	}
	p.due = now + newsInterval
	p.followers = slices.DeleteFunc(p.followers, func(f *follower) bool { return !f.keepsUp(now) })
	old := r.ledger.Pool().Cells
	table := old.CloneVT()
	cells, suits := r.judgeLayout()
	if suits {
		p.suitedAt = now
	}
	isNew := now-max(p.suitedAt, r.began) >= layoutPatience
	if isNew {
		table = r.layOut(cells)
	}
	if moved := r.chooseHolders(table.GetCells(), now); moved || isNew {
		p.proposing = true
		r.Propose(&schema.Command{Op: &schema.Command_SetCells{SetCells: table}}, func(ledger.Outcome) { p.proposing = false })
	}
}

func (r *reign) layOut(cells int) *schema.Cells {
	const machinesPerShard = 4 // of a stripe, so that a cell can start all of one at once
	least := r.config.Cells.LeastMachines
	table := r.ledger.PlanCells(cells, leastOfAGroup*cells)
	table.StripeLevel = uint32(bits.Len(uint(max(min(least/machinesPerShard, mostStripeShards), 1))) - 1)
	return table
}

// machinesIn returns how many are connected to a cell, as far as the leader has heard.
func (r *reign) machinesIn(cell int) int {
	if own := r.reignOf(cell); own != nil {
		return own.dispatcher.Machines()
	}
	return r.placing.cells[cell].machines
}

// judgeLayout returns how many cells the fleet should have, and whether the present ones are near enough.
func (r *reign) judgeLayout() (wanted int, suits bool) {
	policy, cells, machines := r.config.Cells, r.ledger.Cells(), 0
	for cell := range cells {
		machines += r.machinesIn(cell)
	}
	most := max(min(policy.PerCoordinator*max(len(r.members), 1), ledger.MostCells), 1)
	wanted = max(min(machines/max(policy.LeastMachines, 1), most), 1)
	tooFew := wanted > cells && wanted >= min(2*cells, most)
	tooMany := wanted < cells && (cells > most || 2*machines < cells*policy.LeastMachines)
	return wanted, !tooFew && !tooMany
}

// chooseHolders takes cells from coordinators that do not keep up, and then evens out how many each has.
func (r *reign) chooseHolders(cells []*schema.Cell, now time.Duration) (moved bool) {
	leader := &follower{}
	takers, holders := []*follower{leader}, make([]*follower, len(cells))
	for _, f := range r.placing.followers {
		if f.run != r.run && now-f.fitSince >= provingTime && !r.rooms.InBucket { // only the leader writes to a bucket
			takers = append(takers, f)
		}
	}
	load := map[*follower]int{}
	for i, cell := range cells {
		if holders[i] = r.placing.find(cell.Run); cell.Holder == "" || cell.Run == r.run {
			holders[i] = leader
		}
		load[holders[i]]++
	}
	for i := len(cells) - 1; i > ledger.FirstCell; i-- {
		from, to := holders[i], slices.MinFunc(takers, func(a, b *follower) int { return cmp.Compare(load[a], load[b]) })
		if from == nil && now-r.began > holderPatience || from != nil && load[from] > load[to]+1 {
			cells[i].Holder, cells[i].Run, moved = to.name, to.run, true
			load[from], load[to] = load[from]-1, load[to]+1
		}
		if roster := r.roster(); cells[i].Holder != "" && cells[i].Roster != roster {
			cells[i].Roster, moved = roster, true
		}
	}
	return moved
}
