package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// A block of a running job's sample gets one more run, on a second engine, as soon as it is settled. That shows a common
// miscompile long before the seal. It is a side task, so nothing waits for it, and the seal cancels it.

// A run of the sample is begun only if the job has horizonMargin times as long to go. The leases
// that wait behind it must stay in time too, so it may take only a small part of their deadline.
const horizonMargin, deadlineMargin = 8, 4

// sample is for a task whose block has just been settled on a value. It may be nil.
func (d *Dispatcher) sample(settled *task) {
	if settled == nil || !d.started || d.pace.isShort() || !d.ledger.IsInEarlySample(settled.work.job, settled.span) {
		return
	}
	w := settled.work
	engine := w.job.SecondEngineFor(settled.span)
	if engine == quorum.NoEngine || w.outlook.horizon == never || !w.trust.CanTry(engine) {
		return
	}
	t := w.list(&task{span: settled.span, side: true, measured: settled.measured, longestShare: settled.longestShare})
	t.TryOn(engine)
	grant := d.choose(t)
	if m := grant.Machine(); m == nil || d.wouldDelay(d.agentOf(m), t) {
		w.removeTask(t)
		return
	}
	d.owe(grant, t)
}

func (d *Dispatcher) wouldDelay(a *agent, sample *task) bool {
	o := &sample.work.outlook
	return horizonMargin*d.finishOn(a, sample, d.workToPlace(sample)) > o.horizon || deadlineMargin*a.expects(sample) > o.deadline
}

// slowdown returns how many times as long as an ordinary run of it the task's next one takes.
func (t *task) slowdown() float64 {
	if t.Engine() == quorum.NoEngine {
		return 1
	}
	return t.Engine().SlowerThan(t.work.job.UsualEngine())
}

// showsSpeed reports whether the lease's time says anything of its agent, or of its job's cost.
func (l *lease) showsSpeed() bool {
	return !l.grant.IsForTrial() && l.grant.Engine() != quorum.Interpreter
}

// followTrial is for a task that may have gone from one engine to another. Who failed on the last may do well on the next.
func (t *task) followTrial(before quorum.Engine) {
	if t.Engine() != before {
		t.trouble, t.passedOver = nil, nil
	}
}

// beginAfresh is for a job that has come to distrust an engine. Most of its leases are of no more
// use, and most of its costs were measured on that engine.
func (d *Dispatcher) beginAfresh(w *work) {
	d.dropWork(w)
	d.addWork(w.job)
}
