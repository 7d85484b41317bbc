package flood

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

// A region's towns do not solve the same years. One weight could then favour the rare floods of all only if
// they came together, or if it depended on the list of towns. Each solves its own instead, as well as it can alone.
//
// The region then draws many ordinary years, which cost next to nothing. Each gives every town a normal score, and a town's
// own years are dealt over them in order of severity, each as often as its weight says. So every town keeps exactly its own
// curve, and the correlation only decides which years meet. See journal/flood-regions.md.

// JoinedYears is how many a region draws. A thousand of them pass its 1,000-year loss.
const JoinedYears = 1_000_000

// joinedYears is a region's. They come in replicates of equal length, each of which is ranked by itself (Iman and Conover, 1982).
type joinedYears struct {
	perReplicate int
	// ranks has, for each town and year, how many of its replicate's years have a higher score there.
	ranks [][]uint16
}

// joinYears takes the weights of a [study.Dependence]. A replicate has at most 65,536 years.
func joinYears(seed string, towns []string, weights [][]float64, years int) *joinedYears {
	j := &joinedYears{perReplicate: years / chance.Replicates}
	sources := []chance.Source{chance.NewSource(contract.HashOf([]byte("region " + seed)))}
	for _, town := range towns {
		sources, j.ranks = append(sources, chance.NewSource(contract.HashOf([]byte("town "+town+" "+seed)))), append(j.ranks, make([]uint16, years))
	}
	const atOnce = 4 // each holds a replicate's scores for all towns
	var group sync.WaitGroup
	for first := range atOnce {
		group.Go(func() {
			for replicate := first; replicate < chance.Replicates; replicate += atOnce {
				j.rank(replicate*j.perReplicate, sources, weights)
			}
		})
	}
	group.Wait()
	return j
}

// rank draws the replicate that begins with a year.
func (j *joinedYears) rank(first int, sources []chance.Source, weights [][]float64) {
	independent := make([][]float32, len(sources))
	for i, source := range sources {
		independent[i] = make([]float32, j.perReplicate)
		for year := range independent[i] {
			independent[i][year] = float32(portable.Normal(source.Uniform(uint64(first+year), chance.PeakFlow, 0)))
		}
	}
	scores, keys := make([]float64, j.perReplicate), make([]int64, j.perReplicate)
	for town, own := range weights {
		clear(scores)
		for i, weight := range own {
			for year := 0; weight != 0 && year < len(scores); year++ {
				scores[year] += float64(weight * float64(independent[i][year]))
			}
		}
		for year, score := range scores { // plain integers sort three times as fast
			keys[year] = int64(-score*(1<<32))<<16 | int64(year)
		}
		slices.Sort(keys)
		for rank, key := range keys {
			j.ranks[town][first+int(uint16(key))] = uint16(rank)
		}
	}
}

func (j *joinedYears) count() int { return j.perReplicate * chance.Replicates }

// place returns how many years are worse than one, in a town. The replicates take turns, so that no two years have the same.
func (j *joinedYears) place(town, year int) int {
	return int(j.ranks[town][year])*chance.Replicates + year/j.perReplicate
}

// joinedLosses is one scenario of a region.
type joinedLosses struct {
	*joinedYears
	towns   []*townYears
	ranking ord.Ranking
	order   []int32   // the year of each of its losses
	places  []float64 // room for dealing a town's
}

func (j *joinedYears) add(towns []*townYears) *joinedLosses {
	l := &joinedLosses{j, towns, make(ord.Ranking, j.count()), make([]int32, j.count()), make([]float64, j.count())}
	totals := l.totals(make([]float64, j.count()), 0)
	for year := range l.order {
		l.order[year] = int32(year)
	}
	slices.SortFunc(l.order, func(a, b int32) int {
		if totals[a] == totals[b] {
			return int(a - b)
		}
		return cmp.Compare(totals[b], totals[a])
	})
	for rank, year := range l.order {
		l.ranking[rank] = totals[year]
	}
	return l
}

// totals fills in each year's loss, from one half-sample of every town or for 0 from all their years.
func (l *joinedLosses) totals(totals []float64, half halfSampleSet) []float64 {
	clear(totals)
	for town, own := range l.towns {
		own.deal(l.places, half)
		for replicate := range chance.Replicates { // as place does, without its division
			first := replicate * l.perReplicate
			totals, places := totals[first:][:l.perReplicate], l.places[replicate:]
			for year, rank := range l.ranks[town][first:][:len(totals)] {
				totals[year] += places[int(rank)*chance.Replicates]
			}
		}
	}
	return totals
}

// shareOfTail returns a town's part of the losses of the years that pass a return period.
func (l *joinedLosses) shareOfTail(town, period int) float64 {
	passed, own := l.count()/period, 0.0
	l.towns[town].deal(l.places, 0)
	for _, year := range l.order[:passed] {
		own += l.places[l.place(town, int(year))]
	}
	return own / cmp.Or(total(l.ranking[:passed]), 1)
}

// periodLosses returns those of the headline periods up to the longest. Their errors are by Woodruff's method, as a study's are. The
// chance of passing a loss errs by the joined years, which their replicates show, and by the towns' own, which their half-samples show.
func (l *joinedLosses) periodLosses(longest float64) (losses []PeriodLoss) {
	for _, period := range headlinePeriods {
		if float64(period) <= longest {
			losses = append(losses, PeriodLoss{ReturnPeriod: period, Loss: l.ranking.Loss(float64(period))})
		}
	}
	totals, squares := make([]float64, l.count()), make([]float64, len(losses))
	whole := l.passing(l.totals(totals, 0), losses)
	for half := range halfSamples {
		for i, passed := range l.passing(l.totals(totals, 1<<half), losses) {
			off := total(passed[:]) - total(whole[i][:])
			squares[i] += float64(off * off)
		}
	}
	for i, loss := range losses {
		deviation := together(whole[i].errorOfTotal(1), studentOverNormal*math.Sqrt(squares[i]/halfSamples))
		chance, margin := 1/float64(loss.ReturnPeriod), z95*deviation/float64(l.count())
		further := max(lossAtChance(l.ranking, chance-margin)-loss.Loss, loss.Loss-lossAtChance(l.ranking, chance+margin))
		losses[i].StandardError = max(further/z95, l.errorBeyondYears(i))
	}
	return losses
}

// passing counts the years that have at least each of some rising losses, and more than nothing.
func (l *joinedLosses) passing(totals []float64, losses []PeriodLoss) []byReplicate {
	passed := make([]byReplicate, len(losses))
	for year, total := range totals {
		for i := 0; i < len(losses) && total >= losses[i].Loss && total > 0; i++ {
			passed[i][year/l.perReplicate]++
		}
	}
	return passed
}

// errorBeyondYears returns the towns' own errors for a headline period, where too few of their years pass it for half-samples to show them.
func (l *joinedLosses) errorBeyondYears(row int) (standardError float64) {
	for _, town := range l.towns {
		if float64(headlinePeriods[row]) > town.wellMet {
			standardError = together(standardError, town.Losses[row].StandardError)
		}
	}
	return standardError
}
