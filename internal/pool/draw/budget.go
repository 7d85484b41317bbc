package draw

// FairPrice is the price of a candidate in a draw that gives every agent the same chance.
// Prices and budgets are counted in twentieths of that.
const FairPrice = 20

// These are whole numbers, since the ledger uses them too, and all coordinators must agree.
const (
	// A job of up to smallJob shards is over before a liar can be caught elsewhere.
	smallJob = 500
	// Every other job gets leastBudget, and a large one baseBudget and a fair price for each shardsPerCandidate.
	leastBudget, baseBudget, shardsPerCandidate = 2.3 * FairPrice, 1.8 * FairPrice, 260_000
	// A job gets at most mostBudget for each fullFleet agents, or on a smaller fleet.
	mostBudget, fullFleet = 7.5 * FairPrice, 40_000
)

// Budget returns a job's risk budget: the candidates that it can lose before all its later blocks need a full quorum.
//
// A trusted worker who is caught on a first vote may have been faulty, or may have gambled
// that a friend would be drawn. Nobody can tell, so the candidates that its block had
// are charged to the job. Colluders with a share f of the agents then spoil the job with a
// chance of at most f times its budget.
//
// So a job gets only as much as it is likely to lose to honest faults, which come with its
// shards, and are bounded by the size of its fleet. It gets none if a third vote costs next to
// nothing: if it is small, or if the slots that it can count on would otherwise be idle.
func Budget(shards uint64, agents, slots int) int {
	return min(MostBudget(shards, slots), (mostBudget*max(agents, fullFleet)+fullFleet/2)/fullFleet)
}

// MostBudget returns the budget that a job would have on a fleet of ever so many agents.
func MostBudget(shards uint64, slots int) int {
	if shards <= smallJob || 3*shards <= uint64(slots) {
		return 0
	}
	return int(max(leastBudget, baseBudget+(FairPrice*shards+shardsPerCandidate/2)/shardsPerCandidate))
}
