// Package faults tests a pool from outside, as its users meet it.
//
// Real clients keep real processes busy while random faults strike them. All that
// the clients send and get goes into a file, which package history judges. A seed
// fixes the jobs and the order of the faults, though not how processes interleave.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// Options describe a run.
type Options struct {
	Seed uint64
	// Duration is how long new jobs and faults start. Those under way are then seen to their end.
	Duration time.Duration
	Analysts int
	// Fleet joins the pool for the run, unless it has no agents.
	Fleet fleet.Profile
	// Tidelab is the path of the program that runs the fleet.
	Tidelab string
	// Log hears of each fault.
	Log io.Writer

	// The rest is only for [Run]. Dir is for the pool's folders, and Program is the path of tidepool.
	Dir, Program           string
	Coordinators, Gateways int
	// Only limits the faults to some of [Kinds].
	Only []string
}

// Volunteers returns a fleet in which some agent leaves, stalls or lies every few seconds.
// Its liars do not agree with each other, so no wrong result can be put down to bad luck.
func Volunteers(agents int, seed uint64) fleet.Profile {
	one := 0.5 / float64(max(agents, 1)) // shares are rounded up
	return fleet.Profile{
		Agents: agents, Seed: int64(seed), ShardTime: fleet.Duration{Duration: 40 * time.Millisecond}, SpeedSigma: 0.5, CostSigma: 0.5,
		LeavePerHour: 6, StallPerHour: 30, StallFor: fleet.Duration{Duration: 3 * time.Second},
		Liars: []fleet.Liars{
			{Kind: fleet.Flaky, Share: 0.03, Rate: 0.002},
			{Kind: fleet.Always, Share: one, After: fleet.Duration{Duration: 10 * time.Second}},
			{Kind: fleet.SameBug, Share: one, Rate: 0.01},
		},
	}
}

// Run starts a pool on this machine, and records its clients while faults strike it.
func Run(ctx context.Context, options Options, record *history.Recorder) error {
	if err := options.Validate(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, err := startCluster(ctx, options, record)
	defer c.stop()
	if err != nil {
		return err
	}
	account, err := c.operator.client().AddAccount(ctx, client.NewAccount{Name: analystName})
	if err != nil {
		return err
	}
	c.analyst = newLogin(c.plan.ClientConfig(account.Token))
	if err := c.operator.current().Save(c.operatorFile()); err != nil {
		return err
	}
	return observe(ctx, c.analyst, c.operatorFile(), options, record, func() { runStorm(ctx, c, options) })
}

// Record only records the clients of a pool that runs elsewhere, and whose faults come from outside.
// It needs the operator's config only to invite a fleet.
func Record(ctx context.Context, analyst, operator client.Config, options Options, record *history.Recorder) error {
	dir, err := os.MkdirTemp("", "tidelab-operator-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	operatorFile := filepath.Join(dir, launch.OperatorFile)
	if err := operator.Save(operatorFile); err != nil {
		return err
	}
	analyst.ReceiptPath = "" // each client shows its own last receipt
	return observe(ctx, newLogin(analyst), operatorFile, options, record, func() { wait.For(ctx, options.Duration) })
}

func observe(ctx context.Context, analyst *login, operatorFile string, options Options, record *history.Recorder, during func()) error {
	fleetRuns := func() uint64 { return 0 }
	if options.Fleet.Agents > 0 {
		volunteers, err := startFleet(ctx, operatorFile, options)
		if err != nil {
			return err
		}
		defer volunteers.Stop()
		fleetRuns = func() uint64 {
			if err := volunteers.Err(); err != nil {
				record.Troublef("%v", err)
			}
			return volunteers.Report().Shards
		}
	}
	fmt.Fprintf(options.Log, "recording for %v\n", options.Duration)
	if err := errors.Join(runLoad(ctx, analyst, options, record, during), ctx.Err()); err != nil {
		return err
	}
	record.Add(history.Entry{End: &history.End{At: record.Now(), FleetRuns: fleetRuns()}})
	return nil
}

// startFleet gives it a process of its own. In this one, the clients that are timed would queue behind its agents.
func startFleet(ctx context.Context, operatorFile string, options Options) (fleet.Processes, error) {
	dir, err := os.MkdirTemp("", "tidelab-fleet-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	profile := filepath.Join(dir, "fleet.toml")
	if err := options.Fleet.Save(profile); err != nil {
		return nil, err
	}
	volunteers, err := fleet.Spawn(options.Tidelab, options.Fleet.Agents, options.Log, "--operator", operatorFile, "--profile", profile)
	for ; err == nil && !volunteers.Ready(); time.Sleep(fleet.ReportEvery) {
		err = cmp.Or(ctx.Err(), volunteers.Err())
	}
	if err != nil {
		volunteers.Stop()
	}
	return volunteers, err
}

// Validate says why [Run] would refuse the options.
func (o Options) Validate() error {
	switch {
	case !canStrike:
		return errors.New("only Linux can strike faults: elsewhere, record a pool whose faults come from outside")
	case o.Coordinators != 3 && o.Coordinators != 5:
		return fmt.Errorf("a fault run has 3 or 5 coordinators, not %d", o.Coordinators)
	case o.Gateways < 1:
		return fmt.Errorf("a fault run needs a gateway, not %d", o.Gateways)
	}
	for _, name := range o.Only {
		if !slices.Contains(Kinds(), name) {
			return fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(Kinds(), ", "))
		}
	}
	return nil
}
