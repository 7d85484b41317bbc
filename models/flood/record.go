package flood

import (
	"context"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Range holds the truth with a chance of 90%, given only the length of the gauge's record.
type Range struct {
	Low  float64 `json:"low"`
	High float64 `json:"high"`
}

// PeakLimits is a return period's peak, in the study's unit, and how well the record pins it down.
type PeakLimits struct {
	ReturnPeriod int     `json:"return_period"`
	Peak         float64 `json:"peak"`
	Range
	// ExpectedChance is that of a year passing the peak, averaged over what the truth might be.
	ExpectedChance float64 `json:"expected_chance"`
}

func peakLimits(table reduce.Table, unit float64) (limits []PeakLimits) {
	for i := range table.Rows() {
		row := table.Floats(i)
		limits = append(limits, PeakLimits{int(row[0]), row[1] / unit, Range{row[2] / unit, row[3] / unit}, row[4]})
	}
	return limits
}

// refits is a record job's answer to: what if the gauge had recorded other years of the same river?
//
// Another fit changes how often each flood comes, and not what it costs. So no year need be simulated again:
// the years whose peaks lie between two marks keep their losses, and get the chance that the refit gives that stretch.
type refits struct {
	marks   []float64   // the chance of passing each, falling
	chances [][]float64 // the same by each refit
}

func readRefits(table reduce.Table) refits {
	r := refits{marks: table.Floats(0)}
	for row := 1; row < table.Rows(); row++ {
		r.chances = append(r.chances, table.Floats(row))
	}
	return r
}

// stretch returns the chances that bound the years between a mark and the one before.
func stretch(chances []float64, mark int) (from, to float64) {
	if to = 1; mark > 0 {
		to = chances[mark-1]
	}
	if mark < len(chances) {
		from = chances[mark]
	}
	return from, to
}

func rangeOf(values []float64) *Range {
	low, high := chance.Range(values)
	return &Range{low, high}
}

// outerRange sorts a figure's values under the refits. Those are only a sample of the records that could have been, so each end lies further out by the margin of its rank.
func outerRange(values []float64) *Range {
	const beyond = chance.LimitChance
	slices.Sort(values)
	count := float64(len(values))
	rank := max(int(float64(beyond*count)-float64(z95*math.Sqrt(beyond*(1-beyond)*count))), 0)
	return &Range{values[rank], values[len(values)-1-rank]}
}

// widenedRange returns a figure's, from its values under the refits. Those rest on simulated years, which may be few.
// So each end moves out by the figure's own margin, or in proportion if it is the larger. None crosses zero, or passes every refit.
func widenedRange(refitted []float64, figure, standardError float64) *Range {
	r := outerRange(refitted)
	if standardError == 0 {
		return r
	}
	margin := float64(z95 * standardError)
	moved := func(end, outward float64) float64 {
		by := float64(margin * max(math.Abs(end)/max(math.Abs(figure), margin), 1))
		if end*outward <= 0 {
			by = min(by, math.Abs(end))
		}
		return end + float64(outward*by)
	}
	return &Range{max(moved(r.Low, -1), slices.Min(refitted)), min(moved(r.High, 1), slices.Max(refitted))}
}

// refitted is a scenario's average annual loss under each refit, and likewise the loss of each of its return periods.
type refitted struct {
	averages     []float64
	periodLosses [][]float64
	// pastMarks is, for each gauge, the mean loss that those give a year which passes its last mark.
	pastMarks [sim.MostPeaks]float64
	// highError is the standard error of the average at the top of its range, in full mode.
	highError float64
}

// doubtRecords runs a job for each gauge, which says how far its record can be trusted. Its seed is fixed.
func (p planner) doubtRecords(ctx context.Context) ([]*Job, error) {
	gauges := p.study.Gauges()
	if slices.ContainsFunc(gauges, func(g sim.Gauge) bool { return g.RecordYears() == 0 }) {
		return nil, nil
	}
	return atOnce(ctx, len(gauges), func(ctx context.Context, i int) (*Job, error) {
		label, seed := "record", "none"
		if i > 0 { // another seed, or every gauge would err the same way
			label, seed = "record_"+string(p.study.Origins[i]), string(p.study.Origins[i])
		}
		file := jobFile{Args: []string{sim.Record}, Seed: seed, Shards: 1, Outputs: map[string]output{
			sim.LimitsOutput: {Type: contract.F64, Length: sim.LimitsLength, Reduce: contract.Concat},
			sim.RefitsOutput: {Type: contract.F64, Length: sim.RecordMarks, Reduce: contract.Concat},
			sim.BeyondOutput: {Type: contract.F64, Length: sim.BeyondMarks, Reduce: contract.Concat},
		}}
		if statesAssurance(p.study) {
			file.Args = append(file.Args, sim.MissesOutput)
			file.Outputs[sim.MissesOutput] = output{Type: contract.F64, Length: len(sim.LimitPeriods), Reduce: contract.Concat}
		}
		return p.writeAndRun(ctx, label, file, map[string][]byte{sim.PeaksInput: sim.Encode(&sim.Peaks{Gauge: gauges[i]})})
	})
}

// addRanges gives the results the doubt that comes from the length of the gauges' records.
func (r *Results) addRanges(plan *Plan) {
	records := plan.Records
	r.RecordYears = r.Study.Ladder.Gauge.RecordYears()
	r.Peaks = peakLimits(records[0].Result.Outputs[sim.LimitsOutput], r.Study.Flow.SI)
	var gauges []refits
	for _, record := range records {
		gauges = append(gauges, readRefits(record.Result.Outputs[sim.RefitsOutput]))
	}
	reweigh := gauges[0].reweigh
	if weighted := r.Scenarios[0].weighted; weighted != nil {
		reweigh = newJointRefits(gauges, r.Study.Scenarios[0].Site.Draws.Companions, weighted.years).reweigh
	}
	all := reweigh(r.Scenarios)
	for i := range all {
		for _, past := range plan.Scenarios[i].pastFit {
			past.addTo(&all[i], &plan.Scenarios[i].scenario.Portfolio, r.Scenarios[i].Losses)
		}
	}
	for i := range r.Scenarios {
		s := &r.Scenarios[i]
		averages, periodLosses := slices.Clone(all[i].averages), all[i].periodLosses // a range sorts them
		if against := r.Study.Scenarios[i].Against; s.Difference != nil && (s.AverageAnnualLoss > 0 || r.Scenarios[against].AverageAnnualLoss > 0) {
			changes := make([]float64, len(averages))
			for refit := range changes {
				changes[refit] = averages[refit] - all[against].averages[refit]
			}
			s.Difference.Range = s.rare.less(r.Scenarios[against].rare).rangeOfMean(changes, s.Difference.Mean, s.Difference.StandardError, s.Difference.Errors)
		}
		if s.AverageAnnualLoss == 0 {
			continue // another fit may bring larger floods, and these years cannot say what those would cost
		}
		s.ExpectedAnnualLoss, s.Range = new(ord.MomentsOf(averages).Mean), s.rare.rangeOfMean(averages, s.AverageAnnualLoss, s.StandardError, s.Errors)
		s.Range.High = max(s.Range.High, outerRange(averages).High+float64(z95*all[i].highError))
		for j, loss := range s.Losses {
			s.Losses[j].Range = widenedRange(periodLosses[j], loss.Loss, loss.Errors.withLadder(loss.StandardError))
		}
		orderRanges(s.Losses)
	}
}

// orderRanges takes back any margin that puts an end of a period's range above that of a longer one.
func orderRanges(losses []PeriodLoss) {
	for i := 1; i < len(losses); i++ {
		losses[i].Range.Low = max(losses[i].Range.Low, losses[i-1].Range.Low)
	}
	for i := len(losses) - 1; i > 0; i-- {
		losses[i-1].Range.High = min(losses[i-1].Range.High, losses[i].Range.High)
	}
}

// Ranged reports whether any scenario has a range.
func (r *Results) Ranged() bool {
	return slices.ContainsFunc(r.Scenarios, func(s Scenario) bool { return s.Range != nil })
}
