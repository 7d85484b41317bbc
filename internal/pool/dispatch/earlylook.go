package dispatch

// Provisional outputs cover a job's first shards, as far as all are done. One slow block among them
// would keep its analyst from looking at anything until the end. So a job that has the pool to itself has
// two ends: once its first fifth is cut, those blocks get a deadline of their own, and are treated as the
// last ones are. That costs about 0.05 in stretch. See journal/an-early-look.md.

const (
	earlyShare = 0.21
	// Those blocks have earlyPatience of what is then left of the job, and are hurried for as long again.
	earlyPatience = 0.3
	// With under leastEarlyTime shard times for that, they get no deadline.
	leastEarlyTime = 4
	// For their last earlyLead shard times they go ahead of other leases, which costs no runs.
	earlyLead = 10
	// Only a block that has under earlyHurry times its own length left has its confirmation moved, and may buy third votes.
	earlyHurry = 1.5
	// Meanwhile the job's leases are looked at earlyChecks times as often.
	earlyChecks = 5
)

// An earlyLook is the deadline of a job's first shards.
type earlyLook struct {
	planned bool
	// end is where those shards end while it is in force or soon will be, and otherwise zero.
	end              uint64
	dueAt, expiresAt float64
	// deadline is in how many seconds they are due, as of the last tick.
	deadline float64
}

func (d *Dispatcher) planEarlyLook(w *work) {
	e, o, end := &w.early, &w.outlook, uint64(earlyShare*float64(w.contract.Shards))
	if !e.planned && o.horizon != never && w.uncut.shards > 0 {
		patience := earlyPatience * o.horizon
		*e = earlyLook{planned: w.uncut.next() >= end}
		if o.horizon >= d.tuning.spedUp(stoppableSeconds) && patience >= leastEarlyTime*o.shardTime {
			e.end, e.dueAt, e.expiresAt = end, d.now+patience, d.now+2*patience
		}
	}
	e.deadline = e.dueAt - d.now
	if d.now > e.expiresAt || d.total.running > 1 || d.pace.doublings > 1 { // a leader that is full for only a moment keeps it
		e.end = 0
	}
}

func (e *earlyLook) isInForce() bool { return e.planned && e.end > 0 }

func (t *task) isEarly() bool { return t.span.Start < t.work.early.end && !t.side }

func (t *task) leadsForEarlyLook() bool {
	return t.isEarly() && t.work.early.deadline < earlyLead*t.work.outlook.shardTime
}

func (t *task) holdsUpEarlyLook() bool {
	w := t.work
	return t.isEarly() && w.early.planned && w.early.deadline < earlyHurry*max(w.outlook.shardTime, t.seconds()/w.roster.census.medianSpeed)
}

// hasEarlyDeadline is true from the start of a block whose rescue would cost no third vote.
func (t *task) hasEarlyDeadline() bool {
	return t.holdsUpEarlyLook() || t.isEarly() && t.work.early.planned && (t.work.job.Paired() || t.Affordable())
}
