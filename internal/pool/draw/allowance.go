package draw

// FairLook is the price of a look in a draw that gives every agent the same chance.
// Looks and chances are counted in twentieths of that.
const FairLook = 20

const (
	// A job of up to smallJob shards is over before a liar can be caught elsewhere.
	smallJob = 500
	// Every other job gets leastChances, and a large one baseChances and one for each shardsPerChance.
	leastChances, baseChances, shardsPerChance = 2.3, 1.8, 260_000
	// A job gets at most mostChances for each fullFleet agents, or on a smaller fleet.
	mostChances, fullFleet = 7.5, 40_000
)

// Allowance returns a job's chances: the looks that it can lose before all its later blocks need a full quorum.
//
// A trusted worker who is caught on a first vote may have been faulty, or may have gambled
// that a friend would be drawn. Nobody can tell, so the looks that were spent on its block
// are charged to the job. Plotters with a share f of the agents then spoil the job with a
// chance of at most f times its allowance.
//
// So a job gets only as many chances as it is likely to meet honest faults, which come with its
// shards, and are bounded by the size of its fleet. It gets none if a third vote costs next to
// nothing: if it is small, or if the slots that it can count on would otherwise be idle.
func Allowance(shards uint64, agents, slots int) int {
	if shards <= smallJob || 3*shards <= uint64(slots) {
		return 0
	}
	chances := max(leastChances, baseChances+float64(shards)/shardsPerChance)
	return int(0.5 + FairLook*min(chances, mostChances*max(1, float64(agents)/fullFleet)))
}
