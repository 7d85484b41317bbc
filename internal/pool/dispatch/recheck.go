package dispatch

import (
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// The machines that sealed a job may have been faster than any that are left, or may have lied, so its own timeout may
// be too short for a recheck. Nobody can resume a sealed job, so a recheck has a generous limit from the start. It still
// has one, since liars can seal a shard that never ends. A job that waits for the recheck lends it a longer timeout, and
// fails with its work kept if even that is in vain. The recheck itself is never given up: its limit doubles while nobody can finish.

// A recheck gets recheckFactor times the job's timeout, within these bounds, and never less than that timeout.
const (
	recheckFactor                 = 16
	leastRecheckMs, mostRecheckMs = uint64(time.Hour / time.Millisecond), 30 * 24 * leastRecheckMs
)

// TimeoutMs returns the limit that agents must put on each of the job's shards. Zero is none.
func (d *Dispatcher) TimeoutMs(j *ledger.Job) uint64 {
	own := j.Order().TimeoutMs
	if !j.Sealed() || own == 0 {
		return own
	}
	limit := max(own, leastRecheckMs, min(recheckFactor*own, mostRecheckMs))
	if w := d.workByID[j.ID()]; w != nil {
		return max(limit, w.lentMs)
	}
	return limit
}

// isStuck reports whether a recheck has a block that holds other jobs up, and that nobody can finish.
func (w *work) isStuck() bool { return w.stuck != nil && !w.stuck.Waived() }

// awaitRecheck is for a running job whose source is in doubt.
func (d *Dispatcher) awaitRecheck(w *work, source *ledger.Job) {
	d.wake(source.ID())
	recheck := d.workByID[source.ID()]
	if recheck != nil {
		recheck.lender = w
	}
	if recheck == nil || w.job.Unsettled() > 0 {
		return
	}
	limit, offered := d.TimeoutMs(source), w.job.Order().TimeoutMs
	switch {
	case w.awaits != recheck:
		// Only tries from now on can fail this job, or else to resume it would be of no use.
		w.awaits, recheck.lentMs = recheck, max(recheck.lentMs, offered)
		if recheck.isStuck() || d.TimeoutMs(source) > limit {
			recheck.forgetTrouble()
		}
	case recheck.isStuck():
		// The ledger keeps the work only of a job that fails at a shard.
		d.fail(w, new(uint64(0)), fmt.Sprintf("it rests on job %s, whose shard %d must be checked again, with a limit of %v: %s",
			d.ledger.SourceName(w.job.Order().Analyst, source.ID()), *recheck.stuck.trouble.failure.Shard,
			time.Duration(limit)*time.Millisecond, recheck.stuck.trouble))
	}
}

// prolongRecheck waits until the limit has really passed, so that false time-outs raise it no faster than true ones.
func (d *Dispatcher) prolongRecheck(w *work) {
	if !w.isStuck() || w.lender != nil && !w.lender.retired { // that job must hear of it first
		return
	}
	if limit := d.TimeoutMs(w.job); 0 < limit && limit < mostRecheckMs && d.now >= max(w.began, w.prolongedAt)+float64(limit)/1000 {
		w.lentMs, w.prolongedAt = min(2*limit, mostRecheckMs), d.now
		w.forgetTrouble()
	}
}

func (w *work) forgetTrouble() {
	w.stuck = nil
	for _, t := range w.tasks {
		t.trouble = nil
	}
}
