package draw

import "math"

const (
	// A faulty machine is taken to be right for about shardsToFault shards.
	shardsToFault = 100
	// The rate of faults is that of about the last rememberedCatches.
	rememberedCatches = 32
)

// Faults learns how often machines that have been right turn out wrong.
type Faults struct {
	// exposure is the shards that have been run, each weighed by the doubt in its worker.
	catches, exposure float64
}

// doubt returns the share of the faulty machines that would get a record of so many confirmed shards.
func doubt(record float64) float64 { return math.Exp(-record / shardsToFault) }

// Ran notes a run of some shards, by a worker with a record.
func (f *Faults) Ran(shards, record uint64) { f.exposure += float64(shards) * doubt(float64(record)) }

// Caught notes a fault.
func (f *Faults) Caught() {
	f.catches++
	if f.catches >= rememberedCatches {
		f.catches, f.exposure = f.catches/2, f.exposure/2
	}
}

// Expected returns how many agents would be caught on a first vote over some shards, if all had the same record now.
func (f *Faults) Expected(record, shards uint64, agents int) float64 {
	if f.catches == 0 || agents == 0 {
		return 0
	}
	const runs = 2 // of a shard, of which one is a first vote
	faulty := f.catches / max(f.exposure, 1) * shardsToFault * float64(agents)
	before, after := float64(record), float64(record)+runs*float64(shards)/float64(agents)
	return faulty * (doubt(before) - doubt(after)) / runs
}

// Stake returns how much of the budget that a job has left may be spent to confirm a first vote.
//
// A new pool meets more faults than a job's budget can pay for. Spent as the votes come, it would all go at
// the job's start, when faults are thickest. So a vote gets only as many candidates as the job could lose
// on each of the faults that it would expect, if all its workers were like this one. With none
// the block takes a full quorum, and then a wrong vote costs the job's other blocks nothing.
//
// This is no part of the pool's safety: a stake only ever takes from what the ledger would allow.
func Stake(left, price int, expectedFaults float64) int {
	candidates := left / price
	if expectedFaults > 1 {
		candidates = min(candidates, int((float64(left)/float64(price)+0.5)/expectedFaults))
	}
	// The price may rise a little before the candidates are drawn.
	return candidates * (price + price/8)
}
