package dispatch

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A block costs the servers the same whether it holds one shard or many. But a large one is slow to
// run again, and hard to place near a job's end. So a block is as large as is harmless, and
// larger only if the servers could not otherwise keep up. journal/short-shards.md and surge-in-the-simulator.md have the figures.

const (
	// A first vote, whose cost is unknown, should take at most firstVoteShare of its job's horizon.
	firstVoteShare = 0.18
	// However short its shards, a job is cut into blocksPerAgent blocks for each agent that it can count on, and into fewestBlocks.
	blocksPerAgent, fewestBlocks = 1.5, 64
	// A job's cost has settled once it has run for settlingShardTimes of it. That alone makes no block larger than mostSettledShards.
	settlingShardTimes, mostSettledShards = 6, 128
	// On a full fleet, blocks grow to the width of a machine once votes take sparedShare of their budget. They
	// grow on, to mostWidths times that, once they take as much of the leader's time.
	sparedShare, mostWidths = 1.0 / 8, 4
	// A variant's block has one part in blocksPerLead of the shards that it has had, or more while the leader is busy.
	blocksPerLead = 4
	// An agent with under smallAgent of the mean capacity gets smaller blocks. Each one makes its neighbours smaller too.
	smallAgent = 0.5
	// To pass on bytesPerVote of values costs the leader as much as a vote does. Those over leadersBytes go round it, and cost it one vote more.
	bytesPerVote, leadersBytes = 4 << 10, 64 << 10
	// blockValueBytes bounds the value of a block of several shards, for outputs that grow with their shards.
	blockValueBytes = ledger.PartBytes
)

// levelFor returns the size of block that the agent should get from a job, for shards of some mean cost.
func (d *Dispatcher) levelFor(a *agent, w *work, cost float64) uint8 {
	shards := d.affordableSize(a, w, cost)
	// A novice's block needs an extra run, and trust is earned by the block. So novices get the smallest that will do.
	if w.outlook.horizon != never && d.ledger.Standing(a.Worker) == ledger.Trusted && d.mostlyTrusted(w) {
		shards = max(shards, d.harmlessSize(a, w, cost))
	}
	if w.job.Order().Abreast { // a stop goes by the slowest variant, so none may have much of its work in one block
		shards = min(shards, d.abreastSize(w.contract.Shards-w.uncut.shards))
	}
	if w.valuesGrow() && w.job.ValueBytes() > 0 {
		shards = min(shards, blockValueBytes*float64(w.job.ValueShards())/float64(w.job.ValueBytes()))
	}
	if w.job.KeepsFiles() {
		shards = min(shards, float64(w.mostShardsForFiles(a)))
	}
	if limit := w.job.Order().MaxBlock; limit != 0 {
		shards = min(shards, float64(limit))
	}
	return uint8(bits.Len(uint(max(whole(shards, contract.MaxShards), 1))) - 1)
}

// harmlessSize returns the most shards in a block that would not hold the job up.
func (d *Dispatcher) harmlessSize(a *agent, w *work, cost float64) float64 {
	census := &w.roster.census
	// Its confirmer may be slower than the median.
	inTime := w.outlook.horizon * firstVoteShare * min(a.SpeedNow(), census.medianSpeed/2) / cost
	inTime = max(inTime, min(inTime*d.pace.spread(a), float64(d.tuning.BlockShards)))
	usual := max(float64(d.tuning.BlockShards), d.tuning.BlockSeconds/cost) * min(1, a.SpeedNow()/census.medianSpeed)
	// The first times to come in are those of the cheapest shards.
	proven := 1 + w.costs.all.count/float64(max(census.slots, 1))
	// Large pages are for a pool that needs large blocks. Any other fills them only with shards that are shorter than a round trip, since its jobs would end later.
	kept := max(w.keptSize(0), min(w.keptSize(w.job.LeastLevel()), 2*latency/cost))
	return min(inTime, usual, proven, kept)
}

