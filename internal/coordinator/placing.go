package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The leader decides who holds each cell. One that moves costs its open blocks a third vote each, so that must be rare.
const (
	// cellRules is the first version of the rules that has cells.
	cellRules = 5
	// A coordinator loses its cells once it has been silent for silencePatience, or has applied nothing that was due for lagLimit.
	// To start a large cell is one long step, so it has startPatience more for that.
	silencePatience, lagLimit, startPatience = time.Second, 1500 * time.Millisecond, 1500 * time.Millisecond
	// One that goes on, but is lagLimit behind, may only have too many. It loses them one at a time, and gets no more than
	// it could run until it has kept up for lightDuty.
	lightDuty = 10 * time.Minute
	// A move costs a cell about moveTimePerMachine, so a holder may lag, or take to start it, for that much longer.
	moveTimePerMachine = 100 * time.Microsecond
	// It gets one after it has kept up for firstProving. That doubles with each loss, or an overloaded
	// pool would pass its cells round for ever. It is forgiven once it has kept up for longestProving twice over.
	firstProving, longestProving = 2 * time.Second, 32 * time.Second
)

// placing is what the leader knows of the cells and their holders.
type placing struct {
	followers []*follower
	marks     []logMark // one for each review that a follower may be behind
	// moveTime is what a move costs a cell of the present size.
	moveTime time.Duration
	cells    [ledger.MostCells]heardCell
	due      time.Duration
	// suitedAt is when the layout last suited the fleet.
	suitedAt  time.Duration
	proposing bool
}

// A logMark says how much of the log the leader had applied at some time.
type logMark struct {
	applied uint64
	at      time.Duration
}

// A follower is one run of a coordinator. It has applied all that the leader had at caughtUpAt, and has kept up since fitSince.
type follower struct {
	name                          string
	run                           uint64
	heardAt, caughtUpAt, fitSince time.Duration
	proving                       time.Duration
	// progress is when it last applied more of the log.
	progress logMark
	// mostCells is zero, unless it has lagged with one more.
	mostCells int
}

// A heardCell is the last news of a follower's cell, and how many of its commands the leader has proposed.
type heardCell struct {
	since, proposed uint64
	machines        int
}

// hasStopped allows far less for the cell's size than a lag does, since none of its agents is heard meanwhile.
func (p *placing) hasStopped(f *follower, now time.Duration) bool {
	return now-f.heardAt > silencePatience+p.moveTime/4 || p.lags(f, now) && now-f.progress.at > silencePatience+p.moveTime
}

func (p *placing) lags(f *follower, now time.Duration) bool {
	return now-f.caughtUpAt > lagLimit+p.moveTime
}

func (p *placing) find(run uint64) *follower {
	if at := slices.IndexFunc(p.followers, func(f *follower) bool { return f.run == run }); at >= 0 {
		return p.followers[at]
	}
	return nil
}

func (r *cellRunner) noteFollower(message *schema.Relay) {
	p := &r.placing
	f, now := p.find(message.Run), r.config.Uptime()
	if f == nil {
		f = &follower{name: message.Holder, run: message.Run, heardAt: now, caughtUpAt: now - silencePatience, fitSince: now, proving: firstProving}
		p.followers = append(p.followers, f)
	}
	if int(message.Gateways) >= len(r.links) { // or else it is silent to some agents
		f.heardAt = max(f.heardAt, now)
	}
	if message.Applied > f.progress.applied {
		f.progress = logMark{message.Applied, now}
	}
	for _, mark := range p.marks {
		if mark.applied <= message.Applied {
			f.caughtUpAt = max(f.caughtUpAt, mark.at)
		}
	}
}

