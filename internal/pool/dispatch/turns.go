package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// Fresh blocks are cut only from the few jobs that have their turn. Each line keeps one such job that has yet
// to be cut, so the next starts at the moment when agents have a use for it, and no sooner. A turn ends
// when the job is all cut, or when one that runs abreast has come far enough, and goes back to its line.

const (
	// Sealed jobs are dealt into recheckLines lines. One that is not done after
	// recheckTurn seconds goes on, and lets the next start, unless it only waits for its share of the slots.
	recheckLines, recheckTurn = 16, 2
	// Jobs that run abreast have the fleet for turnSeconds each, since an agent loads a kernel anew for each job that it turns to.
	turnSeconds = 2
	// A turn has firstTurn shards, or one part in turnsPerLead of those that its job has had.
	firstTurn, turnsPerLead = 4, 16
)

// canWait reports whether a job without a work needs none until its turn comes.
func (d *Dispatcher) canWait(j *ledger.Job) bool {
	return !j.Running() || j.Blank() || j.Unsettled() > 0 && !j.HasOpenBlocks() && !d.Searching(j.ID())
}

// joinLine is for a job that has so many shards to cut.
func (d *Dispatcher) joinLine(j *ledger.Job, r rank, shards uint64) {
	if !j.Running() {
		d.rechecksQueued++
		d.stir(d.queue.join(j, kind{recheckLine: 1 + j.ID()%recheckLines}, rank{serial: d.rechecksQueued}, 0))
		return
	}
	d.stir(d.queue.join(j, d.kindOf(j), r, shards))
}

func (d *Dispatcher) kindOf(j *ledger.Job) kind {
	const mib = 1 << 20
	order := j.Order()
	k := kind{
		analyst: order.Analyst, group: d.ledger.GroupOf(j), assurance: order.Assurance, vouched: order.Vouched, contractVersion: j.VersionNeeded(),
		memoryBytes: j.Contract().MemoryBytes, diskMiB: (d.ledger.DiskNeeded(j) + mib - 1) / mib,
		faultyEngines: j.FaultyEngines(), needsLittleRoom: j.Need().Little() && !order.Abreast, // a sweep shares its room, and must stay in one line
	}
	if order.Abreast {
		k.abreastShards = j.Contract().Shards
	}
	return k
}

// wake returns a job's work, or nil if it needs no runs, and makes sure that it is tended. A job that waits gets its
// work early in this way, if an agent shows that an earlier leader began it, or a running job rests on it.
func (d *Dispatcher) wake(job uint64) *work {
	switch w := d.workByID[job]; {
	case w != nil:
		if w.isDormant() {
			w.tendedAt = d.lastTick
			d.work.schedule(w, d.now)
		}
		return w
	case d.queue.has(job):
		d.queue.leave(job)
		if j := d.ledger.Job(job); d.needsRuns(j) {
			return d.addWork(j)
		}
	}
	return nil
}

// takePlace is for a new work. A new leader may find blocks out in all of a sweep's jobs, and those go on taking turns.
func (d *Dispatcher) takePlace(w *work) {
	w.rank = rankOf(w.job, w.contract.Shards-w.uncut.shards)
	if w.job.Running() {
		w.kind = d.kindOf(w.job)
	}
	if w.kind.abreastShards > 0 && w.uncut.shards > 0 {
		d.joinLine(w.job, w.rank, w.uncut.shards)
	}
	d.offer(w)
}

// offer gives a job its turn if it has shards to cut and waits in no line, and otherwise ends its turn.
// One that is held up keeps its turn, but no offer looks at it: a sweep that waits for room has thousands of those.
func (d *Dispatcher) offer(w *work) {
	w.hasTurn = w.uncut.shards > 0 && !w.retired && !d.queue.has(w.id)
	isOffered := w.hasTurn && w.hasFreshWork()
	if isOffered == w.isOffered {
		return
	}
	a := w.analyst
	if w.isOffered = isOffered; isOffered {
		at, _ := slices.BinarySearchFunc(a.inTurn, w, compareWork)
		a.inTurn, d.anyUncut = slices.Insert(a.inTurn, at, w), true
	} else {
		a.inTurn = slices.DeleteFunc(a.inTurn, func(other *work) bool { return other == w })
	}
}

// rerank follows a change in a job's priority or assurance.
func (d *Dispatcher) rerank(w *work) {
	d.stir(d.queue.lines[w.kind])
	w.rank = rankOf(w.job, w.rank.lead)
	slices.SortFunc(w.analyst.inTurn, compareWork)
	if w.job.Running() {
		w.kind = d.kindOf(w.job)
	}
	if d.queue.has(w.id) {
		d.queue.leave(w.id)
		d.joinLine(w.job, w.rank, w.uncut.shards)
	}
}

