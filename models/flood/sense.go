package flood

import (
	"cmp"
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Flood is the water balance of one solved flood. Volumes are in cubic metres.
type Flood struct {
	Size    float64 `json:"size"` // its peak, in the study's unit
	Hours   float64 `json:"hours"`
	Entered float64 `json:"entered"`
	Exited  float64 `json:"exited"`
	Stored  float64 `json:"stored"`
	// BalanceError is the share of what entered that is neither.
	BalanceError float64 `json:"balance_error"`
	// Filling is the share of a steady flood's inflow that was still going into storage at the end. For any
	// other flood, it is the share by which its highest water was still growing in an hour. Settled is under 1%.
	Filling float64 `json:"filling"`
	Settled bool    `json:"settled"`
}

// balances returns those of some jobs' floods.
func balances(s *study.Study, jobs ...*Job) (floods []Flood) {
	for _, job := range jobs {
		table := job.Result.Outputs[sim.BalanceOutput]
		for row := range table.Rows() {
			size, b := sim.ReadBalance(table.Floats(row))
			floods = append(floods, Flood{size / cmp.Or(s.Flow.SI, 1), b.Seconds / 3600, b.Entered, b.Exited, b.Stored, b.Lost(), b.Filling, b.Settled()})
		}
	}
	return floods
}

const (
	// The years that do damage are mostly among the wettest fifth. Their floods may be filling
	// by mostFilling on average: at Muncie, 0.6% leaves the loss 2% low, and 3.5% leaves it 14% low.
	wettestYears, mostFilling = 0.2, 0.02
	// mostBalanceError would move a river's level by a few millimetres. Rounding usually loses a thousandth of that.
	mostBalanceError = 1e-3
)

// checkFloods refuses floods that have lost water, or that were read while the river was still rising.
// A rare flood may be doing so, as when it has just topped a levee; the results show those.
func checkFloods(s *study.Study, jobs []*Job) error {
	floods, gauge := balances(s, jobs...), &s.Ladder.Gauge
	fitted, common, filling, worst, worstPart := gauge.Fitted(), wettestYears, 0.0, 0, 0.0
	for i, flood := range floods {
		if math.Abs(flood.BalanceError) > mostBalanceError {
			return fmt.Errorf("the flood of %.6g %s has lost %.2g%% of its water to rounding, in too many short steps; use larger cells, or a higher hydraulics.alpha",
				flood.Size, s.Flow.Name, 100*flood.BalanceError)
		}
		// The years between two floods count half toward each.
		rare := min(fitted.Exceedance(flood.Size*s.Flow.SI/gauge.Unit), common)
		part := (math.Abs(flood.Filling) + math.Abs(floods[max(i-1, 0)].Filling)) * (common - rare) / (2 * wettestYears)
		if filling += part; part > worstPart {
			worst, worstPart = i, part
		}
		common = rare
	}
	if filling <= mostFilling {
		return nil
	}
	flood := floods[worst]
	sign, remedy := fmt.Sprintf("only %.0f%% of the inflow is leaving", max(100-float64(100*flood.Filling), 0)),
		"raise hydraulics.duration_hours, or leave it out so that each flood runs until it has settled"
	if river := &s.Scenarios[0].Site.River; !river.Steady {
		sign, remedy = "the peak has not passed", "go on with hydraulics.series until the water has fallen, or raise hydraulics.duration_hours"
	} else if river.MostSeconds > river.Seconds {
		remedy = "widen the [[outflow]] or look for a dam, or for a very long reach set a longer hydraulics.duration_hours"
	}
	fullest := sim.FullestCell(floodsOf(jobs)[worst].tiles, s.Frame.Columns, s.Frame.Rows)
	return fmt.Errorf("the floods have not settled, so the losses would be too low: after %.3g hours of the flood of %.5g %s, %s, and the water stands deepest near %s; %s",
		flood.Hours, flood.Size, s.Flow.Name, sign, s.Place(fullest), remedy)
}
