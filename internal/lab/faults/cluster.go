package faults

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// recoveryPatience is how long a node has to take its place again, with a store of a few GB to copy.
	recoveryPatience = 3 * time.Minute
	// A node counts as back after steadyProbes in a row, since an old disk takes a moment to be found out.
	steadyProbes = 3
	probeEvery   = 200 * time.Millisecond
	analystName  = "analyst"
)

// A cluster is a pool of real processes, set up as an operator would, but with a relay before each coordinator.
type cluster struct {
	dir, program string
	plan         *node.Plan
	network      *network
	operator     *user
	analyst      *login
	record       *history.Recorder

	mu  sync.Mutex
	all servers // in the order in which they were added
	// named counts the coordinators that there have ever been.
	named int
}

// startCluster returns once all nodes are at work. The relays run until ctx ends, and the nodes until stop.
func startCluster(ctx context.Context, options Options, record *history.Recorder) (*cluster, error) {
	c := &cluster{dir: options.Dir, program: options.Program, record: record, named: options.Coordinators}
	c.network = newNetwork(c.caller)
	hosts, err := launch.LoopbackHosts(slices.Concat(numbered("c", options.Coordinators), numbered("g", options.Gateways))...)
	if err != nil {
		return c, err
	}
	if err := os.MkdirAll(filepath.Join(c.dir, launch.LogDir), 0o755); err != nil {
		return c, err
	}
	if c.plan, err = node.NewPlan(filepath.Join(c.dir, launch.ConfigDir), hosts[:options.Coordinators], hosts[options.Coordinators:]); err != nil {
		return c, err
	}
	for i, host := range hosts {
		role := launch.Gateway
		if i < options.Coordinators {
			role = launch.Coordinator
		}
		if _, err := c.add(ctx, role, host); err != nil {
			return c, err
		}
	}
	config, err := client.LoadConfig(filepath.Join(c.dir, launch.ConfigDir, node.OperatorFile))
	if err != nil {
		return c, err
	}
	if c.operator, err = newLogin(config).through(config.Gateways); err != nil {
		return c, err
	}
	return c, c.awaitBack(ctx, c.servers())
}

// operatorFile is the config with which the fleet invites its newcomers.
func (c *cluster) operatorFile() string { return filepath.Join(c.dir, launch.OperatorFile) }

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i+1))
	}
	return names
}

// add starts a host of the plan. A coordinator's address goes to its relay, and it listens elsewhere.
func (c *cluster) add(ctx context.Context, role string, host node.Host) (*server, error) {
	s := &server{record: c.record, Node: launch.Node{
		Role: role, Name: host.Name, Address: host.Address, Monitor: host.Monitor,
		Data: filepath.Join(c.dir, host.Name), Log: filepath.Join(c.dir, launch.LogDir, host.Name+".log"),
		Argv: []string{c.program, role, "--config", c.plan.Folder(host.Name)},
	}}
	if role == launch.Coordinator {
		listener, err := net.Listen("tcp", host.Address)
		if err != nil {
			return nil, err
		}
		behind, err := launch.LoopbackHosts(host.Name)
		if err != nil {
			return nil, err
		}
		go c.network.relay(ctx, listener, host.Name, behind[0].Address)
		if err := c.configure(s, func(config *node.Config) {
			config.Coordinator.Listen, config.Coordinator.LogMiB = behind[0].Address, logMiB
		}); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	c.all = append(c.all, s)
	c.mu.Unlock()
	s.start()
	return s, nil
}

// configure edits a node's settings, which it reads when it next starts.
func (c *cluster) configure(s *server, edit func(*node.Config)) error {
	path := filepath.Join(c.plan.Folder(s.Name), node.ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var config node.Config
	if err := toml.Unmarshal(text, &config); err != nil {
		return err
	}
	edit(&config)
	if text, err = toml.Marshal(config); err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o600)
}

// recruit starts a coordinator that the pool has yet to admit.
func (c *cluster) recruit(ctx context.Context) (*server, error) {
	c.named++
	hosts, err := launch.LoopbackHosts(fmt.Sprint("c", c.named))
	if err != nil {
		return nil, err
	}
	if err := c.plan.Add(hosts, nil); err != nil {
		return nil, err
	}
	return c.add(ctx, launch.Coordinator, hosts[0])
}

// retire ends a coordinator that the pool has removed, and takes it out of the others' settings.
func (c *cluster) retire(old *server) error {
	old.kill()
	c.mu.Lock()
	c.all = c.all.without(old)
	c.mu.Unlock()
	addresses := map[string]string{}
	c.role(launch.Coordinator).each(func(s *server) { addresses[s.Name] = s.Address })
	for _, s := range c.servers() {
		if err := c.configure(s, func(config *node.Config) { config.Coordinators = addresses }); err != nil {
			return err
		}
	}
	return os.RemoveAll(old.Data)
}

func (c *cluster) servers() servers {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.all)
}

func (c *cluster) role(role string) servers {
	return slices.DeleteFunc(c.servers(), func(s *server) bool { return s.Role != role })
}

func (c *cluster) stop() { c.servers().each((*server).kill) }

// caller names the node that made a connection. All dial from the same address, so only the kernel can tell.
func (c *cluster) caller(conn net.Conn) string {
	inode := farInode(conn)
	for _, s := range c.servers() {
		if p := s.running.Load(); p != nil && holdsSocket(p.Process, inode) {
			return s.Name
		}
		if p := s.command.Load(); p != nil && holdsSocket(p, inode) {
			return s.Name
		}
	}
	return ""
}

// members returns the coordinators as the leader sees them, or none if it does not answer.
func (c *cluster) members(ctx context.Context) []client.Coordinator {
	pool, _ := c.operator.client().Pool(ctx)
	return pool.Coordinators
}

// awaitBack returns once the nodes do their jobs, by their own word and the leader's.
func (c *cluster) awaitBack(ctx context.Context, nodes servers) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryPatience)
	defer cancel()
	for steady := 0; steady < steadyProbes; steady++ {
		if !wait.For(ctx, probeEvery) {
			return fmt.Errorf("%v did not get back to work within %v: see %s", nodes.names(), recoveryPatience, filepath.Join(c.dir, launch.LogDir))
		}
		members := c.members(ctx)
		lagging := func(s *server) bool {
			return !s.ready(ctx) || slices.ContainsFunc(members, func(m client.Coordinator) bool {
				return m.Name == s.Name && (m.Role == "learner" || !m.Reachable)
			})
		}
		if len(members) == 0 || slices.ContainsFunc(nodes, lagging) {
			steady = -1
		}
	}
	return nil
}
