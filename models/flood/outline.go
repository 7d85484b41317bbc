package flood

import (
	"context"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// outlinedRungs is enough floods to give a years job its usual share of wet buildings.
const outlinedRungs = 6

// Outline is enough of a study to forecast its cost: two jobs whose shards take as long as the real ones, and how many there will be.
type Outline struct {
	// Flood solves one in each shard. Floods is how many come before the years, over all scenarios. A study of maps has none.
	Flood  *Job
	Floods uint64
	// Years is the baseline's, but for its answers. Each scenario has a job of as many shards.
	Years *Job
}

// NewOutline solves a few of the baseline's floods, and keeps their jobs under dir.
func NewOutline(ctx context.Context, s *study.Study, dir string, runner Runner) (o Outline, err error) {
	s, err = planner{s, dir, runner}.layCells(ctx, &Plan{Scenarios: make([]ScenarioJobs, len(s.Scenarios))})
	if err != nil {
		return o, err
	}
	brief, baseline := *s, &s.Scenarios[0]
	brief.Ladder.Rungs, brief.Ladder.Under = min(s.Ladder.Rungs, outlinedRungs), 0
	p, earlier := planner{&brief, dir, runner}, ScenarioJobs{}
	if baseline.Maps == nil {
		o.Floods = floodsBeforeYears(s)
		file, inputs := flowsJob(&baseline.Site, brief.Ladder)
		file.Args = append(file.Args, "0")
		if o.Flood, err = writeJob(&brief, dir, baseline.Name+"-flows", file, inputs); err != nil {
			return o, err
		}
		if s.Mode == sim.Fast {
			earlier.Flows, err = []*Job{o.Flood}, p.run(ctx, o.Flood)
		} else {
			earlier.Maps, err = p.solveLikeliest(ctx, baseline) // which give its marks
		}
		if err != nil {
			return o, err
		}
	}
	o.Years, err = yearsJob(&brief, baseline, dir, "-years", &earlier)
	return o, err
}

func floodsBeforeYears(s *study.Study) uint64 {
	floods, counted := 0, map[contract.Hash]bool{}
	if canSplit(&s.Scenarios[0].Site.River) {
		floods = splitFloods * splitCost
	}
	for i := range s.Scenarios {
		flows, likeliest, worst := floodKeys(&s.Scenarios[i])
		counts := map[contract.Hash]int{likeliest: len(sim.LikeliestPeriods(s.Mode))}
		if counts[worst] = len(sim.References(s.Mode, &s.Scenarios[i].Site.Draws)) - counts[likeliest]; s.Mode == sim.Fast {
			counts[flows] = s.Ladder.Rungs + s.ExtraSizes
		}
		for inputs, count := range counts {
			if !counted[inputs] {
				floods, counted[inputs] = floods+count, true
			}
		}
	}
	return uint64(floods)
}
