package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/recovery"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// startTimeout allows for a large log on a slow disk.
	startTimeout = 3 * time.Minute
	// stragglerPatience is how long a working pool waits for its last coordinators.
	stragglerPatience = 10 * time.Second
	pollEvery         = 20 * time.Millisecond
	probeTimeout      = 2 * time.Second
)

// plan returns the pool's plan, and makes one for a new pool.
func (p *Pool) plan(isNew bool) (*node.Plan, error) {
	dir := p.path(ConfigDir)
	if isNew {
		coordinators := cmp.Or(p.options.Coordinators, defaultCoordinators)
		hosts, err := LoopbackHosts(slices.Concat(names("c", coordinators), names("g", cmp.Or(p.options.Gateways, defaultGateways)))...)
		if err != nil {
			return nil, err
		}
		return node.NewPlan(dir, hosts[:coordinators], hosts[coordinators:])
	}

	plan, err := node.LoadPlan(dir)
	if err != nil {
		return nil, err
	}
	coordinators, gateways := len(plan.Coordinators), len(plan.Gateways)
	if cmp.Or(p.options.Coordinators, coordinators) != coordinators || cmp.Or(p.options.Gateways, gateways) != gateways {
		return nil, fmt.Errorf("the pool in %s has --coordinators %d --gateways %d: resume it with those, or choose a new folder", p.Dir, coordinators, gateways)
	}
	for _, host := range slices.Concat(plan.Coordinators, plan.Gateways) {
		// This process may hold them already, and a node says so itself if its port is in use.
		_, _ = loopback.Claim(host.Address), loopback.Claim(host.Monitor)
	}
	return plan, nil
}

func names(prefix string, count int) (all []string) {
	for i := range count {
		all = append(all, fmt.Sprint(prefix, i+1))
	}
	return all
}

func (p *Pool) startServers(ctx context.Context, plan *node.Plan, isNew bool) error {
	for _, role := range []string{Coordinator, Gateway} {
		hosts := map[string][]node.Host{Coordinator: plan.Coordinators, Gateway: plan.Gateways}[role]
		for _, host := range hosts {
			server := Node{Role: role, Name: host.Name, Address: host.Address, Monitor: host.Monitor}
			if err := p.spawn(server, role, "--config", plan.Folder(host.Name)); err != nil {
				return err
			}
		}
	}
	defer p.doOperatorsSteps(ctx, plan)()
	if isNew {
		return p.awaitServers(ctx, 0) // founding takes every coordinator
	}
	return p.awaitServers(ctx, len(plan.Coordinators)/2)
}

// doOperatorsSteps founds a new pool, and does what `tidepool recover` would without --lost. So it confirms a restore
// whose other coordinators are all empty, and a copy of the pool's whole folder, but no data folders that have gone back in time.
// It reports no failure, since a server that still waits says why.
func (p *Pool) doOperatorsSteps(ctx context.Context, plan *node.Plan) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var steps sync.WaitGroup
	steps.Go(func() { _ = plan.Found(ctx) })
	for _, host := range plan.Coordinators {
		steps.Go(func() {
			for config, err := node.LoadConfig(plan.Folder(host.Name)); err == nil; {
				if _, err := node.Recover(ctx, config, nil); err == nil || errors.Is(err, recovery.ErrNoRestore) || !wait.For(ctx, time.Second) {
					return
				}
			}
		})
	}
	return func() { cancel(); steps.Wait() }
}

// awaitServers waits for every gateway and coordinator. A pool is still worth
// having if up to spare coordinators fail to start, as with a damaged disk.
func (p *Pool) awaitServers(ctx context.Context, spare int) error {
	var workingSince time.Time
	return poll(ctx, func() (waiting, fatal error) {
		behind, dead := 0, 0
		for _, process := range p.processes {
			if err := process.exitError(); err != nil {
				if dead++; process.Role == Gateway || dead > spare {
					return nil, err
				}
			} else if err := Ready(ctx, process.Node); err != nil {
				if waiting, behind = err, behind+1; process.Role == Gateway {
					behind += spare
				}
			}
		}
		if behind+dead > spare {
			workingSince = time.Time{}
			return waiting, nil
		}
		if workingSince = cmp.Or(workingSince, time.Now()); time.Since(workingSince) > stragglerPatience {
			return nil, nil
		}
		return waiting, nil
	})
}

// poll calls check until it has nothing to wait for.
func poll(ctx context.Context, check func() (waiting, fatal error)) error {
	for {
		waiting, fatal := check()
		if waiting == nil || fatal != nil {
			return fatal
		}
		if !wait.For(ctx, pollEvery) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), waiting)
		}
	}
}

var probes = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Ready returns nil if a coordinator votes or a gateway has a leader, and otherwise says why not.
func Ready(ctx context.Context, n Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Monitor+node.ReadyPath, nil)
	if err != nil {
		return err
	}
	response, err := probes.Do(request)
	if err != nil {
		return fmt.Errorf("%s does not answer: see %s", n.Name, n.Log)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(response.Body)
		if why := strings.TrimSpace(string(why)); why != node.ErrHalted.Error() { // which only a running pool's operator can end
			return fmt.Errorf("%s: %s", n.Name, why)
		}
	}
	return nil
}

// LoopbackHosts gives each name free ports, and a data folder beside its plan's folder.
func LoopbackHosts(names ...string) ([]node.Host, error) {
	hosts := make([]node.Host, len(names))
	for i, name := range names {
		address, noAddress := loopback.FreeAddress()
		monitor, noMonitor := loopback.FreeAddress()
		if err := cmp.Or(noAddress, noMonitor); err != nil {
			return nil, err
		}
		// From config/NAME, so that the pool's folder can be moved.
		hosts[i] = node.Host{Name: name, Address: address, Monitor: monitor, Data: filepath.Join("..", "..", name)}
	}
	return hosts, nil
}
