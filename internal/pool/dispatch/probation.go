package dispatch

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// A worker that is wrong again on probation rests for probationRest seconds. If the job cannot do without it, its first rests are shorter.
	probationRest = 600
	// A job that cannot go on without its caught workers fails once they have been wrong mostRelapses times.
	// A machine that is wrong on one run in 500 needs so many tries at its probation once in 10,000 times.
	mostRelapses = 20
	// While most are caught and the rest slip too, a job that settles under trickleShards for each machine in its longest wait stands still.
	// That is a fifth of its pace. Sound machines may take as long as they need, however few they are.
	trickleShards = 2
)

// relapses counts the wrong answers on probation since a job last had voters enough.
type relapses struct {
	count     int
	since     float64 // or since it last advanced
	unsettled uint64  // the job's shards, as of then
}

// probationLease gives a caught worker a block whose answer is known. That is a new one each
// time, as they are accepted. But a job that lacks voters accepts none, and repeats the last, or one that waits.
// So does a sealed one, while another job waits for its recheck.
func (d *Dispatcher) probationLease(a *agent) *lease {
	if len(a.held)+len(a.uncounted) > 0 {
		return nil
	}
	for _, w := range d.work {
		stuck := len(w.waiting) > 0 && (w.job.Running() || d.ledger.Awaited(w.job))
		if w.uncut.shards == 0 && !stuck || !d.mayTake(a, w) {
			continue
		}
		serves := func(span reduce.Block) bool { return d.ledger.CanProve(w.job.Block(span), a.Worker) }
		last, newest := a.lastProbation, ledger.BlockRef{Job: w.job, Span: w.known}
		switch b := w.job.Block(w.known); {
		case last != newest && b.Proven() && b.AnswerOf(a.Worker) == nil:
			a.lastProbation = newest
		case !stuck:
			continue
		case last.Job != w.job || !serves(last.Span):
			at := slices.IndexFunc(w.firstWaiting(), func(t *task) bool { return serves(t.span) })
			if at < 0 {
				continue
			}
			a.lastProbation = ledger.BlockRef{Job: w.job, Span: w.waiting[at].span}
		}
		return d.assign(a, w.list(&task{span: a.lastProbation.Span, side: true}))
	}
	return nil
}

func (d *Dispatcher) hearProbation(l *lease, v *schema.Vote) {
	w := l.task.work
	if b := w.job.Block(l.span); !d.ledger.Leads(b, v) && (b.Winner() == nil || !b.WonBy(v)) {
		a, rest := l.agent, d.tuning.spedUp(probationRest)
		if len(w.waiting) > 0 && (w.job.Strict() || w.job.Order().Vouched && a.Vouched()) {
			rest = min(rest, d.tuning.spedUp(math.Exp2(float64(a.relapses))))
		}
		a.restUntil, a.relapses = d.now+rest, a.relapses+1
		w.relapses.count++
	}
}

// giveUpOnNoise fails a job whose machines are wrong so often that it cannot end:
// they are caught and cannot earn their way back, or too few of a tiny pool were right on one block.
// It must have stood still for a while too, since under a new leader all the caught workers relapse at once.
func (d *Dispatcher) giveUpOnNoise(w *work) {
	const cause = "too many of the pool's machines give wrong answers"
	if !w.job.Running() || w.job.Unsettled() == 0 {
		return
	}
	lacksVoters := d.ledger.Noisy() && w.roster.census.mostlyCaught
	for _, t := range w.firstWaiting() {
		if t.place < 0 {
			continue
		}
		lacksVoters = lacksVoters || t.Contested()
		if d.ledger.Noisy() && len(t.leases) == 0 && t.IsDeadlocked() {
			d.fail(w, &t.span.Start, cause+", and all have voted on this shard without a winner: invite another owner")
		}
	}
	r, least := &w.relapses, uint64(1)
	if census := &w.roster.census; d.ledger.Noisy() && census.mostlyCaught && census.mostlyShaky {
		least = max(least, uint64(trickleShards*w.roster.Size()))
	}
	advances := w.job.Unsettled()+least <= r.unsettled
	if advances || !lacksVoters || w.job.Unsettled() > r.unsettled {
		r.unsettled = w.job.Unsettled()
	}
	switch {
	case !lacksVoters:
		r.count, r.since = 0, d.now
	case advances: // the count stands, or a job that only trickles would neither end nor fail
		r.since = d.now
	case r.count >= mostRelapses && d.now > max(r.since, w.began)+w.outlook.longest:
		d.fail(w, new(w.job.SettledPrefix()), cause+", also on probation: look for the cause in `tidepool worker list --standing caught`")
	}
}
