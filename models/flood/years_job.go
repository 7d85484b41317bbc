package flood

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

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

// yearsJob writes a job that simulates the scenario's years, but for any that it has Begun, from the outputs of its earlier jobs.
// In full mode it both solves and prices them, and keeps no flood. A study itself takes [planner.pricingJob].
func yearsJob(s *study.Study, scenario *study.Scenario, dir, suffix string, earlier *ScenarioJobs) (*Job, error) {
	first := yearsJobs(earlier.Begun).years()
	file, inputs := yearsFile(s, s.Mode, first), map[string][]byte{}
	if addPricing(s, scenario, first, &file, inputs); s.Mode == sim.Fast {
		interpolateYears(s, scenario, earlier, &file, inputs)
	} else if _, err := addSolving(s, scenario, earlier.references(), first, &file, inputs); err != nil {
		return nil, err
	}
	return writeYears(s, scenario, dir, suffix, earlier, file, inputs)
}

// pricingJob is yearsJob, but in full mode it first runs a job that solves the years' floods. The job that it writes prices those.
func (p planner) pricingJob(ctx context.Context, scenario *study.Scenario, suffix string, earlier *ScenarioJobs) (*Job, error) {
	s, first := p.study, yearsJobs(earlier.Begun).years()
	if err := checkTableRows(s); err != nil {
		return nil, err
	}
	if s.Mode != sim.Full {
		return yearsJob(s, scenario, p.dir, suffix, earlier)
	}
	floods := p.floodsJob(ctx, scenario, suffix, first, earlier)
	if floods.err == nil && scenario.Name == study.Baseline {
		floods.job.firstYears.Store(newFirstYears(s, scenario, earlier.Begun))
	}
	if err := floods.run(ctx, p); err != nil {
		return nil, err
	}
	file, inputs := yearsFile(s, sim.Price, first), map[string][]byte{}
	file.Args, file.floods = append(file.Args, strconv.Itoa(len(scenario.Site.Draws.Reaches)), strconv.FormatUint(first, 10)), floods.job
	files := filesPerShard(&scenario.Portfolio, file.Shards, s.YearsPerShard)
	file.Args[1] = strconv.FormatUint(files*s.YearsPerShard, 10)
	file.Args, file.Shards = append(file.Args, strconv.FormatUint(files, 10)), file.Shards/files
	addPricing(s, scenario, first, &file, inputs)
	return writeYears(s, scenario, p.dir, suffix, earlier, file, inputs)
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

func writeYears(s *study.Study, scenario *study.Scenario, dir, suffix string, earlier *ScenarioJobs, file jobFile, inputs map[string][]byte) (*Job, error) {
	job, err := writeJob(s, dir, scenario.Name+suffix, file, inputs)
	if err == nil {
		job.ofBaseline, job.follows = scenario.Name == study.Baseline, earlier.Begun
	}
	return job, err
}

// sharedYears has the jobs that solve full mode's years, for all the scenarios with the same water. The first of those gives them their labels.
type sharedYears struct {
	name string
	jobs sync.Map // of *sharedJob, by label
	// held, if it is not nil, runs the job of an earlier scenario whose years have the same floods while their levees hold.
	held func(ctx context.Context, p planner, first uint64) (*Job, error)
}

// shareHeldFloods lets a scenario that differs from an earlier one only in its fragility solve just the floods in which a reach fails.
//
// Its contracts then name all the files of the other's jobs. So it is for the rounds of a precision, whose jobs never grow.
// Otherwise a longer study could not go on from a shorter one's.
func (p planner) shareHeldFloods(plan *Plan, prepare []func() error) {
	lenders := map[contract.Hash]int{}
	for i := 0; i < len(plan.Scenarios) && p.study.Mode == sim.Full; i++ {
		_, held, _ := floodKeys(&p.study.Scenarios[i])
		lender, found := lenders[held]
		if !found {
			lenders[held] = i
		}
		theirs := &plan.Scenarios[lender]
		if !found || theirs.shared == plan.Scenarios[i].shared {
			continue
		}
		plan.Scenarios[i].shared.held = func(ctx context.Context, round planner, first uint64) (*Job, error) {
			if err := prepare[lender](); err != nil {
				return nil, err
			}
			floods := round.floodsJob(ctx, &p.study.Scenarios[lender], yearsSuffix, first, &ScenarioJobs{Maps: theirs.Maps, Worst: theirs.Worst, shared: theirs.shared})
			return floods.job, floods.run(ctx, round)
		}
	}
}

type sharedJob struct {
	written, ran sync.Once
	job          *Job
	err, failure error // of writing it, and of running it
}

func (s *sharedJob) run(ctx context.Context, p planner) error {
	if s.err != nil {
		return s.err
	}
	s.ran.Do(func() { s.failure = p.run(ctx, s.job) })
	return s.failure
}

// floodsJob writes the job that solves a scenario's years from the first on, for the years job with a suffix.
func (p planner) floodsJob(ctx context.Context, scenario *study.Scenario, suffix string, first uint64, earlier *ScenarioJobs) *sharedJob {
	s, label := p.study, earlier.shared.name+suffix+"_floods"
	if strings.HasPrefix(suffix, yearsSuffix) {
		if label = earlier.shared.name + "-floods"; s.Precision != 0 {
			label += fmt.Sprint(first, "_", s.Years)
		}
	}
	entry, _ := earlier.shared.jobs.LoadOrStore(label, new(sharedJob))
	shared := entry.(*sharedJob)
	shared.written.Do(func() {
		file, inputs := yearsFile(s, sim.Solve, first), map[string][]byte{}
		file.Outputs[sim.WaterOutput], file.onlyForJobs = solvedWaterOutput(&scenario.Site, s.YearsPerShard), true
		if held := earlier.shared.held; held != nil && strings.HasPrefix(suffix, yearsSuffix) {
			if file.floods, shared.err = held(ctx, p, first); shared.err != nil {
				return
			}
		}
		var marks spacedMarks
		if marks, shared.err = addSolving(s, scenario, earlier.references(), first, &file, inputs); shared.err != nil {
			return
		}
		if file.floods != nil {
			file.Args = append(file.Args, sim.OnlyFailures)
		}
		if shared.job, shared.err = writeJob(s, p.dir, label, file, inputs); shared.err == nil {
			shared.job.marks, shared.job.firstYears = marks, new(atomic.Pointer[firstYears])
		}
	})
	return shared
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
	addBuildings(s, scenario, file, inputs)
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
func interpolateYears(s *study.Study, scenario *study.Scenario, earlier *ScenarioJobs, file *jobFile, inputs map[string][]byte) {
	floods := floodsAt(earlier.Flows, scenario.Site.Plots)
	if scenario.Maps != nil {
		floods = mappedFloods(scenario.Maps)
	}
	inputs[sim.PeaksInput], inputs[sim.DepthsInput], file.Outputs[sim.BandYearsOutput] = sim.Encode(&scenario.Peaks), depthsInput(floods), sums(len(floods)+1)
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