// affordableSize returns the shards in a block with which the servers can keep up with the whole fleet.
func (d *Dispatcher) affordableSize(a *agent, w *work, cost float64) float64 {
	const provenPerScout = 16
	census, back, out := &d.everyone.census, float64(w.costs.scoutsBack), float64(w.costs.scoutsOut)
	// Scouts that are still out may prove far longer than those that are back.
	runsPerSecond := census.capacity / cmp.Or(cost, never) * back / max(back+out, 1)
	proven := provenPerScout * back / (1 + out)
	if d.costHasSettled(w) {
		runsPerSecond, proven = census.capacity/cost, max(proven, mostSettledShards)
	} else if hinted := d.hintedRuns(w); hinted > 0 {
		runsPerSecond, proven = max(runsPerSecond, hinted), max(proven, d.hintedSize(w))
	}

	var sentBytes float64 // for each run
	if !w.valuesGrow() {
		sentBytes = w.costs.valueBytes.value / 2 // one of two runs sends its value on
	}
	votesPerRun := max(1, sentBytes/bytesPerVote)
	if sentBytes > leadersBytes/2 {
		votesPerRun = 2
	}
	// Sizes are rounded down to a power of two, so the factor gives the nearest.
	shards := runsPerSecond * max(math.Sqrt2*votesPerRun/d.pace.votesPerSecond(), sentBytes/d.tuning.KeeperBytesPerSecond)

	// A job whose neighbours are all cut has the whole fleet for a moment. It must not be cut as if that would last.
	agents := max(min(w.outlook.capacity, census.capacity/float64(max(d.total.busy, 1)))/census.meanCapacity, 1)
	size := a.capacity() / census.meanCapacity * d.pace.growth() // a leader that is short cannot afford small agents' small blocks
	// No block holds anybody up while more jobs wait in its line.
	inLine := float64(w.contract.Shards + d.shardsBehind(w))
	shards = min(min(shards, proven)*min(size/smallAgent, 1), inLine/agents/blocksPerAgent*min(size, 1))
	return min(max(shards, d.sparingSize(w, cost)), inLine/fewestBlocks)
}

// sparingSize is for a fleet that several jobs keep full, so that no slot idles for a larger block. One that is no wider than
// a machine takes little longer than its longest shard, whatever they cost. So it is cut well before the servers would fall behind.
// Small agents get it too, since each smaller block leaves scraps for the next few agents.
func (d *Dispatcher) sparingSize(w *work, cost float64) float64 {
	census := &d.everyone.census
	isFull := d.total.busy > 1 && (census.idleShare < idleEnough || d.pace.isShort()) || d.shardsBehind(w) > uint64(census.slots)
	if !isFull || w.job.Bulky() {
		return 0
	}
	runsPerSecond := census.capacity / cmp.Or(cost, w.costs.hint, d.lastCost)
	shards := min(runsPerSecond/(sparedShare*d.pace.planned), max(census.meanSlots, float64(d.tuning.BlockShards)))
	if cost == 0 && w.costs.hint == 0 {
		return shards
	}
	grown := shards * d.strain()
	if w.job.Order().Abreast { // a sweep cannot be stopped until every variant has had a block, and is only as even as those are small
		return max(shards, min(grown, d.abreastSize(w.rank.lead)))
	}
	return grown
}

// strain goes from 1 to mostWidths with the time that the leader works. Small jobs wait for it at every step, long before it is short of time.
func (d *Dispatcher) strain() float64 {
	return min(max(d.pace.growth(), d.pace.onAllElse/max(d.pace.elapsed, latency)/sparedShare), mostWidths)
}

// abreastSize bounds the block of a variant that has had so many shards. Ten new sweeps would swamp the leader with single ones.
func (d *Dispatcher) abreastSize(had uint64) float64 {
	return max(float64(had)/blocksPerLead, 1) * d.strain()
}

// costHasSettled reports whether the job's cost can be believed, though many of its scouts are out. On a busy fleet those wait
// for minutes behind large blocks. The first answers are of the cheapest shards, but their mean then keeps growing with the job's
// age. One that has stayed far below that age is no such illusion. A job of nearly empty shards must still wait for its scouts.
func (d *Dispatcher) costHasSettled(w *work) bool {
	cost := w.shardSeconds()
	return cost >= leastHint && d.now > w.began+settlingShardTimes*(cost+latency)
}

// SetKeeperBytesPerSecond replaces the tuning's figure, as keepers come and go.
func (d *Dispatcher) SetKeeperBytesPerSecond(rate float64) { d.tuning.KeeperBytesPerSecond = rate }

// mustAwaitScouts holds a job to its share of the budget of votes, with nothing saved up. Until most
// of its scouts are back its blocks are small, and if its shards are short, those would take all of it.
func (d *Dispatcher) mustAwaitScouts(a *agent, w *work) bool {
	const backPerOut, firstSeconds = 4, 0.035
	switch {
	case w.costs.scoutsBack >= backPerOut*w.costs.scoutsOut, d.costHasSettled(w):
		return false
	case d.hintedRuns(w) > 0:
		return a.isFilledBy(w)
	}
	return float64(w.cuts) > flatOut*d.pace.planned*(firstSeconds+(d.now-w.began)*w.analyst.Fraction())
}

func (w *work) valuesGrow() bool {
	return slices.ContainsFunc(w.contract.Outputs, func(o contract.Output) bool { return o.Reduce == contract.Concat })
}
