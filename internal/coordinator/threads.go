package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A coordinator's cells work side by side in forks. No command is applied during a fork, and each
// thread writes only its own runner and links. The few things that write anything else, such as a view that
// reads a job back from the store, first call [threads.alone]. journal/rounds-and-threads.md has the figures.

// threads are those of the fork that is under way.
type threads struct {
	// Each running thread holds the reading side, or else the one that is alone holds the writing side.
	turns           sync.RWMutex
	forked, isAlone bool
}

// alone returns once all other threads have ended, or wait here too. They go on only when the caller's has ended.
// So the caller must look again at whatever it was about to change. Outside a fork it does nothing.
func (t *threads) alone() {
	if t.forked && !t.isAlone {
		t.turns.RUnlock()
		t.turns.Lock()
		t.isAlone = true
	}
}

// fork calls work for each of the cells. The caller takes on all that no other thread has begun, so it never waits for one to wake.
func (t *threads) fork(cells []int, work func(cell int)) {
	var begun atomic.Int64
	var unfinished sync.WaitGroup
	help := func() {
		for i := int(begun.Add(1)); i <= len(cells); i = int(begun.Add(1)) {
			t.turns.RLock()
			if work(cells[i-1]); t.isAlone {
				t.isAlone = false
				t.turns.Unlock()
			} else {
				t.turns.RUnlock()
			}
			unfinished.Done()
		}
	}
	t.forked = true
	unfinished.Add(len(cells))
	for range len(cells) - 1 {
		go help()
	}
	help()
	unfinished.Wait()
	t.forked = false
}

// inCells calls work for each of the cells, side by side if the core has threads.
func (c *Core) inCells(cells []int, work func(cell int)) {
	if !c.config.Threads || len(cells) <= 1 {
		for _, cell := range cells {
			work(cell)
		}
		return
	}
	wasSound := c.ledger.Err() == nil
	c.config.Uptime() // threads only read the clock
	c.fork(cells, func(cell int) { c.guard(func() { work(cell) }) })
	if wasSound && c.ledger.Err() != nil {
		c.stopForStore()
	}
}

// inEachRunner is [Core.inCells] for all that this coordinator holds.
func (c *Core) inEachRunner(work func(*cellRunner)) {
	cells := make([]int, 0, c.ledger.Cells())
	for r := range c.runners() {
		cells = append(cells, r.cell)
	}
	c.inCells(cells, func(cell int) {
		if r := c.runnerOf(cell); r != nil {
			work(r)
		}
	})
}

// An applied command is one that the ledger has carried out, and the cells have yet to observe.
type applied struct {
	command *schema.Command
	sender  *schema.Sender
	outcome ledger.Outcome
	// done, if set, tells the cell that proposed it here.
	done     func(ledger.Outcome)
	proposer int
}

// TakeTurn implements [replica.TurnTaker]. A ballot is mostly its own cell's business, so
// the threads have even work only if they observe a run of ballots together.
func (c *Core) TakeTurn(_ [][]byte, applyAll func()) {
	c.inTurn = true
	applyAll()
	c.inTurn = false
	c.guard(c.observeApplied)
}

func (c *Core) observeApplied() {
	run := c.unobserved
	if len(run) == 0 {
		return
	}
	c.unobserved = nil
	command, outcome := asOne(run)
	c.inEachRunner(func(r *cellRunner) {
		if r.isOutdated() {
			return
		}
		r.dispatcher.Observe(c.config.Uptime(), command, outcome)
		for _, a := range run {
			r.observe(a.command, a.outcome)
			if r.noteLogged(a.sender, a.outcome); a.done != nil && a.proposer == r.cell {
				a.done(a.outcome)
			}
		}
	})
}

// asOne returns the one ballot that would have done what several have. So no dispatcher sees a ledger that is ahead of what it has been told.
func asOne(run []applied) (*schema.Command, ledger.Outcome) {
	if len(run) == 1 {
		return run[0].command, run[0].outcome
	}
	var calls []*schema.ThirdVoteCall
	ballots, outcomes := make([][]*schema.Vote, len(run)), make([]ledger.Outcome, len(run))
	for i, a := range run {
		ballots[i], outcomes[i] = a.command.GetVotes().Votes, a.outcome
		calls = append(calls, a.command.GetVotes().Calls...)
	}
	return &schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: slices.Concat(ballots...), Calls: calls}}}, ledger.JoinOutcomes(ballots, outcomes)
}
