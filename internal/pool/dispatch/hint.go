package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A hint is what a job's shards are expected to cost before any has been timed. It may be wrong, or a lie, so it
// does only three things, and each within a bound. It sizes the job's first blocks, says when a few of its first runs
// are worth a copy, and tells agents to expect long shards. No share, speed or deadline rests on it. See journal/a-hint-of-the-cost.md.

const (
	// A hint makes no block larger than mostHintedShards. It holds for hintLife times the time that it gives,
	// since on a busy fleet the scouts wait behind such blocks. The job's own timings count as soon as they are longer.
	mostHintedShards, hintLife = 64, 64
	// They have down to a quarter of that in a job which would have under hintedBlocks, since a false hint would cost too much of its work.
	hintedBlocks = 2048
	// Scouts of shards that take under leastHint seconds are back so soon that no hint is worth its risk.
	leastHint = 0.1
)

// A precedent is the last job of an analyst whose cost was known.
type precedent struct {
	kernel       contract.Hash
	inputs       []contract.Input
	set          uint64
	shardSeconds float64
}

// setPrecedent is for a job whose cost is known.
func (w *work) setPrecedent() {
	w.analyst.precedent = precedent{w.contract.Kernel, w.contract.Inputs, w.job.Order().Set, w.shardSeconds()}
}

// takeHint prefers the job's own timings, which a new leader has from the ledger. Next is the cost of the analyst's last job, if that was of the same study or sweep:
// it was timed on the fleet itself. Then comes what the analyst has said, and last the cost of a last job that had the same kernel and inputs.
func (w *work) takeHint() {
	p, order := &w.analyst.precedent, w.job.Order()
	w.costs.hint = order.ShardSeconds
	if p.kernel == w.contract.Kernel && (order.Set != 0 && order.Set == p.set || order.ShardSeconds == 0 && slices.Equal(p.inputs, w.contract.Inputs)) {
		w.costs.hint = p.shardSeconds
	}
	w.costs.hint = cmp.Or(w.shardSeconds(), w.costs.hint)
}

// GuessShardSeconds goes by as little as one answer or a hint, and is zero without either. Agents choose by it whether to keep checkpoints.
func (d *Dispatcher) GuessShardSeconds(j *ledger.Job) float64 {
	if w := d.workByID[j.ID()]; w != nil {
		return cmp.Or(w.costs.all.value, j.ShardSeconds(), w.costs.hint)
	}
	return cmp.Or(j.ShardSeconds(), j.Order().ShardSeconds)
}

// hintedRuns returns how many of the job's shards the fleet would run in a second, if its hint were right.
// That is zero once the hint is too old, or if single shards would do. In a line, a job's turn may be over before a scout is back, so there it always holds.
func (d *Dispatcher) hintedRuns(w *work) float64 {
	scoutsWillDo := w.costs.hint < leastHint || d.now > w.began+hintLife*(w.costs.hint+latency)
	if w.costs.hint == 0 || scoutsWillDo && d.shardsBehind(w) == 0 {
		return 0
	}
	if runs := d.everyone.census.capacity / max(w.costs.hint, w.shardSeconds()); runs > d.pace.votesPerSecond() {
		return runs
	}
	return 0
}

// hintedSize bounds a block that only a hint speaks for.
func (d *Dispatcher) hintedSize(w *work) float64 {
	return min(max(float64(w.contract.Shards+d.shardsBehind(w))/hintedBlocks, mostHintedShards/4), mostHintedShards)
}

// isFilledBy reports whether the agent holds a shard of the job for each of its slots.
func (a *agent) isFilledBy(w *work) bool {
	shards := 0
	for _, l := range a.held {
		if l.job == w.id {
			shards += l.width()
		}
	}
	return shards >= a.Slots()
}
