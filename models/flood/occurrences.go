package flood

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// An occurrence is one time that a storm of a catalogue comes. See journal/flood-catalogue.md.

// trialPricings is how often each storm is priced outside the years, so that even one which no year meets has a mean and a scatter.
const trialPricings = 16

// stormDraws are a storm's own, so no other storm of its catalogue changes them.
type stormDraws struct {
	source chance.Source
	key    uint64
}

// What a storm draws once.
const (
	roundingDraw = iota
	floodDraw
	firstYearDraw
)

func drawsOf(seed string, storm *study.Storm) stormDraws {
	return stormDraws{chance.NewSource(sha256.Sum256([]byte(seed))), storm.Key}
}

func (d stormDraws) uniform(number int) float64 {
	return d.source.Uniform(d.key, chance.Occurrence, uint64(number))
}

// yearsOfStorm returns the year of each of a storm's occurrences. The study's own seed puts them in a random order, so that
// the levees of towns which share a catalogue fail independently.
//
// A storm with a rate comes as often as that says, rounded up or down by chance. Each time falls in any year, so a year's
// storms are a Poisson sample, and yet the average has none of the noise that drawing their total number would add.
func yearsOfStorm(c *study.Catalogue, storm *study.Storm, s *study.Study) (list []int32) {
	draws, years := drawsOf(c.Seed, storm), float64(s.Years)
	if c.Span == 0 {
		list = make([]int32, int(float64(storm.Rate*years)+draws.uniform(roundingDraw)))
		for i := range list {
			list[i] = int32(draws.uniform(firstYearDraw+i) * years)
		}
	}
	for pass := 0; c.Span > 0 && pass < int(s.Years); pass += c.Span {
		for _, year := range storm.Years {
			list = append(list, int32(pass+year))
		}
	}
	order := drawsOf("order "+s.Seed, storm)
	for i := range list {
		other := int(order.uniform(i) * float64(i+1))
		list[i], list[other] = list[other], list[i]
	}
	return list
}

// stormLosses is what one storm cost: in each of its years, and in its trialPricings.
type stormLosses struct {
	id, kind          string
	rate              float64
	years             []int32
	losses, trials    []float64
	parts, trialParts []partsRow // for each of those, if the study has tables
	strengthEffects
}

func (s *stormLosses) moments() ord.Moments {
	if len(s.losses) < trialPricings {
		return ord.MomentsOf(slices.Concat(s.losses, s.trials))
	}
	return ord.MomentsOf(s.losses)
}

// occurrences is a scenario's storms, in the order of their ids.
type occurrences struct {
	storms                 []stormLosses
	years, span, firstYear int // the last two as in study.Catalogue
	// towns are what a region's was added up from. Each draws its own damage.
	towns []*occurrences
}

// byYear returns each year's total loss, and its largest.
func (o *occurrences) byYear() (totals, largest []float64) {
	totals, largest = make([]float64, o.years), make([]float64, o.years)
	for _, storm := range o.storms {
		for i, year := range storm.years {
			totals[year], largest[year] = totals[year]+storm.losses[i], max(largest[year], storm.losses[i])
		}
	}
	return totals, largest
}

// distinctYears returns how many of the years are not an earlier one over again.
func (o *occurrences) distinctYears() int { return cmp.Or(o.span, o.years) }

// byDistinctYear returns the mean total of each of those.
func (o *occurrences) byDistinctYear() []float64 {
	totals, _ := o.byYear()
	means := make([]float64, o.distinctYears())
	for year, loss := range totals {
		means[year%len(means)] += loss / float64(o.years/len(means))
	}
	return means
}

// changeError returns the standard error of the average annual loss less another's, which may have no storms.
func (o *occurrences) changeError(from *occurrences) float64 {
	ofStrengths := math.Sqrt(o.sumOverPairs(from, strengthVariance))
	if o.span > 0 {
		return together(o.errorOfSpan(from), ofStrengths)
	}
	rounding := o.sumOverPairs(from, func(pair [2]*stormLosses) float64 { return roundingVariance(pair, float64(o.years)) })
	return together(math.Sqrt(rounding+o.sumOverTowns(from, pricingVariance))/float64(o.years), ofStrengths)
}

