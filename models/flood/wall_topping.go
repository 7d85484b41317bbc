package flood

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A wall saves all until it is topped, and nothing after. Floods on each side of that agree on any cells, though the
// first flood to top it may be another on each. So that one is looked for, by dividing the return periods around it.
const (
	// toppingSteps, each of which solves toppingFloods at once, find its period to within about 3%.
	toppingSteps, toppingFloods = 2, 5
	// leastTopping is the share of a change that the floods which top a wall must take back, for the search to be worth its floods.
	leastTopping = 0.02
)

// A topping lies between one of the wallPeriods and the next.
type topping struct {
	after     int
	buildings []int      // that the levees spare in the first, and not in the next
	without   [2]float64 // their loss in each of the two, with no levees
}

func (t topping) leap() float64 { return float64((t.without[0] + t.without[1]) / 2) }

func (t topping) yearlyLoss() float64 { return t.leap() / wallPeriods[t.after] }

// costliestTopping takes the floods of the wallPeriods, and the side of their pairs that has the levees.
func costliestTopping(floods []lossPair, side int) (costliest topping) {
	for after, next := range floods[1:] {
		t, flood := topping{after: after}, floods[after]
		for building, without := range flood[1-side] {
			if 2*flood[side][building] < without && 2*next[side][building] > next[1-side][building] {
				t.buildings, t.without = append(t.buildings, building), [2]float64{t.without[0] + without, t.without[1] + next[1-side][building]}
			}
		}
		if t.yearlyLoss() > costliest.yearlyLoss() {
			costliest = t
		}
	}
	return costliest
}

// A toppingSearch has how far the smaller cells move a change by one scenario's topping, and the jobs that found it.
type toppingSearch struct {
	moved float64
	jobs  []*Job
}

// checkTopping is for the levees of one of the pair. It takes the floods of the wallPeriods on whole cells, and the change that they give.
func (c wallChecker) checkTopping(ctx context.Context, side int, floods []lossPair, change float64) (toppingSearch, error) {
	index, t := c.pair[side], costliestTopping(floods, side)
	if !c.asRead.Scenarios[index].HasLevees() || t.yearlyLoss() <= leastTopping*math.Abs(change) {
		return toppingSearch{}, nil
	}
	var chances [2]float64
	jobs, err := atOnce(ctx, len(chances), func(ctx context.Context, size int) (jobs []*Job, err error) {
		err = c.withSite(ctx, index, size, func(site sim.Site) (err error) {
			chances[size], jobs, err = c.findTopping(ctx, side, size, holding(site), t)
			return err
		})
		return jobs, err
	})
	return toppingSearch{float64(t.leap() * math.Abs(chances[onHalved]-chances[onWhole])), slices.Concat(jobs...)}, err
}

// findTopping returns its chance in a year, on a scenario's site with one size of cell.
func (c wallChecker) findTopping(ctx context.Context, side, size int, site *sim.Site, t topping) (chance float64, jobs []*Job, err error) {
	const beyond = 3 // times rarer than the last of the wallPeriods
	isTopped := func(flood solved) bool {
		losses, loss := lossesIn(flood, c.priced[side]), 0.0
		for _, building := range t.buildings {
			loss += losses[building]
		}
		return 2*loss >= t.without[0]
	}
	// The periods are those of the floods, with one more at each end.
	periods := slices.Concat([]float64{1 / yearlyChance}, wallPeriods, []float64{beyond * slices.Max(wallPeriods)})
	floods := c.floods[side].bySize[size][:len(wallPeriods)]
	label := c.study.Scenarios[c.pair[1]].Name + sizeLabels[size] + [...]string{"_before", "_after"}[side]
	for step := 0; ; step++ {
		first := slices.IndexFunc(floods, isTopped)
		if first < 0 {
			first = len(floods)
		}
		spared, topped := periods[first], periods[first+1]
		if step == toppingSteps {
			return 1 / math.Sqrt(spared*topped), jobs, nil
		}
		periods = nil
		for part := range toppingFloods + 2 {
			periods = append(periods, spared*portable.Pow(topped/spared, float64(part)/(toppingFloods+1)))
		}
		job, err := c.solveOnce(ctx, fmt.Sprint(label, 1+step), side, site, periods[1:][:toppingFloods])
		if err != nil {
			return 0, nil, err
		}
		floods, jobs = job.pilots(), append(jobs, job)
	}
}

// solveOnce returns a job that has solved the floods of some periods.
func (c wallChecker) solveOnce(ctx context.Context, label string, side int, site *sim.Site, periods []float64) (*Job, error) {
	key := fmt.Sprint(label, periods)
	if job, found := c.searched.Load(key); found {
		return job.(*Job), nil
	}
	job, err := c.solvePilots(ctx, label+c.suffix, site, &c.study.Scenarios[c.pair[side]].Peaks, floodsOfPeriods(site, periods))
	if err == nil {
		c.searched.Store(key, job)
	}
	return job, err
}
