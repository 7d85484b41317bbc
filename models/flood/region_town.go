package flood

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
)

// townYears is one scenario of one town, as far as a region needs it.
type townYears struct {
	*Scenario
	wellMet float64 // see WellMetPeriod
	// bySeverity has the floods of the worst year first. The last takes what their chances leave of 1.
	bySeverity []townFlood
	values     []float64 // as in a study.Scenario
}

type townFlood struct {
	loss, chance float64
	halves       halfSampleSet
	row          int32 // among its scenario's floods
}

// halfSampleSet has a bit for each half-sample that a year is in. A half-sample is half of a town's years, at twice their weights.
// It strays from all of them about as far as they do from the truth (McCarthy, 1969).
type halfSampleSet uint16

const halfSamples = 16

// A yearOrder is what all of a town's scenarios share: for each ranked year, how severe it is, and its half-samples.
type yearOrder struct {
	severities []float64
	halves     []halfSampleSet
}

func orderYears(baseline *Scenario, peaks int, seed string) yearOrder {
	return yearOrder{severities(baseline, peaks), halve(baseline, chance.NewSource(contract.HashOf([]byte("halves "+seed))))}
}

// severities returns a number for each of a town's ranked years, which is higher for a worse one.
//
// That is the year's peak. Of several peaks, any may do the damage, and only the baseline's loss can weigh one against
// another. Were the leading one taken, two towns on one coast would never meet the same sea.
func severities(baseline *Scenario, peaks int) []float64 {
	w := baseline.weighted
	if w == nil {
		return baseline.strata.places(len(baseline.yearLoss))
	}
	scores := make([]float64, len(w.years))
	for i, year := range w.years {
		scores[i] = total(year.scores[:peaks])
	}
	if peaks > 1 {
		highest := slices.Max(scores)
		for i, year := range w.years {
			if year.value > 0 {
				scores[i] = highest + year.value/year.weight
			}
		}
	}
	return scores
}

// places returns about the chance of a smaller peak than each year's.
func (s strata) places(years int) []float64 {
	places := make([]float64, years)
	for _, run := range s {
		for stratum, year := range run {
			places[year] = (float64(stratum) + 0.5) / float64(len(run))
		}
	}
	return places
}

// floods returns those of a scenario's ranked years.
func (s *Scenario) floods() []weightedFlood {
	if s.weighted != nil {
		return s.weighted.floods
	}
	floods := make([]weightedFlood, len(s.yearLoss))
	for year, loss := range s.yearLoss {
		floods[year] = weightedFlood{year: year, weight: 1, loss: loss}
	}
	return floods
}

// halve takes one of each two neighbours, if the years are stratified, and otherwise half of the replicates.
func halve(s *Scenario, source chance.Source) []halfSampleSet {
	found, runs := make([]halfSampleSet, len(s.yearLoss)), s.strata
	if w := s.weighted; w != nil {
		if runs = w.strata; runs == nil {
			byReplicate := halveReplicates(source)
			for i, year := range w.years {
				found[i] = byReplicate[year.replicate]
			}
		}
	}
	for _, run := range runs {
		for i, year := range run {
			word, _, _, _ := source.Draw(uint64(year), chance.OwnFlood, 0)
			if found[year] = halfSampleSet(word); i > 0 {
				second := halfSampleSet(0x5555) << (i % 2) // a year has each neighbour for its pair in half of them
				found[year] = found[year]&^second | ^found[run[i-1]]&second
			}
		}
	}
	return found
}

func halveReplicates(source chance.Source) (found [chance.Replicates]halfSampleSet) {
	for half := range uint64(halfSamples) {
		wanted := chance.Replicates / 2
		for i := range found {
			if source.Uniform(half, chance.OwnFlood, uint64(i))*float64(len(found)-i) < float64(wanted) {
				found[i], wanted = found[i]|1<<half, wanted-1
			}
		}
	}
	return found
}

func (o yearOrder) arrange(s *Scenario) (arranged []townFlood) {
	type numbered struct {
		weightedFlood
		row int
	}
	all := s.floods()
	floods := make([]numbered, len(all))
	for row, flood := range all {
		floods[row] = numbered{flood, row}
	}
	slices.SortFunc(floods, func(a, b numbered) int {
		if a.year != b.year {
			return cmp.Or(cmp.Compare(o.severities[b.year], o.severities[a.year]), a.year-b.year)
		}
		return cmp.Or(cmp.Compare(b.loss, a.loss), cmp.Compare(a.weight, b.weight), a.row-b.row)
	})
	for len(floods) > 1 && floods[len(floods)-1].loss+floods[len(floods)-2].loss == 0 { // most years lose nothing
		floods = floods[:len(floods)-1]
	}
	for _, flood := range floods {
		arranged = append(arranged, townFlood{flood.loss, flood.weight / float64(len(o.halves)), o.halves[flood.year], int32(flood.row)})
	}
	return arranged
}

// deal fills equally likely places with a town's losses, from its worst year on. It takes those of one half-sample, or for 0 all.
func (t *townYears) deal(places []float64, half halfSampleSet) {
	deal(t.bySeverity, places, half, func(flood townFlood) float64 { return flood.loss })
}

func deal[T any](bySeverity []townFlood, places []T, half halfSampleSet, valueOf func(townFlood) T) {
	next, passed := 0, 0.0
	for _, flood := range bySeverity {
		value := valueOf(flood)
		if half == 0 {
			passed += flood.chance
		} else if half&flood.halves != 0 {
			passed += flood.chance + flood.chance
		}
		for end := min(int(float64(passed*float64(len(places)))+0.5), len(places)); next < end; next++ {
			places[next] = value
		}
	}
	for last := valueOf(bySeverity[len(bySeverity)-1]); next < len(places); next++ {
		places[next] = last
	}
}
