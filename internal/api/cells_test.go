package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestEveryInterfaceShowsAllCells(t *testing.T) {
	tier.Long(t)
	const agents = 60
	p := startPool(t, launch.Options{Cells: coordinator.CellPolicy{PerCoordinator: 1, LeastMachines: 10}})
	stop := p.join(fleet.Profile{Agents: agents, Slots: []int{2}, ShardTime: fleet.Duration{Duration: 200 * time.Millisecond}}, "")
	// A busy host may move a cell at any time, and its machines are then counted nowhere for a moment.
	shown := func(what string, holds func() bool) { t.Helper(); pooltest.Eventually(t, what, holds) }
	shown("the fleet has a cell on each coordinator", func() bool {
		figures, holders := must(p.analyst.Fleet(t.Context())), map[string]bool{}
		for _, cell := range figures.Cells {
			holders[cell.Coordinator] = true
		}
		return len(holders) == 3 && figures.Connected == agents && figures.Owners == agents && figures.Slots == 2*agents && figures.Cells[0].Connected < agents
	})
	shown("every worker is connected", func() bool {
		workers := must(p.operator.Workers(t.Context(), client.WorkerFilter{Limit: agents})).Workers
		return len(workers) == agents && !slices.ContainsFunc(workers, func(w client.Worker) bool { return !w.Connected || w.Slots != 2 })
	})
	shown("an estimate has every slot", func() bool {
		return decode[client.Estimate](t, p.analyst.send("GET", "/estimate?shards=1000&shard_seconds=1", "").body).Slots == 2*agents
	})
	shown("fleet lists the cells", func() bool { return strings.Contains(p.analyst.run("fleet"), "cell 2") })
	shown("doctor gives their loads", func() bool { return strings.Contains(pooltest.Run(t, p.operator.path, "doctor").Stdout, "in 3 cells") })

	job := p.analyst.submit(kernels.Job{Name: "spread", Shards: 100_000, Sums: 1})
	p.analyst.await(job.ID, func(j client.Job) bool { return j.Accepted > 0 && j.SecondsLeft > 0 && j.Waiting == "" })
	b, _ := openPage(t, p.operator, "")
	b.shows("Cells", "Load")
	stop()
	p.analyst.await(job.ID, func(j client.Job) bool { return strings.Contains(j.Waiting, "different owners") })
}
