package bench

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// A pool keeps up with the mix while 99% of the small jobs take at most smallJobLimit shard times.
	smallJobLimit = 10
	// Each round of the mix is roundFaster times as fast as the last.
	roundFaster = 1.5
	// From busyEnough on, it is the fleet that limits a round's rate.
	busyEnough = 0.95
	// stoppingPatience bounds the sealing of a morning's sweeps.
	stoppingPatience = time.Minute
)

// Mix is the morning of a [Day] on lean stand-ins, in a pool without a past. Each round runs it
// faster, on a new pool, until small jobs take too long. The best round gives the pool's rate for that mix.
func Mix() Scenario {
	s := Day()
	s.Name, s.study, s.StoredJobs, s.Rounds = "mix", studyMix, 0, 1
	s.Fleet.Lean, s.Fleet.Exodus = true, nil
	return s
}

// A round is one morning.
type round struct {
	yield
	busy, smallP99 float64
}

func studyMix(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	result := s.newResult()
	if s.Rounds < 1 || s.Rounds > 1 && (setup.AnalystFile != "" || setup.FleetElsewhere) {
		return result, errors.New("the mix needs a round, and can have no more with a pool or a fleet elsewhere")
	}
	var best round
	for number := 1; ; number++ {
		var r round
		found, err := observeDay(ctx, s, setup.within(fmt.Sprint("round-", number)), func(d day, ctx context.Context) error {
			return d.during(ctx, leaderDiesAt+smallJobLimit, d.send, func(ctx context.Context) error { return d.watchMorning(ctx, &r) })
		})
		keptUp := r.smallP99 > 0 && r.smallP99 <= smallJobLimit
		if keptUp && r.shardsPerSecond > best.shardsPerSecond {
			best = r
		}
		result.note(fmt.Sprintf("round %d: seconds a shard", number), s.Fleet.ShardTime.Seconds())
		result.Figures, result.Doubts = append(result.Figures, found.Figures...), found.Doubts
		if err != nil || !keptUp || number == s.Rounds {
			if keptUp && r.busy >= busyEnough {
				result.Doubts = append(result.Doubts, "the fleet was the limit: the pool kept it busy, so raise --agents and --shards, or --faster")
			}
			result.note("most accepted shards a second, with small jobs in time", best.shardsPerSecond)
			return result, err
		}
		s.Fleet = s.Fleet.SpedUp(roundFaster)
	}
}

func (d day) watchMorning(ctx context.Context, r *round) error {
	if err := d.sleepUntil(ctx, dayBeginsAt); err != nil {
		return err
	}
	end := d.watchYield(ctx)
	spent, err := d.watchFleet(ctx, "morning", leaderDiesAt)
	if err != nil {
		return err
	}
	yielded := end()
	if err := d.noteProgress(ctx); err != nil {
		return err
	}
	small, open := d.smallJobs(ctx, dayBeginsAt, leaderDiesAt, leaderDiesAt+smallJobLimit)
	r.yield, r.busy = yielded(), spent.share()
	d.noteYield("morning", r.yield)
	if d.rig.Pool != nil {
		d.note("servers' cores", r.load.serverCores())
		d.note("share of the time in the leader's lock", r.load.LeaderLock)
		d.note("the fleet's and the clients' cores", r.load.Cores[fleetRole]+r.load.Cores[clientsRole])
	}
	var times []float64
	for _, job := range small {
		times = append(times, job.endedAt-job.askedAt)
	}
	d.note("small jobs that never ended", float64(open))
	r.smallP99 = d.noteTimes("shard times to seal a small job", times)

	stopping, cancel := context.WithTimeout(ctx, stoppingPatience)
	defer cancel()
	if err := d.sealSweeps(stopping); stopping.Err() == nil {
		return err
	}
	d.result.Doubts = append(d.result.Doubts, fmt.Sprintf("some sweeps were not sealed within %v, and are NOT CHECKED", stoppingPatience))
	return nil
}