// sumOverTowns is sumOverPairs for each town by itself.
func (o *occurrences) sumOverTowns(from *occurrences, value func(pair [2]*stormLosses) float64) (sum float64) {
	if o.towns == nil {
		return o.sumOverPairs(from, value)
	}
	for i, town := range o.towns {
		other := from
		if from.towns != nil {
			other = from.towns[i]
		}
		sum += town.sumOverPairs(other, value)
	}
	return sum
}

// sumOverPairs pairs each storm with the same one of another scenario, or with one that never comes.
func (o *occurrences) sumOverPairs(from *occurrences, value func(pair [2]*stormLosses) float64) (sum float64) {
	none := stormLosses{trials: make([]float64, trialPricings)}
	for own, other := o.storms, from.storms; len(own)+len(other) > 0; {
		pair, order := [2]*stormLosses{&none, &none}, len(other)-len(own)
		if len(own) > 0 && len(other) > 0 {
			order = study.CompareStorms(own[0].id, other[0].id)
		}
		if order <= 0 {
			pair[0], own = &own[0], own[1:]
		}
		if order >= 0 {
			pair[1], other = &other[0], other[1:]
		}
		sum += value(pair)
	}
	return sum
}

// errorOfSpan takes a catalogue's years for a sample of all that could be. Going through them again draws only the damage afresh.
func (o *occurrences) errorOfSpan(from *occurrences) float64 {
	changes := o.byDistinctYear()
	for year, loss := range from.byDistinctYear() {
		changes[year] -= loss
	}
	return ord.MomentsOf(changes).SD / math.Sqrt(float64(o.span))
}

// roundingVariance is from whether a storm comes once more in each of two scenarios, which one draw decides for both.
func roundingVariance(pair [2]*stormLosses, years float64) (variance float64) {
	var parts, losses [2]float64
	for i, storm := range pair {
		_, parts[i] = math.Modf(float64(storm.rate * years))
		losses[i] = float64(1-2*i) * storm.moments().Mean
	}
	for i := range pair {
		for j := range pair {
			variance += float64(losses[i] * losses[j] * (min(parts[i], parts[j]) - float64(parts[i]*parts[j])))
		}
	}
	return max(variance, 0)
}

// pricingVariance is from the damage that a storm's occurrences draw. Two scenarios share the draws of those that both have.
func pricingVariance(pair [2]*stormLosses) float64 {
	more, fewer := pair[0], pair[1]
	if len(more.losses) < len(fewer.losses) {
		more, fewer = fewer, more
	}
	shared, own := [2][]float64{more.losses, fewer.losses}, more.losses
	if len(fewer.losses) < trialPricings {
		shared = [2][]float64{more.trials, fewer.trials}
	}
	if len(own) < trialPricings {
		own = more.trials
	}
	changes := make([]float64, len(shared[1]))
	for i := range changes {
		changes[i] = shared[0][i] - shared[1][i]
	}
	return float64(float64(len(fewer.losses))*scatter(changes)) + float64(float64(len(more.losses)-len(fewer.losses))*scatter(own))
}

// scatter returns a variance from the steps between neighbours. A storm's floods share its occurrences in runs, by their chances, and not at random.
func scatter(values []float64) (variance float64) {
	for i, value := range values[1:] {
		variance += float64((value - values[i]) * (value - values[i]))
	}
	return variance / float64(2*(len(values)-1))
}

