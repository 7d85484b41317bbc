package dispatch

import (
	"cmp"
	"math"
	"time"
)

// TimeLeft estimates how long it will be until some running jobs of one analyst have all ended, if it can.
//
// A job's horizon is no such estimate. It supposes that the job has its analyst's whole share and uses all of
// it, and that the shards to come cost what the first did. That errs on the side of haste, as a deadline
// should. See journal/bugs/time-left-is-too-short.md.
func (d *Dispatcher) TimeLeft(jobs ...uint64) (time.Duration, bool) {
	asked := map[*work]bool{}
	var last, timed *work
	var unbegunShards, capacity float64
	for _, id := range jobs {
		switch j, w := d.ledger.Job(id), d.workByID[id]; {
		case j == nil || !j.Running():
			return 0, false
		case w == nil || w.shardSeconds() == 0 && j.Order().Abreast:
			unbegunShards += float64(j.Unsettled())
		default:
			if asked[w] = true; last == nil || compareWork(w, last) > 0 {
				last = w
			}
			if w.outlook.horizon < never {
				timed, capacity = w, max(capacity, w.outlook.capacity)
			}
		}
	}
	if timed == nil {
		return 0, false
	}
	// Jobs that have not begun are taken to be like one that has.
	seconds, used, tail := unbegunShards*timed.shardSeconds()*float64(d.runsPerShard(timed)), 0.0, 0.0
	for _, w := range last.analyst.work {
		if !asked[w] && !w.goesBefore(last) {
			continue
		}
		left, shard := d.likelyWork(w)
		seconds, used = seconds+left, used+w.usedShare()
		if asked[w] {
			tail = max(tail, d.lastRuns(w)*shard/timed.roster.census.medianSpeed)
		}
	}
	// Half of the last shard's runs fall after the fleet has run out of other work.
	seconds = max(seconds/(capacity*min(used, 1))+tail/2, tail)
	return time.Duration(seconds * float64(time.Second)), seconds < math.MaxInt64/float64(time.Second)
}

// usedShare returns the part of its capacity that a job gets. The first measures are left out, since they fall while the job before it is ending.
func (w *work) usedShare() float64 {
	const leastRuns = 1024
	if w.job.Runs() < leastRuns {
		return 1
	}
	return w.throughput.share
}

// goesBefore reports whether the work takes machines from another of its analyst's until it is done.
func (w *work) goesBefore(other *work) bool {
	group, otherGroup := w.trust.Group(), other.trust.Group()
	if !w.job.Running() || group != "" && group != otherGroup {
		return false
	}
	level := w.job.Order().Abreast && other.job.Order().Abreast && w.contract.Shards == other.contract.Shards && w.job.Settings().Priority == other.job.Settings().Priority
	return level || compareWork(w, other) < 0
}

// likelyWork returns the work that a job still needs, and that of one of its last shards.
//
// A small job's regions have too few timings for the dispatcher to act on, but a forecast must take what there is.
// That includes how long the first runs have been under way, since the cheapest shards are the first to come in.
func (d *Dispatcher) likelyWork(w *work) (left, shard float64) {
	if w.contract.Shards >= 2*minRegionShards {
		return d.secondsLeft(w), w.shardSeconds()
	}
	var untimed [mostSmallRegions]struct{ work, shards float64 }
	for _, t := range w.tasks {
		longest := 0.0
		for _, l := range t.leases {
			if l.running() && !t.side {
				ran := max(d.now-l.startedAt, 0) * l.agent.SpeedNow() * float64(l.width())
				longest, left = max(longest, ran), left-min(ran, cmp.Or(t.measured, ran))
			}
		}
		if u := &untimed[w.uncut.regionOf(t.span.Start)]; t.measured == 0 && longest > 0 {
			u.work, u.shards = u.work+longest, u.shards+float64(t.span.Size())
		}
	}
	left += float64(w.backlog.shards) * w.shardSeconds()
	cost := w.costs.all.value
	for i, r := range w.costs.regions {
		// A run that is under way is taken to be half done. A region that has none goes by the one before it.
		if u := untimed[i]; r.count > 0 {
			cost = max(r.value, (r.value*r.count+2*u.work)/(r.count+u.shards))
		} else {
			cost = max(cost, 2*u.work/max(u.shards, 1))
		}
		if shards := w.contract.Shards; shards < smallRegionShards {
			unvoted := min(w.uncut.shards+uint64(r.firstRuns), shards)
			cost = max(cost, min(w.costs.trend.meanOf(gap{shards - unvoted, shards}), cost*maxCostSurprise))
		}
		runs := (int64(w.uncut.inRegion[i])+r.firstRuns)*d.runsPerShard(w) + r.laterRuns
		if left += r.measured + float64(runs)*cost; runs > 0 || r.measured > 0 {
			shard = max(shard, cost)
		}
	}
	return max(left, 0), shard
}

// lastRuns returns how many runs of one shard must still follow each other.
func (d *Dispatcher) lastRuns(w *work) float64 {
	unvoted := w.uncut.shards > 0
	for i := range w.costs.regions {
		unvoted = unvoted || w.costs.regions[i].firstRuns > 0
	}
	if unvoted && !w.job.Screening() {
		return 2
	}
	return 1
}
