package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
)

const (
	// agentsPerGateway leaves a gateway, which may open 20,000 files, room for a dead neighbour's agents.
	agentsPerGateway = 10_000
	fleetPoll        = 200 * time.Millisecond
	// A fleet elsewhere is ready once nearlyAll of it is connected. Some of a large one have always stalled by then.
	nearlyAll = 0.995
	// poolPatience is how long a run waits for a pool that should have done by now, before it gives up and reports.
	poolPatience = 4 * time.Minute
)

var errGaveUp = errors.New("the pool took so long that the run gave up")

// Setup says where a rig's parts run. The zero value runs all of them on this machine.
type Setup struct {
	// Dir keeps the pool's data and logs. Empty is a temporary folder, which is deleted.
	Dir string
	// Tidepool and Tidelab are the programs. Empty is [FindTidepool], and the running program.
	Tidepool, Tidelab string
	// Gateways is zero for as many as the fleet needs.
	Coordinators, Gateways int

	// ServerCores, unless it is zero, are for those alone. The fleet and the clients have the rest of this process's.
	ServerCores int

	// RealTimeRules leaves the waits in the rules as they are, however fast the fleet. Release 0.7.0 can do no other.
	RealTimeRules bool

	// AnalystFile and OperatorFile, if set, are the client configs of a pool that runs elsewhere.
	AnalystFile, OperatorFile string
	// FleetElsewhere starts no fleet, and waits for one with the same profile to connect.
	FleetElsewhere bool

	// JobFile, if set, is run in place of a scenario's own job.
	JobFile string
	// ReplayLater leaves each export in Dir, for a replay on a larger machine. A run of many analysts leaves a list for [CheckLater].
	ReplayLater bool

	// Pages is how many web pages are open during each job.
	Pages int

	// Progress may be nil.
	Progress io.Writer

	// traced has the fleet keep a trace, from which each run gets its [Breakdown].
	traced bool
}

// within returns the setup for one of a study's several pools.
func (s Setup) within(name string) Setup {
	if s.Dir != "" {
		s.Dir = filepath.Join(s.Dir, name)
	}
	return s
}

// Rig is a pool with a fleet.
type Rig struct {
	// Pool is nil if it runs elsewhere.
	Pool *launch.Pool
	// Operator is nil if both the pool and the fleet do.
	Analyst, Operator *client.Client
	Profile           fleet.Profile

	setup        Setup
	cores        coreShares
	temporary    bool
	operatorFile string
	fleet        fleet.Processes
	readyAt      time.Time
	// restarting guards the pool's list of nodes, which is sampled while they restart.
	restarting sync.Mutex
	// lastSamples, by process id, keep the CPU time of a node that has been killed. The same lock guards them.
	lastSamples map[int]sample
}

// Start returns once every agent has connected.
func Start(ctx context.Context, setup Setup, profile fleet.Profile) (*Rig, error) {
	if err := profile.Validate(); err != nil {
		return nil, err
	}
	r := &Rig{Profile: profile, setup: setup, lastSamples: map[int]sample{}}
	if r.setup.Progress == nil {
		r.setup.Progress = io.Discard
	}
	for _, step := range []func(context.Context) error{r.divideCores, r.makeDir, r.startPool, r.startFleet} {
		if err := step(ctx); err != nil {
			r.Stop()
			return nil, err
		}
	}
	r.readyAt = time.Now()
	return r, nil
}

func (r *Rig) path(name string) string { return filepath.Join(r.setup.Dir, name) }

func (r *Rig) makeDir(context.Context) (err error) {
	if r.setup.ReplayLater && r.setup.Dir == "" {
		return errors.New("to leave the checks for later, give a folder with --dir")
	}
	if r.temporary = r.setup.Dir == ""; r.temporary {
		r.setup.Dir, err = os.MkdirTemp("", "tidelab-bench-")
		return err
	}
	if _, err := os.Stat(r.path("pool")); err == nil {
		return fmt.Errorf("%s holds an earlier run's pool, which would not start cold", r.setup.Dir)
	}
	return os.MkdirAll(r.setup.Dir, 0o755)
}

