package flood

import (
	"context"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// outlineCatalogue is [NewOutline] for such a study. It solves a few storms, and lets their floods stand for all the others.
func outlineCatalogue(ctx context.Context, p planner, size int) (o Outline, err error) {
	s, baseline := p.study, p.study.Scenarios[0]
	o = Outline{Floods: floodsBeforeYears(s), YearsJobs: uint64(len(s.Scenarios)), Years: OutlinedJob{Times: 1}}
	var tried [][]stormFlood
	if baseline.Maps == nil {
		if tried, err = o.tryStorms(ctx, p, size); err != nil {
			return o, err
		}
	}
	c := baseline.Catalogue
	storms := make([]floodedStorm, 0, stormsPerJob)
	for i, storm := range spreadOver(c.Storms, stormsPerJob) {
		one := floodedStorm{Storm: &storm, years: yearsOfStorm(c, &storm, s), floods: []stormFlood{{}}}
		if storm.Grid != nil {
			one.floods[0].Wet = storm.Grid.Buildings
		} else {
			one.floods[0].Wet = tried[i%len(tried)][0].Wet
		}
		one.shareOutYears(0)
		storms = append(storms, one)
	}
	jobs, err := occurrencesJobs(s, &baseline, p.dir, storms)
	if err == nil {
		o.Years.Job, o.Years.MemoryBytes = jobs[0], jobs[0].File.Contract.MemoryBytes
		o.YearShards = 1 + (uint64(c.Rate()*float64(s.Years))+trialPricings*uint64(len(c.Storms)))/sim.OccurrencesPerShard
	}
	return o, err
}

// spreadOver returns at most so many of some items, evenly spaced.
func spreadOver[T any](items []T, most int) (some []T) {
	count := min(most, len(items))
	for i := range count {
		some = append(some, items[(2*i+1)*len(items)/(2*count)])
	}
	return some
}

// tryStorms gives the outline its Flood, and returns the floods of a few storms.
func (o *Outline) tryStorms(ctx context.Context, p planner, size int) (tried [][]stormFlood, err error) {
	s, baseline := p.study, &p.study.Scenarios[0]
	river, all := &baseline.Site.River, baseline.Catalogue.Solved()
	layout := subgrid.New(river, size)
	site := layout.Site(baseline.Site)
	site.River.Settings.Tuning = subgrid.Untuned(size).Tuning
	jobs, err := p.solveStorms(ctx, "storms", holding(site), seriesOf(baseline, spreadOver(all, outlinedRungs)))
	if err != nil {
		return nil, err
	}
	for shard := range jobs[0].water.files {
		tried = append(tried, jobs[0].stormFloods(shard, site.Plots))
	}
	write := func(label string, storms sim.Storms) (*Job, error) {
		file, inputs := stormsJob(&site, storms)
		return writeJob(s, p.dir, label, file, inputs)
	}
	if o.Flood.Times = 1; size > s.Subgrid {
		o.Flood.Times = timesAsLong(river, layout, s.Subgrid, mappedStorms(jobs[0], layout))
		idle := calmDay(river, all[:1])
		clear(idle.Flows)
		idle.Seconds, idle.MostSeconds = 1, 1
		if o.Idle, err = write("idle", sim.Storms{idle}); err != nil {
			return nil, err
		}
	}
	if o.Flood.Job, err = write("flood", seriesOf(baseline, spreadOver(all, stormsPerJob))); err == nil {
		own := subgrid.Bytes(river, s.Subgrid)
		o.Flood.MemoryBytes = withMore(o.Flood.File.Contract.MemoryBytes, own-min(subgrid.Bytes(river, size), own))
	}
	return tried, err
}

// mappedStorms returns a job's floods with only each cell's depth.
func mappedStorms(job *Job, layout *subgrid.Layout) (floods []solvedFlood) {
	for shard := range job.water.files {
		depths, coded := make([]float64, len(layout.Coarse.Bed)), sim.Map(nil)
		for cell, level := range job.keptStorm(shard)[0].AtEnd.Levels {
			depths[cell] = max(level-layout.Coarse.Bed[cell], 0)
		}
		for _, depth := range depths {
			coded = coded.Append(depth)
		}
		floods = append(floods, solvedFlood{wet: coded})
	}
	return floods
}

// stormsToSolve counts those of all scenarios, but for the ones that they share.
func stormsToSolve(s *study.Study) (count uint64) {
	counted := map[jobKey]bool{}
	for _, scenario := range s.Scenarios {
		bare, terrain := withoutTerrain(scenario)
		storms := seriesOf(bare, bare.Catalogue.Solved())
		if key := (jobKey{terrain, contract.HashOf(append(sim.Encode(&bare.Site), sim.Encode(&storms)...))}); !counted[key] {
			count, counted[key] = count+uint64(len(storms)), true
		}
	}
	return count
}
