package flood

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
	"github.com/tidepool-compute/tidepool/reduce"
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
	// RarestPeriod is about that of the rarest flood among full mode's years. Its figures know nothing of rarer ones.
	RarestPeriod float64 `json:"rarest_period,omitempty"`
	// RecordYears is the length of the gauge's record, on which Peaks and every Range rest. Without it there are none.
	RecordYears int          `json:"record_years,omitempty"`
	Peaks       []PeakLimits `json:"peaks,omitempty"`
	Cells       *Cells       `json:"cells,omitempty"`
	// Precision is nil unless the study asked for one.
	Precision *Precision `json:"precision,omitempty"`
	// Economics is what any scenario's Appraisal rests on.
	Economics *study.Economics `json:"economics,omitempty"`
	// Sealed is true only if a pool sealed every job.
	Sealed    bool       `json:"sealed"`
	Scenarios []Scenario `json:"scenarios"`

	// Unchecked is what the study file has let pass without a check, such as [study.UncheckedHeights].
	Unchecked   []string       `json:"unchecked,omitempty"`
	Calibration *Calibration   `json:"calibration,omitempty"`
	LeftOut     *LeftOut       `json:"left_out,omitempty"`
	Unread      []study.Unread `json:"unread_columns,omitempty"`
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
	Errors             *Errors      `json:"errors,omitempty"`
	StandardDeviation  float64      `json:"standard_deviation"`
	Losses             []PeriodLoss `json:"losses"`
	Difference         *Difference  `json:"difference,omitempty"`
	Appraisal          *Appraisal   `json:"appraisal,omitempty"`
	Harm               *Harm        `json:"harm,omitempty"`
	WorstYears         []Year       `json:"worst_years"`
	// YearsExtrapolated counts the years above the largest flood that fast mode solved.
	YearsExtrapolated uint64 `json:"years_extrapolated"`
	// Walls is nil unless the scenario has levees, or is against one that has.
	Walls *WallCheck `json:"wall_check,omitempty"`
	// NewlyInTheSea counts the buildings that only a higher sea's ordinary tide reaches. They are priced.
	NewlyInTheSea int `json:"newly_in_the_sea,omitempty"`
	// FloodsSolved counts those of full mode's years. A year has one more for each reach that could fail in it.
	FloodsSolved uint64       `json:"floods_solved,omitempty"`
	Simulated    *Simulated   `json:"simulated,omitempty"`
	Reaches      []Reach      `json:"reaches,omitempty"`
	Levees       []LeveeHolds `json:"levees,omitempty"`
	Categories   []Category   `json:"categories,omitempty"`
	// OneMap is nil unless the study is of one. Its JSON then has that in place of every yearly figure.
	OneMap *OneMap `json:"one_map,omitempty"`
	// MapStep, in metres, is the most by which full mode's maps of depth can differ from its years.
	MapStep   float64    `json:"map_step_m,omitempty"`
	MapErrors []MapError `json:"map_errors,omitempty"`
	// Subgrid is the error of the solver's larger cells on this terrain, if it is not the baseline's.
	Subgrid *subgrid.Choice `json:"subgrid,omitempty"`
	// DamageBegins is the return period from which the loss rises to that of the first of the Maps, if it does not begin with that.
	DamageBegins float64 `json:"damage_begins,omitempty"`
	// Floods has each solved flood, smallest first. Of full mode's years it has only the least settled.
	Floods []Flood     `json:"floods,omitempty"`
	Maps   []MapLoss   `json:"maps,omitempty"`
	Jobs   []JobRecord `json:"jobs"`

	Inputs         *study.Scenario `json:"-"`
	Curve          ord.Curve       `json:"-"`
	Ranking        ord.Ranking     `json:"-"` // the Curve, in fast mode
	BuildingLoss   []float64       `json:"-"` // average annual, over the simulated years
	BuildingChance []float64       `json:"-"` // of any loss in a year
	WetChance      []float64       `json:"-"` // for each of the solver's cells, in a year
	DepthMaps      []DepthMap      `json:"-"`

	layout *subgrid.Layout
	film   film
	passed interface {
		chance(cell int, depth float64) float64
	} // in a year

	priced   *damage.Portfolio // without the buildings that are left out
	byPeriod []periodDepths

	yearLoss []float64
	weighted *weightedYears // in full mode

	// These are fast mode's.
	seed        [32]byte
	strata      strata
	rare        rareYears
	unseenError float64 // their part of the StandardError
}

