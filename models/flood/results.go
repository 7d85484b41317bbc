package flood

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// z95 is the half-width of a 95% confidence interval, in standard errors.
const z95 = 1.959964

// cents is how many of the kernel's units of money make one of the study's.
const cents = 100

// headlinePeriods are the return periods that a summary shows.
var headlinePeriods = []int{10, 25, 50, 100, 200, 500, 1000}

// Results is what a study found. Money is in the study's currency.
type Results struct {
	Study    *study.Study `json:"-"`
	Method   int          `json:"method"`
	Name     string       `json:"name"`
	Mode     string       `json:"mode"`
	Currency string       `json:"currency"`
	Years    uint64       `json:"years"`
	// YearsOverride is what the command line put in place of the study file's years, if anything.
	YearsOverride int64 `json:"years_override,omitempty"`
	// RankedYears is how many of the first years the exceedance figures rest on.
	RankedYears int `json:"ranked_years"`
	// RecordYears is the length of the gauge's record, on which Peaks and every Range rest. Without it there are none.
	RecordYears int          `json:"record_years,omitempty"`
	Peaks       []PeakLimits `json:"peaks,omitempty"`
	Cells       *Cells       `json:"cells,omitempty"`
	// Sealed is true only if a pool sealed every job.
	Sealed    bool       `json:"sealed"`
	Scenarios []Scenario `json:"scenarios"`

	LeftOut *LeftOut       `json:"left_out,omitempty"`
	Unread  []study.Unread `json:"unread_columns,omitempty"`
}

// Scenario is the results of the baseline, or of one scenario.
type Scenario struct {
	Name              string   `json:"name"`
	Changes           []string `json:"changes,omitempty"`
	AverageAnnualLoss float64  `json:"average_annual_loss"`
	// ExpectedAnnualLoss is the mean of that average over what the gauge's record leaves in doubt, as HEC-FDA gives it.
	ExpectedAnnualLoss *float64     `json:"expected_annual_loss,omitempty"`
	Range              *Range       `json:"range,omitempty"`
	StandardError      float64      `json:"standard_error"`
	StandardDeviation  float64      `json:"standard_deviation"`
	Losses             []PeriodLoss `json:"losses"`
	Difference         *Difference  `json:"difference,omitempty"`
	WorstYears         []Year       `json:"worst_years"`
	// YearsExtrapolated counts the years above the largest flood that fast mode solved.
	YearsExtrapolated uint64 `json:"years_extrapolated"`
	// NewlyInTheSea counts the buildings that only a higher sea's ordinary tide reaches. They are priced.
	NewlyInTheSea int `json:"newly_in_the_sea,omitempty"`
	// FloodsSolved counts those of full mode's years. A year has one more for each reach that could fail in it.
	FloodsSolved uint64     `json:"floods_solved,omitempty"`
	Simulated    *Simulated `json:"simulated,omitempty"`
	Reaches      []Reach    `json:"reaches,omitempty"`
	// MapStep, in metres, is the most by which full mode's maps of depth can differ from its years.
	MapStep float64 `json:"map_step_m,omitempty"`
	// Subgrid is the error of the solver's larger cells on this terrain, if it is not the baseline's.
	Subgrid *subgrid.Choice `json:"subgrid,omitempty"`
	// Floods has each solved flood, smallest first. Of full mode's years it has only the least settled.
	Floods []Flood     `json:"floods,omitempty"`
	Maps   []MapLoss   `json:"maps,omitempty"`
	Jobs   []JobRecord `json:"jobs"`

	Ranking        ord.Ranking `json:"-"`
	BuildingLoss   []float64   `json:"-"` // average annual, over the simulated years
	BuildingChance []float64   `json:"-"` // of any loss in a year
	WetChance      []float64   `json:"-"` // for each of the solver's cells, in a year
	DepthMaps      []DepthMap  `json:"-"`

	layout *subgrid.Layout
	film   film
	passed interface {
		chance(cell int, depth float64) float64
	} // in a year

	yearLoss  []float64
	yearValue []float64 // the loss, on average over the strengths of any reaches
	yearBands []int64   // see sim.Band

	rare        rareYears
	unseenError float64 // their part of the StandardError
}

// YearsJob returns the job that simulated the scenario's years.
func (s Scenario) YearsJob() JobRecord { return s.Jobs[len(s.Jobs)-1] }

// PeriodLoss is the loss that is passed once in ReturnPeriod years.
type PeriodLoss struct {
	ReturnPeriod  int     `json:"return_period"`
	Loss          float64 `json:"loss"`
	Range         *Range  `json:"range,omitempty"`
	StandardError float64 `json:"standard_error"`
}

// Difference is a scenario's average annual loss minus that of the one which it is against, with its
// 95% confidence interval. A saving is negative.
type Difference struct {
	Against string `json:"against"`
	// DiffersIn names the kinds of change between the two, such as [study.SeaChange].
	DiffersIn []string `json:"differs_in"`

	Mean          float64 `json:"mean"`
	StandardError float64 `json:"standard_error"`
	Low           float64 `json:"low"`
	High          float64 `json:"high"`
	Range         *Range  `json:"range,omitempty"`
}

