package flood

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const (
	yearsSuffix = "-years"
	// leastSettled is how many of its floods a job in full mode reports.
	leastSettled = 10
)

// yearsJob writes a job that simulates a scenario's years by itself, but for any that are Begun.
// In full mode it both solves and prices them, and keeps no flood. A study itself takes [planner.pricingJob].
func yearsJob(s *study.Study, b basis, dir, suffix string, earlier simulation) (_ *Job, err error) {
	first := yearsJobs(earlier.Begun).years()
	file, inputs := yearsFile(s, s.Mode, first), map[string][]byte{}
	addPricing(s, b.scenario, first, &file, inputs)
	var marks spacedMarks
	if s.Mode == sim.Fast {
		interpolateYears(s, b, &file, inputs)
	} else if marks, err = addSolving(s, b.scenario, b.references(earlier.deeper), first, &file, inputs); err != nil {
		return nil, err
	}
	job, err := writeYears(s, b.scenario, dir, suffix, earlier, file, inputs)
	if err == nil {
		job.marks = marks
	}
	return job, err
}

// pricingJob is yearsJob, but in full mode it first runs a job that solves the years' floods. The job that it writes prices those.
func (p planner) pricingJob(ctx context.Context, b basis, suffix string, earlier simulation) (*Job, error) {
	s, first := p.study, yearsJobs(earlier.Begun).years()
	if s.Mode != sim.Full {
		return yearsJob(s, b, p.dir, suffix, earlier)
	}
	floods, err := p.solveYears(ctx, b, suffix, first, earlier)
	if err != nil {
		return nil, err
	}
	file, inputs := yearsFile(s, sim.Price, first), map[string][]byte{}
	files := filesPerShard(&b.scenario.Portfolio, file.Shards, s.YearsPerShard)
	file.Args = []string{sim.Price, fmt.Sprint(files * s.YearsPerShard), fmt.Sprint(len(b.scenario.Site.Draws.Reaches)), fmt.Sprint(first), fmt.Sprint(files)}
	file.Shards, file.floods = file.Shards/files, floods
	addPricing(s, b.scenario, first, &file, inputs)
	return writeYears(s, b.scenario, p.dir, suffix, earlier, file, inputs)
}

// filesPerShard returns how many of some files, each of so many years, one shard prices. Reading 100,000 buildings takes as long as pricing them for several years.
func filesPerShard(portfolio *damage.Portfolio, files, years uint64) uint64 {
	const mostYears, fewestShards = 20, 8
	cents := 0.0
	for _, b := range portfolio.Buildings {
		cents += b.Structure + b.Contents
	}
	for count := min(mostYears/years, files/fewestShards); count > 1; count-- {
		if files%count == 0 && study.FitsWeightedShard(cents, count*years) {
			return count
		}
	}
	return 1
}

func writeYears(s *study.Study, scenario *study.Scenario, dir, suffix string, earlier simulation, file jobFile, inputs map[string][]byte) (*Job, error) {
	job, err := writeJob(s, dir, scenario.Name+suffix, file, inputs)
	if err == nil {
		job.ofBaseline, job.follows, job.maps = scenario.Name == study.Baseline && suffix != calmSuffix && !s.OneMap, earlier.Begun, scenario.Maps
	}
	return job, err
}

// solvedYears has the jobs that solve full mode's years, for all the scenarios with the same water. The first of those gives them their labels.
type solvedYears struct {
	name string
	// baseline is as it is priced, if it is among them.
	baseline *study.Scenario
	jobs     sync.Map // of stage[*Job], by label
}

// solveYears runs the job that solves a scenario's years from the first on, for the years job with a suffix, unless that has been done.
func (p planner) solveYears(ctx context.Context, b basis, suffix string, first uint64, earlier simulation) (*Job, error) {
	s, label := p.study, b.water.name+suffix+"_floods"
	if strings.HasPrefix(suffix, yearsSuffix) {
		if label = b.water.name + "-floods"; s.Precision != 0 {
			label += fmt.Sprint(first, "_", s.Years)
		}
	}
	solving, _ := b.water.jobs.LoadOrStore(label, lazy(func() (*Job, error) {
		file, inputs, site := yearsFile(s, sim.Solve, first), map[string][]byte{}, &b.scenario.Site
		file.Outputs[sim.WaterOutput] = waterOutput(len(site.River.Terrain.Bed), len(site.Draws.Reaches), s.YearsPerShard)
		marks, err := addSolving(s, b.scenario, b.references(earlier.deeper), first, &file, inputs)
		if err != nil {
			return nil, err
		}
		job, err := writeJob(s, p.dir, label, file, inputs)
		if err != nil {
			return nil, err
		}
		if job.marks = marks; b.water.baseline != nil && first == yearsJobs(earlier.Begun).years() {
			job.firstYears = newFirstYears(s, b.water.baseline, earlier.Begun)
		}
		return job, p.run(ctx, job)
	}))
	return solving.(stage[*Job])()
}

// yearsFile begins that of a job for the study's years from the first on.
func yearsFile(s *study.Study, task string, first uint64) jobFile {
	return jobFile{Args: []string{task, strconv.FormatUint(s.YearsPerShard, 10)}, Seed: s.Seed, Shards: (s.Years - first) / s.YearsPerShard, Outputs: map[string]output{}}
}

