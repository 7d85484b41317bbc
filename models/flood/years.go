package flood

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

// yearsJobs have a scenario's years between them, in order. There are several only if a precision went on in full mode.
type yearsJobs []*Job

// solver returns the job that solved the floods of one in full mode.
func (j *Job) solver() *Job { return cmp.Or(j.floods, j) }

// output returns one of a years job's own, or of its solver's.
func (j *Job) output(name string) reduce.Table {
	if table, isOwn := j.Result.Outputs[name]; isOwn {
		return table
	}
	return j.solver().Result.Outputs[name]
}

// withFloods returns the jobs, each after any whose floods it prices.
func (jobs yearsJobs) withFloods() (all []*Job) {
	for _, job := range jobs {
		if job.floods != nil {
			all = append(all, job.floods)
		}
		all = append(all, job)
	}
	return all
}

func (jobs yearsJobs) years() (years uint64) {
	for _, job := range jobs {
		years += job.years()
	}
	return years
}

// weight returns how many ordinary years full mode's stand for. It is their number, but for the error of sampling.
func (jobs yearsJobs) weight() float64 {
	return float64(yearsOfWeight(max(jobs.sums(sim.WeightOutput)[0], 1)))
}

// sums returns an output that is a sum, over all the jobs.
func (jobs yearsJobs) sums(output string) []float64 {
	sums := jobs[0].output(output).Floats(0)
	for _, job := range jobs[1:] {
		for i, value := range job.output(output).Floats(0) {
			sums[i] += value
		}
	}
	return sums
}

// rows returns those of an output, from one job after another.
func (jobs yearsJobs) rows(output string) (rows [][]float64) {
	for _, job := range jobs {
		table := job.output(output)
		for row := range table.Rows() {
			rows = append(rows, table.Floats(row))
		}
	}
	return rows
}

// cents returns the exact total of the buildings' losses, rounded once.
func (jobs yearsJobs) cents() float64 {
	exact := new(big.Int)
	for _, job := range jobs {
		byBuilding := job.Result.Outputs[sim.BuildingLossOutput]
		for building := range byBuilding.Length() {
			exact.Add(exact, byBuilding.Int(0, building))
		}
	}
	total, _ := exact.Float64()
	return total
}

// readYears sums up a scenario's years, but for its maps.
func readYears(s *study.Study, jobs yearsJobs) Scenario {
	years := float64(s.Years)
	scenario := Scenario{AverageAnnualLoss: jobs.cents() / cents / years, BuildingLoss: divided(jobs.sums(sim.BuildingLossOutput), cents*years)}
	worst := jobs.rows(sim.WorstYearsOutput)
	slices.SortStableFunc(worst, func(a, b []float64) int { return cmp.Compare(b[0], a[0]) })
	for _, row := range worst[:min(len(worst), sim.WorstYears)] {
		scenario.WorstYears = append(scenario.WorstYears, Year{Year: uint64(row[1]), Flow: row[2] / s.Flow.SI, Loss: row[0] / cents})
	}
	if s.Mode == sim.Full {
		scenario.readWeighted(s, jobs)
	} else {
		scenario.readStratified(s, jobs[0])
	}
	return scenario
}

// readStratified adds the figures of fast mode's years.
func (s *Scenario) readStratified(of *study.Study, job *Job) {
	outputs, years := job.Result.Outputs, float64(of.Years)
	s.StandardDeviation = ord.MomentsFromSums(years, yearsJobs{job}.cents()/cents, outputs[sim.SquaresOutput].Float(0, 0)/(cents*cents)).SD
	s.BuildingChance = divided(outputs[sim.BuildingYearsOutput].Floats(0), years)
	byYear := outputs[sim.YearLossOutput]
	losses := make([]float64, byYear.Rows())
	for year := range losses {
		losses[year] = byYear.Float(year, 0) / cents
	}
	var leap *firstLeap
	if job.maps != nil {
		leap = firstLeapOf(mapLosses(job.maps, outputs[sim.MapLossOutput]))
	}
	s.setStratified(job.File.Contract.JobSeed(), losses, readRare(outputs[sim.RareOutput]), years, leap)
}

