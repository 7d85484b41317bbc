package flood

import (
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A wall saves all until it is topped, and nothing after. Floods on each side of that agree on any cells, though the
// first flood to top it may be another on each. So that one is looked for, by halving the return periods around it.
const (
	// toppingSteps find its period to within about 3%.
	toppingSteps = 7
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

// checkTopping adds to the check's Topping that of one of the pair's levees.
func (c wallChecker) checkTopping(ctx context.Context, side int, floods []lossPair) error {
	index, t := c.pair[side], costliestTopping(floods, side)
	if !c.asRead.Scenarios[index].HasLevees() || t.yearlyLoss() <= leastTopping*math.Abs(c.check.Floods[0].Whole) {
		return nil
	}
	var chances [2]float64
	var jobs [2][]*Job
	group, ctx := errgroup.WithContext(ctx)
	for i, site := range [...]sim.Site{c.study.Scenarios[index].Site, c.halve(index)} {
		label := c.study.Scenarios[c.pair[1]].Name + [...]string{"-whole", "-halved"}[i] + sideSuffixes[side]
		group.Go(func() (err error) {
			chances[i], jobs[i], err = c.findTopping(ctx, label, side, holding(site), t)
			return err
		})
	}
	err := group.Wait()
	c.jobs = slices.Concat(c.jobs, jobs[0], jobs[1])
	c.check.Topping += float64(t.leap() * math.Abs(chances[1]-chances[0]))
	return err
}

// findTopping returns its chance in a year, on one of a scenario's sites.
func (c wallChecker) findTopping(ctx context.Context, label string, side int, site *sim.Site, t topping) (chance float64, jobs []*Job, err error) {
	const leeway = 3 // times rarer or commoner than on whole cells
	scenario := &c.study.Scenarios[c.pair[side]]
	spared, topped := max(wallPeriods[t.after]/leeway, 1/yearlyChance), leeway*wallPeriods[t.after+1]
	for step := range toppingSteps {
		period := math.Sqrt(spared * topped)
		job, err := c.solvePilots(ctx, fmt.Sprint(label, 1+step), site, &scenario.Peaks, sim.Pilots{{Reference: sim.Reference{Period: period}, Tuning: site.River.Settings.Tuning}})
		if err != nil {
			return 0, nil, err
		}
		losses, loss := lossesAt(job.pilots()[0].depths[1:], c.priced[side]), 0.0
		for _, building := range t.buildings {
			loss += losses[building]
		}
		if jobs = append(jobs, job); 2*loss < t.without[0] {
			spared = period
		} else {
			topped = period
		}
	}
	return 1 / math.Sqrt(spared*topped), jobs, nil
}
