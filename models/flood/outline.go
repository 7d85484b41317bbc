package flood

import (
	"context"
	"math"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	// outlinedRungs is enough floods to give a years job its usual share of wet buildings.
	outlinedRungs = 4
	// quickWork is the cells times the steps of a flood that takes about a second if it wets them all, and usualWave the metres a second that set its steps.
	quickWork, usualWave = 2.5e8, 10
	// subgridCost is about how many times dearer a block's step is on a few large cells than on the terrain's own. See journal/flood-first-answers.md.
	subgridCost = 2.3
)

// Outline is enough of a study to forecast its cost: two jobs to time, and how the real ones compare.
type Outline struct {
	// Flood solves one in each shard. Floods is how many come before the years, over all scenarios. A study of maps has none.
	Flood  OutlinedJob
	Floods uint64
	// Chain is how many of them the longest run of jobs that wait for each other takes, on a pool of any size.
	Chain float64
	// Years is the baseline's. There are YearsJobs that cost as much, each of YearShards.
	Years                 OutlinedJob
	YearsJobs, YearShards uint64
	// Idle is nil unless those have larger cells than the study. It takes next to no step, and so has the part of their time to leave out.
	Idle *Job
}

// An OutlinedJob stands for one whose shards take Times as long, and have MemoryBytes.
type OutlinedJob struct {
	*Job
	Times       float64
	MemoryBytes uint64
}

// QuickCells returns the sizes of cell on which to try an outline. The floods of the first should be quick, and each after it is for when they were not.
func QuickCells(s *study.Study) (sizes []int) {
	if s.Scenarios[0].Maps != nil {
		return []int{s.Subgrid}
	}
	river := &s.Scenarios[0].Site.River
	work := float64(len(river.Terrain.Bed)) * river.Seconds * usualWave / river.Terrain.CellSize
	size, largest := s.Subgrid, max(min(subgrid.MostSize, max(s.Frame.Columns, s.Frame.Rows)/2), s.Subgrid)
	for size < largest && work > quickWork*float64(size*size*size) {
		size++
	}
	for ; size < largest; size *= 3 {
		sizes = append(sizes, size)
	}
	return append(sizes, largest)
}

// NewOutline solves a few of the baseline's floods on cells of a size, and keeps their jobs under dir.
func NewOutline(ctx context.Context, s *study.Study, size int, dir string, runner Runner) (o Outline, err error) {
	brief, baseline := *s, s.Scenarios[0]
	earlier := basis{scenario: &baseline}
	brief.Ladder.Rungs, brief.Ladder.Under = min(s.Ladder.Rungs, outlinedRungs), 0
	work, err := planner{s, dir, runner}.withPastFits(ctx, workloadOf(s))
	if err != nil {
		return o, err
	}
	o = Outline{Floods: uint64(work.before), Chain: work.chain, YearsJobs: uint64(work.years), YearShards: s.Years / s.YearsPerShard, Years: OutlinedJob{Times: 1}}
	var moreBytes uint64
	if baseline.Maps == nil {
		river := &s.Scenarios[0].Site.River
		layout := subgrid.New(river, size)
		baseline.Site, moreBytes = layout.Site(baseline.Site), subgrid.Bytes(river, s.Subgrid)-min(subgrid.Bytes(river, size), subgrid.Bytes(river, s.Subgrid))
		baseline.Site.River.Settings.Tuning = subgrid.Untuned(size).Tuning
		if earlier.Flows, err = (planner{&brief, dir, runner}).solveLadder(ctx, "flows", &baseline.Site, brief.Ladder); err != nil {
			return o, err
		}
		if o.Flood.Times = 1; size > s.Subgrid {
			o.Flood.Times = timesAsLong(river, layout, s.Subgrid, floodsOf(earlier.Flows))
			baseline.Site.Plots = baseline.Site.Plots[:1] // or reading them would take as long as so quick a flood
			idle := baseline.Site
			idle.River.Seconds, idle.River.MostSeconds = 1, 1
			if o.Idle, err = writeLadder(s, dir, "idle", idle); err != nil {
				return o, err
			}
		}
		if o.Flood.Job, err = writeLadder(s, dir, "flood", baseline.Site); err != nil {
			return o, err
		}
		o.Flood.MemoryBytes = withMore(o.Flood.File.Contract.MemoryBytes, moreBytes)
	}
	if s.Mode == sim.Full {
		plots := len(baseline.Site.Plots)
		brief.Buildings, baseline.Portfolio.Buildings = brief.Buildings[:plots], baseline.Portfolio.Buildings[:plots]
		brief.Years, brief.YearsPerShard, o.Years.Times = min(s.Years, contract.MaxShards), 1, o.Flood.Times*float64(s.YearsPerShard)
	} else {
		baseline.Site.Plots, moreBytes = s.Scenarios[0].Site.Plots, 0 // its years price every building
	}
	if o.Years.Job, err = yearsJob(&brief, earlier, dir, "-years", simulation{}); err == nil {
		o.Years.MemoryBytes = withMore(o.Years.File.Contract.MemoryBytes, moreBytes)
	}
	return o, err
}

func writeLadder(s *study.Study, dir, label string, site sim.Site) (*Job, error) {
	file, inputs := flowsJob(&site, s.Ladder)
	file.Args = append(file.Args, "0")
	return writeJob(s, dir, label, file, inputs)
}

// withMore returns about the memory limit of a job that needs so many bytes more.
func withMore(limit, bytes uint64) uint64 {
	return min(limit+(bytes+contract.DefaultMemoryBytes/2)/contract.DefaultMemoryBytes*contract.DefaultMemoryBytes, contract.MaxMemoryBytes)
}

// timesAsLong returns how much longer some floods would take on smaller cells than their layout's. A flood costs its steps times its wet
// blocks. The steps go with the cells' size. The blocks are counted, since a narrow river has far fewer than the square of that says.
func timesAsLong(river *hydro.River, layout *subgrid.Layout, size int, floods []solved) float64 {
	var blocks [2]float64
	t, sizes := &river.Terrain, [2]int{size, layout.Size}
	for _, flood := range floods {
		depth := func(cell int) float64 { return sim.Map(flood.wet).At(cell).Depth() }
		for row := layout.Size / 2; row < t.Rows; row += layout.Size { // one row stands for each of the layout's
			last := [2]int{math.MinInt32, math.MinInt32}
			for column := range t.Columns {
				at := row*t.Columns + column
				rainedOn := len(river.Rain) > 0 && t.Bed[at] < hydro.Wall
				for i, wet := range [2]bool{layout.Depth(at, depth, damage.WetDepth) > 0, depth(layout.Owner(at)) > 0} {
					if block := column / sizes[i] / vec.Lanes; wet || rainedOn {
						blocks[i], last[i] = blocks[i]+float64(min(block-last[i], 2)), block // a run of them also has dry ones at its ends
					}
				}
			}
		}
	}
	finer := float64(layout.Size) / float64(size)
	times := finer * finer * max(blocks[0], 1) / max(blocks[1], 1)
	if size == 1 {
		times /= subgridCost
	}
	return times
}
