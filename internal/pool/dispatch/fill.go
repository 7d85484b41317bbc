package dispatch

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// blockValueBytes bounds the value of a block of several shards, for outputs that grow with their shards.
const blockValueBytes = ledger.PartBytes

// fill sends an agent leases until it has enough.
func (d *Dispatcher) fill(a *agent) {
	for d.started && d.available(a) && len(a.uncounted) < uncountedPerSlot*a.Capacity.Slots {
		hasRoom := len(a.held) < heldPerSlot*a.Capacity.Slots
		if !hasRoom && !a.hasUrgentRoom() {
			return
		}
		l := d.nextLease(a, hasRoom)
		if l == nil {
			break
		}
		d.send(l)
	}
	d.markHungry(a)
}

func (a *agent) hasUrgentRoom() bool {
	if len(a.owed) == 0 || !a.owed[0].urgent || len(a.held) >= (heldPerSlot+1)*a.Capacity.Slots {
		return false
	}
	urgent := 0
	for _, l := range a.held {
		if l.urgent {
			urgent++
		}
	}
	return urgent < a.Capacity.Slots
}

// nextLease takes what the agent should run next off its list, or makes it. What
// the agent was drawn for comes first, so that few blocks are ever half done.
func (d *Dispatcher) nextLease(a *agent, hasRoom bool) *lease {
	if len(a.owed) == 0 {
		if !a.MayVote() {
			return d.probationLease(a)
		}
		return d.freshLease(a)
	}
	l := a.owed[0]
	if w := l.task.work; hasRoom && l.task.firstIndex != 0 && !l.urgent && a.MayVote() && !d.shared() && d.hasHeadStart(w) &&
		d.wait(a, false) < d.horizon(w)*headStartLoad {
		if fresh := d.freshLease(a); fresh != nil {
			return fresh
		}
	}
	a.owed = slices.Delete(a.owed, 0, 1)
	return l
}

// headStartLoad is the share of the horizon that an agent may owe and still take fresh work first.
const headStartLoad = 0.8

// freshLease cuts a block for the agent, from the job that is next in the fair share.
func (d *Dispatcher) freshLease(a *agent) *lease {
	d.sortAnalysts()
	for _, analyst := range d.analysts {
		for _, w := range analyst.work {
			if !w.hasFreshWork() || !d.mayTake(a, w) {
				continue
			}
			if level, fits := d.levelFor(a, w); fits {
				w.lastCut, analyst.lastCut, d.lastCost = d.now, d.now, cmp.Or(w.shardSeconds(), d.lastCost)
				return d.newLease(a, d.addTask(w, w.uncut.cut(d.now, level)), draw.NotDrawn)
			}
		}
	}
	return nil
}

// levelFor returns the size of block that the agent should get from a job, if any.
func (d *Dispatcher) levelFor(a *agent, w *work) (level uint8, fits bool) {
	cost, horizon, census := w.shardSeconds(), d.horizon(w), &w.roster.census
	if math.IsInf(horizon, 1) {
		return 0, d.fitsBlindly(a, w)
	}

	share := d.tuning.FirstVoteShare
	if w.job.Screening() {
		share *= quorum.Trusted // few of its first votes are followed by another
	}
	// The longer that nobody has fitted, the slower an agent will do.
	allowed := max(horizon*share, cost/d.fastEnough(w)) + d.now - w.lastCut
	if cost/a.speed > allowed+d.tuning.Latency.Seconds()/2 {
		return 0, false
	}
	if len(a.held) >= a.Capacity.Slots && !d.urgentWork(w) && (d.stalled(a) || d.remaining(a.held[0]) > 2*allowed) {
		return 0, false
	}
	// Trust is earned by the block, and a novice's block needs an extra run.
	if d.ledger.Standing(a.Worker) != ledger.Trusted || !d.mostlyTrusted(w) {
		return 0, true
	}

	// Its confirmer may be slower than the median.
	shards := horizon * d.tuning.FirstVoteShare * min(a.speed, census.medianSpeed/2) / cost
	shards = min(shards, max(float64(d.tuning.BlockShards), d.tuning.BlockSeconds/cost)*min(1, a.speed/census.medianSpeed))
	// The first times to come in are those of the cheapest shards.
	shards = min(shards, 1+float64(w.job.TimedShards())/float64(max(census.slots, 1)))
	if w.valuesGrow() && w.job.ValueBytes() > 0 {
		shards = min(shards, blockValueBytes*float64(w.job.ValueShards())/float64(w.job.ValueBytes()))
	}
	if limit := w.job.Order().MaxBlock; limit != 0 {
		shards = min(shards, float64(limit))
	}
	return uint8(bits.Len64(uint64(max(shards, 1))) - 1), true
}

func (w *work) valuesGrow() bool {
	for _, output := range w.contract.Outputs {
		if output.Reduce == contract.Concat {
			return true
		}
	}
	return false
}

// probationLease gives a caught worker a block whose answer is known.
func (d *Dispatcher) probationLease(a *agent) *lease {
	if len(a.held)+len(a.uncounted) > 0 {
		return nil
	}
	for _, w := range d.work {
		if w.uncut.shards == 0 || !d.mayTake(a, w) || a.lastProbation == (ledger.BlockRef{Job: w.job, Span: w.known}) {
			continue
		}
		a.lastProbation = ledger.BlockRef{Job: w.job, Span: w.known}
		if b := w.job.Block(w.known); b.Accepted() && b.AnswerOf(a.Worker) == nil {
			return d.newLease(a, w.list(&task{span: w.known, side: true}), draw.NotDrawn)
		}
	}
	return nil
}

func (d *Dispatcher) markHungry(a *agent) {
	if !a.isHungry && a.attached && len(a.held) < heldPerSlot*a.Capacity.Slots {
		a.isHungry, d.hungry = true, append(d.hungry, a)
	}
}

// leasesPerCall keeps a new job or a hunt on a large fleet from holding up all else.
const leasesPerCall = 2048

// feedHungry offers new work to some of the agents that have room, the fastest of them first.
func (d *Dispatcher) feedHungry() {
	if d.toFeed == 0 || !slices.ContainsFunc(d.work, (*work).hasFreshWork) {
		return
	}
	count := min(d.toFeed, leasesPerCall)
	batch := d.hungry[:count]
	d.hungry, d.toFeed = d.hungry[count:], d.toFeed-count
	d.random.Shuffle(count, func(i, k int) { batch[i], batch[k] = batch[k], batch[i] })
	fastSpeed := quantile(d.everyone.census.speeds, d.tuning.FastQuantile)
	for _, fast := range []bool{true, false} {
		for _, a := range batch {
			if (a.speed >= fastSpeed) == fast {
				a.isHungry = false
				d.fill(a)
			}
		}
	}
}

// fitsBlindly reports whether the agent should get a shard of a job whose cost is not known yet.
func (d *Dispatcher) fitsBlindly(a *agent, w *work) bool {
	nobodyElse := d.now > w.lastCut+retryInterval
	switch {
	case d.urgentWork(w):
		return a.speed >= d.fastEnough(w) || nobodyElse
	case !nobodyElse && a.ConfirmedShards() == 0 && uint64(len(a.held)*len(w.roster.agents)) > w.contract.Shards:
		// No lease can be overdue until some are answered, so one who only claims many slots must not get them all.
		return false
	}
	// A shard must not wait behind another while other agents idle.
	return len(a.held) < a.Capacity.Slots || float64(w.uncut.shards) > float64(w.roster.census.slots)*w.analyst.fraction
}
