package bench

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
)

// metricsPatience keeps a node that has collapsed from holding up a run.
const metricsPatience = 5 * time.Second

// watchSteps returns a function that counts the steps since now, and those over 50 ms, of the coordinator that then leads.
func (r *Rig) watchSteps() func() (all, long uint64) {
	count := func(n launch.Node) [2]uint64 {
		all, short := histogram(n, "tidepool_step_seconds", "0.05")
		return [2]uint64{uint64(all), uint64(all - short)}
	}
	var nodes []launch.Node
	if r.Pool != nil {
		nodes = slices.DeleteFunc(slices.Clone(r.Pool.Nodes), isGateway)
	}
	var before [][2]uint64
	for _, n := range nodes {
		before = append(before, count(n))
	}
	return func() (all, long uint64) {
		at := slices.IndexFunc(nodes, isLeader)
		if at < 0 {
			return 0, 0
		}
		after := count(nodes[at])
		return after[0] - before[at][0], after[1] - before[at][1]
	}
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
func metric(n launch.Node, name string) float64 { return figureIn(metricsOf(n), name) }

// histogram returns how many observations a node has made, and how many of them are within a bucket's bound.
func histogram(n launch.Node, name, bound string) (all, within float64) {
	text := metricsOf(n)
	return figureIn(text, name+"_count"), figureIn(text, fmt.Sprintf("%s_bucket{le=%q}", name, bound))
}

func metricsOf(n launch.Node) string {
	response, err := (&http.Client{Timeout: metricsPatience}).Get("http://" + n.Monitor + node.MetricsPath)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func figureIn(metrics, name string) float64 {
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	figure, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(figure, 64)
	return value
}
