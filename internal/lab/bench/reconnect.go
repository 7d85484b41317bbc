package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

const (
	gatewayAgents = "tidepool_gateway_agents"
	// reconnectPatience is several times an agent's longest back-off.
	reconnectPatience = 5 * time.Minute
)

// Reconnect kills every gateway of 40,000 agents in mid-job, and starts them again at once.
func Reconnect() Scenario {
	s := undisturbed(Full())
	s.Name, s.study = "reconnect", studyReconnect
	s.Job.Shards = 300_000
	return s
}

func studyReconnect(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	var found Result
	s.Steps = []Step{{Name: "cold"}, {Name: "restarted", During: atShare(0.2, func(r *Rig) error {
		found.note("a gateway's peak KiB for each connection, before", r.gatewayKiBPerAgent())
		return r.restartGateways(ctx, &found)
	})}}
	return s.onRig(ctx, setup, func(r *Rig, result *Result) error {
		result.Figures = found.Figures
		result.note("a gateway's peak KiB for each connection, after", r.gatewayKiBPerAgent())
		result.note("a coordinator's peak MiB", float64(result.Runs[1].usageOf(launch.Coordinator).PeakBytes>>20))
		return nil
	})
}

// restartGateways returns once the new gateways and the leader all count the whole fleet.
func (r *Rig) restartGateways(ctx context.Context, result *Result) error {
	began := time.Now()
	r.restarting.Lock()
	err := errors.Join(use(r.cores.servers), r.Pool.Restart(launch.Gateway), use(r.cores.others))
	r.restarting.Unlock()
	if err != nil {
		return err
	}
	for _, percent := range []int{50, 99, 100} {
		for back := 0; 100*back < percent*r.Profile.Agents; {
			if time.Since(began) > reconnectPatience {
				return fmt.Errorf("only %d agents were back after %v", back, reconnectPatience)
			}
			time.Sleep(fleetPoll)
			figures, err := r.Analyst.Fleet(ctx)
			if err != nil && !errors.Is(err, client.ErrUnavailable) {
				return err
			}
			back = min(figures.Connected, int(r.total(launch.Gateway, gatewayAgents)))
		}
		result.note(fmt.Sprintf("seconds until %d%% of the agents were back", percent), time.Since(began).Seconds())
	}
	return nil
}

// gatewayKiBPerAgent is of the worst gateway, and counts all that its process has had resident.
func (r *Rig) gatewayKiBPerAgent() (worst float64) {
	for _, n := range r.Pool.Nodes {
		if agents := metric(n, gatewayAgents); agents > 0 {
			worst = max(worst, float64(peakBytes(n.PID)>>10)/agents)
		}
	}
	return worst
}