// setStratified adds the errors and the periods' losses, from the losses of the first of all the years. Only a study of maps has a leap.
func (s *Scenario) setStratified(seed [32]byte, losses []float64, rare rareYears, allYears float64, leap *firstLeap) {
	s.seed, s.yearLoss, s.Ranking, s.rare, s.strata = seed, losses, ord.Rank(losses), rare, stratify(seed, len(losses))
	s.Curve, s.unseenError = s.Ranking, rare.unseenError(losses, allYears)
	s.StandardError = together(s.strata.standardError(losses, allYears), s.unseenError)
	flooded := s.Ranking
	if leap != nil {
		curve := newMappedCurve(s.Ranking, leap.period, seed)
		s.Curve, flooded = curve, append(slices.Clip(s.Ranking[:curve.flooded]), min(leap.leastLoss, s.Ranking[curve.flooded-1]))
	}
	for _, period := range headlinePeriods {
		if period > len(losses) {
			break
		}
		loss := PeriodLoss{ReturnPeriod: period, Loss: s.Curve.Loss(float64(period))}
		switch {
		case leap != nil && float64(period) < leap.period:
		case yearsPastAPeriod*period > len(losses):
			loss = rare.periodLoss(period, leap)
			if n := len(s.Losses); n > 0 && s.Losses[n-1].Loss > loss.Loss { // which other years gave
				loss.Loss, loss.StandardError = s.Losses[n-1].Loss, max(loss.StandardError, s.Losses[n-1].StandardError)
			}
		default:
			loss.StandardError = s.periodError(flooded, float64(period))
		}
		s.Losses = append(s.Losses, loss)
	}
}

// readWeighted adds those of full mode's. A chance is a share of all the weights, so that what always happens has a chance of 1.
func (s *Scenario) readWeighted(of *study.Study, jobs yearsJobs) {
	years, weight := float64(of.Years), max(jobs.sums(sim.WeightOutput)[0], 1)
	w := newWeightedYears(jobs.rows(sim.WeightedYearsOutput), jobs.rows(sim.WeightedFloodsOutput), years)
	if !of.Scenarios[0].Site.Draws.Any() {
		w.stratify()
	}
	s.setWeighted(w, LongestPeriod(of))
	s.BuildingChance, s.FloodsSolved = divided(jobs.sums(sim.BuildingWeightOutput), weight), uint64(jobs.sums(sim.FloodsOutput)[0])
	failures, lost := jobs.sums(sim.ReachWeightOutput), jobs.sums(sim.ReachLossOutput)
	for reach, name := range of.Reaches {
		s.Reaches = append(s.Reaches, Reach{name, failures[reach] / weight, lost[reach] / cents / years})
	}
	if len(of.Reaches) > 0 {
		own := func(year int) float64 { return float64(w.years[year].weight * s.yearLoss[year]) }
		s.Simulated = &Simulated{w.mean(own), w.standardError(own)}
	}
	for i, worst := range s.WorstYears {
		if worst.Year < uint64(len(w.years)) {
			s.WorstYears[i].Weight = w.years[worst.Year].weight
		}
	}
}

// setWeighted adds the errors, and the losses of the periods up to the longest.
func (s *Scenario) setWeighted(w *weightedYears, longest float64) {
	s.weighted, s.Curve, s.StandardError = w, w.ranking, w.standardError(func(year int) float64 { return w.years[year].value })
	s.StandardDeviation = w.deviation()
	for _, year := range w.years {
		s.yearLoss = append(s.yearLoss, year.loss)
	}
	for _, period := range headlinePeriods {
		if float64(period) <= longest {
			s.Losses = append(s.Losses, PeriodLoss{ReturnPeriod: period, Loss: w.ranking.Loss(float64(period)), StandardError: w.periodError(float64(period))})
		}
	}
}

// changeError returns the standard error of a scenario's average less another's. It pairs each year with
// the same year of the other. What the two share cancels, so it is smaller than their own errors would make it.
func (s *Scenario) changeError(from *Scenario, years float64) float64 {
	if w := s.weighted; w != nil {
		return w.standardError(func(year int) float64 { return w.years[year].value - from.weighted.years[year].value })
	}
	changes, rare := slices.Clone(s.yearLoss), s.rare.less(from.rare)
	for year, loss := range from.yearLoss {
		changes[year] -= loss
	}
	return together(s.strata.standardError(changes, years), rare.unseenError(changes, years))
}

// rankedYears returns how many of a study's first years have rows of their own.
func rankedYears(s *study.Study) uint64 {
	if s.Mode == sim.Full {
		return min(s.Years, sim.TabledSolvedYears(len(s.Reaches)))
	}
	return min(s.Years, sim.TabledYears)
}
