package flood

import (
	"context"
	"fmt"
	"slices"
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

// tryYears returns the jobs of any trials that a scenario needs.
func (p planner) tryYears(ctx context.Context, b basis) (tried []*Job, refusal error) {
	isUnsettled := func(flood sizedBalance) bool { return !flood.Settled() }
	if p.study.Years < leastTriedYears || !slices.ContainsFunc(readBalances(slices.Concat(b.likeliest, b.worst)...), isUnsettled) {
		return nil, nil
	}
	brief := *p.study
	for _, years := range trialYears {
		brief.Years, brief.YearsPerShard = years, 1
		done, err := p.with(&brief).goOn(ctx, basis{scenario: b.scenario, water: b.water}, fmt.Sprint("-trial", years), simulation{Begun: tried}) // with no references, they count no depths
		if err != nil {
			return nil, err
		}
		tried = done.allYears()
		if refusal = checkYears(p.study, b.scenario, tried, trialLeeway); refusal == nil {
			break
		}
	}
	return tried, refusal
}
