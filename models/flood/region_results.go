package flood

import (
	"cmp"
	"encoding/json"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// TailPeriod is the return period beyond which a town's share of the rare losses is measured.
const TailPeriod = 100

// Region is what a region's results have beside a study's.
type Region struct {
	// JoinedYears is how many the region's curve rests on. Each has one of every town's years, and all have the same weight.
	JoinedYears      int     `json:"joined_years"`
	LeastCorrelation float64 `json:"least_correlation"`
	MostCorrelation  float64 `json:"most_correlation"`
	Towns            []*Town `json:"towns"`
}

// Town is what a region keeps of one. Nothing in it grows with the terrain.
type Town struct {
	Name      string `json:"name"`
	Mode      string `json:"mode"`
	Years     uint64 `json:"years"`
	Cells     int    `json:"cells"`
	Buildings int    `json:"buildings"`
	// Results has only what the town's own results.json does.
	Results *Results `json:"-"`

	longest, wellMet float64
	buildings        []study.Building
	leftOut          []int
	scenarios        []*townYears // for each of the region's
}

// TownLoss is a town's part in one of a region's scenarios.
type TownLoss struct {
	Name string `json:"name"`
	// Scenario is the town's own that stands for the region's.
	Scenario          string  `json:"scenario"`
	AverageAnnualLoss float64 `json:"average_annual_loss"`
	StandardError     float64 `json:"standard_error"`
	// Share is of the region's average annual loss, and TailShare of its losses in the years that pass TailPeriod.
	Share     float64 `json:"share"`
	TailShare float64 `json:"tail_share"`
}

func newTown(name string, results *Results, whole *study.Study) (*Town, error) {
	s := results.Study
	t := &Town{Name: name, Mode: s.Mode, Years: s.Years, Cells: s.Frame.Cells(), Buildings: len(s.Buildings), longest: LongestPeriod(s), wellMet: WellMetPeriod(s)}
	text, err := json.Marshal(results)
	if err == nil {
		err = json.Unmarshal(text, &t.Results)
	}
	if err != nil {
		return nil, err
	}
	for _, b := range s.Buildings {
		b.ID, b.Occupancy = t.nameInRegion(b.ID), strings.Clone(b.Occupancy) // which was part of its whole row
		t.buildings = append(t.buildings, b)
	}
	if results.LeftOut != nil {
		t.leftOut = results.LeftOut.Rows
	}
	arrange := func(*Scenario) []townFlood { return nil }
	if results.Catalogue == nil {
		arrange = orderYears(&results.Scenarios[0], len(s.Origins), s.Seed).arrange
	}
	for _, scenario := range whole.Scenarios {
		at := s.FindScenario(scenario.Name)
		if at < 0 { // so the region's difference is that of the towns which have the scenario
			t.scenarios = append(t.scenarios, t.scenarios[scenario.Against])
			continue
		}
		all, kept := &results.Scenarios[at], &t.Results.Scenarios[at]
		kept.BuildingLoss, kept.BuildingChance, kept.refitAverages, kept.occurrences = all.BuildingLoss, all.BuildingChance, all.refitAverages, all.occurrences
		kept.BuildingContents, kept.BuildingInsured, kept.parts, kept.groups = all.BuildingContents, all.BuildingInsured, all.parts, all.groups
		t.scenarios = append(t.scenarios, &townYears{kept, t.wellMet, arrange(all), s.Scenarios[at].Values})
	}
	return t, nil
}

func summariseRegion(whole *study.Study, dependence study.Dependence, towns []*Town) *Results {
	s := new(*whole)
	s.Scenarios = slices.Clone(s.Scenarios)
	r := &Results{
		Study: s, Method: Method, Name: s.Name, Mode: s.Mode, Currency: s.Currency, Years: s.Years, YearsOverride: s.YearsOverride,
		Region: &Region{JoinedYears, dependence.Least, dependence.Most, towns}, RankedYears: math.MaxInt, RecordYears: math.MaxInt, Sealed: true,
	}
	var names []string
	for _, town := range towns {
		own := town.Results
		names, r.Sealed = append(names, town.Name), r.Sealed && own.Sealed
		r.RankedYears, r.RecordYears = min(r.RankedYears, own.RankedYears), min(r.RecordYears, own.RecordYears)
		if own.RarestPeriod > 0 {
			r.RarestPeriod = min(own.RarestPeriod, cmp.Or(r.RarestPeriod, own.RarestPeriod))
		}
		r.DamageCorrelation = max(r.DamageCorrelation, own.DamageCorrelation)
		r.addBuildings(town)
	}
	r.Economics = townsEconomics(towns)
	var years *joinedYears
	if r.Catalogue = towns[0].Results.Catalogue; r.Catalogue == nil {
		years = joinYears(s.Seed, names, dependence.Weights, JoinedYears)
	} else {
		r.Region.JoinedYears = int(s.Years)
	}
	for i := range s.Scenarios {
		r.Scenarios = append(r.Scenarios, r.joinScenario(years, i))
		r.Scenarios[i].joinTables(years, r.Region.scenario(i), r.LongestPeriod())
	}
	return r
}

func (r *Results) addBuildings(town *Town) {
	if own := town.Results.LeftOut; own != nil {
		r.LeftOut = cmp.Or(r.LeftOut, &LeftOut{})
		r.LeftOut.Value += own.Value
		for _, row := range town.leftOut {
			r.LeftOut.IDs, r.LeftOut.Rows = append(r.LeftOut.IDs, town.buildings[row].ID), append(r.LeftOut.Rows, len(r.Study.Buildings)+row)
		}
	}
	if own := town.Results.OffTerrain; own != nil {
		r.OffTerrain = cmp.Or(r.OffTerrain, &study.OffTerrain{})
		r.OffTerrain.Value += own.Value
		for _, id := range own.IDs {
			r.OffTerrain.IDs = append(r.OffTerrain.IDs, town.nameInRegion(id))
		}
	}
	for i, own := range town.scenarios[1:] {
		scenario := &r.Study.Scenarios[1+i]
		for row, b := range town.buildings {
			if own.values != nil {
				b.Value = own.values[row]
			}
			scenario.Values = append(scenario.Values, b.Value)
		}
	}
	r.Study.Buildings, town.buildings = append(r.Study.Buildings, town.buildings...), nil
}

// nameInRegion returns that of one of a town's buildings or measures.
func (t *Town) nameInRegion(name string) string { return t.Name + "/" + name }

// townsEconomics lists every town's measures. It returns nil if they were appraised on different terms, and so cannot be compared.
func townsEconomics(towns []*Town) (all *Economics) {
	for _, town := range towns {
		own := town.Results.Economics
		if own == nil {
			continue
		}
		all = cmp.Or(all, &Economics{Economics: own.Economics})
		if own.Year != all.Year || own.Period != all.Period || own.DiscountRate != all.DiscountRate {
			return nil
		}
		for _, measure := range own.Measures {
			measure.Name = town.nameInRegion(measure.Name)
			all.Measures = append(all.Measures, measure)
		}
	}
	return all
}

func (r *Region) scenario(index int) (towns []*townYears) {
	for _, town := range r.Towns {
		towns = append(towns, town.scenarios[index])
	}
	return towns
}

// joinLosses returns the figures of one scenario of each town together, and a function for a town's share of their tail.
func (r *Results) joinLosses(years *joinedYears, towns []*townYears) (s Scenario, shareOfTail func(town, period int) float64) {
	if r.Catalogue != nil {
		return joinStorms(towns)
	}
	joined := years.add(towns)
	s = joined.figures(r.LongestPeriod())
	for rank := 0; rank < sim.WorstYears && joined.ranking[rank] > 0; rank++ {
		s.WorstYears = append(s.WorstYears, Year{Year: uint64(joined.order[rank]), Loss: joined.ranking[rank], Weight: float64(r.Years) / JoinedYears})
	}
	return s, joined.shareOfTail
}

func (r *Results) joinScenario(years *joinedYears, index int) Scenario {
	given := &r.Study.Scenarios[index]
	s, shareOfTail := r.joinLosses(years, r.Region.scenario(index))
	s.Name, s.Changes = given.Name, given.Changes
	for i, town := range r.Region.Towns {
		own := town.scenarios[index]
		s.Towns = append(s.Towns, TownLoss{
			town.Name, own.Name, own.AverageAnnualLoss, own.StandardError, own.AverageAnnualLoss / cmp.Or(s.AverageAnnualLoss, 1), shareOfTail(i, TailPeriod),
		})
		s.BuildingLoss, s.BuildingChance = append(s.BuildingLoss, own.BuildingLoss...), append(s.BuildingChance, own.BuildingChance...)
		s.YearsExtrapolated, s.FloodsSolved, s.NewlyInTheSea = s.YearsExtrapolated+own.YearsExtrapolated, s.FloodsSolved+own.FloodsSolved, s.NewlyInTheSea+own.NewlyInTheSea
		for _, job := range own.Jobs {
			s.Jobs = append(s.Jobs, job.inRegion(town.Name))
		}
	}
	averages := years.refitAverages(r.Region.scenario(0), r.Region.scenario(index))
	if index > 0 {
		s.Difference = r.joinDifferences(years, index, averages)
	}
	if averages != nil && (s.AverageAnnualLoss > 0 || s.StandardError == 0) { // as for a study
		s.ExpectedAnnualLoss, s.Range = new(ord.MomentsOf(averages).Mean), rangeOf(averages)
	}
	return s
}

// figures returns the losses of the periods up to the longest. An average needs no joined years.
func (l *joinedLosses) figures(longest float64) Scenario {
	s := Scenario{Curve: l.ranking, StandardDeviation: ord.MomentsOf(l.ranking).SD, Losses: l.periodLosses(longest)}
	for _, town := range l.towns {
		s.AverageAnnualLoss, s.StandardError = s.AverageAnnualLoss+town.AverageAnnualLoss, together(s.StandardError, town.StandardError)
	}
	return s
}

func (r JobRecord) inRegion(town string) JobRecord {
	r.Label, r.JobFile, r.DepthsFrom = labelInRegion(town, r.Label), path.Join(TownsFolder, town, r.JobFile), slices.Clone(r.DepthsFrom)
	for i, label := range r.DepthsFrom {
		r.DepthsFrom[i] = labelInRegion(town, label)
	}
	return r
}

// joinDifferences adds up those of the towns that have a scenario. There is none if any of them cannot tell its own.
func (r *Results) joinDifferences(years *joinedYears, index int, averages []float64) *Difference {
	given := &r.Study.Scenarios[index]
	d, before := &Difference{Against: r.Study.Scenarios[given.Against].Name, DiffersIn: given.Differences}, r.Region.scenario(given.Against)
	for i, town := range r.Region.scenario(index) {
		switch own := town.Difference; {
		case town == before[i]:
		case own == nil:
			return nil
		default:
			d.Mean, d.CellError, d.StandardError = d.Mean+own.Mean, d.CellError+own.CellError, together(d.StandardError, own.StandardError)
		}
	}
	if r.Catalogue != nil { // whose towns err together
		d.StandardError = joinOccurrences(r.Region.scenario(index)).changeError(r.Scenarios[given.Against].occurrences)
	}
	margin := float64(z95 * d.StandardError)
	if d.Low, d.High = d.Mean-margin, d.Mean+margin; averages != nil && (d.Mean != 0 || margin == 0) {
		changes := years.refitAverages(r.Region.scenario(0), before)
		for i := range changes {
			changes[i] = averages[i] - changes[i]
		}
		d.Range = rangeOf(changes)
	}
	return d
}

// refitAverages returns the region's average annual loss under many refits of all its gauges, or nil if any town has none.
// Gauges that met the same wet years err the same way, so the towns' refits are joined as their years are.
func (j *joinedYears) refitAverages(baselines, towns []*townYears) []float64 {
	if j == nil { // a catalogue has no gauge
		return sharedAverages(towns)
	}
	averages := make([]float64, j.perReplicate)
	for town, own := range towns {
		baseline := baselines[town].refitAverages
		if baseline == nil {
			return nil
		}
		order := make([]int, len(baseline))
		for refit := range order {
			order[refit] = refit
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(baseline[b], baseline[a]) })
		for year := range averages {
			averages[year] += own.refitAverages[order[int(j.ranks[town][year])*len(order)/len(averages)]]
		}
	}
	return averages
}

// LongestPeriod returns the longest whose loss the results give. A region's goes no further than that of any town.
func (r *Results) LongestPeriod() float64 {
	if r.Region == nil {
		return LongestPeriod(r.Study)
	}
	return min(slices.MinFunc(r.Region.Towns, func(a, b *Town) int { return cmp.Compare(a.longest, b.longest) }).longest, JoinedYears)
}

// WellMetPeriod returns the longest that enough years pass, likewise.
func (r *Results) WellMetPeriod() float64 {
	if r.Region == nil {
		return WellMetPeriod(r.Study)
	}
	return min(slices.MinFunc(r.Region.Towns, func(a, b *Town) int { return cmp.Compare(a.wellMet, b.wellMet) }).wellMet, JoinedYears/yearsPastAPeriod)
}
