package flood

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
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
	// other flood, it is the share by which its highest water was still growing in an hour.
	Filling float64 `json:"filling"`
	// Rising is how fast the water was still rising where it did so most, in metres an hour. Settled is under 1% and 5 mm.
	Rising float64 `json:"rising_m_h"`
	// Opening is the metres that a breach had yet to deepen, under water that it still held back.
	Opening float64 `json:"opening_m,omitempty"`
	Settled bool    `json:"settled"`
}

// balances returns those of some jobs' floods.
func balances(s *study.Study, jobs ...*Job) (floods []Flood) {
	for _, b := range readBalances(jobs...) {
		floods = append(floods, Flood{b.size / cmp.Or(s.Flow.SI, 1), b.Seconds / 3600, b.Entered, b.Exited, b.Stored, b.Lost(), b.Filling, b.Rising, b.Opening, b.Settled()})
	}
	return floods
}

// A sizedBalance is a row of sim.BalanceOutput.
type sizedBalance struct {
	size float64
	hydro.Balance
}

func readBalances(jobs ...*Job) (floods []sizedBalance) {
	for _, job := range jobs {
		table := job.output(sim.BalanceOutput)
		for row := range table.Rows() {
			size, balance := sim.ReadBalance(table.Floats(row))
			floods = append(floods, sizedBalance{size, balance})
		}
	}
	return floods
}

const leakRemedy = "to rounding, in too many short steps; use larger cells, or a higher hydraulics.alpha"

// checkLadder refuses floods that have lost water, or that were read while the water was still rising.
// A rare flood may be doing so, as when it has just topped a levee; the results show those.
func checkLadder(s *study.Study, scenario *study.Scenario, jobs []*Job) error {
	floods, common, unrest, worst, worstPart := sortedBalances(jobs), sim.WettestYears, 0.0, 0, 0.0
	chanceOf := chances(s, scenario)
	for i, flood := range floods {
		if math.Abs(flood.Lost()) > sim.MostLost {
			return fmt.Errorf("%s: the flood of %.6g %s has lost %.2g%% of its water %s", scenario.Name, flood.size/s.Flow.SI, s.Flow.Name, 100*flood.Lost(), leakRemedy)
		}
		// The years between two floods count half toward the filling of each. But one pond
		// may rise fast in a narrow range of sizes, so they count as rising only as far as both are.
		rare, last := min(chanceOf(flood.size), common), floods[max(i-1, 0)]
		between := hydro.Balance{Filling: (math.Abs(flood.Filling) + math.Abs(last.Filling)) / 2, Rising: min(flood.Rising, last.Rising)}
		part := sim.Excess(between) * (common - rare) / sim.WettestYears
		if unrest += part; part > worstPart {
			worst, worstPart = i, part
		}
		common = rare
	}
	if unrest <= 1 {
		return nil
	}
	return unsettled(s, scenario, anyFloods, floods[worst], deepestIn(s, floodsOf(jobs)[worst]))
}

// checkLaterLosses refuses fast mode's floods if they would do much more damage by going on.
func checkLaterLosses(s *study.Study, scenario *study.Scenario, jobs []*Job) error {
	floods, average, worst, worstPart := floodsOf(jobs), sim.Losses{}, 0, 0.0
	chanceOf := chances(s, scenario)
	shares := sharesOfYears(floods, func(flood solved) float64 { return chanceOf(flood.flow()) })
	for i, share := range shares {
		loss := sim.Losses{AtEnd: roughLoss(floods[i].depths[1:], &scenario.Portfolio), Later: roughLoss(floods[i].later, &scenario.Portfolio)}
		average.Add(loss, share)
		if part := share * (loss.Later - loss.AtEnd); part > worstPart {
			worst, worstPart = i, part
		}
	}
	if missed, tooMuch := average.Missed(0); tooMuch && !laterLossIsNegligible(floods, shares, &scenario.Portfolio) {
		return unsettled(s, scenario, costlyFloods(missed), sortedBalances(jobs)[worst], deepestIn(s, floods[worst]))
	}
	return nil
}

func sortedBalances(jobs []*Job) []sizedBalance {
	floods := readBalances(jobs...)
	slices.SortStableFunc(floods, func(a, b sizedBalance) int { return cmp.Compare(a.size, b.size) })
	return floods
}