func (r *Rig) startPool(ctx context.Context) (err error) {
	analystFile, operatorFile := r.setup.AnalystFile, r.setup.OperatorFile
	if analystFile == "" {
		if r.setup.Tidepool == "" {
			if r.setup.Tidepool, err = FindTidepool(ctx, r.setup.Dir); err != nil {
				return err
			}
		}
		if err := errors.Join(use(r.cores.servers), os.Setenv(node.SpeedUpVariable, fmt.Sprint(r.rulesSpeedUp()))); err != nil {
			return err
		}
		defer os.Unsetenv(node.SpeedUpVariable)
		gateways := cmp.Or(r.setup.Gateways, gatewaysFor(r.Profile))
		r.Pool, err = launch.Start(ctx, launch.Options{Dir: r.path("pool"), Coordinators: r.setup.Coordinators, Gateways: gateways, Program: r.setup.Tidepool})
		if err != nil {
			return err
		}
		analystFile, operatorFile = filepath.Join(r.Pool.Dir, launch.AnalystFile), filepath.Join(r.Pool.Dir, launch.OperatorFile)
	}
	if r.Analyst, err = connect(analystFile); err == nil && operatorFile != "" {
		r.Operator, err = connect(operatorFile)
		r.operatorFile = operatorFile
	}
	return err
}

func (r *Rig) rulesSpeedUp() float64 {
	if r.setup.RealTimeRules {
		return 1
	}
	return max(r.Profile.SpeedUp, 1)
}

// doubtsOfRules says if the pool may hide costs by waiting as long as on a real day.
func (r *Rig) doubtsOfRules() []string {
	switch {
	case r.Profile.SpeedUp <= 1:
		return nil
	case r.Pool == nil:
		return []string{fmt.Sprintf("the rules were sped up with the fleet only if the coordinators had %s=%g", node.SpeedUpVariable, r.Profile.SpeedUp)}
	case r.total(launch.Coordinator, "tidepool_sped_up") == 0:
		return []string{"the rules were not sped up with the fleet, which hides the cost of later checks"}
	}
	return nil
}

// gatewaysFor returns at least two, since one may be killed.
func gatewaysFor(profile fleet.Profile) int { return max((profile.Agents-1)/agentsPerGateway+1, 2) }

func connect(configFile string) (*client.Client, error) {
	config, err := client.LoadConfig(configFile)
	if err != nil {
		return nil, err
	}
	config.ReceiptPath = "" // a file written at each poll would be measured too
	return client.New(config)
}

func (r *Rig) startFleet(ctx context.Context) error {
	if err := use(r.cores.others); err != nil {
		return err
	}
	if !r.setup.FleetElsewhere {
		if err := r.spawnFleet(); err != nil {
			return err
		}
	}
	bar := cli.NewProgress(r.setup.Progress, "agents connected")
	defer bar.Close()
	for most, grewAt, wanted := 0, time.Now(), r.Profile.FirstAgents(); ; {
		figures, err := r.Analyst.Fleet(ctx)
		if err != nil && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		bar.Set(uint64(figures.Connected), uint64(wanted), "")
		ready := r.fleet.Ready() && (!r.setup.FleetElsewhere || float64(figures.Connected) >= nearlyAll*float64(wanted))
		if err := r.fleet.Err(); err != nil || ready {
			return err
		}
		if figures.Connected > most {
			most, grewAt = figures.Connected, time.Now()
		} else if time.Since(grewAt) > poolPatience && !r.setup.FleetElsewhere {
			return fmt.Errorf("%w: at most %d of %d agents connected", errGaveUp, most, wanted)
		}
		time.Sleep(fleetPoll)
	}
}

// replaceFleet returns once every agent of the new one has connected.
func (r *Rig) replaceFleet(ctx context.Context, profile fleet.Profile) error {
	r.StopFleet()
	r.Profile = profile
	err := r.startFleet(ctx)
	r.readyAt = time.Now()
	return err
}

func (r *Rig) spawnFleet() (err error) {
	if r.Operator == nil {
		return errors.New("inviting a fleet to a pool elsewhere needs an operator's config")
	}
	if r.setup.Tidelab == "" {
		if r.setup.Tidelab, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := r.Profile.Save(r.path("fleet.toml")); err != nil {
		return err
	}
	args := []string{"--profile", r.path("fleet.toml"), "--operator", r.operatorFile}
	if r.setup.traced {
		if err := os.MkdirAll(r.path(tracesFolder), 0o755); err != nil {
			return err
		}
		args = append(args, "--traces", r.path(tracesFolder))
	}
	r.fleet, err = fleet.Spawn(r.setup.Tidelab, r.Profile.Agents, r.setup.Progress, args...)
	return err
}

// FleetReport returns the latest figures of the fleet on this machine.
func (r *Rig) FleetReport() fleet.Report { return r.fleet.Report() }

// StopFleet ends the fleet's processes, and gives this one all its cores back.
func (r *Rig) StopFleet() {
	r.fleet.Stop()
	r.fleet = nil
	_ = use(r.cores.all) // with fewer it is only slower
}

// Stop ends all that the rig started.
func (r *Rig) Stop() {
	r.StopFleet()
	if r.Pool != nil {
		r.Pool.Stop()
	}
	if r.temporary {
		_ = os.RemoveAll(r.setup.Dir)
	}
}
