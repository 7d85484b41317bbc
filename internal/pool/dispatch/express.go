package dispatch

import "slices"

// Fresh work is mostly cut for an agent that has room, in the order of the fair share. On a full fleet a small job fares badly that way:
// the fast agents are owed confirmations, and its analyst's large jobs have used up the share. So its blocks are all
// cut at once, and each is drawn for whoever would end it first. See journal/small-jobs-on-a-full-fleet.md.

const (
	// A job is small if it has at most expressShards, with those that wait in its line.
	expressShards = 128
	// An analyst's small jobs go ahead while they take at most expressShare of that analyst's part
	// of the fleet and of the votes, over expressShardTimes. They are charged as any others are.
	expressShare, expressShardTimes = 0.5, 4
)

// hurry cuts a small job's blocks ahead of its turn in the fair share.
func (d *Dispatcher) hurry(w *work) {
	if !d.isExpress(w) {
		return
	}
	a, census := w.analyst, &w.roster.census
	cost := max(w.shardSeconds(), w.costs.hint, d.lastCost)
	part := expressShare * min(a.Fraction(), 1/float64(len(d.shares.All())))
	perShard := float64(d.runsPerShard(w)) * max(cost/census.capacity, 1/d.pace.votesPerSecond()) / part
	for w.hasFreshWork() && len(w.waiting) == 0 && a.expressPaidAt < d.now+expressShardTimes*cost/census.medianSpeed {
		a.expressPaidAt = max(a.expressPaidAt, d.now) + perShard
		d.supply(d.cut(w, w.uncut.next(), 0))
	}
}

func (d *Dispatcher) isExpress(w *work) bool {
	census := &w.roster.census
	isSmall := w.isOffered && w.outlook.urgent && w.contract.Shards+d.shardsBehind(w) <= expressShards && !w.job.Order().Abreast
	// Where no slot will soon come free, it must stay uncut: only an analyst with fresh work gets a whole share of them taken back.
	endsSoon := func(a *agent) bool { return a.overdueAt != never && d.firstEnd(a) < d.tuning.spedUp(longRun) }
	return isSmall && census.idleShare < idleEnough && !d.pace.behind && !w.hasOwnCrew() && slices.ContainsFunc(census.panel, endsSoon)
}