// YearsJob returns the job that simulated the scenario's years, or the last of them.
func (s Scenario) YearsJob() JobRecord { return s.Jobs[len(s.Jobs)-1] }

// PeriodLoss is the loss that is passed once in ReturnPeriod years.
type PeriodLoss struct {
	ReturnPeriod  int     `json:"return_period"`
	Loss          float64 `json:"loss"`
	Range         *Range  `json:"range,omitempty"`
	StandardError float64 `json:"standard_error"`
	Errors        *Errors `json:"errors,omitempty"`
	// Leap is nil unless the study cannot tell the Loss, and so shows none.
	Leap *Leap `json:"leap,omitempty"`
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
	Errors        *Errors `json:"errors,omitempty"`
}

// Year is one simulated year. Its flow is in the study's unit, or is a return period in a study of maps.
type Year struct {
	Year uint64  `json:"year"`
	Flow float64 `json:"flow"`
	Loss float64 `json:"loss"`
	// Weight is how many ordinary years it stands for, in full mode.
	Weight float64 `json:"weight,omitempty"`
}

// Simulated is the average of a scenario's years, by their weights, if in each a reach either fails or holds.
type Simulated struct {
	AverageAnnualLoss float64 `json:"average_annual_loss"`
	StandardError     float64 `json:"standard_error"`
}

// Reach is what became of a reach of levee.
type Reach struct {
	Name string `json:"name"`
	// Chance is that of its failing in a year, and Loss what its failures add to the average annual loss.
	Chance float64 `json:"annual_chance_of_failing"`
	Loss   float64 `json:"average_annual_loss"`
}

func summarise(s *study.Study, plan *Plan) *Results {
	r := &Results{Study: s, Method: Method, Name: s.Name, Mode: s.Mode, Currency: s.Currency, Years: s.Years, RankedYears: int(rankedYears(s))}
	r.YearsOverride, r.Cells = s.YearsOverride, plan.Cells
	years := float64(s.Years)
	for i, jobs := range plan.Scenarios {
		job, outputs := jobs.Years, jobs.Years.Result.Outputs
		scenario := readYears(s, jobs.allYears())
		scenario.Name, scenario.Changes, scenario.Inputs = s.Scenarios[i].Name, s.Scenarios[i].Changes, &s.Scenarios[i]
		record, cells := job.Record(), 0
		scenario.layout, scenario.Subgrid = jobs.layout, jobs.subgrid
		if jobs.layout != nil {
			cells = len(jobs.layout.Coarse.Bed)
			scenario.film = readFilm(&s.Scenarios[i].Site, cells, slices.Concat(jobs.Flows, jobs.Maps, jobs.worst), codedDepths)
		}
		switch maps := s.Scenarios[i].Maps; {
		case maps != nil:
			scenario.WetChance, scenario.Maps = maps.WetChance, mapLosses(maps, outputs[sim.MapLossOutput])
			if len(maps.Given()) < len(maps.Floods) {
				scenario.DamageBegins, scenario.Maps = scenario.Maps[0].ReturnPeriod, scenario.Maps[1:]
			}
			scenario.DepthMaps = depthsBetween(maps)
		case s.Mode == sim.Fast:
			bands := outputs[sim.BandYearsOutput].Floats(0)
			scenario.YearsExtrapolated = uint64(bands[len(bands)-1])
			rungs := newWetRungs(floodsOf(jobs.Flows), outputs[sim.ChanceOutput], jobs.layout.Size > 1)
			references := referencesOf(jobs.Maps)
			scenario.DepthMaps = mapsOf(s, cells, func(period, cell int) float64 { return references[period].At(cell).Depth() })
			scenario.passed, scenario.MapErrors = rungs, rungs.mapErrors(cells, scenario.DepthMaps)
			for _, flows := range jobs.Flows {
				record.DepthsFrom = append(record.DepthsFrom, flows.Label)
			}
		default:
			all, marks := jobs.allYears(), job.solver().marks
			passed := readExceedance(all, sim.DepthWeightOutput, 0, marks.Marks)
			weight := all.weight()
			scenario.DepthMaps = mapsOf(s, cells, func(period, cell int) float64 { return passed.depth(cell, weight/sim.MapPeriods[period]) })
			scenario.passed, scenario.MapStep = wetYears{passed, weight}, marks.step
			scenario.Floods, scenario.MapErrors = balances(s, all...), weightedMapErrors(all, scenario.weighted, passed, scenario.DepthMaps)
		}
		for cell := range cells {
			scenario.WetChance = append(scenario.WetChance, scenario.passed.chance(cell, 0))
		}
		all := slices.Concat(plan.Records, plan.Trials, jobs.Solved(), jobs.walls.jobs, jobs.tried, jobs.superseded, jobs.allYears()).withFloods()
		for _, earlier := range all[:len(all)-1] {
			scenario.Jobs = append(scenario.Jobs, earlier.Record())
		}
		scenario.Floods = append(scenario.Floods, balances(s, jobs.ladder()...)...)
		slices.SortStableFunc(scenario.Floods, func(a, b Flood) int { return cmp.Compare(a.Size, b.Size) })
		scenario.Jobs = append(scenario.Jobs, record)
		r.Scenarios = append(r.Scenarios, scenario)
	}
	addDifferences(s, r.Scenarios)
	r.withholdUnsureChanges(plan)
	r.addErrors(plan)
	if s.Precision != 0 {
		r.Precision = precisionOf(s.Precision, r.Scenarios)
	}
	if s.Mode == sim.Full {
		r.RarestPeriod = math.Round(periodPassedBy(1, years, len(s.Origins)))
	}
	if len(plan.Records) > 0 {
		r.addRanges(plan)
	}
	r.addAppraisals()
	r.addHarms()
	r.addDamages(plan)
	r.addLeveesHolding(plan)
	if s.OneMap {
		r.Scenarios[0].asOneMap()
	}
	r.Sealed = !slices.ContainsFunc(r.Jobs(), func(job JobRecord) bool { return !job.SealedByPool() })
	return r
}

