package dispatch

// hasChecker reports whether the dominant owner should confirm all of a job's first votes, and cast few of its own.
//
// An owner with most of the fleet cannot confirm itself, so the others set the pace: between them they
// must run every shard. They lose nothing if they cast the first votes, which each agent takes as it
// comes free. The draws, which spread work unevenly, then fall on the owner who has time to spare.
//
// This needs a pool of so few owners that a draw may prefer one of them. See [trust.Job.HasFewOwners]. The owner
// must also have most of the machines, so that nobody becomes the checker by claiming many slots.
func (d *Dispatcher) hasChecker(w *work) bool {
	return w.roster.census.mostMachines && !w.job.TakesOneVote() && w.trust.HasFewOwners()
}

// awaitsChecker reports whether that owner's vote is all that the task lacks.
func (d *Dispatcher) awaitsChecker(t *task) bool {
	return d.hasChecker(t.work) && t.firstIndex != 0 && t.SeeksPair() && len(t.leases) == 0 && !t.HasHeard(t.work.roster.census.dominant)
}

// mustAwaitConfirmers keeps first votes from running far ahead of the owners who must confirm them.
// An owner with most of the fleet stops first, so that the others are never idle.
func (d *Dispatcher) mustAwaitConfirmers(a *agent, w *work) bool {
	census := &w.roster.census
	limit := maxWait * float64(census.slots)
	if cost := w.shardSeconds(); cost > 0 {
		limit = max(limit, maxWait*census.capacity/cost)
	}
	if census.hasDominant && a.Owner() == census.dominant {
		limit /= 8
		if d.hasChecker(w) {
			limit = 0
		}
	}
	return float64(w.unconfirmed) > max(limit, minReopened/8)
}
