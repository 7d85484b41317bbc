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
)

// An observer takes the figures of a pool under many analysts' traffic.
type observer struct {
	*traffic
	result *Result
}

// observe starts a rig with a first fleet, opens the analysts' accounts, and lets study run the traffic.
// It then checks what has been sealed, even if the study gave up.
func observe(ctx context.Context, s Scenario, setup Setup, first fleet.Profile, study func(observer, context.Context) error) (Result, error) {
	result := s.newResult()
	if setup.AnalystFile != "" && setup.OperatorFile == "" {
		return result, errors.New("opening the analysts' accounts on a pool elsewhere needs an operator's config")
	}
	setup.Gateways = cmp.Or(setup.Gateways, gatewaysFor(s.Fleet))
	rig, err := Start(ctx, setup, first)
	if err != nil {
		return result, err
	}
	defer rig.Stop()
	result.Doubts = rig.doubtsOfRules()
	o := observer{&traffic{scenario: s, rig: rig}, &result}
	defer o.close()
	if err := o.open(ctx); err != nil {
		return result, err
	}
	err = study(o, ctx)
	rig.StopFleet() // the checks want the cores
	for _, r := range o.soFar() {
		o.keepForCheck(r.Job, r.last)
	}
	if setup.ReplayLater {
		err = errors.Join(err, result.leaveForCheck(rig.path(sealedFile), o.sealed))
	} else {
		err = errors.Join(err, result.checkAll(ctx, o.sealed))
	}
	return result, err
}

// during runs watch while send's goroutines run, and then ends those. It gives up once the pool has had a patience beyond a time.
func (o observer) during(ctx context.Context, endsBy float64, send func(context.Context, *errgroup.Group), watch func(context.Context) error) error {
	errOver := errors.New("the watch is over")
	group, ctx := errgroup.WithContext(ctx)
	send(ctx, group)
	group.Go(func() error { return cmp.Or(sleep(ctx, o.shardTimes(endsBy-o.now())+poolPatience), errGaveUp) })
	group.Go(func() error { return cmp.Or(watch(ctx), errOver) })
	if err := group.Wait(); !errors.Is(err, errOver) {
		return err
	}
	return nil
}

func (o observer) note(name string, value float64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	fmt.Fprintf(o.rig.setup.Progress, "%s: %.3f\n", name, value)
	o.result.note(name, value)
}

// slotTime adds up evenly spaced counts of slots.
type slotTime struct{ busy, offered float64 }

func (t slotTime) share() float64 { return t.busy / max(t.offered, 1) }

// slotsNow are the stand-ins' own count. Of a fleet elsewhere there is only the pool's, in which a slot that holds a lease is busy.
func (o observer) slotsNow(ctx context.Context) slotTime {
	if !o.rig.setup.FleetElsewhere {
		report := o.rig.FleetReport()
		return slotTime{float64(report.BusySlots), float64(report.Slots)}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	figures, _ := o.rig.Analyst.Fleet(ctx) // a pool that does not answer adds no count
	<-ctx.Done()
	return slotTime{float64(figures.Busy), float64(figures.Slots)}
}

// watchFleet notes what the fleet does until a time.
func (o observer) watchFleet(ctx context.Context, part string, until float64) (spent slotTime, err error) {
	before, began := o.rig.FleetReport().Waits, time.Now()
	for first := true; first || o.now() < until; first = false {
		slots := o.slotsNow(ctx)
		spent.busy, spent.offered = spent.busy+slots.busy, spent.offered+slots.offered
		if err := cmp.Or(sleep(ctx, fleet.ReportEvery), o.rig.fleet.Err()); err != nil {
			return spent, err
		}
	}
	if o.rig.setup.FleetElsewhere {
		o.note("share of slots with a lease, "+part, spent.share())
		return spent, nil
	}
	waits := o.rig.FleetReport().Waits.Plus(-1, before)
	o.note("busy share, "+part, spent.share())
	o.note("votes a second, "+part, float64(waits.Count())/time.Since(began).Seconds())
	o.note("median seconds to ack one, "+part, waits.Quantile(0.5).Seconds())
	return spent, nil
}

// A yield is what the pool made of the fleet for a while.
type yield struct {
	shardsPerSecond, offeredPerAccepted float64
	unreadSweeps                        int
	load                                Load
}

// watchYield returns a function that ends the watch. That one returns another, which waits for the pool's answers.
func (o observer) watchYield(ctx context.Context) (end func() func() yield) {
	fmt.Fprintln(o.rig.setup.Progress, "measuring from now on")
	before, load, from := o.readAccepted(ctx), o.rig.watchServers(), time.Since(o.rig.readyAt)
	return func() func() yield {
		after, to := o.readAccepted(ctx), time.Since(o.rig.readyAt)
		go load()
		return func() yield {
			y := yield{load: load()}
			y.shardsPerSecond, y.unreadSweeps = rateBetween(before(), after())
			if y.shardsPerSecond > 0 {
				y.offeredPerAccepted = o.rig.Profile.Offered(from, to) / (to - from).Seconds() / o.shardTimes(y.shardsPerSecond).Seconds()
			}
			return y
		}
	}
}

func (o observer) noteYield(part string, y yield) {
	o.note("accepted shards a second, "+part, y.shardsPerSecond)
	if y.unreadSweeps > 0 {
		o.note("sweeps that the pool did not show, and count as still", float64(y.unreadSweeps))
	}
	if y.shardsPerSecond > 0 {
		o.note("offered ÷ accepted, "+part, y.offeredPerAccepted)
	}
	if y.shardsPerSecond > 0 && o.rig.Pool != nil {
		o.note("servers' CPU µs an accepted shard, "+part, 1e6*y.load.serverCores()/y.shardsPerSecond)
	}
	for _, doubt := range y.load.Doubts {
		o.result.Doubts = append(o.result.Doubts, part+": "+doubt)
	}
}

// killLeader can only ask for that of a pool elsewhere.
func (o observer) killLeader(ctx context.Context, at float64) error {
	if o.rig.Pool == nil {
		fmt.Fprintln(o.rig.setup.Progress, "kill the leader at", o.rig.readyAt.Add(o.shardTimes(at)).Format(time.RFC3339))
		return nil
	}
	if err := o.sleepUntil(ctx, at); err != nil {
		return err
	}
	for o.rig.KillLeader() != nil && ctx.Err() == nil { // an overloaded pool may be between leaders
		time.Sleep(fleetPoll)
	}
	return nil
}

// smallJobs returns those that were asked for between two times, once they have ended or it is the last call.
// One that is still open then counts with the time that it has had.
func (o observer) smallJobs(ctx context.Context, from, to, lastCall float64) (small []request, open int) {
	isOther := func(r request) bool { return r.Shards > smallJob || r.askedAt < from || r.askedAt >= to }
	for {
		small, open = slices.DeleteFunc(o.soFar(), isOther), 0
		for i := range small {
			if !small[i].last.State.Ended() {
				open, small[i].endedAt = open+1, o.now()
			}
		}
		if open == 0 || o.now() >= lastCall || sleep(ctx, fleetPoll) != nil {
			return small, open
		}
	}
}

// noteTimes returns their p99.
func (o observer) noteTimes(name string, times []float64) float64 {
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	for _, percent := range []int{50, 90, 99, 100} {
		o.note(fmt.Sprintf("%s, p%d", name, percent), percentile(times, percent))
	}
	return percentile(times, 99)
}
