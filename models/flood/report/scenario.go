package report

import (
	"io"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// WriteScenarioPage writes a report that tells of one scenario alone, to go with that
// scenario's job: whoever is shown the job must not learn of the others.
func WriteScenarioPage(w io.Writer, results *flood.Results, index int) error {
	alone, s, scenario := *results, *results.Study, results.Scenarios[index]
	scenario.Difference, scenario.Appraisal, scenario.Harm, scenario.Jobs = nil, nil, nil, slices.Clone(scenario.Jobs)
	alone.Precision = nil // which names the other scenarios
	// Floods that scenarios share bear the name of the first.
	ownLabel := func(label string) string {
		if dash := strings.LastIndexByte(label, '-'); dash >= 0 {
			return scenario.Name + label[dash:]
		}
		return label
	}
	for i := range scenario.Jobs {
		job := &scenario.Jobs[i]
		job.Label, job.DepthsFrom = ownLabel(job.Label), slices.Clone(job.DepthsFrom)
		for j, label := range job.DepthsFrom {
			job.DepthsFrom[j] = ownLabel(label)
		}
	}
	s.Scenarios, alone.Study, alone.Scenarios = []study.Scenario{s.Scenarios[index]}, &s, []flood.Scenario{scenario}
	s.Scenarios[0].Cost = nil // which is no part of the job
	return writePage(w, &alone, baselineBed(results))
}
