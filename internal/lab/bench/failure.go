package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

const (
	// busiest is the share of a job at which faults strike.
	busiest   = 0.4
	frozenFor = 20 * time.Second
)

var errPoolElsewhere = errors.New("this scenario watches or kills nodes, so it needs a pool and a fleet of its own")

// Failover runs a day's job again, and kills the leader and a gateway when it is at its busiest.
func Failover(day Scenario) Scenario {
	day.Name = "failover"
	day.Steps = append(day.Steps, Step{Name: "killed", During: atShare(busiest, func(r *Rig) error {
		return errors.Join(r.KillLeader(), r.KillGateway())
	})})
	return day
}

// Disturbed kills the leader and freezes a gateway when the scenario's last job is at its busiest.
func (s Scenario) Disturbed() (Scenario, error) {
	if s.study != nil || s.Steps[len(s.Steps)-1].During != nil {
		return s, fmt.Errorf("%s is no plain series of jobs, so it takes no faults", s.Name)
	}
	s.Steps = slices.Clone(s.Steps)
	s.Steps[len(s.Steps)-1] = Step{Name: "disturbed", During: atShare(busiest, func(r *Rig) error {
		return errors.Join(r.KillLeader(), r.FreezeGateway())
	})}
	return s, nil
}

// atShare acts once, when a share of the job is done.
func atShare(share float64, act func(*Rig) error) func(*Rig, client.Job) error {
	acted := false
	return func(r *Rig, job client.Job) error {
		if acted || float64(job.Progress()) < share*float64(job.Shards) {
			return nil
		}
		acted = true
		return act(r)
	}
}

// KillLeader sends SIGKILL to the coordinator that leads.
func (r *Rig) KillLeader() error {
	return r.strike(isLeader, (*process.Process).Kill)
}

// KillGateway sends SIGKILL to a gateway.
func (r *Rig) KillGateway() error {
	return r.strike(isGateway, (*process.Process).Kill)
}

// FreezeGateway stops a gateway for a while, with its connections open. It spares the
// first, which the analyst uses, so that a run's pause is the pool's and not that client's.
func (r *Rig) FreezeGateway() error {
	gateways := 0
	isSecond := func(n launch.Node) bool {
		if isGateway(n) {
			gateways++
		}
		return gateways == 2
	}
	return r.strike(isSecond, func(p *process.Process) error {
		time.AfterFunc(frozenFor, func() { _ = p.Resume() }) // the pool may have ended
		return p.Suspend()
	})
}

func isGateway(n launch.Node) bool { return n.Role == launch.Gateway }

func isLeader(n launch.Node) bool {
	return n.Role == launch.Coordinator && metric(n, "tidepool_coordinator_leading") == 1
}

func (r *Rig) strike(match func(launch.Node) bool, act func(*process.Process) error) error {
	if r.Pool == nil {
		return errPoolElsewhere
	}
	at := slices.IndexFunc(r.Pool.Nodes, match)
	if at < 0 {
		return errors.New("there is no such node to strike")
	}
	r.sampleProcesses()
	return act(&process.Process{Pid: int32(r.Pool.Nodes[at].PID)})
}
