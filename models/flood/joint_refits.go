package flood

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// refittedYears is enough for a range. Each refit weighs every one, so more would only keep the analyst waiting.
const refittedYears = 1 << 14

// jointRefits is [refits] for full mode, whose loss need not follow one peak. Each year's weight is multiplied by how much likelier
// its peaks are under a refit of every gauge. That never depends on the losses, so a scenario that loses no more in any year
// loses no more under any refit. The factors' own noise can only widen a range.
type jointRefits struct {
	gauges     []refits // the leading one first
	companions []sim.Companion

	years  []weightedYear
	bands  [][sim.MostPeaks]uint8 // how many marks each of a year's peaks has passed
	fitted []float64              // the logarithm of the copula's density at each year
	// top is each peak's last band, which takes in all that are too rare to have years of their own.
	top [sim.MostPeaks]int
	// tails has the years of that band, each with the one that it would otherwise have.
	tails [sim.MostPeaks][]tailYear
	// groups joins each peak's neighbouring bands until they have enough years to be raked.
	groups [sim.MostPeaks][sim.RecordMarks + 1]uint8
}

type tailYear struct{ year, band int }

func newJointRefits(gauges []refits, companions []sim.Companion, years []weightedYear) *jointRefits {
	const fewestYears = 3
	years = years[:min(len(years), refittedYears)]
	j := &jointRefits{gauges: gauges, companions: companions, years: years, bands: make([][sim.MostPeaks]uint8, len(years))}
	for peak := range gauges {
		bands := make([]int, len(years))
		for i, year := range years {
			bands[i] = int(min(max(math.Floor(sim.AmongMarks(year.scores[peak]))+1, 0), sim.RecordMarks))
		}
		j.top[peak] = max(slices.Sorted(slices.Values(bands))[max(len(bands)-fewestYears, 0)], 1)
		for i, band := range bands {
			j.bands[i][peak] = uint8(min(band, j.top[peak]))
			if band >= j.top[peak] {
				j.tails[peak] = append(j.tails[peak], tailYear{i, band})
			}
		}
		j.group(peak)
	}
	for _, year := range years {
		j.fitted = append(j.fitted, j.logCopula(year.scores))
	}
	return j
}

// group starts from a peak's rarest band. With only a few years in each group, no factors could suit all the gauges at once.
func (j *jointRefits) group(peak int) {
	const fewestYears = 25
	var counts [sim.RecordMarks + 1]int
	for _, bands := range j.bands {
		counts[bands[peak]]++
	}
	group, years := uint8(0), 0
	for band, count := range slices.Backward(counts[:]) {
		j.groups[peak][band], years = group, years+count
		if years >= fewestYears {
			group, years = group+1, 0
		}
	}
}

// logCopula returns the logarithm of the copula's density at some normal scores, but for a constant.
func (j *jointRefits) logCopula(scores [sim.MostPeaks]float64) (squares float64) {
	independent := [sim.MostPeaks]float64{scores[0]}
	for c, companion := range j.companions {
		score, weights := scores[1+c], companion.Weights
		own := (score - float64(weights[0]*independent[0]) - float64(weights[1]*independent[1])) / weights[1+c]
		independent[1+c], squares = own, squares+float64(score*score)-float64(own*own)
	}
	return squares / 2
}

// factorsUnder returns what a refit multiplies each year's weight by. It gives each band of each peak another
// chance. And it leaves the correlations as they are, but gives each peak another normal score.
func (j *jointRefits) factorsUnder(refit int) []float64 {
	var likelier, moved [sim.MostPeaks][sim.RecordMarks + 1]float64
	for peak, gauge := range j.gauges {
		chances, marks := gauge.chances[refit][:j.top[peak]], gauge.marks[:j.top[peak]]
		for band := range j.top[peak] + 1 {
			from, to := stretch(chances, band)
			fittedFrom, fittedTo := stretch(marks, band)
			mark := min(band, len(marks)-1)
			likelier[peak][band], moved[peak][band] = (to-from)/(fittedTo-fittedFrom), portable.Normal(marks[mark])-portable.Normal(chances[mark])
		}
	}
	factors := make([]float64, len(j.years))
	for i, bands := range j.bands {
		scores, factor := j.years[i].scores, 1.0
		for peak := range j.gauges {
			band := int(bands[peak])
			below, along := moved[peak][max(band-1, 0)], sim.AmongMarks(scores[peak])-float64(band-1)
			scores[peak] += below + float64(along*(moved[peak][band]-below))
			factor *= likelier[peak][band]
		}
		if factors[i] = factor; len(j.companions) > 0 {
			factors[i] *= portable.Exp(j.logCopula(scores) - j.fitted[i])
		}
	}
	for peak := range j.gauges {
		j.shapeTail(factors, peak, refit)
	}
	if len(j.companions) > 0 {
		j.rake(factors, &likelier)
	}
	return factors
}

