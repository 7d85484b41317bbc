package dispatch

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A dispatcher is one cell of its pool. It observes every command, and this file picks out what is its own business.
// Cells share nothing but the log. A small pool is one cell, whose business is everything.

// borrowedTimings is how many shards' times a cell takes from the others' first votes, if it has too few of its own.
const borrowedTimings = 4 * minTimings

// A cellWork is what a job's work has because there may be other cells.
type cellWork struct {
	// dealt counts the shards in this cell's pages.
	dealt uint64
	// toRefer are the tasks that are to go to another cell. No pages do before referAt, which comes later each time.
	toRefer      []*task
	referAt      float64
	pagesRefused int
	// hasAsked says that it has asked for pages since it last got any. askers are the cells that it has yet to answer.
	hasAsked bool
	askers   []uint32
	// proposing says that a command to the other cells is on its way.
	proposing bool
}

func (d *Dispatcher) isFirstCell() bool { return d.cell == ledger.FirstCell }

// proposed reports whether a command is this cell's.
func (d *Dispatcher) proposed(command *schema.Command) bool {
	return int(command.Sender.GetCell()) == d.cell
}

func (d *Dispatcher) hasPartIn(j *ledger.Job) bool { return d.isFirstCell() || d.ledger.Spreads(j) }

func (d *Dispatcher) cuts(j *ledger.Job, shard uint64) bool {
	return d.ledger.CellOfPage(j, shard) == d.cell
}

func (d *Dispatcher) isHomeOf(b ledger.Block) bool { return d.ledger.Home(b) == d.cell }

// shareOf returns this cell's part of the machines that may run a job.
func (d *Dispatcher) shareOf(j *ledger.Job) float64 {
	if !d.ledger.Spreads(j) {
		return 1
	}
	return d.ledger.ShareOfCell(d.cell)
}

// isSeldomDrawn is true of a small group's machine among all. If a census counted on those, all the others would seem late, and get more draws.
func (d *Dispatcher) isSeldomDrawn(a *agent, among *roster) bool {
	return d.ledger.Cells() > 1 && among == d.everyone && d.ledger.KeepsGroupTogether(a.Group()) && d.sampler.Float64() > d.ledger.ShareOfCell(d.cell)
}

// concerning returns the blocks that were counted again, but for those that are wholly other cells'. It reads none of them.
func (d *Dispatcher) concerning(outcome ledger.Outcome) []ledger.BlockRef {
	if d.ledger.Cells() == 1 {
		return outcome.Reviewed
	}
	refs := slices.Grow(slices.Clone(outcome.Referred), 3*len(outcome.Reviewed)/d.ledger.Cells())
	for _, ref := range outcome.Reviewed {
		if d.cuts(ref.Job, ref.Span.Start) || d.ledger.FirstHome(ref.Job, ref.Span) == d.cell || ref.Job.Running() && d.workByID[ref.Job.ID()] == nil {
			refs = append(refs, ref)
		}
	}
	return refs
}

// observeCells acts on what cells tell each other.
func (d *Dispatcher) observeCells(command *schema.Command, outcome ledger.Outcome) {
	if d.ledger.Cells() == 1 {
		return
	}
	if a := d.agent(outcome.Worker); a != nil && d.ledger.CellOf(a.Worker) != d.cell { // it has been vouched for, or has joined a group
		d.dismiss(a)
	}
	for _, c := range outcome.Caught {
		if c.Job.HeldSince(d.cell) != 0 {
			d.wake(c.Job.ID())
		}
	}
	job := max(command.GetRefer().GetJob(), command.GetSearched().GetJob(), command.GetAskForPages())
	w := d.workByID[job]
	if w != nil && d.proposed(command) {
		w.proposing = false
	}
	switch {
	case outcome.Err != nil:
	case command.GetRefer() != nil:
		d.followReferral(command.GetRefer(), d.proposed(command))
	case d.proposed(command):
	case command.GetAskForPages() != 0 && w != nil && !w.isDormant():
		w.askers = append(w.askers, command.Sender.GetCell())
	case command.GetWiden() != nil:
		d.joinSearch(command.GetWiden())
	default:
		d.takeHandovers(command.GetVotes().GetVotes())
	}
}

// addHandover tells a block's home what its first vote has shown. The ledger knows a worker's speed far less well than its own cell does.
func (d *Dispatcher) addHandover(v *schema.Vote, t *task) {
	if d.ledger.Cells() == 1 || t.firstIndex != 0 || t.side || t.measured == 0 {
		return
	}
	if home := d.ledger.FirstHome(t.work.job, t.span); home != d.cell {
		v.Home, v.Work, v.LongestShare = uint32(home+1), float32(t.measured), float32(t.longestShare)
	}
}

// takeHandovers makes the tasks for the blocks that come home. They are counted and drawn for before the command is done with.
func (d *Dispatcher) takeHandovers(votes []*schema.Vote) {
	for _, v := range votes {
		if int(v.Home) != d.cell+1 || d.workByID[v.Job] == nil {
			continue
		}
		w, span := d.workByID[v.Job], ledger.SpanOf(v)
		if w.costs.all.count < borrowedTimings {
			w.costs.all.add(float64(v.Work), float64(span.Size()))
			d.assess(w)
		}
		if b := w.job.Block(span); b.Exists() && !b.Screened() && w.taskAt(span) == nil && !d.cuts(w.job, span.Start) {
			t := d.addTask(w, span)
			t.measured, t.longestShare = float64(v.Work), float64(v.LongestShare)
		}
	}
}

// tendCell tells the other cells what they must know of a job, one command at a time.
func (d *Dispatcher) tendCell(w *work) {
	if w.proposing || !d.ledger.Spreads(w.job) || d.ledger.Pool().Halted != "" {
		return
	}
	command := &schema.Command{}
	if w.job.HeldSince(d.cell) != 0 && !d.Searching(w.id) {
		command.Op = &schema.Command_Searched{Searched: &schema.Searched{Job: w.id, Through: d.ledger.Pool().Applied}}
	} else if referral := d.nextReferral(w); referral != nil {
		command.Op = &schema.Command_Refer{Refer: referral}
	} else if w.runsOut() {
		w.hasAsked, command.Op = true, &schema.Command_AskForPages{AskForPages: w.id}
	} else {
		return
	}
	w.proposing = true
	d.out.Propose(command)
}

// ownChecks leaves other cells' pages to them, unless a job has long waited for those: they may have no machine for it.
func (d *Dispatcher) ownChecks(r *round, blocks []ledger.OwedBlock) []ledger.OwedBlock {
	const shardTimes = 64 // in which an idle fleet gets through the largest job
	listed, rested := len(blocks), firstRoundRest*math.Exp2(float64(r.rests))
	if rested < leastCheckPatience+shardTimes*r.job.ShardSeconds() {
		blocks = slices.DeleteFunc(blocks, func(b ledger.OwedBlock) bool { return d.ledger.CellToCheck(r.job, b.Page) != d.cell })
	}
	r.leftToOthers = r.leftToOthers || len(blocks) < listed
	return blocks
}

// Machines returns how many are connected to this cell.
func (d *Dispatcher) Machines() int { return d.everyone.Size() }
