package flood

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const (
	// closestMarks, in metres, is the least gap between two of a cell's marks that is worth a counter.
	closestMarks = 0.02
	// A map of a period past alwaysMapped is written only if enough years passed it.
	alwaysMapped = 100
)

// DepthMap is the depth that each of the solver's cells reaches once in a return period, in metres.
type DepthMap struct {
	ReturnPeriod int
	Depths       []float32
}

// Depths returns one of a scenario's maps on the terrain's cells, in the study's unit of heights. It is NaN where the terrain has no data.
func (r *Results) Depths(scenario int, m DepthMap) grid.Field {
	layout, film := r.Scenarios[scenario].layout, r.Scenarios[scenario].film
	depth := func(cell int) float64 { return float64(m.Depths[cell]) }
	if layout == nil || layout.Size == 1 {
		return r.onLand(scenario, func(cell int) float64 { return depth(cell) / r.Study.Height.SI })
	}
	return r.onLand(scenario, func(cell int) float64 { return film.depthAt(layout, cell, depth) / r.Study.Height.SI })
}

// WetChances returns a scenario's chance of flooding, likewise.
func (r *Results) WetChances(scenario int) grid.Field {
	s := &r.Scenarios[scenario]
	if s.layout == nil || s.layout.Size == 1 {
		return r.onLand(scenario, func(cell int) float64 { return s.WetChance[cell] })
	}
	return r.onLand(scenario, func(cell int) float64 {
		if owner := s.layout.Owner(cell); s.WetChance[owner] > 0 {
			return s.passed.chance(owner, s.film.wetAbove(s.layout, cell))
		}
		return 0
	})
}

func (r *Results) onLand(scenario int, value func(cell int) float64) grid.Field {
	bed := r.Study.Scenarios[scenario].Site.River.Terrain.Bed
	return grid.Field{Frame: r.Study.Frame, At: func(cell int) float64 {
		if bed != nil && bed[cell] >= hydro.Wall {
			return math.NaN()
		}
		return value(cell)
	}}
}

// solveLikeliest solves a scenario's references in which the levees hold. Full mode has no other ladder, so it checks these.
func (p planner) solveLikeliest(ctx context.Context, scenario *study.Scenario) ([]*Job, error) {
	jobs, err := p.solveReferences(ctx, scenario.Name+"-maps", p.study.Mode, holding(scenario.Site), &scenario.Peaks, 0, len(sim.LikeliestPeriods(p.study.Mode)), scenario.Levees...)
	if err != nil || p.study.Mode != sim.Full {
		return jobs, err
	}
	return jobs, checkLadder(p.study, scenario, jobs)
}

// solveWorst solves its other references, if it has any.
func (p planner) solveWorst(ctx context.Context, scenario *study.Scenario) ([]*Job, error) {
	first, end := len(sim.LikeliestPeriods(p.study.Mode)), len(sim.References(p.study.Mode, &scenario.Site.Draws))
	if first == end {
		return nil, nil
	}
	return p.solveReferences(ctx, scenario.Name+"-worst", p.study.Mode, &scenario.Site, &scenario.Peaks, first, end)
}

// holding returns a site whose levees never fail. Scenarios that differ only in their fragility have the same.
func holding(site sim.Site) *sim.Site {
	site.Draws.Reaches = nil
	return &site
}

// solveReferences runs a maps job, or several if one could not hold the floods of so large a grid.
func (p planner) solveReferences(ctx context.Context, label, mode string, site *sim.Site, peaks *sim.Peaks, first, end int, levees ...study.Levee) ([]*Job, error) {
	file := jobFile{Args: []string{sim.Maps, mode}, Seed: "none", Shards: uint64(end - first), Outputs: rungOutputs(site), site: site, levees: levees, first: first}
	file.Outputs[sim.MapOutput] = output{Type: contract.I64, Length: sim.MapWords(len(site.River.Terrain.Bed)), Reduce: contract.Concat}
	return p.runInParts(ctx, label, file, map[string][]byte{sim.PeaksInput: sim.Encode(peaks)})
}

// references is what a scenario's maps jobs found, and any deeper water that its years asked for.
type references []sim.Map

func (b basis) references(deeper []sim.Map) references {
	return append(referencesOf(slices.Concat(b.likeliest, b.worst)), deeper...)
}

func referencesOf(jobs []*Job) (r references) {
	for _, job := range jobs {
		for _, row := range bytesByRow(job.Result.Outputs[sim.MapOutput]) {
			r = append(r, row)
		}
	}
	return r
}

// spacedMarks lie no further apart than a step, in metres.
type spacedMarks struct {
	sim.Marks
	step float64
}

