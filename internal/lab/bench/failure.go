package bench

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
)

var errPoolElsewhere = errors.New("this scenario watches or kills nodes, so it needs a pool and a fleet of its own")

// Failover runs a day's job again, and kills the leader and a gateway when it is at its busiest.
func Failover(day Scenario) Scenario {
	day.Name = "failover"
	day.Steps = append(day.Steps, Step{Name: "killed", During: atShare(0.4, func(r *Rig) error {
		return errors.Join(r.KillLeader(), r.KillGateway())
	})})
	return day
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
	return r.kill(func(n launch.Node) bool {
		return n.Role == launch.Coordinator && metric(n, "tidepool_coordinator_leading") == 1
	})
}

// KillGateway sends SIGKILL to a gateway.
func (r *Rig) KillGateway() error {
	return r.kill(func(n launch.Node) bool { return n.Role == launch.Gateway })
}

func (r *Rig) kill(match func(launch.Node) bool) error {
	if r.Pool == nil {
		return errPoolElsewhere
	}
	at := slices.IndexFunc(r.Pool.Nodes, match)
	if at < 0 {
		return errors.New("there is no such node to kill")
	}
	process, err := os.FindProcess(r.Pool.Nodes[at].PID)
	if err != nil {
		return err
	}
	return process.Kill()
}

// total adds up a metric over the nodes of a role.
func (r *Rig) total(role, name string) (sum float64) {
	for _, n := range r.Pool.Nodes {
		if n.Role == role {
			sum += metric(n, name)
		}
	}
	return sum
}

// metric returns one of a node's unlabelled metrics, or zero if it does not report it.
func metric(n launch.Node, name string) float64 {
	response, err := http.Get("http://" + n.Monitor + node.MetricsPath)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	figure, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(figure, 64)
	return value
}
