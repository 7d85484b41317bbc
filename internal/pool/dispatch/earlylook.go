package dispatch

// Provisional outputs cover a job's first shards, as far as all are done. One slow block among them
// would keep its analyst from looking at anything until the end. So a job that has the pool to itself has
// two ends: once its first fifth is cut, those blocks get a deadline of their own, and are treated as the
// last ones are. That costs about 0.03 in stretch. See journal/an-early-look.md.

const (
	earlyShare = 0.21
	// Those blocks have earlyPatience of what is then left of the job, and are hurried for as long again.
	earlyPatience = 0.3
	// For their last earlyHurry shard times they go ahead of other leases, and may buy third votes. With less time than that, they get no deadline.
	earlyHurry = 4
	// Meanwhile the job's leases are looked at earlyChecks times as often.
	earlyChecks = 5
)

// An earlyLook is the deadline of a job's first shards.
type earlyLook struct {
	planned bool
	// end is where those shards end while it is in force, and otherwise zero.
	end              uint64
	dueAt, expiresAt float64
	// deadline is in how many seconds they are due, as of the last tick.
	deadline float64
}

func (d *Dispatcher) planEarlyLook(w *work) {
	e, o, end := &w.early, &w.outlook, uint64(earlyShare*float64(w.contract.Shards))
	if !e.planned && o.horizon != never && w.uncut.shards > 0 && w.uncut.next() >= end {
		e.planned = true
		patience := earlyPatience * o.horizon
		if o.horizon >= d.tuning.spedUp(stoppableSeconds) && patience >= earlyHurry*o.shardTime {
			e.end, e.dueAt, e.expiresAt = end, d.now+patience, d.now+2*patience
		}
	}
	e.deadline = e.dueAt - d.now
	if d.now > e.expiresAt || d.total.running > 1 || d.pace.doublings > 1 { // a leader that is full for only a moment keeps it
		e.end = 0
	}
}

func (t *task) isEarly() bool { return t.span.Start < t.work.early.end && !t.side }

func (t *task) holdsUpEarlyLook() bool {
	return t.isEarly() && t.work.early.deadline < earlyHurry*t.work.outlook.shardTime
}
