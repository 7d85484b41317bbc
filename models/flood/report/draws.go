package report

import (
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// describeDraws tells what a year draws beside its leading peak.
func describeDraws(s *study.Study) (facts []Fact) {
	site := &s.Scenarios[0].Site
	for i, companion := range site.Draws.Companions {
		origin, fit, unit := s.Origins[1+i], companion.Gauge.Fitted(), s.Height
		if origin == study.Rain {
			unit = study.Unit{Name: "mm", SI: 0.001}
		}
		facts = append(facts, Fact{"With it, the " + string(origin), fmt.Sprintf("GEV (location %.6g, scale %.6g, shape %.4f), with a correlation of %.3g. Its 100-year peak is %s %s.",
			fit.Location, fit.Scale, fit.Shape, companion.Weights[0], peak(fit.Flow(100)*companion.Gauge.Unit/unit.SI), unit.Name)})
	}
	var spreads []string
	for _, drawn := range []struct {
		format       string
		spread       sim.Spread
		times, start float64
	}{
		{"Manning's n from %.3g to %.3g", site.Draws.Roughness, 1, 0},
		{"hydrographs %.3g to %.3g times as long as is written", site.Draws.Length, 1, 1},
		{"the surge %.3g to %.3g hours later", site.Draws.Shift, 1.0 / 3600, 0},
		{"infiltration of %.3g to %.3g mm an hour", site.Draws.Infiltration, 3.6e6, 0},
	} {
		if drawn.spread.Wide() {
			spreads = append(spreads, fmt.Sprintf(drawn.format, drawn.start+float64(drawn.times*drawn.spread.Min), drawn.start+float64(drawn.times*drawn.spread.Max)))
		}
	}
	if len(spreads) > 0 {
		facts = append(facts, Fact{"Each year draws", strings.Join(spreads, "; ") + "."})
	}
	for i, name := range s.Reaches {
		breach := site.River.Breaches[i]
		facts = append(facts, Fact{"Reach", fmt.Sprintf("%s: its crest is at %.2f %[3]s, under which it fails with a chance of %s. Its breach goes down to %.2f %[3]s.",
			name, breach.Crest/s.Height.SI, s.Height.Name, percent(site.Draws.Reaches[i].Chance(breach.Crest)), breach.Bottom/s.Height.SI)})
	}
	return facts
}
