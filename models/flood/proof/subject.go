package proof

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// figures has what writes each of some results, by its part of an export.
type figures = map[string]func(io.Writer) error

// A subject is what an export is of: a study, or a region with the study of its whole.
type subject struct {
	*study.Study
	region *study.Region
}

func loadSubject(name string, locate func(name string) string, years int64) (s subject, err error) {
	if !study.IsRegion(locate(name)) {
		s.Study, err = study.LoadFrom(name, locate, study.WithYears(years))
	} else if s.region, err = study.LoadRegion(name, locate, years); err == nil {
		s.Study, err = s.region.Check(func(study.Town, *study.Study) error { return nil })
	}
	return s, err
}

// run returns the subject's results. On the way, it lends each town's figures to use.
func (s subject) run(ctx context.Context, dir string, runner flood.Runner, use func(figures) error) (*flood.Results, error) {
	if s.region == nil {
		return flood.Run(ctx, s.Study, dir, runner)
	}
	return flood.RegionRun{Region: s.region, Whole: s.Study, Dir: dir, Runner: runner, Keep: func(town study.Town, results *flood.Results) error {
		return errors.Join(use(report.TownFiles(town, results)), os.RemoveAll(report.TownDir(dir, town)))
	}}.Run(ctx)
}