func (r *cellRunner) reviewFollowers(now time.Duration) {
	p := &r.placing
	p.moveTime = moveTimePerMachine * time.Duration(r.machinesIn(ledger.FirstCell))
	p.marks = slices.DeleteFunc(p.marks, func(mark logMark) bool { return now-mark.at > lagLimit+p.moveTime })
	p.marks = append(p.marks, logMark{r.ledger.Pool().Applied, now})
	p.followers = slices.DeleteFunc(p.followers, func(f *follower) bool { return now-f.heardAt > 2*longestProving })
	deaf := max(now-p.due-newsInterval, 0) // it is no follower's fault if the leader has not listened
	for _, f := range p.followers {
		f.heardAt += min(deaf, max(now-f.heardAt, 0))
		f.caughtUpAt += min(deaf, max(now-f.caughtUpAt, 0))
		holdsOne := slices.ContainsFunc(r.ledger.Pool().Cells.GetCells(), func(cell *schema.Cell) bool { return cell.Run == f.run })
		switch fails := p.hasStopped(f, now) || p.lags(f, now); {
		case fails && holdsOne:
			f.fitSince, f.proving = now, min(2*f.proving, longestProving)
		case fails:
			f.fitSince = now
		case now-f.fitSince > lightDuty:
			f.mostCells = 0
		case now-f.fitSince > 2*longestProving:
			f.proving = firstProving
		}
	}
}

func (r *cellRunner) reviewCells(now time.Duration) {
	p := &r.placing
	if now < p.due || p.proposing || r.ledger.RulesVersion() < cellRules || r.ledger.Pool().Halted != "" {
		return
	}
	r.reviewFollowers(now)
	p.due = now + newsInterval
	table := r.nextLayout(now)
	isNew := table != nil
	if !isNew {
		table = r.ledger.Pool().Cells.CloneVT()
	}
	if moved := r.chooseHolders(table.GetCells(), now); moved || isNew {
		p.proposing = true
		r.logHolders(table)
		r.Propose(&schema.Command{Op: &schema.Command_SetCells{SetCells: table}}, func(ledger.Outcome) { p.proposing = false })
	}
}

func (r *cellRunner) logHolders(table *schema.Cells) {
	var holders []string
	for _, cell := range table.Cells {
		holders = append(holders, cmp.Or(cell.Holder, r.name))
	}
	r.config.Logger.Info("giving out the cells", "coordinators", holders)
}

// machinesIn returns how many are connected to a cell, as far as the leader has heard.
func (r *cellRunner) machinesIn(cell int) int {
	if own := r.runnerOf(cell); own != nil {
		return own.dispatcher.Machines()
	}
	return r.placing.cells[cell].machines
}

// chooseHolders takes cells from coordinators that do not keep up, and then evens out how many each has.
func (r *cellRunner) chooseHolders(cells []*schema.Cell, now time.Duration) (moved bool) {
	leader := &follower{}
	takers, holders := []*follower{leader}, make([]*follower, len(cells))
	for _, f := range r.placing.followers {
		if f.run != r.run && now-f.fitSince >= f.proving && !r.config.Cells.LeaderOnly {
			takers = append(takers, f)
		}
	}
	load := map[*follower]int{}
	for i, cell := range cells {
		if holders[i] = r.placing.find(cell.Run); cell.Holder == "" || cell.Run == r.run {
			holders[i] = leader
		} else if f := holders[i]; f != nil && r.placing.hasStopped(f, now) {
			holders[i] = nil
		}
		load[holders[i]]++
	}
	for i := len(cells) - 1; i > ledger.FirstCell; i-- {
		from, to := holders[i], leastLoaded(takers, load)
		isTooMany := from != nil && from != leader && r.placing.lags(from, now) && now-r.began > silencePatience
		if from == nil && now-r.began > silencePatience || isTooMany || from != nil && load[from] > load[to]+1 {
			cells[i].Holder, cells[i].Run, moved = to.name, to.run, true
			to.heardAt = now + startPatience + r.placing.moveTime
			to.caughtUpAt, load[from], load[to] = to.heardAt, load[from]-1, load[to]+1
		}
		if isTooMany {
			r.config.Logger.Warn("a coordinator is behind with the log, so it loses a cell", "coordinator", from.name, "left", load[from])
			if from.mostCells = max(load[from], 1); load[from] > 0 {
				from.caughtUpAt = to.caughtUpAt // so that it has time to show whether that was enough
			}
		}
		if roster := r.roster(); cells[i].Holder != "" && cells[i].Roster != roster {
			cells[i].Roster, moved = roster, true
		}
	}
	return moved
}

// leastLoaded passes over those that can run no more. The first always can.
func leastLoaded(takers []*follower, load map[*follower]int) *follower {
	least := takers[0]
	for _, f := range takers {
		if load[f] < load[least] && (f.mostCells == 0 || load[f] < f.mostCells) {
			least = f
		}
	}
	return least
}