// chances returns the function that gives the chance of a scenario's year passing a size, with its mean factor.
func chances(s *study.Study, scenario *study.Scenario) func(size float64) float64 {
	fitted, unit := s.Ladder.Gauge.Fitted(), s.Ladder.Gauge.Unit*meanFactor(scenario)
	return func(size float64) float64 { return fitted.Exceedance(size / unit) }
}

func meanFactor(scenario *study.Scenario) float64 {
	factor := scenario.Peaks.Factor
	return (factor.Min + factor.Mode + factor.Max) / 3
}

func deepestIn(s *study.Study, flood solved) string {
	return "stands deepest near " + s.Place(sim.FullestCell(flood.tiles, s.Frame.Columns, s.Frame.Rows))
}

const (
	tooLow         = " have not settled, so the losses would be too low"
	anyFloods      = "floods" + tooLow
	breachedFloods = "floods in which a reach fails" + tooLow
)

func costlyFloods(missed float64) string {
	return fmt.Sprintf("floods that do the damage%s, by %.0f%% or more", tooLow, math.Floor(100*missed))
}

// checkYears does the same for the floods that years jobs have solved, which have all that a year draws.
// They may be so many times further from having settled than a whole study's.
func checkYears(s *study.Study, scenario *study.Scenario, jobs yearsJobs, leeway float64) error {
	unrest, which := sim.ReadUnrest(jobs.sums(sim.UnrestOutput)), anyFloods
	late := sim.ReadLateLosses(jobs.sums(sim.LateOutput))
	missed, tooMuch := late.Missed(leeway * math.Sqrt(late.Scatter))
	switch {
	case unrest.Leaky > 0:
		return fmt.Errorf("%s: %.0f of the years' floods have lost over %v%% of their water %s", scenario.Name, unrest.Leaky, 100*sim.MostLost, leakRemedy)
	case slices.ContainsFunc(unrest.Breached, func(reach sim.WeightedSum) bool { return reach.Mean() > leeway }):
		which = breachedFloods
	case unrest.Wettest.Mean() > leeway:
	case tooMuch:
		which = costlyFloods(missed)
	default:
		return nil
	}
	worst := slices.MaxFunc(readBalances(jobs...), func(a, b sizedBalance) int { return cmp.Compare(a.Unrest(), b.Unrest()) })
	return unsettled(s, scenario, which, worst, "")
}

// unsettled tells of the flood that was furthest from having settled. The scenario's site is on the solver's cells.
func unsettled(s *study.Study, scenario *study.Scenario, which string, flood sizedBalance, deepest string) error {
	river := &scenario.Site.River
	sign, remedy := fmt.Sprintf("%.1f%% of the inflow is leaving", max(100-float64(100*flood.Filling), 0)), steadyRemedy(river, flood.Seconds/3600)
	if !river.Steady {
		sign, remedy = "the peak has not passed", "go on with hydraulics.series until the water has fallen, or raise hydraulics.duration_hours"
	}
	column, row := flood.RisingAt%river.Terrain.Columns*s.Subgrid, flood.RisingAt/river.Terrain.Columns*s.Subgrid
	where := fmt.Sprintf("is rising by %.2f cm an hour near %s", 100*flood.Rising, s.Place(row*s.Frame.Columns+column))
	if deepest != "" {
		where = deepest + " and " + where
	}
	if flood.Opening > flood.Rising {
		sign, where = "a breach is still opening", fmt.Sprintf("has yet to cut %.2f m deeper", flood.Opening)
		remedy += ", or lower breach_hours"
	}
	return fmt.Errorf("%s: the %s: after %.3g hours of the flood of %.5g %s, %s, and the water %s; %s",
		scenario.Name, which, flood.Seconds/3600, flood.size/s.Flow.SI, s.Flow.Name, sign, where, remedy)
}

// steadyRemedy says what can give a steady flood more than the hours that it had.
func steadyRemedy(river *hydro.River, hours float64) string {
	const hydrograph = "give the inflow a hydrograph, so that a flood lasts only as long as a real one"
	switch {
	case hours >= study.MaxHours:
		return "widen the [[outflow]] or look for a dam, or for a wide polder " + hydrograph
	case river.MostSeconds > river.Seconds:
		return "widen the [[outflow]] or look for a dam, or for a very long reach or a wide polder set a longer hydraulics.duration_hours"
	case hours < hydro.SettlingHours:
		return "raise hydraulics.duration_hours, or leave it out so that each flood runs until it has settled"
	}
	return "raise hydraulics.duration_hours, or " + hydrograph
}
