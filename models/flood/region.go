package flood

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// TownsFolder is in a region's results folder, and has one for each town.
const TownsFolder = "towns"

// RegionRun computes a region. Each town is a study of its own, and only its years are then joined: see [joinedYears].
// One town's terrain is in memory at a time.
type RegionRun struct {
	Region *study.Region
	// Whole is what the region's Check returned.
	Whole  *study.Study
	Dir    string
	Runner Runner
	// Keep is lent each town's results, one at a time. It has the only chance to write their maps.
	Keep func(study.Town, *Results) error
}

// Run returns the results of the whole region.
func (r RegionRun) Run(ctx context.Context) (*Results, error) {
	towns := make([]*Town, len(r.Region.Towns))
	visit := func(town int, runner Runner) (err error) {
		towns[town], err = r.runTown(ctx, r.Region.Towns[town], runner)
		return err
	}
	if pool, ok := r.Runner.(*Pool); ok {
		if err := pool.visitByTurns(ctx, len(towns), visit); err != nil {
			return nil, err
		}
	} else {
		for town := range towns {
			if err := visit(town, r.Runner); err != nil {
				return nil, err
			}
		}
	}
	return summariseRegion(r.Whole, r.Region.Dependence, towns), nil
}

func (r RegionRun) runTown(ctx context.Context, town study.Town, runner Runner) (*Town, error) {
	runtime.GC() // so that this terrain takes the last one's memory
	s, err := r.Region.Load(town)
	if err != nil {
		return nil, err
	}
	results, err := Run(ctx, s, filepath.Join(r.Dir, TownsFolder, town.Name), inTown{town.Name, runner})
	if err == nil {
		err = r.Keep(town, results)
	}
	if err != nil {
		return nil, fmt.Errorf("town %s: %w", town.Name, err)
	}
	return newTown(town.Name, results, r.Whole)
}

// inTown is a Runner that gives a town's jobs the labels which they have among the region's.
type inTown struct {
	name   string
	runner Runner
}

// labelInRegion cannot give two jobs one label, since no town's name has a dot.
func labelInRegion(town, label string) string { return town + "." + label }

func (t inTown) Run(ctx context.Context, job *Job) error {
	renamed := *job
	renamed.Label = labelInRegion(t.name, job.Label)
	err := t.runner.Run(ctx, &renamed)
	job.Result, job.keptFloods = renamed.Result, renamed.keptFloods
	return err
}