// advanceTurn follows a change in a job's uncut shards.
func (d *Dispatcher) advanceTurn(w *work) {
	d.stir(w.heads)
	// Shards that are under way count half, so a variant whose shards are long has more of them out, and is no further behind.
	lead := (w.contract.Shards - w.uncut.shards + w.job.Screened()) / 2
	switch {
	case w.uncut.shards == 0:
		d.queue.leave(w.id)
	case w.job.Order().Abreast && float64(lead) >= float64(w.rank.lead)+w.turnShards():
		w.rank.lead = lead
		if w.hasTurn && w.hasOwnCrew() { // whose members may be in no other, and must not idle
			slices.SortFunc(w.analyst.inTurn, compareWork)
			return
		}
		d.queue.leave(w.id)
		d.joinLine(w.job, w.rank, w.uncut.shards)
	}
	d.offer(w)
}

// turnShards returns the length of a turn. They are short, so that a stop at the slowest job loses little of the others.
func (w *work) turnShards() float64 {
	turn := float64(max(w.rank.lead/turnsPerLead, firstTurn))
	if cost := w.shardSeconds(); cost > 0 {
		turn = min(turn, w.tuning.spedUp(turnSeconds)*w.roster.census.capacity/cost)
	}
	return max(turn, 1)
}

// shardsBehind returns how many the jobs that wait in the job's line have to cut. None counts for
// more than the job's own size, so that a small job is still hurried if a few large ones wait behind it.
func (d *Dispatcher) shardsBehind(w *work) uint64 {
	if l := d.queue.lines[w.kind]; l != nil {
		return min(l.shards, uint64(l.waiting.Len())*w.contract.Shards)
	}
	return 0
}

// stir notes that a line, which may be nil, may need another first job.
func (d *Dispatcher) stir(l *line) {
	if l != nil && (len(d.stirred) == 0 || d.stirred[len(d.stirred)-1] != l) {
		d.stirred = append(d.stirred, l)
	}
}

// moveUpStirred can begin and retire jobs, so its callers must be in no loop over jobs, tasks or leases.
func (d *Dispatcher) moveUpStirred() {
	for len(d.stirred) > 0 {
		l := d.stirred[0]
		d.stirred = d.stirred[1:]
		d.moveUp(l)
	}
}

// stirRechecks is for the lines whose turns end with time.
func (d *Dispatcher) stirRechecks() {
	for number := uint64(1); number <= recheckLines && d.rechecksQueued > 0; number++ {
		d.stir(d.queue.lines[kind{recheckLine: number}])
	}
}

// moveUp gives a line the first job that it should have.
func (d *Dispatcher) moveUp(l *line) {
	if w := l.first; w != nil {
		next, _, waits := l.waiting.Min()
		switch {
		case d.makesWay(l):
			l.first, w.heads = nil, nil
		case l.recheckLine == 0 && waits && next.compare(w.rank) < 0:
			l.first, w.heads = nil, nil
			d.sendBack(w)
		}
	}
	for l.first == nil && l.waiting.Len() > 0 {
		_, j, _ := l.waiting.Min()
		if w := d.wake(j.ID()); w != nil {
			d.beginTurn(w, l)
		}
	}
	d.queue.dropIfEmpty(l)
}

// makesWay reports whether the first job of a line lets the next start.
func (d *Dispatcher) makesWay(l *line) bool {
	w := l.first
	if l.recheckLine > 0 {
		awaitsItsShare := len(w.backlog.spans) > 0 && len(w.waiting) == 0
		return w.retired || d.now >= w.began+d.tuning.spedUp(recheckTurn) && !awaitsItsShare
	}
	return !w.hasTurn || w.uncut.shards != l.firstUncut || w.kind != l.kind || d.isHeldUp(w)
}

// isHeldUp reports whether a job gets no block for a reason of its own, which the others of its kind may not have.
// One that has yet to be given its room keeps its place, since all behind it would ask for theirs too.
func (d *Dispatcher) isHeldUp(w *work) bool {
	if !w.hasFreshWork() {
		return !w.job.Blank() || w.job.Order().Abreast
	}
	return len(w.rests) > 0 && d.now > w.lastCut+retryInterval
}

func (d *Dispatcher) beginTurn(w *work, l *line) {
	d.queue.leave(w.id)
	l.first, l.firstUncut, w.heads, w.lastCut = w, w.uncut.shards, l, d.now
	d.offer(w)
	d.assess(w)
}

// sendBack puts a job in line again, before any of its turn was used.
func (d *Dispatcher) sendBack(w *work) {
	if w.job.Blank() && w.hasNothingOut() {
		d.retire(w)
	}
	d.joinLine(w.job, w.rank, w.uncut.shards)
	d.offer(w)
}
