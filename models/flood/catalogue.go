package flood

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A catalogue's storms are solved once each, by jobs that know neither their rates nor any building. The study reads the depths at the
// buildings from their files, or from the storms' grids, and its years jobs price each time that a storm comes.

// Every shard reads all of its job's inputs, so a large catalogue takes several jobs. A storm that is added solves only its own job's again.
// Each job costs the study about 15 MB, so later ones are larger.
const stormsPerJob, mostStormsPerJob, partBytes = 256, 2048, 16 << 20

// A floodedStorm is what one storm does in a scenario.
type floodedStorm struct {
	*study.Storm
	years  []int32
	floods []stormFlood
	job    *Job // whose shard solved it, if any
	shard  int
}

// A stormFlood is one in which the levees hold, or some fail. It takes a run of its storm's years.
type stormFlood struct {
	sim.RepeatedFlood
	later    sim.WetBuildings // had it gone on until it settled
	chance   float64
	failed   uint64
	strength int
	years    []int32
}

// planCatalogue is planScenarios for such a study.
func (p planner) planCatalogue(ctx context.Context, plan *Plan, runYears bool) error {
	if err := p.floodCatalogue(ctx, plan); err != nil {
		return err
	}
	if err := p.findInCalmWater(ctx, plan); err != nil {
		return err
	}
	for i := range p.study.Scenarios {
		if plan.LeftOut != nil {
			leaveOut(&p.study.Scenarios[i].Portfolio, plan.LeftOut.Rows)
		}
		if err := checkStorms(&p.study.Scenarios[i], plan.Scenarios[i].storms); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range p.study.Scenarios {
		group.Go(func() error { return p.priceStorms(ctx, &p.study.Scenarios[i], &plan.Scenarios[i], runYears) })
	}
	if runYears {
		group.Go(func() error { return p.checkWalls(ctx, plan, nil) })
	}
	return group.Wait()
}

// floodCatalogue gives each scenario its storms. Those with the same water share the jobs, and with the same catalogue all.
func (p planner) floodCatalogue(ctx context.Context, plan *Plan) error {
	type same struct {
		water     contract.Hash
		catalogue *study.Catalogue
	}
	solved, read := jobCache{}, map[same]func() []floodedStorm{}
	group, ctx := errgroup.WithContext(ctx)
	for i := range p.study.Scenarios {
		scenario, jobs := &p.study.Scenarios[i], &plan.Scenarios[i]
		storms := seriesOf(scenario, scenario.Catalogue.Solved())
		key := same{contract.HashOf(slices.Concat(sim.Encode(&scenario.Site), sim.Encode(&storms))), scenario.Catalogue}
		solve := solved.once(key.water, func() ([]*Job, error) { return p.solveStorms(ctx, scenario.Name+"-storms", &scenario.Site, storms) })
		if read[key] == nil {
			read[key] = sync.OnceValue(func() []floodedStorm { done, _ := solve(); return readStorms(p.study, scenario, done) })
		}
		flooded := read[key]
		group.Go(func() (err error) {
			if jobs.Flows, err = solve(); err == nil {
				jobs.storms = flooded()
			}
			return err
		})
	}
	return group.Wait()
}

func seriesOf(scenario *study.Scenario, storms []*study.Storm) (series sim.Storms) {
	for _, storm := range storms {
		series = append(series, scenario.Series(storm))
	}
	return series
}

// inParts cuts a list once a part has partBytes, or as many items as one may that starts at its place.
func inParts[S ~[]T, T any](items S, most func(first int) int, bytes func(*T) int) (parts []S) {
	first, size := 0, 0
	for i := range items {
		if size += bytes(&items[i]); size >= partBytes || i+1-first == most(first) || i+1 == len(items) {
			parts, first, size = append(parts, items[first:i+1]), i+1, 0
		}
	}
	return parts
}

func partLabel(label string, part int) string {
	if part == 0 {
		return label
	}
	return label + strconv.Itoa(part+1)
}

func stormsJob(site *sim.Site, storms sim.Storms) (jobFile, map[string][]byte) {
	site = new(site.In(&sim.Storm{Flows: make([]hydro.Series, len(site.River.Inflows))})) // so that no other storm is in its contract
	return jobFile{Args: []string{sim.SolveStorms}, Seed: "none", Shards: uint64(len(storms)), site: site, Outputs: map[string]output{
		sim.WaterOutput: waterOutput, sim.BalanceOutput: {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Concat},
	}}, map[string][]byte{sim.StormsInput: sim.Encode(&storms)}
}

func (p planner) solveStorms(ctx context.Context, label string, site *sim.Site, storms sim.Storms) ([]*Job, error) {
	var jobs []*Job
	most := func(first int) int { return min(max(first, stormsPerJob), mostStormsPerJob) }
	for i, part := range inParts(storms, most, func(s *sim.Storm) int { return len(sim.Encode(&sim.Storms{*s})) }) {
		file, inputs := stormsJob(site, part)
		job, err := writeJob(p.study, p.dir, partLabel(label, i), file, inputs)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	return jobs, p.runAll(ctx, jobs)
}

func (p planner) runAll(ctx context.Context, jobs []*Job) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, job := range jobs {
		group.Go(func() error { return p.run(ctx, job) })
	}
	return group.Wait()
}

// firstFloodIn reads any file that the job kept.
func (j *Job) firstFloodIn(file []byte) (sim.Kept, error) {
	if j.File.Contract.Args[0] != sim.SolveStorms {
		return sim.ReadKept(file)
	}
	floods, err := sim.ReadStormFloods(file)
	if err != nil {
		return sim.Kept{}, err
	}
	return floods[0].Kept, nil
}

// keptStorm returns the floods of a storms job's shard.
func (j *Job) keptStorm(shard int) sim.StormFloods {
	floods, _ := sim.ReadStormFloods(j.water.files[shard]) // CheckRows has passed it
	return floods
}

// stormFloods returns those, as some buildings meet them.
func (j *Job) stormFloods(shard int, plots []sim.Plot) (floods []stormFlood) {
	for _, kept := range j.keptStorm(shard) {
		flood := stormFlood{chance: kept.Chance, failed: kept.Failed, strength: kept.Strength}
		flood.Wet = sim.WetOf(kept.AtEnd.Depths(plots))
		if flood.later = flood.Wet; kept.Later != kept.AtEnd {
			flood.later = sim.WetOf(kept.Later.Depths(plots))
		}
		floods = append(floods, flood)
	}
	return floods
}

// readStorms takes the jobs that solved those with series.
func readStorms(s *study.Study, scenario *study.Scenario, jobs []*Job) []floodedStorm {
	c, shard := scenario.Catalogue, 0
	storms := make([]floodedStorm, len(c.Storms))
	for i := range storms {
		storm := &storms[i]
		if storm.Storm = &c.Storms[i]; storm.Grid != nil {
			storm.floods = []stormFlood{{RepeatedFlood: sim.RepeatedFlood{Wet: storm.Grid.Buildings}, later: storm.Grid.Buildings, chance: 1}}
		} else {
			storm.job, storm.shard, storm.floods = jobs[0], shard, jobs[0].stormFloods(shard, scenario.Site.Plots)
			if shard++; uint64(shard) == jobs[0].File.Contract.Shards {
				jobs, shard = jobs[1:], 0
			}
		}
		storm.years = yearsOfStorm(c, storm.Storm, s)
		storm.shareOutYears(drawsOf(s.Seed, storm.Storm).uniform(floodDraw))
	}
	return storms
}

// shareOutYears gives each flood as many of the storm's occurrences as its chance says, rounded by a draw.
// An occurrence has the same draws of damage in every scenario, whichever flood it gets.
func (s *floodedStorm) shareOutYears(rounding float64) {
	reached, counted, tried := 0.0, 0, 0
	for i := range s.floods {
		flood := &s.floods[i]
		if reached += max(flood.chance, 0); i == len(s.floods)-1 || !(reached < 1) {
			reached = 1
		}
		upTo := func(all int) int { return min(int(float64(reached*float64(all))+rounding), all) }
		flood.years = s.years[counted:upTo(len(s.years))]
		flood.Counted = sim.Pricings{First: s.Key + trialPricings + uint64(counted), Count: len(flood.years)}
		flood.Trials = sim.Pricings{First: s.Key + uint64(tried), Count: upTo(trialPricings) - tried}
		counted, tried = counted+flood.Counted.Count, tried+flood.Trials.Count
	}
}

// occurrencesJobs writes a scenario's years jobs.
func occurrencesJobs(s *study.Study, scenario *study.Scenario, dir string, storms []floodedStorm) (jobs []*Job, err error) {
	var all sim.Occurrences
	for i := range storms {
		for _, flood := range storms[i].floods {
			if flood.Counted.Count+flood.Trials.Count > 0 {
				all = append(all, flood.RepeatedFlood)
			}
		}
	}
	if err := s.Tables.CheckRows(uint64(all.Rows())); err != nil {
		return nil, err
	}
	for i, part := range inParts(all, func(int) int { return len(all) }, func(f *sim.RepeatedFlood) int { return contract.ValueBytes * len(f.Wet) }) {
		rows := uint64(part.Rows())
		file := jobFile{Args: []string{sim.PriceStorms}, Seed: s.Seed, Shards: (rows + sim.OccurrencesPerShard - 1) / sim.OccurrencesPerShard, tabled: rows, Outputs: map[string]output{
			sim.OccurrenceLossOutput: {Type: contract.I64, Length: 1, Reduce: contract.Concat},
			sim.BuildingLossOutput:   sums(len(s.Buildings)), sim.BuildingHitsOutput: sums(len(s.Buildings)),
		}}
		inputs := map[string][]byte{sim.OccurrencesInput: sim.Encode(&part)}
		addBuildings(s, scenario, &file, inputs)
		job, err := writeJob(s, dir, partLabel(scenario.Name+yearsSuffix, i), file, inputs)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", scenario.Name, err)
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func (p planner) priceStorms(ctx context.Context, scenario *study.Scenario, jobs *ScenarioJobs, run bool) error {
	all, err := occurrencesJobs(p.study, scenario, p.dir, jobs.storms)
	if err != nil {
		return err
	}
	if jobs.Begun, jobs.Years = all[:len(all)-1], all[len(all)-1]; !run {
		return nil
	}
	return p.runAll(ctx, all)
}
