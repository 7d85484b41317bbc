package flood

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Catalogue is what a study's results say of the baseline's.
type Catalogue struct {
	Storms int     `json:"storms"`
	Rate   float64 `json:"storms_a_year"`
	// Years is how many it covers, or zero if its storms have rates.
	Years int `json:"years,omitempty"`
}

// StormBalance sums up the water balances of a scenario's solved storms.
type StormBalance struct {
	// Error is the largest share of any one's water that is not accounted for.
	Error float64 `json:"balance_error"`
	// Unsettled names those whose water was still rising somewhere when they ended.
	Unsettled []string `json:"unsettled,omitempty"`
}

// OccurrenceCurve is that of each year's costliest flood. Without a catalogue, a year has only one.
func (s *Scenario) OccurrenceCurve() ord.Curve {
	if s.Largest != nil {
		return s.Largest
	}
	return s.Curve
}

func summariseCatalogue(s *study.Study, plan *Plan) *Results {
	c := s.Scenarios[0].Catalogue
	r := &Results{
		Study: s, Method: Method, Name: s.Name, Mode: s.Mode, Currency: s.Currency, Years: s.Years, YearsOverride: s.YearsOverride, RankedYears: int(s.Years),
		Cells: plan.Cells, Catalogue: &Catalogue{len(c.Storms), c.Rate(), c.Span}, Scenarios: make([]Scenario, len(s.Scenarios)),
	}
	for i := range plan.Scenarios {
		given, jobs, scenario := &s.Scenarios[i], &plan.Scenarios[i], &r.Scenarios[i]
		*scenario = Scenario{Name: given.Name, Changes: given.Changes, layout: jobs.layout, film: film{depth: given.Site.WetDepth()}}
		priced := given.Portfolio
		if plan.LeftOut != nil {
			leaveOut(&priced, plan.LeftOut.Rows)
		}
		o, seasons := readOccurrences(s, given.Catalogue, &priced, jobs), seasonsOf(s, given.Catalogue, jobs.storms)
		scenario.setOccurrences(o)
		scenario.BuildingLoss = divided(jobs.allYears().sums(sim.BuildingLossOutput), cents*float64(s.Years))
		scenario.BuildingChance = seasons.chancesOfLoss(jobs.allYears().sums(sim.BuildingHitsOutput), &priced)
		scenario.Reaches = reachesInStorms(s, &priced, jobs.storms, o)
		scenario.addBalances(jobs.storms)
		if first := slices.IndexFunc(plan.Scenarios, func(other ScenarioJobs) bool { return &other.storms[0] == &jobs.storms[0] }); first < i {
			scenario.WetChance, scenario.DepthMaps, scenario.passed = r.Scenarios[first].WetChance, r.Scenarios[first].DepthMaps, r.Scenarios[first].passed
		} else {
			scenario.mapStorms(s, seasons)
		}
		for _, job := range slices.Concat(plan.Trials, jobs.Solved(), plan.walls[i].jobs, jobs.allYears()) {
			scenario.Jobs = append(scenario.Jobs, job.Record())
		}
	}
	addDifferences(s, r.Scenarios)
	r.withholdUnsureChanges(plan)
	r.addRanges(plan)
	r.Sealed = !slices.ContainsFunc(r.Jobs(), func(job JobRecord) bool { return !job.SealedByPool() })
	return r
}

// readOccurrences deals the rows of a scenario's years jobs back to its storms.
func readOccurrences(s *study.Study, c *study.Catalogue, portfolio *damage.Portfolio, jobs *ScenarioJobs) *occurrences {
	var rows []float64
	for _, job := range jobs.allYears() {
		table := job.Result.Outputs[sim.OccurrenceLossOutput]
		for row := range table.Rows() {
			rows = append(rows, table.Float(row, 0)/cents)
		}
	}
	take := func(some sim.Pricings) (taken []float64) {
		taken, rows = rows[:some.Count], rows[some.Count:]
		return taken
	}
	parts := jobs.allYears().parts()
	takeParts := func(some sim.Pricings) (taken []partsRow) {
		if s.Tables != nil {
			taken, parts = parts[:some.Count], parts[some.Count:]
		}
		return taken
	}
	o := &occurrences{years: int(s.Years), span: c.Span, firstYear: c.FirstYear}
	for _, storm := range jobs.storms {
		priced := stormLosses{id: storm.ID, kind: storm.Kind, rate: storm.Rate, years: storm.years}
		for _, flood := range storm.floods {
			priced.losses, priced.trials = append(priced.losses, take(flood.Counted)...), append(priced.trials, take(flood.Trials)...)
			priced.parts, priced.trialParts = append(priced.parts, takeParts(flood.Counted)...), append(priced.trialParts, takeParts(flood.Trials)...)
		}
		priced.strengthEffects = storm.strengthEffects(portfolio)
		o.storms = append(o.storms, priced)
	}
	return o
}

func (s *Scenario) addBalances(storms []floodedStorm) {
	for i := range storms {
		storm := &storms[i]
		if storm.job == nil {
			continue
		}
		if s.FloodsSolved += uint64(len(storm.floods)); s.StormBalance == nil {
			s.StormBalance = new(StormBalance)
		}
		if s.StormBalance.Error = max(s.StormBalance.Error, math.Abs(storm.balance().Lost())); !storm.balance().Settled() {
			s.StormBalance.Unsettled = append(s.StormBalance.Unsettled, storm.ID)
		}
	}
}

// reachesInStorms charges a failure with the share of its loss that the same storm would not have done, by central curves, had all held.
// Reaches that fail together share that equally.
func reachesInStorms(s *study.Study, portfolio *damage.Portfolio, storms []floodedStorm, o *occurrences) (reaches []Reach) {
	for reach, name := range s.Reaches {
		failedIn, loss := map[int32]bool{}, 0.0
		for i, storm := range storms {
			losses, held := o.storms[i].losses, storm.floods[len(storm.floods)-1].Wet
			for _, flood := range storm.floods {
				own := losses[:len(flood.years)]
				if losses = losses[len(own):]; flood.failed>>reach&1 == 0 {
					continue
				}
				for _, year := range flood.years {
					failedIn[year] = true
				}
				ifHeld, ifFailed := roughWetLoss(held, portfolio), roughWetLoss(flood.Wet, portfolio)
				added := total(own) - float64(len(own))*ifHeld/cents
				if ifFailed > ifHeld {
					added = total(own) * (ifFailed - ifHeld) / ifFailed
				}
				loss += added / float64(bits.OnesCount64(flood.failed))
			}
		}
		reaches = append(reaches, Reach{name, float64(len(failedIn)) / float64(s.Years), loss / float64(s.Years)})
	}
	return reaches
}
