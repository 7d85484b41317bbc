package coordinator

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A Chore is a task for the keepers. The caller gets it from [Core.Chores], may
// run it on any goroutine, and then hands it to [Core.FinishChore].
type Chore struct {
	keepers *keeperPool
	job     *ledger.Job
	task    *keeper.Task
	panel   keeper.Panel
	permit  *permit
	verdict keeper.Verdict
	// turns has the gateways that still ship parcels for it, and to how many of the keepers that are asked first.
	turns          map[uint64]int
	began          time.Duration
	hasLeftAKeeper bool
	// finish gets the outcomes of the task's first plans. It must propose at once whatever names a new object.
	finish func([]keeper.Agreed)
}

// Chores returns those that are due. The caller asks after each tick.
func (c *Core) Chores() []*Chore {
	r := c.reign
	if r == nil || c.ledger.Pool().Halted != "" {
		return nil
	}
	return slices.Concat(r.batchingChores(), r.storingChores(), r.dueSealingChores())
}

func (r *keeperPool) newChore(j *ledger.Job, product keeper.Product, plans []keeper.Plan, finish func([]keeper.Agreed)) *Chore {
	task := &keeper.Task{Contract: j.Contract(), Product: product, Plans: plans}
	if slices.ContainsFunc(plans, keeper.Plan.ReadsStore) {
		task.Applied = r.ledger.Pool().Applied
	}
	chore := &Chore{keepers: r, job: j, task: task, panel: r.panel(j, task), finish: finish}
	if product == keeper.Batch {
		chore.panel.Writer = r.log.Status().Name
	}
	if product.MayPut() {
		spare := r.coordinatorToSpare(product)
		for i, plan := range plans {
			// What is kept with the result is on every disk, so that any one of them can restore the pool.
			if product != keeper.Crate && (product == keeper.Batch || !j.Open() || plan.Span != j.PageOf(plan.Span.Start).Span()) {
				plans[i].Spare = spare
			}
		}
		chore.permit = new(r.takePermit())
		task.Stamp, task.Disks = chore.permit.stamp, chore.permit.disks
	}
	r.keepers.book(chore, +1)
	r.takeTurns(chore)
	return chore
}

// Run has the chore done. It touches nothing that the core does.
func (c *Chore) Run(ask keeper.Ask) { c.verdict = keeper.Agree(c.task, c.panel, ask) }

// FinishChore acts on what a chore has found.
func (c *Core) FinishChore(chore *Chore) {
	r := chore.keepers
	if r.over() {
		return
	}
	r.keepers.book(chore, -1)
	r.endTurns(chore)
	r.judgeKeepers(chore.job, chore.verdict)
	r.shunUnreached(chore)
	if chore.permit != nil && !r.returnPermit(*chore.permit) {
		chore.verdict.Plans = keeper.Failed(ErrNotStored)
	}
	chore.finish(chore.verdict.Plans)
}
