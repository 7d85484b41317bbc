package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// An observer takes the figures of a pool under many analysts' traffic.
type observer struct {
	*traffic
	result *Result
}

func (o observer) note(name string, value float64) {
	fmt.Fprintf(o.rig.setup.Progress, "%s: %.3f\n", name, value)
	o.result.note(name, value)
}

// slotTime adds up evenly spaced counts of slots.
type slotTime struct{ busy, offered float64 }

// watchFleet notes what the stand-ins count until a time. Those on other machines print their own counts.
func (o observer) watchFleet(ctx context.Context, part string, until float64) (spent slotTime, err error) {
	if o.rig.setup.FleetElsewhere {
		return spent, o.sleepUntil(ctx, until)
	}
	before, began := o.rig.FleetReport().Waits, time.Now()
	for o.now() < until || spent.offered == 0 {
		report := o.rig.FleetReport()
		spent.busy, spent.offered = spent.busy+float64(report.BusySlots), spent.offered+float64(report.Slots)
		if err := cmp.Or(sleep(ctx, fleet.ReportEvery), o.rig.fleet.Err()); err != nil {
			return spent, err
		}
	}
	waits := o.rig.FleetReport().Waits.Plus(-1, before)
	o.note("busy share, "+part, spent.busy/spent.offered)
	o.note("votes a second, "+part, float64(waits.Count())/time.Since(began).Seconds())
	o.note("median seconds to ack one, "+part, waits.Quantile(0.5).Seconds())
	o.note("p99 seconds to ack one, "+part, waits.Quantile(0.99).Seconds())
	return spent, nil
}

func (o observer) killLeader(ctx context.Context, at float64) error {
	if o.rig.Pool == nil {
		fmt.Fprintln(o.rig.setup.Progress, "kill the leader at", o.rig.readyAt.Add(o.shardTimes(at)).Format(time.RFC3339))
		return nil
	}
	if err := o.sleepUntil(ctx, at); err != nil {
		return err
	}
	o.rig.killNextLeader(ctx)
	return nil
}

func (o observer) check(ctx context.Context) error {
	o.rig.StopFleet() // the checks want the cores
	for _, r := range o.soFar() {
		o.keepForCheck(r.Job, r.last)
	}
	return o.result.checkAll(ctx, o.sealed)
}