// periodLosses finds each error by Woodruff's method, as for weighted years.
func (o *occurrences) periodLosses(ranking ord.Ranking) (losses []PeriodLoss) {
	distinct := float64(o.distinctYears())
	for _, period := range headlinePeriods {
		if float64(period) > distinct {
			break
		}
		chance, loss := 1/float64(period), ranking.Loss(float64(period))
		margin := float64(z95 * math.Sqrt(chance*(1-chance)/distinct))
		higher, lower := ranking.Loss(1/max(chance-margin, 1.000001/distinct)), ranking.Loss(1/(chance+margin))
		losses = append(losses, PeriodLoss{ReturnPeriod: period, Loss: loss, StandardError: max(higher-loss, loss-lower) / z95})
	}
	return losses
}

// StormLoss is one storm's part in a scenario's average annual loss.
type StormLoss struct {
	ID   string  `json:"storm"`
	Kind string  `json:"kind,omitempty"`
	Rate float64 `json:"rate"`
	// Occurrences is how often the simulated years meet it.
	Occurrences       int     `json:"occurrences"`
	MeanLoss          float64 `json:"mean_loss"`
	StandardDeviation float64 `json:"standard_deviation"`
	AverageAnnualLoss float64 `json:"average_annual_loss"`
}

// KindLoss is the same for all the storms of one kind.
type KindLoss struct {
	Kind              string  `json:"kind"`
	Rate              float64 `json:"rate"`
	AverageAnnualLoss float64 `json:"average_annual_loss"`
}

// setOccurrences gives a scenario every figure that follows from them alone.
func (s *Scenario) setOccurrences(o *occurrences) {
	totals, largest := o.byYear()
	moments := ord.MomentsOf(totals)
	s.occurrences, s.yearLoss, s.Ranking, s.Largest = o, totals, ord.Rank(totals), ord.Rank(largest)
	s.AverageAnnualLoss, s.StandardDeviation, s.StandardError = moments.Mean, moments.SD, o.changeError(new(occurrences))
	s.Curve, s.Losses, s.OccurrenceLosses = s.Ranking, o.periodLosses(s.Ranking), o.periodLosses(s.Largest)
	o.addStrengthErrors(s.Losses, s.OccurrenceLosses)
	s.WorstYears, s.Storms, s.Kinds = o.worstYears(), nil, nil
	for _, storm := range o.storms {
		m, average := storm.moments(), total(storm.losses)/float64(o.years)
		s.Storms = append(s.Storms, StormLoss{storm.id, storm.kind, storm.rate, len(storm.years), m.Mean, m.SD, average})
		at, known := slices.BinarySearchFunc(s.Kinds, storm.kind, func(k KindLoss, kind string) int { return cmp.Compare(k.Kind, kind) })
		if !known {
			s.Kinds = slices.Insert(s.Kinds, at, KindLoss{Kind: storm.kind})
		}
		s.Kinds[at].Rate += storm.rate
		s.Kinds[at].AverageAnnualLoss += average
	}
	if len(s.Kinds) == 1 && s.Kinds[0].Kind == "" {
		s.Kinds = nil
	}
}

// worstYears numbers them as the catalogue does, and names their damaging storms.
func (o *occurrences) worstYears() (worst []Year) {
	const listed = 10
	totals := o.byDistinctYear()
	least := ord.Rank(totals)[min(listed, len(totals))-1]
	for year, loss := range totals {
		if loss >= least && loss > 0 {
			worst = append(worst, Year{Year: uint64(year), Loss: loss})
		}
	}
	slices.SortStableFunc(worst, func(a, b Year) int { return cmp.Compare(b.Loss, a.Loss) })
	worst = worst[:min(listed, len(worst))]
	for i := range worst {
		for _, storm := range o.storms {
			for at, year := range storm.years {
				if uint64(int(year)%len(totals)) == worst[i].Year && storm.losses[at] > 0 {
					worst[i].Storms = append(worst[i].Storms, storm.id)
					if o.span > 0 { // or each pass would name it again
						break
					}
				}
			}
		}
		worst[i].Year += uint64(o.firstYear)
	}
	return worst
}