// Year is one simulated year. Its flow is in the study's unit, or is a return period in a study of maps.
type Year struct {
	Year uint64  `json:"year"`
	Flow float64 `json:"flow"`
	Loss float64 `json:"loss"`
}

func summarise(s *study.Study, plan *Plan) *Results {
	r := &Results{Study: s, Method: Method, Name: s.Name, Mode: s.Mode, Currency: s.Currency, Years: s.Years, RankedYears: int(min(s.Years, sim.TabledYears))}
	r.YearsOverride, r.Cells = s.YearsOverride, plan.Cells
	years := float64(s.Years)
	strata := stratify(plan.Scenarios[0].Years.File.Contract.JobSeed(), r.RankedYears)
	for i, jobs := range plan.Scenarios {
		job, outputs := jobs.Years, jobs.Years.Result.Outputs
		scenario := readYears(s, job, jobs.Rare, strata)
		scenario.Name, scenario.Changes = s.Scenarios[i].Name, s.Scenarios[i].Changes
		record, references, cells := job.Record(), jobs.references(), 0
		scenario.layout, scenario.Subgrid = jobs.layout, jobs.subgrid
		if jobs.layout != nil {
			cells = len(jobs.layout.Coarse.Bed)
			scenario.film = readFilm(&s.Scenarios[i].Site, cells, slices.Concat(jobs.Flows, jobs.Maps), codedDepths)
		}
		switch maps := s.Scenarios[i].Maps; {
		case maps != nil:
			scenario.WetChance, scenario.Maps = maps.WetChance, mapLosses(maps, job.File.Contract.JobSeed(), scenario.yearLoss)
			scenario.DepthMaps = depthsBetween(maps)
		case s.Mode == sim.Fast:
			bands := outputs[sim.BandYearsOutput].Floats(0)
			scenario.YearsExtrapolated = uint64(bands[len(bands)-1])
			scenario.passed = newWetRungs(floodsOf(jobs.Flows), bands, years, jobs.layout.Size > 1)
			scenario.DepthMaps = mapsOf(s.Years, cells, func(period, cell int) float64 { return references[period].At(cell).Depth() })
			for _, flows := range jobs.Flows {
				record.DepthsFrom = append(record.DepthsFrom, flows.Label)
			}
		default:
			marks, _ := references.marks(s, cells) // as for the job
			passed := readExceedance(outputs, sim.CountersPerWord(s.Years), marks.Marks)
			scenario.DepthMaps = mapsOf(s.Years, cells, func(period, cell int) float64 { return passed.depth(cell, years/sim.MapPeriods[period]) })
			scenario.passed, scenario.MapStep = wetYears{passed, years}, marks.step
			scenario.Floods, scenario.FloodsSolved = balances(s, job), uint64(outputs[sim.FloodsOutput].Float(0, 0))
			for reach, name := range s.Reaches {
				failures, lost := outputs[sim.ReachYearsOutput].Float(0, reach), outputs[sim.ReachLossOutput].Float(0, reach)
				scenario.Reaches = append(scenario.Reaches, Reach{name, failures / years, lost / cents / years})
			}
		}
		for cell := range cells {
			scenario.WetChance = append(scenario.WetChance, scenario.passed.chance(cell, 0))
		}
		for _, earlier := range slices.Concat(plan.Records, plan.Trials, jobs.Solved()) {
			scenario.Jobs = append(scenario.Jobs, earlier.Record())
		}
		scenario.Floods = append(scenario.Floods, balances(s, jobs.Flows...)...)
		slices.SortStableFunc(scenario.Floods, func(a, b Flood) int { return cmp.Compare(a.Size, b.Size) })
		for pilot := 0; i == 0 && pilot < len(plan.Pilots); pilot++ {
			scenario.Jobs = append(scenario.Jobs, plan.Pilots[pilot].Record())
		}
		for _, shallow := range jobs.shallow {
			scenario.Jobs = append(scenario.Jobs, shallow.Record())
		}
		scenario.Jobs = append(scenario.Jobs, record)
		if i > 0 {
			against := &r.Scenarios[s.Scenarios[i].Against]
			scenario.Difference = difference(against, &scenario, strata, years)
			scenario.Difference.Against, scenario.Difference.DiffersIn = against.Name, s.Scenarios[i].Differences
		}
		r.Scenarios = append(r.Scenarios, scenario)
	}
	if len(plan.Records) > 0 {
		r.addRanges(plan.Records)
	}
	r.Sealed = !slices.ContainsFunc(r.Jobs(), func(job JobRecord) bool { return !job.SealedByPool() })
	return r
}

