package flood

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Only its years show whether a study in full mode has too many unsettled floods, and nobody should wait for all of them to
// learn that. So if any reference has not settled, the first few years are tried before the rest.

// trialYears are the lengths of the trials. A study stops only if it fails both, and by trialLeeway, since so few may be unlucky.
var trialYears = []uint64{32, 128}

const (
	trialLeeway = 2
	// leastTriedYears is the shortest study for which the trials save much.
	leastTriedYears = 500
)

// tryingYears makes the preparation of each scenario end with those trials.
func (p planner) tryingYears(ctx context.Context, plan *Plan, prepare []func() error) {
	if p.study.Mode != sim.Full || p.study.Years < leastTriedYears {
		return
	}
	for i, before := range prepare {
		prepare[i] = sync.OnceValue(func() error {
			if err := before(); err != nil {
				return err
			}
			return p.tryYears(ctx, &p.study.Scenarios[i], &plan.Scenarios[i])
		})
	}
}

func (p planner) tryYears(ctx context.Context, scenario *study.Scenario, jobs *ScenarioJobs) (refusal error) {
	if !slices.ContainsFunc(readBalances(slices.Concat(jobs.Maps, jobs.Worst)...), func(b sizedBalance) bool { return !b.Settled() }) {
		return nil
	}
	brief, tried := *p.study, ScenarioJobs{} // with no references, they count no depths
	for _, years := range trialYears {
		brief.Years, brief.YearsPerShard = years, 1
		job, err := yearsJob(&brief, scenario, p.dir, fmt.Sprint("-trial", years), &tried)
		if err == nil {
			err = p.run(ctx, job)
		}
		if err != nil {
			return err
		}
		tried.Begun, jobs.superseded = append(tried.Begun, job), append(jobs.superseded, job)
		if refusal = checkYears(p.study, scenario, tried.Begun, trialLeeway); refusal == nil {
			return nil
		}
	}
	return refusal
}
