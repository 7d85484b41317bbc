package flood

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A simulation is the jobs of a scenario's years.
type simulation struct {
	// Years has the last of the years. Begun has any before those: the earlier rounds of a precision in full mode.
	Begun []*Job
	Years *Job
	// superseded is the jobs that fell short of a precision, or whose marks were too low. deeper has the references that those asked for.
	superseded []*Job
	deeper     []sim.Map
}

func (s simulation) allYears() yearsJobs { return append(slices.Clone(s.Begun), s.Years) }

// startYears writes each scenario's years job, unless a precision has left one, and perhaps runs it.
func (p planner) startYears(ctx context.Context, group *errgroup.Group, bases []stage[basis], precise stage[preciseYears], run bool) (years []stage[simulation]) {
	for i := range bases {
		years = append(years, start(group, func() (simulation, error) {
			b, unprepared := bases[i]()
			reached, err := precise()
			if err = cmp.Or(unprepared, err); err != nil {
				return simulation{}, err
			}
			p, own := p.with(reached.study), reached.scenarios[i]
			if own.Years == nil && !run {
				own.Years, err = yearsJob(p.study, b, p.dir, yearsSuffix, own)
			} else if own.Years == nil {
				own, err = p.runYears(ctx, b, yearsSuffix, own)
			}
			if err != nil || !run {
				return own, err
			}
			return p.coverDepths(ctx, b, own)
		}))
	}
	return years
}

// goOn returns a simulation with a last job that has run, and that brings those which are Begun up to the study's years.
func (p planner) goOn(ctx context.Context, b basis, suffix string, from simulation) (_ simulation, err error) {
	if from.Years, err = p.pricingJob(ctx, b, suffix, from); err == nil {
		err = p.run(ctx, from.Years)
	}
	return from, err
}

// runYears is goOn, and checks any floods that the years solved.
func (p planner) runYears(ctx context.Context, b basis, suffix string, from simulation) (simulation, error) {
	done, err := p.goOn(ctx, b, suffix, from)
	if err != nil || p.study.Mode != sim.Full {
		return done, err
	}
	return done, checkYears(p.study, b.scenario, done.allYears(), 1)
}