// readYears sums up a years job. Fast mode has no rare job, and prices those years with its own.
func readYears(s *study.Study, job, rare *Job, strata strata) Scenario {
	outputs := job.Result.Outputs
	years, byBuilding := float64(s.Years), outputs[sim.BuildingLossOutput]
	exact := new(big.Int)
	for building := range byBuilding.Length() {
		exact.Add(exact, byBuilding.Int(0, building))
	}
	total, _ := exact.Float64()
	moments := ord.MomentsFromSums(years, total/cents, outputs[sim.SquaresOutput].Float(0, 0)/(cents*cents))
	scenario := Scenario{
		AverageAnnualLoss: moments.Mean, StandardDeviation: moments.SD,
		BuildingLoss:   divided(byBuilding.Floats(0), cents*years),
		BuildingChance: divided(outputs[sim.BuildingYearsOutput].Floats(0), years),
	}

	byYear, worst := outputs[sim.YearLossOutput], outputs[sim.WorstYearsOutput]
	scenario.yearLoss = make([]float64, byYear.Rows())
	for year := range scenario.yearLoss {
		scenario.yearLoss[year] = byYear.Float(year, 0) / cents
	}
	scenario.Ranking, scenario.yearValue = ord.Rank(scenario.yearLoss), scenario.yearLoss
	scenario.rare = readRare(cmp.Or(rare, job).Result.Outputs[sim.RareOutput])
	if draws := outputs[sim.YearDrawsOutput]; s.Scenarios[0].Site.Draws.Any() {
		scenario.yearValue = make([]float64, draws.Rows())
		for year := range scenario.yearValue {
			scenario.yearValue[year], scenario.yearBands = draws.Float(year, 0)/cents, append(scenario.yearBands, int64(draws.Float(year, 1)))
		}
	}
	scenario.unseenError = scenario.rare.unseenError(scenario.yearValue, years)
	scenario.StandardError = together(strata.standardError(scenario.yearValue, years), scenario.unseenError)
	if len(s.Reaches) > 0 {
		plain := ord.MomentsOf(scenario.yearLoss)
		scenario.StandardDeviation, scenario.Simulated = plain.SD, &Simulated{plain.Mean, strata.standardError(scenario.yearLoss, years)}
	}
	for _, period := range headlinePeriods {
		if period <= len(scenario.Ranking) {
			standardError := strata.periodError(scenario.yearLoss, scenario.Ranking, float64(period))
			if 2*period > len(scenario.Ranking) {
				standardError = max(standardError, scenario.rare.worstYearError(float64(period)))
			}
			scenario.Losses = append(scenario.Losses, PeriodLoss{ReturnPeriod: period, Loss: scenario.Ranking.Loss(float64(period)), StandardError: standardError})
		}
	}
	for i := range worst.Rows() {
		row := worst.Floats(i)
		scenario.WorstYears = append(scenario.WorstYears, Year{Year: uint64(row[1]), Flow: row[2] / s.Flow.SI, Loss: row[0] / cents})
	}
	return scenario
}

func divided(values []float64, by float64) []float64 {
	for i := range values {
		values[i] /= by
	}
	return values
}

// difference pairs each year with the same year of the baseline. What the two
// share cancels, so the interval is narrower than their own errors would make it.
func difference(baseline, scenario *Scenario, strata strata, years float64) *Difference {
	changes := make([]float64, len(scenario.yearLoss))
	for year, value := range scenario.yearValue {
		changes[year] = value - baseline.yearValue[year]
	}
	mean := scenario.AverageAnnualLoss - baseline.AverageAnnualLoss
	rare := rareYears{scenario.rare.chances, slices.Clone(scenario.rare.values)}
	for i, value := range baseline.rare.values {
		rare.values[i] -= value
	}
	standardError := together(strata.standardError(changes, years), rare.unseenError(changes, years))
	margin := float64(z95 * standardError)
	return &Difference{Mean: mean, StandardError: standardError, Low: mean - margin, High: mean + margin}
}

// wetYears is full mode's chances of a depth.
type wetYears struct {
	exceedance
	years float64
}

func (w wetYears) chance(cell int, depth float64) float64 { return w.passed(cell, depth) / w.years }

// wetRungs is fast mode's. A year between two solved floods counts half toward
// each, and one beyond the smallest or the largest counts as that flood.
type wetRungs struct {
	floods []solved
	halves []float64 // of years, for each
	years  float64
	depths bool // whether the floods give those, and not only which cells are wet
}

func newWetRungs(floods []solved, bands []float64, years float64, depths bool) wetRungs {
	halves := make([]float64, len(floods))
	for rung := range floods {
		halves[rung] = bands[rung] + bands[rung+1]
	}
	halves[0] += bands[0]
	halves[len(floods)-1] += bands[len(floods)]
	return wetRungs{floods, halves, years, depths}
}

func (w wetRungs) chance(cell int, depth float64) float64 {
	halves := 0.0
	for rung := range w.floods {
		wet := w.floods[rung].wet
		if w.depths && sim.Map(wet).At(cell).Depth() > depth || !w.depths && wet[cell/8]>>(cell%8)&1 != 0 {
			halves += w.halves[rung]
		}
	}
	return halves / (2 * w.years)
}
