package flood

import (
	"context"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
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
// the years between two marks keep their mean loss, and get the chance that the refit gives that stretch.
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

// averages returns the average annual loss under each refit.
func (r refits) averages(ranking ord.Ranking) []float64 {
	averages := make([]float64, len(r.chances))
	for mark := range sim.RecordMarks + 1 {
		loss := meanBetween(ranking, r.marks, mark)
		for i, chances := range r.chances {
			from, to := stretch(chances, mark)
			averages[i] += float64(loss * (to - from))
		}
	}
	return averages
}

func meanBetween(ranking ord.Ranking, marks []float64, mark int) (mean float64) {
	from, to := stretch(marks, mark)
	from, to = float64(from*float64(len(ranking))), float64(to*float64(len(ranking)))
	for rank := math.Floor(from); rank < to; rank++ {
		mean += float64(ranking[int(rank)]*(min(rank+1, to)-max(rank, from))) / (to - from)
	}
	return mean
}

// periodLosses returns a return period's loss under each refit.
func (r refits) periodLosses(ranking ord.Ranking, period float64) []float64 {
	losses := make([]float64, len(r.chances))
	for i, chances := range r.chances {
		mark := min(max(sort.Search(len(chances), func(mark int) bool { return chances[mark] < 1/period }), 1), len(chances)-1)
		// Between two marks, one chance is near enough a power of the other. A refit may put the rarer past its largest flood.
		along := 0.0
		if rarer := chances[mark]; rarer > 0 && rarer < chances[mark-1] {
			along = portable.Log(period*chances[mark-1]) / portable.Log(chances[mark-1]/rarer)
		}
		losses[i] = lossAtChance(ranking, r.marks[mark-1]*portable.Pow(r.marks[mark]/r.marks[mark-1], along))
	}
	return losses
}

func rangeOf(values []float64) *Range {
	low, high := chance.Range(values)
	return &Range{low, high}
}

// refitted is a scenario's average annual loss under each refit, and likewise the loss of each of its return periods.
type refitted struct {
	averages     []float64
	periodLosses [][]float64
}

// reweigh returns each scenario's losses under the refits.
func (r refits) reweigh(scenarios []Scenario) []refitted {
	all := make([]refitted, len(scenarios))
	for i, s := range scenarios {
		all[i].averages = r.averages(s.Ranking)
		for _, loss := range s.Losses {
			all[i].periodLosses = append(all[i].periodLosses, r.periodLosses(s.Ranking, float64(loss.ReturnPeriod)))
		}
	}
	return all
}

// doubtRecords runs a job for each gauge, which says how far its record can be trusted. Its seed is fixed.
func (p planner) doubtRecords(ctx context.Context) ([]*Job, error) {
	gauges := p.study.Gauges()
	if slices.ContainsFunc(gauges, func(g sim.Gauge) bool { return g.RecordYears() == 0 }) {
		return nil, nil
	}
	jobs := make([]*Job, len(gauges))
	group, ctx := errgroup.WithContext(ctx)
	for i, gauge := range gauges {
		label, seed := "record", "none"
		if i > 0 { // another seed, or every gauge would err the same way
			label, seed = "record_"+string(p.study.Origins[i]), string(p.study.Origins[i])
		}
		file := jobFile{Args: []string{sim.Record}, Seed: seed, Shards: 1, Outputs: map[string]output{
			sim.LimitsOutput: {Type: contract.F64, Length: sim.LimitsLength, Reduce: contract.Concat},
			sim.RefitsOutput: {Type: contract.F64, Length: sim.RecordMarks, Reduce: contract.Concat},
		}}
		group.Go(func() (err error) {
			jobs[i], err = p.writeAndRun(ctx, label, file, map[string][]byte{sim.PeaksInput: sim.Encode(&sim.Peaks{Gauge: gauge})})
			return err
		})
	}
	return jobs, group.Wait()
}

// addRanges gives the results the doubt that comes from the length of the gauges' records.
func (r *Results) addRanges(records []*Job) {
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
	for i := range r.Scenarios {
		s := &r.Scenarios[i]
		averages, periodLosses := slices.Clone(all[i].averages), all[i].periodLosses // a range sorts them
		if against := r.Study.Scenarios[i].Against; s.Difference != nil && (s.AverageAnnualLoss > 0 || r.Scenarios[against].AverageAnnualLoss > 0 || s.Difference.StandardError == 0) {
			changes := make([]float64, len(averages))
			for refit := range changes {
				changes[refit] = averages[refit] - all[against].averages[refit]
			}
			s.Difference.Range = rangeOf(changes)
		}
		if s.AverageAnnualLoss == 0 && s.StandardError > 0 {
			continue // only rarer floods do damage, and these years cannot say how much the record matters to that
		}
		s.ExpectedAnnualLoss, s.Range = new(ord.MomentsOf(averages).Mean), rangeOf(averages)
		for j := range s.Losses {
			s.Losses[j].Range = rangeOf(periodLosses[j])
		}
	}
}

// Ranged reports whether any scenario has a range.
func (r *Results) Ranged() bool {
	return slices.ContainsFunc(r.Scenarios, func(s Scenario) bool { return s.Range != nil })
}