// marks returns as close ones as fit a years job's outputs, beside so many other values.
func (r references) marks(s *study.Study, cells, taken int) (spacedMarks, error) {
	const otherValues = 1000
	room := (contract.MaxOutputValues - taken - otherValues) * sim.CountersPerWord(s.Years)
	if cells+chance.Replicates*sim.SampledCells > room/2 {
		return spacedMarks{}, fmt.Errorf("full mode takes at most %d of the solver's cells; clip the terrain, or raise hydraulics.subgrid", room/2-chance.Replicates*sim.SampledCells)
	}
	for gap := closestMarks; ; gap *= 2 {
		if marks := sim.NewMarks(r, cells, gap); marks.Counters()+marks.Sample().Counters() <= room {
			return spacedMarks{marks, sim.WidestStep * gap}, nil
		}
	}
}

// mappedPeriods returns those of sim.MapPeriods that a study's years can bear.
func mappedPeriods(s *study.Study) []float64 {
	return slices.DeleteFunc(slices.Clone(sim.MapPeriods), func(period float64) bool {
		return period > max(min(float64(s.Years), alwaysMapped), WellMetPeriod(s))
	})
}

// mapsOf returns a study's maps, given each cell's depth for each of sim.MapPeriods.
func mapsOf(s *study.Study, cells int, depth func(period, cell int) float64) (maps []DepthMap) {
	for i, period := range mappedPeriods(s) {
		depths := make([]float32, cells)
		for cell := range depths {
			depths[cell] = float32(depth(i, cell))
		}
		maps = append(maps, DepthMap{int(period), depths})
	}
	return maps
}

// exceedance is, for each of the solver's cells, in how many of full mode's years the water passed each of its marks, by their weights.
type exceedance struct {
	marks  sim.Marks
	starts []int32   // each cell's first counter
	years  []float32 // for each counter: those that were wet at all, and then those above each mark
}

// readExceedance takes the counters of an output, from some number on.
func readExceedance(jobs yearsJobs, output string, from int, marks sim.Marks) exceedance {
	counters := make([]sim.Counters, len(jobs))
	for i, job := range jobs {
		job = job.solver()
		counters[i] = sim.NewCounters(from+marks.Counters(), int(job.number(2)))
		file, _ := job.Result.Outputs[output].File()
		for word := range min(len(counters[i].Words), len(file)/contract.ValueBytes) {
			counters[i].Words[word] = int64(binary.LittleEndian.Uint64(file[contract.ValueBytes*word:]))
		}
	}
	e := exceedance{marks: marks, years: make([]float32, marks.Counters())}
	for first := 0; first < len(e.years); {
		own, above := marks.Cell(first), int64(0)
		for mark := own.Len(); mark >= 0; mark-- {
			for _, part := range counters {
				above += part.At(from + first + mark)
			}
			e.years[first+mark] = yearsOfWeight(float64(above))
		}
		e.starts, first = append(e.starts, int32(first)), first+1+own.Len()
	}
	return e
}

// yearsOfWeight returns how many ordinary years a sum of integer weights stands for.
func yearsOfWeight(weight float64) float32 { return float32(weight / sim.WeightUnit) }

// curve returns a cell's years, and a function for the depth of each.
func (e exceedance) curve(cell int) (years []float32, depth func(mark int) float64) {
	first := int(e.starts[cell])
	own := e.marks.Cell(first)
	return e.years[first:][:1+own.Len()], func(mark int) float64 {
		if mark == 0 {
			return 0
		}
		return own.At(mark - 1).Depth()
	}
}

// depth returns what a cell's water passed in so many years. Between two marks it is linear in the logarithm of that number.
func (e exceedance) depth(cell int, passed float64) float64 {
	years, depth := e.curve(cell)
	above := slices.IndexFunc(years, func(count float32) bool { return float64(count) < passed })
	switch above {
	case 0:
		return 0
	case -1:
		return depth(len(years) - 1)
	}
	more, fewer := float64(years[above-1]), cmp.Or(float64(years[above]), passed/2)
	along := portable.Log(more/passed) / portable.Log(more/fewer)
	return depth(above-1) + float64(along*(depth(above)-depth(above-1)))
}

// passed undoes depth.
func (e exceedance) passed(cell int, level float64) float64 {
	years, depth := e.curve(cell)
	for mark := 1; mark < len(years); mark++ {
		if level < depth(mark) {
			along, more := math.Max(level-depth(mark-1), 0)/(depth(mark)-depth(mark-1)), float64(years[mark-1])
			if years[mark] == 0 {
				return float64(more * (1 - along))
			}
			return more * portable.Pow(float64(years[mark])/more, along)
		}
	}
	if level > 0 {
		return 0
	}
	return float64(years[0])
}
