package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

// A day's timetable, in shard times since the fleet was ready. Analysts start to ask at once.
const (
	sweepsComeAt = 5
	dayBeginsAt  = 15
	leaderDiesAt = 35
	eveningAt    = 50
	eveningTakes = 3
	nightTakes   = 25
	dayEndsAt    = 90
	// A small job that is still open at lastCallAt counts with the time that it has had.
	lastCallAt = 115
)

const (
	storedJobs   = 100_000
	eveningShare = 0.7
	// A job of up to smallJob shards is one that its analyst sits and waits for.
	smallJob = 100
)

// Day is a consortium's working day on the fleet of [fleet.Desktops], in a pool that has stored many
// jobs. Analysts send jobs and sweeps, the leader dies, and most machines go home and come back.
func Day() Scenario {
	s := Series(fleet.Desktops())
	s.Name, s.Steps, s.study, s.asClients = "day", nil, studyDay, true
	s.StoredJobs, s.Analysts, s.Variants = storedJobs, crowdAnalysts, sweepVariants
	after := func(count time.Duration) fleet.Duration {
		return fleet.Duration{Duration: count * s.Fleet.ShardTime.Duration}
	}
	s.Fleet.Exodus = []fleet.Exodus{{Share: eveningShare, After: after(eveningAt), Over: after(eveningTakes), AwayFor: after(nightTakes)}}
	return s
}

func studyDay(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	return observeDay(ctx, s, setup, func(d day, ctx context.Context) error {
		return d.during(ctx, lastCallAt, func(ctx context.Context, group *errgroup.Group) {
			d.send(ctx, group)
			group.Go(func() error { return d.killLeader(ctx, leaderDiesAt) })
		}, d.watch)
	})
}

// A day keeps to the timetable, and takes the figures.
type day struct{ observer }

// observeDay calls work once the pool has its past, and the fleet is ready.
func observeDay(ctx context.Context, s Scenario, setup Setup, work func(day, context.Context) error) (Result, error) {
	if s.Analysts < sweepers || s.Variants < 1 || s.Job.Shards < 1 {
		return Result{}, fmt.Errorf("a day needs at least %d analysts, a variant and a shard", sweepers)
	}
	past := setup
	past.FleetElsewhere = false // that fleet is small
	return observe(ctx, s, past, pastFleet(s.Fleet), func(o observer, ctx context.Context) error {
		if err := o.storePast(ctx); err != nil {
			return err
		}
		if o.rig.setup.FleetElsewhere = setup.FleetElsewhere; setup.FleetElsewhere {
			fmt.Fprintln(o.rig.setup.Progress, "start the fleet now")
		}
		if err := o.rig.replaceFleet(ctx, s.Fleet); err != nil {
			return err
		}
		return work(day{o}, ctx)
	})
}

func (d day) watch(ctx context.Context) error {
	if err := d.sleepUntil(ctx, dayBeginsAt); err != nil {
		return err
	}
	usage, end := d.rig.watchUsage(), d.watchYield(ctx)
	defer usage()
	var whole slotTime
	for _, part := range []struct {
		name   string
		endsAt float64
	}{{"morning", leaderDiesAt}, {"after the leader's death", eveningAt}, {"night", eveningAt + nightTakes}, {"after the return", dayEndsAt}} {
		spent, err := d.watchFleet(ctx, part.name, part.endsAt)
		if err != nil {
			return err
		}
		whole.busy, whole.offered = whole.busy+spent.busy, whole.offered+spent.offered
	}
	d.note("busy share, all day", whole.share())
	if coordinators := (Run{Usage: usage()}).usageOf(launch.Coordinator); coordinators.Processes > 0 {
		d.note("the busiest coordinator's cores", coordinators.BusiestCPUSeconds/d.shardTimes(dayEndsAt-dayBeginsAt).Seconds())
		d.note("a coordinator's peak MiB", float64(coordinators.PeakBytes>>20))
	}
	yielded := end()
	// A pool that cannot show its sweeps must not keep the small jobs' figures back.
	var small []request
	var open int
	var waiting sync.WaitGroup
	waiting.Go(func() { small, open = d.smallJobs(ctx, dayBeginsAt, dayEndsAt, lastCallAt) })
	err := d.noteProgress(ctx)
	waiting.Wait()
	d.noteYield("all day", yielded())
	if d.noteSmallJobs(small, open); err != nil {
		return err
	}
	return d.sealSweeps(ctx)
}

func (d day) sealSweeps(ctx context.Context) error {
	began := time.Now()
	unstopped, err := d.stopSweeps(ctx)
	if err == nil {
		d.note("seconds to stop and seal the sweeps", time.Since(began).Seconds())
	}
	d.note("sweeps that could not be stopped, and are not checked", float64(unstopped))
	return err
}

// noteProgress shows whether a busy fleet's work was of use, and was shared out evenly within each sweep.
func (d day) noteProgress(ctx context.Context) error {
	sweeps, err := d.sweeps(ctx)
	if err != nil {
		return err
	}
	accepted, leastEven := 0.0, 1.0
	for _, variants := range sweeps {
		slowest, total := variants[0].Progress(), 0.0
		for _, v := range variants {
			slowest, total = min(slowest, v.Progress()), total+float64(v.Progress())
		}
		accepted, leastEven = accepted+total, min(leastEven, float64(slowest)*float64(len(variants))/max(total, 1))
	}
	for _, r := range d.soFar() {
		accepted += float64(r.last.Progress())
	}
	d.note("a sweep's slowest variant ÷ its mean", leastEven)
	d.note("work offered ÷ work accepted", d.rig.Profile.Offered(0, time.Since(d.rig.readyAt))/d.shardTimes(max(accepted, 1)).Seconds())
	return nil
}

// noteSmallJobs counts a job as one of the exodus if it was open at any time from the first machine's going to the last one's return.
func (d day) noteSmallJobs(small []request, open int) {
	var calm, exodus []float64
	for _, r := range small {
		if r.endedAt > eveningAt && r.askedAt < eveningAt+eveningTakes+nightTakes {
			exodus = append(exodus, r.endedAt-r.askedAt)
		} else {
			calm = append(calm, r.endedAt-r.askedAt)
		}
	}
	d.note("small jobs", float64(len(calm)+len(exodus)))
	d.note("small jobs that never ended", float64(open))
	d.noteTimes("shard times to seal a small job", calm)
	d.noteTimes("the same in the exodus", exodus)
}
