package flood

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// wallPeriods are those of the floods that check a levee. No building has a say in them, so they serve any.
// They include the sim.SplitPeriods, whose floods a study may solve on the same cells anyway.
var wallPeriods = []float64{1.5, 2, 5, 10, 25, 50, 150, 500, 1500, 5000}

// The two sizes of cell.
const (
	onWhole = iota
	onHalved
)

var sizeLabels = [...]string{onWhole: "-whole", onHalved: "-halved"}

// mostHalvedCells take the host about 2 GiB. A larger terrain has one scenario halved at a time.
const mostHalvedCells = 120_000_000

// wallFloods is a scenario's, as [floodsOfPeriods] lists them, and the jobs that solved those which its comparison lacks.
type wallFloods struct {
	bySize [2][]solved
	jobs   []*Job
}

// A wallSolver solves floods on both sizes. Its planner has the study on the solver's cells, and asRead has it on the terrain's.
type wallSolver struct {
	planner
	asRead  *study.Study
	halving *semaphore.Weighted
}

func newWallSolver(p planner, cells *laidCells) wallSolver {
	return wallSolver{p, cells.asRead, semaphore.NewWeighted(int64(max(mostHalvedCells/4/p.study.Frame.Cells(), 1)))}
}

// stages returns each scenario's floods, which begin when they are called.
func (w wallSolver) stages(ctx context.Context, comparers []comparer) (all []stage[wallFloods]) {
	solved := shared[wallFloods]{}
	for i := range comparers {
		_, _, inputs := floodKeys(&w.study.Scenarios[i])
		all = append(all, solved.once(inputs, func() (wallFloods, error) { return w.solveAll(ctx, i, comparers[i].everyReach) }))
	}
	return all
}

// solveAll takes what it can from the scenario's comparison of cells.
func (w wallSolver) solveAll(ctx context.Context, index int, comparing stage[[]*Job]) (floods wallFloods, err error) {
	scenario := &w.study.Scenarios[index]
	isCompared := func(period float64) bool {
		return canSplit(&scenario.Site.River) && w.halvedSize(index) == 1 && slices.Contains(sim.SplitPeriods, period)
	}
	periods := slices.DeleteFunc(slices.Clone(wallPeriods), isCompared)
	own, err := atOnce(ctx, len(sizeLabels), func(ctx context.Context, size int) (job *Job, err error) {
		err = w.withSite(ctx, index, size, func(site sim.Site) (err error) {
			job, err = w.solvePilots(ctx, scenario.Name+sizeLabels[size], &site, &scenario.Peaks, floodsOfPeriods(&site, periods))
			return err
		})
		return job, err
	})
	var compared []*Job
	if err == nil && len(periods) < len(wallPeriods) {
		compared, err = comparing()
	}
	if err != nil {
		return floods, err
	}
	for size, job := range own {
		next := map[bool][]solved{false: job.pilots()}
		if compared != nil {
			next[true] = compared[1-size].pilots() // which has the finer cells first
		}
		for _, flood := range floodsOfPeriods(&scenario.Site, wallPeriods) {
			from := isCompared(flood.Period)
			floods.bySize[size], next[from] = append(floods.bySize[size], next[from][0]), next[from][1:]
		}
	}
	floods.jobs = own
	return floods, nil
}

// withSite lends a scenario's on one size of cell.
func (w wallSolver) withSite(ctx context.Context, index, size int, use func(sim.Site) error) error {
	if size == onWhole {
		return use(w.study.Scenarios[index].Site)
	}
	if err := w.halving.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.halving.Release(1)
	site, halved := w.asRead.Halved(&w.asRead.Scenarios[index]), w.halvedSize(index)
	if site.River.Settings.Tuning = w.study.Scenarios[index].Site.River.Settings.Tuning; halved > w.study.Subgrid {
		site.River.Settings.Tuning = subgrid.Untuned(halved).Tuning
	}
	return use(subgrid.New(&site.River, halved).Site(site))
}

// halvedSize returns that of the sub-grid on a scenario's halved terrain. It is the study's, unless that would need a far larger machine.
func (w wallSolver) halvedSize(index int) int {
	river := w.asRead.Scenarios[index].Site.River
	room := min(max(subgrid.PilotBytes, 2*subgrid.Bytes(&river, w.study.Subgrid)), study.MostFloodBytes)
	river.Terrain.Columns, river.Terrain.Rows = 2*river.Terrain.Columns, 2*river.Terrain.Rows
	return max(subgrid.Smallest(&river, room), w.study.Subgrid)
}
