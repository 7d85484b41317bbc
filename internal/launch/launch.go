// Package launch runs a whole pool on this machine, as separate processes on
// loopback ports. They are the same programs, with the same kind of
// configuration, as on separate hosts.
//
// A pool's folder holds:
//
//	pool.json      its processes, once it is ready
//	analyst.toml   a client configuration for running jobs
//	operator.toml  one for managing the pool
//	config/        the nodes' settings and credentials
//	logs/          each node's output
//	c1/, g1/, a1/  the nodes' data
package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/node"
)

// Files in a pool's folder.
const (
	PoolFile     = "pool.json"
	AnalystFile  = "analyst.toml"
	OperatorFile = node.OperatorFile
	ConfigDir    = "config"
	LogDir       = "logs"

	lockFile = "up.lock"
)

// The roles of a [Node].
const (
	Coordinator = "coordinator"
	Gateway     = "gateway"
	Agent       = "agent"
)

// AsBefore is the value of [Options.Agents] that starts as many as the pool has had.
const AsBefore = -1

const (
	defaultCoordinators, defaultGateways = 3, 1
	// Each node is a process. For more agents there is `tidelab fleet`.
	maxCoordinators, maxGateways, maxAgents = 9, 64, 2000
)

// Options describe a pool.
type Options struct {
	Dir string
	// Coordinators and Gateways are zero for as many as before: 3 and 1 in a new pool.
	Coordinators, Gateways int
	// Agents each have one slot and an owner of their own.
	Agents int
	// Program is the path of tidepool. Empty is the running program.
	Program string
	// OnExit, if set, hears of a node that ends before [Pool.Stop].
	OnExit func(Node, error)
}

// A Node is one process of a pool. Running Argv starts it again.
type Node struct {
	Role string   `json:"role"`
	Name string   `json:"name"`
	PID  int      `json:"pid"`
	Data string   `json:"data"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`
	// Address is where other nodes or clients reach it. Monitor serves its metrics and health.
	Address string `json:"address,omitempty"`
	Monitor string `json:"monitor,omitempty"`
}

// A Pool is a running pool.
type Pool struct {
	// Dir is absolute.
	Dir               string        `json:"-"`
	Nodes             []Node        `json:"nodes"`
	Analyst, Operator client.Config `json:"-"`

	options   Options
	lock      *flock.Flock
	processes []*process
	stopping  sync.Once
	// restored says that this is the first start since a restore.
	restored bool
}

// Start starts the pool in options.Dir, or resumes the one that is there, and
// returns once it takes jobs and its agents have connected. ctx bounds only the start.
func Start(ctx context.Context, options Options) (_ *Pool, err error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(options.Dir, LogDir), 0o755); err != nil {
		return nil, err
	}
	p := &Pool{Dir: options.Dir, options: options, lock: flock.New(filepath.Join(options.Dir, lockFile))}
	if locked, err := p.lock.TryLock(); !locked {
		return nil, cmp.Or(err, fmt.Errorf("the pool in %s is running already", p.Dir))
	}
	if err := p.start(ctx); err != nil {
		p.Stop()
		return nil, err
	}
	return p, nil
}

func (o *Options) complete() (err error) {
	switch {
	case o.Dir == "":
		return errors.New("a pool needs a folder")
	case o.Coordinators < 0 || o.Coordinators > maxCoordinators:
		return fmt.Errorf("a pool on one machine has 1 to %d coordinators, not %d", maxCoordinators, o.Coordinators)
	case o.Gateways < 0 || o.Gateways > maxGateways:
		return fmt.Errorf("a pool on one machine has 1 to %d gateways, not %d", maxGateways, o.Gateways)
	case o.Agents < AsBefore || o.Agents > maxAgents:
		return fmt.Errorf("a pool on one machine has 0 to %d agent processes, not %d: for more, use `tidelab fleet`", maxAgents, o.Agents)
	}
	if o.Program == "" {
		if o.Program, err = os.Executable(); err != nil {
			return err
		}
	}
	if o.Program, err = filepath.Abs(o.Program); err != nil {
		return err
	}
	o.Dir, err = filepath.Abs(o.Dir)
	return err
}

func (p *Pool) start(ctx context.Context) error {
	if err := os.Remove(p.path(PoolFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	_, err := os.Stat(p.path(ConfigDir))
	isNew := errors.Is(err, os.ErrNotExist)
	plan, err := p.plan(isNew)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the pool was not ready after %v", startTimeout))
	defer cancel()
	if err := p.startServers(ctx, plan, isNew); err != nil {
		return err
	}
	operator, err := p.connect(ctx, plan)
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := p.startAgents(ctx, operator); err != nil {
		return err
	}
	if err := p.admitAnalyst(ctx, plan, operator); err != nil {
		return err
	}
	return p.publish()
}

func (p *Pool) path(names ...string) string {
	return filepath.Join(append([]string{p.Dir}, names...)...)
}

func (p *Pool) publish() error {
	for _, process := range p.processes {
		p.Nodes = append(p.Nodes, process.Node)
		if p.options.OnExit != nil {
			go process.report(p.options.OnExit)
		}
	}
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(p.path(PoolFile), append(text, '\n'), 0o600)
}

// Stop ends the processes that Start started, and returns once they are gone.
func (p *Pool) Stop() {
	p.stopping.Do(func() {
		var stopped sync.WaitGroup
		for _, process := range p.processes {
			stopped.Go(process.stop)
		}
		stopped.Wait()
		_ = p.lock.Close()
	})
}