// shapeTail shares the weight of a peak's top band among its years as a refit does. One with a longer tail gives more to the rarest, which lose most.
func (j *jointRefits) shapeTail(factors []float64, peak, refit int) {
	gauge := j.gauges[peak]
	likelier := func(band int) float64 {
		from, to := stretch(gauge.chances[refit], band)
		fittedFrom, fittedTo := stretch(gauge.marks, band)
		return (to - from) / (fittedTo - fittedFrom)
	}
	var before, after float64
	for _, t := range j.tails[peak] {
		weight := j.years[t.year].weight
		before, after = before+weight, after+float64(weight*likelier(t.band))
	}
	for _, t := range j.tails[peak] {
		if after > 0 {
			factors[t.year] *= likelier(t.band) / after * before
		}
	}
}

// rake scales the factors, by one peak after another, until each group's years weigh what its gauge's own refit says (Deming and Stephan, 1940).
// A ratio of the copula's densities has no bound, so without that one rare year could stand for more than all years together.
func (j *jointRefits) rake(factors []float64, likelier *[sim.MostPeaks][sim.RecordMarks + 1]float64) {
	const rounds = 4
	for range rounds {
		for peak := range slices.Backward(j.gauges) {
			var wanted, found [sim.RecordMarks + 1]float64
			groups := &j.groups[peak]
			for i, factor := range factors {
				band, weight := j.bands[i][peak], j.years[i].weight
				wanted[groups[band]] += float64(weight * likelier[peak][band])
				found[groups[band]] += float64(weight * factor)
			}
			for i := range factors {
				if group := groups[j.bands[i][peak]]; found[group] > 0 {
					factors[i] = factors[i] / found[group] * wanted[group] // in that order, since found may be tiny
				}
			}
		}
	}
}

// reweigh returns each scenario's losses under the refits.
func (j *jointRefits) reweigh(scenarios []Scenario) []refitted {
	all, byLoss := make([]refitted, len(scenarios)), make([][]weightedFlood, len(scenarios))
	for i := range scenarios {
		all[i].periodLosses = make([][]float64, len(scenarios[i].Losses))
		byLoss[i] = slices.DeleteFunc(slices.Clone(scenarios[i].weighted.floods), func(flood weightedFlood) bool { return flood.year >= len(j.years) })
		slices.SortStableFunc(byLoss[i], func(a, b weightedFlood) int { return cmp.Compare(b.loss, a.loss) })
	}
	years := float64(len(j.years))
	for refit := range j.gauges[0].chances {
		factors := j.factorsUnder(refit)
		for i := range scenarios {
			floods, loss := byLoss[i], 0.0
			for year, factor := range factors {
				loss += float64(factor * scenarios[i].weighted.years[year].value)
			}
			all[i].averages = append(all[i].averages, loss/years)
			rank, passed := 0, 0.0
			for row, period := range slices.Backward(scenarios[i].Losses) {
				for ; rank < len(floods) && passed < years/float64(period.ReturnPeriod); rank++ {
					passed += float64(factors[floods[rank].year] * floods[rank].weight)
				}
				all[i].periodLosses[row] = append(all[i].periodLosses[row], floods[rank-1].loss)
			}
		}
	}
	for i := range scenarios {
		all[i].highError = j.errorAtTop(scenarios[i].weighted, all[i].averages)
		for peak := range j.gauges {
			all[i].pastMarks[peak] = j.meanPastMarks(scenarios[i].weighted, peak)
		}
	}
	return all
}

// meanPastMarks returns the mean loss of the years in which a peak passes its last mark, or zero if there are none.
func (j *jointRefits) meanPastMarks(w *weightedYears, peak int) float64 {
	var loss, weight float64
	for _, t := range j.tails[peak] {
		if t.band == sim.RecordMarks {
			loss, weight = loss+w.years[t.year].value, weight+w.years[t.year].weight
		}
	}
	return loss / cmp.Or(weight, 1)
}

// errorAtTop returns the standard error of an average under the refit that ends its range. That one may rest on a few
// of the rarest years, which hardly count in the average itself. A study with more years than are refitted has plenty of those.
func (j *jointRefits) errorAtTop(w *weightedYears, averages []float64) float64 {
	top := slices.Index(averages, rangeOf(slices.Clone(averages)).High)
	if top < 0 || len(w.years) > len(j.years) {
		return 0
	}
	factors := j.factorsUnder(top)
	return w.standardError(func(year int) float64 { return float64(factors[year] * w.years[year].value) })
}