func divided(values []float64, by float64) []float64 {
	for i := range values {
		values[i] /= by
	}
	return values
}

// addDifferences takes a study's first scenarios, or all.
func addDifferences(s *study.Study, scenarios []Scenario) {
	for i := 1; i < len(scenarios); i++ {
		against := s.Scenarios[i].Against
		d := difference(&scenarios[against], &scenarios[i], float64(s.Years))
		scenarios[i].Difference, d.Against, d.DiffersIn = d, s.Scenarios[against].Name, s.Scenarios[i].Differences
	}
}

func difference(baseline, scenario *Scenario, years float64) *Difference {
	mean, standardError := scenario.AverageAnnualLoss-baseline.AverageAnnualLoss, scenario.changeError(baseline, years)
	margin := float64(z95 * standardError)
	return &Difference{Mean: mean, StandardError: standardError, Low: mean - margin, High: mean + margin}
}

// wetYears is full mode's chances of a depth.
type wetYears struct {
	exceedance
	years float64
}

func (w wetYears) chance(cell int, depth float64) float64 { return w.passed(cell, depth) / w.years }

// wetRungs is fast mode's. They come from the distribution, and not from a count of the simulated years. A year between
// two solved floods counts half toward each, and one beyond the smallest or the largest counts as that flood.
type wetRungs struct {
	floods []solved  // with their chances in this scenario
	shares []float64 // of all years, for each
	depths bool      // whether the floods give those, and not only which cells are wet
}

func newWetRungs(floods []solved, chances reduce.Table, depths bool) wetRungs {
	for rung := range floods {
		floods[rung].chance = chances.Float(rung, 0)
	}
	return wetRungs{floods, sharesOfYears(floods, func(flood solved) float64 { return flood.chance }), depths}
}

func (w wetRungs) chance(cell int, depth float64) float64 {
	var wet, all float64
	for rung, share := range w.shares {
		if all += share; w.wet(rung, cell, depth) {
			wet += share
		}
	}
	return wet / all // which is 1 but for rounding
}

// wet reports whether a cell passes a depth in one of the floods.
func (w wetRungs) wet(rung, cell int, depth float64) bool {
	wet := w.floods[rung].wet
	return w.depths && sim.Map(wet).At(cell).Depth() > depth || !w.depths && wet[cell/8]>>(cell%8)&1 != 0
}
