package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	smallJob        = 100
	closingPatience = 4 * time.Minute
)

var errNeverClosed = errors.New("long after the day's end, the pool had not shown its sweeps or sealed them")

// Day is a consortium's working day on the fleet of [fleet.Desktops], in a pool that has stored many
// jobs. Analysts send jobs and sweeps, the leader dies, and most machines go home and come back.
func Day() Scenario {
	s := Series(fleet.Desktops())
	s.Name, s.Steps, s.study = "day", nil, studyDay
	s.StoredJobs, s.Analysts, s.Variants = storedJobs, crowdAnalysts, sweepVariants
	return s
}

func studyDay(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	result := Result{Scenario: s.Name, Agents: s.Fleet.Agents, Shards: s.Job.Shards, Seed: s.Fleet.Seed}
	if s.Analysts < sweepers || s.Variants < 1 || s.Job.Shards < 1 {
		return result, fmt.Errorf("a day needs at least %d analysts, a variant and a shard", sweepers)
	}
	setup.Gateways = cmp.Or(setup.Gateways, gatewaysFor(s.Fleet))
	rig, err := Start(ctx, setup, pastFleet(s.Fleet))
	if err != nil {
		return result, err
	}
	defer rig.Stop()
	d := &day{traffic: &traffic{scenario: s, rig: rig}, result: &result}
	defer d.close()
	for _, step := range []func(context.Context) error{d.open, d.storePast, d.startFleet, d.work, d.check} {
		if err := step(ctx); err != nil {
			return result, err
		}
	}
	return result, nil
}

// A day keeps to the timetable, and takes the figures.
type day struct {
	*traffic
	result *Result
}

func (d *day) startFleet(ctx context.Context) error {
	after := func(count float64) fleet.Duration { return fleet.Duration{Duration: d.shardTimes(count)} }
	profile := d.scenario.Fleet
	profile.Exodus = []fleet.Exodus{{Share: eveningShare, After: after(eveningAt), Over: after(eveningTakes), AwayFor: after(nightTakes)}}
	return d.rig.replaceFleet(ctx, profile)
}

func (d *day) work(ctx context.Context) error {
	errOver := errors.New("the day is over")
	group, ctx := errgroup.WithContext(ctx)
	d.send(ctx, group)
	group.Go(func() error { return d.killLeader(ctx) })
	group.Go(func() error { return cmp.Or(sleep(ctx, d.shardTimes(lastCallAt)+closingPatience), errNeverClosed) })
	group.Go(func() error { return cmp.Or(d.watch(ctx), errOver) })
	if err := group.Wait(); !errors.Is(err, errOver) {
		return err
	}
	return nil
}

func (d *day) killLeader(ctx context.Context) error {
	if err := d.sleepUntil(ctx, leaderDiesAt); err != nil {
		return err
	}
	for d.rig.KillLeader() != nil && ctx.Err() == nil { // an overloaded pool may be between leaders
		time.Sleep(fleetPoll)
	}
	return nil
}

func (d *day) watch(ctx context.Context) error {
	if err := d.sleepUntil(ctx, dayBeginsAt); err != nil {
		return err
	}
	usage := d.rig.watchUsage()
	defer usage()
	var whole slotTime
	for _, part := range []struct {
		name   string
		endsAt float64
	}{{"morning", leaderDiesAt}, {"after the leader's death", eveningAt}, {"night", eveningAt + nightTakes}, {"after the return", dayEndsAt}} {
		before, began := d.rig.FleetReport().Waits, time.Now()
		spent, err := d.watchSlots(ctx, part.endsAt)
		if err != nil {
			return err
		}
		whole.busy, whole.offered = whole.busy+spent.busy, whole.offered+spent.offered
		d.note("busy share, "+part.name, spent.busy/spent.offered)
		waits := d.rig.FleetReport().Waits.Plus(-1, before)
		d.note("votes a second, "+part.name, float64(waits.Count())/time.Since(began).Seconds())
		d.note("median seconds to ack one, "+part.name, waits.Quantile(0.5).Seconds())
	}
	d.note("busy share, all day", whole.busy/whole.offered)
	coordinators := Run{Usage: usage()}.usageOf(launch.Coordinator)
	d.note("the busiest coordinator's cores", coordinators.BusiestCPUSeconds/d.shardTimes(dayEndsAt-dayBeginsAt).Seconds())
	d.note("a coordinator's peak MiB", float64(coordinators.PeakBytes>>20))
	if err := d.noteProgress(ctx); err != nil {
		return err
	}
	isOpenAndSmall := func(r request) bool { return r.Shards <= smallJob && !r.last.State.Ended() }
	for d.now() < lastCallAt && slices.ContainsFunc(d.soFar(), isOpenAndSmall) && ctx.Err() == nil {
		time.Sleep(fleetPoll)
	}
	d.noteSmallJobs()
	return d.stopSweeps(ctx)
}

func (d *day) note(name string, value float64) {
	fmt.Fprintf(d.rig.setup.Progress, "%s: %.3f\n", name, value)
	d.result.note(name, value)
}

// slotTime adds up evenly spaced counts of slots.
type slotTime struct{ busy, offered float64 }

func (d *day) watchSlots(ctx context.Context, until float64) (spent slotTime, err error) {
	for err == nil && (d.now() < until || spent.offered == 0) {
		report := d.rig.FleetReport()
		spent.busy, spent.offered = spent.busy+float64(report.BusySlots), spent.offered+float64(report.Slots)
		err = cmp.Or(sleep(ctx, fleet.ReportEvery), d.rig.fleet.Err())
	}
	return spent, err
}

// noteProgress shows whether a busy fleet's work was of use, and was shared out evenly within each sweep.
func (d *day) noteProgress(ctx context.Context) error {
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
func (d *day) noteSmallJobs() {
	var calm, exodus []float64
	open := 0.0
	for _, r := range d.soFar() {
		if r.Shards > smallJob || r.askedAt < dayBeginsAt {
			continue
		}
		if !r.last.State.Ended() {
			open, r.endedAt = open+1, d.now()
		}
		if r.endedAt > eveningAt && r.askedAt < eveningAt+eveningTakes+nightTakes {
			exodus = append(exodus, r.endedAt-r.askedAt)
		} else {
			calm = append(calm, r.endedAt-r.askedAt)
		}
	}
	d.note("small jobs", float64(len(calm)+len(exodus)))
	d.note("small jobs that never ended", open)
	d.noteTimes("shard times to seal a small job", calm)
	d.noteTimes("the same in the exodus", exodus)
}

func (d *day) noteTimes(name string, times []float64) {
	if slices.Sort(times); len(times) == 0 {
		return
	}
	for _, percent := range []int{50, 90, 99, 100} {
		d.note(fmt.Sprintf("%s, p%d", name, percent), times[(len(times)*percent-1)/100])
	}
}

func (d *day) check(ctx context.Context) error {
	d.rig.StopFleet() // the checks want the cores
	for _, r := range d.soFar() {
		d.keepForCheck(r.Job, r.last)
	}
	return d.result.checkAll(ctx, d.sealed)
}