func sums(length int) output { return output{Type: contract.I64, Length: length, Reduce: contract.Sum} }

// addPricing adds the buildings, and the outputs that rest on them.
func addPricing(s *study.Study, scenario *study.Scenario, first uint64, file *jobFile, inputs map[string][]byte) {
	ranked := rankedYears(s)
	file.tabled = ranked - min(first, ranked)
	inputs[sim.BuildingsInput] = sim.Encode(&scenario.Portfolio)
	maps.Copy(file.Outputs, map[string]output{
		sim.BuildingLossOutput: sums(len(s.Buildings)),
		sim.SquaresOutput:      {Type: contract.F64, Length: 1, Reduce: contract.Sum},
		sim.WorstYearsOutput:   {Type: contract.F64, Length: sim.WorstYearsLength, Reduce: contract.Top, Keep: sim.WorstYears},
	})
	if s.Mode != sim.Full {
		return
	}
	inputs[sim.PlotsInput] = sim.Encode((*sim.Plots)(&scenario.Site.Plots))
	maps.Copy(file.Outputs, map[string]output{
		sim.BuildingWeightOutput: sums(len(s.Buildings)),
		sim.ReachLossOutput:      sums(max(len(scenario.Site.Draws.Reaches), 1)),
		sim.LateOutput:           {Type: contract.F64, Length: sim.LateLength, Reduce: contract.Sum},
		sim.WeightedYearsOutput:  {Type: contract.F64, Length: sim.WeightedYearLength, Reduce: contract.Concat},
		sim.WeightedFloodsOutput: {Type: contract.F64, Length: sim.WeightedFloodLength, Reduce: contract.Concat},
	})
}

// interpolateYears adds what fast mode needs to a years job.
func interpolateYears(s *study.Study, b basis, file *jobFile, inputs map[string][]byte) {
	scenario, floods := b.scenario, floodsOf(b.Flows)
	if scenario.Maps != nil {
		floods = mappedFloods(scenario.Maps)
		file.Outputs[sim.MapLossOutput] = output{Type: contract.I64, Length: sim.MapDraws, Reduce: contract.Concat}
	} else {
		inputs[sim.ShallowestInput] = shallowestInput(&scenario.Site, floods)
		file.Outputs[sim.ChanceOutput] = output{Type: contract.F64, Length: 1, Reduce: contract.Concat}
	}
	file.rungs, inputs[sim.PeaksInput] = uint64(len(floods)), sim.Encode(&scenario.Peaks)
	inputs[sim.DepthsInput], file.Outputs[sim.BandYearsOutput] = depthsInput(floods), sums(len(floods)+1)
	file.Outputs[sim.RareOutput], file.Outputs[sim.BuildingYearsOutput] = rareOutput, sums(len(s.Buildings))
	file.Outputs[sim.YearLossOutput] = output{Type: contract.I64, Length: 1, Reduce: contract.Concat}
}

// addSolving adds what it takes to flood full mode's years. It comes last, since the marks take what room is left.
func addSolving(s *study.Study, scenario *study.Scenario, r references, first uint64, file *jobFile, inputs map[string][]byte) (spacedMarks, error) {
	site, taken := &scenario.Site, 0
	for _, output := range file.Outputs {
		taken += output.Length
	}
	marks, err := r.marks(s, len(site.River.Terrain.Bed), taken)
	if err != nil {
		return marks, err
	}
	file.site, inputs[sim.PeaksInput], inputs[sim.MarksInput] = site, sim.Encode(&scenario.Peaks), marks.Marks
	perWord := sim.CountersPerWord(s.Years)
	file.Args = append(file.Args, strconv.Itoa(perWord), strconv.FormatUint(first, 10))
	maps.Copy(file.Outputs, map[string]output{
		sim.BalanceOutput:      {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Top, Keep: leastSettled},
		sim.UnrestOutput:       {Type: contract.F64, Length: sim.UnrestLength(len(site.Draws.Reaches)), Reduce: contract.Sum},
		sim.DepthWeightOutput:  sums((marks.Counters() + perWord - 1) / perWord),
		sim.SampleWeightOutput: sums((marks.Sample().Counters() + perWord - 1) / perWord),
		sim.FloodsOutput:       sums(1),
		sim.WeightOutput:       sums(1),
		sim.ReachWeightOutput:  sums(max(len(site.Draws.Reaches), 1)),
	})
	return marks, nil
}

// shareYears returns those of each scenario, which are known with the buildings that are left out.
func (p planner) shareYears(calm stage[calmDays]) []stage[*solvedYears] {
	all, waters := slices.Repeat([]stage[*solvedYears]{known[*solvedYears](nil)}, len(p.study.Scenarios)), shared[*solvedYears]{}
	for i := 0; i < len(all) && p.study.Mode == sim.Full; i++ {
		_, _, inputs := floodKeys(&p.study.Scenarios[i])
		all[i] = waters.once(inputs, func() (*solvedYears, error) {
			days, err := calm()
			water := &solvedYears{name: p.study.Scenarios[i].Name}
			if i == 0 {
				water.baseline = days.leftOut.outOf(p.study.Scenarios[0])
			}
			return water, err
		})
	}
	return all
}
