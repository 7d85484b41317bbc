package flood

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// An inventory has marinas, piers, and houses whose point fell in the channel. Nobody repairs those after
// each year's flood, so their place or their ground must be wrong. See journal/buildings-in-the-water.md.
const (
	// yearlyChance is that of a flood which comes about every year.
	yearlyChance = 0.9
	// calmRampSeconds keeps the start of a calm day's flow from making a wave.
	calmRampSeconds = 3600
	// longestCalmDays is the time that it has to fill any lakes on its way, since the terrain starts dry.
	longestCalmDays = 30
	// mostInDoubt is the share of the average loss that may be of buildings which a calm day may or may not wet. They are priced.
	mostInDoubt = 0.01
	// deepestLivedWith is the most metres of water over its ground that a real building might have about every year.
	// One that has more can hardly be real, and one that has less is not left out on a guess.
	deepestLivedWith = 0.75
)

// LeftOut is the buildings that stand in the baseline's water on a calm day, and that would be damaged about every year. No scenario prices them.
type LeftOut struct {
	IDs   []string `json:"ids"`
	Value float64  `json:"value"`
	// Loss is about what they would add to the baseline's average, with levees that hold.
	Loss float64 `json:"average_annual_loss"`
	Rows []int   `json:"-"` // among the study's buildings, in order
}

// calmDays is what a study has found of the buildings in the water, and the jobs that showed it.
type calmDays struct {
	leftOut *LeftOut
	inDoubt []int // the rows of those that are priced, though a calm day may wet them
	jobs    []*Job
}

// outOf returns a scenario whose portfolio is rid of those buildings, if there are any.
func (l *LeftOut) outOf(scenario study.Scenario) *study.Scenario {
	if l != nil {
		buildings := slices.Clone(scenario.Portfolio.Buildings)
		for _, row := range l.Rows {
			buildings[row].Structure, buildings[row].Contents = 0, 0
		}
		scenario.Portfolio.Buildings = buildings
	}
	return &scenario
}

// findInTheWater takes the baseline's ladder. It refuses a study whose loss depends on a calm day that its files leave open.
func (p planner) findInTheWater(ctx context.Context, sorting stage[calmRows], solving stage[[]*Job]) (days calmDays, err error) {
	found, unsorted := sorting()
	ladder, err := solving()
	if err = cmp.Or(err, unsorted); err != nil || p.study.Scenarios[0].Maps != nil {
		return days, err
	}
	losses := roughAverages(floodsOf(ladder), &p.study.Scenarios[0].Portfolio)
	if days.inDoubt, days.jobs = found.unsure, found.jobs; len(found.wet) > 0 {
		days.leftOut = p.describeBuildings(found.wet, losses)
	}
	// A ladder's levees all hold, and a draft's has one flood. So in full mode only years show the whole loss.
	if p.study.Mode == sim.Full && p.checkDoubt(found, losses) != nil {
		brief := *p.study
		brief.Years, brief.YearsPerShard = 2*fewestYears, 1
		few, err := p.with(&brief).goOn(ctx, basis{scenario: &p.study.Scenarios[0], water: &solvedYears{name: study.Baseline}}, calmSuffix, simulation{})
		if err != nil {
			return days, err
		}
		days.jobs, losses = append(slices.Clip(days.jobs), few.Years), readYears(&brief, few.allYears()).BuildingLoss
	}
	return days, p.checkDoubt(found, losses)
}

// calmSuffix is that of a years job which prices the buildings in the water too, and so gives no loss so far.
const calmSuffix = "-calm"

// checkDoubt takes every building's average loss, and refuses if the unsure ones have too much of it.
func (p planner) checkDoubt(found calmRows, losses []float64) error {
	for _, row := range found.wet {
		losses[row] = 0
	}
	if unsure := p.describeBuildings(found.unsure, losses); unsure.Loss > mostInDoubt*total(losses) {
		return fmt.Errorf("the study cannot tell whether %d of its buildings, such as %q, stand in the water on a calm day and so must be left out. "+
			"They would be damaged about every year, and make %.0f%% of the average loss; give %s",
			len(unsure.IDs), unsure.IDs[0], 100*unsure.Loss/total(losses), strings.Join(found.keys, ", and "))
	}
	return nil
}

// calmRows are those of the buildings that the yearly flood damages, and that a calm day may wet. See journal/calm-day.md.
type calmRows struct {
	wet, unsure []int
	keys        []string // that would settle the unsure ones
	jobs        []*Job
}

// sortByCalmDays takes the baseline's first floods. If any building is in doubt it solves all the days at once, since each is only one flood.
func (p planner) sortByCalmDays(ctx context.Context, solving stage[[]*Job]) (found calmRows, err error) {
	ladder, err := solving()
	if err != nil || p.study.Scenarios[0].Maps != nil {
		return found, err
	}
	job, err := p.solveYearly(ctx, floodsOf(ladder))
	if err != nil || job == nil {
		return found, err
	}
	calm, yearly := &p.study.Calm, job.pilots()[0]
	days, damaged := calmDaysOf(calm), damagedBy(yearly, &p.study.Scenarios[0].Portfolio)
	if found.jobs, found.keys = []*Job{job}, calm.Keys; len(damaged) == 0 {
		return found, nil
	}
	firsts, err := atOnce(ctx, len(days), func(ctx context.Context, i int) (*Job, error) {
		return p.solveCalm(ctx, days[i], "", calmSite(p.study.Scenarios[0].Site, days[i].CalmDay), yearly.flow())
	})
	if err != nil {
		return found, err
	}
	found.jobs = append(found.jobs, firsts...)
	var dry []int
	for i, day := range days {
		part := func(rows []int) (wet, dry []int) {
			var more []*Job
			wet, dry, more, err = p.partByWater(ctx, day, firsts[i], rows)
			found.jobs = append(found.jobs, more...)
			return wet, dry
		}
		switch day.label {
		case "calm":
			found.wet, dry = part(damaged)
		case "calm_high":
			found.unsure, dry = part(dry)
		case "calm_dry":
			deep, shallow := partRows(found.wet, func(row int) bool { return yearly.depths[1+row] > deepestLivedWith })
			stillWet, onlyByGuess := part(shallow)
			found.wet, found.unsure = slices.Sorted(slices.Values(append(deep, stillWet...))), append(found.unsure, onlyByGuess...)
		case "calm_ebb":
			stillWet, onlyByGuess := part(found.wet)
			if found.wet, found.unsure = stillWet, append(found.unsure, onlyByGuess...); len(onlyByGuess) > 0 {
				found.keys = calm.KeysWithTide()
			}
		case "calm_steady":
			covered, _ := part(dry)
			found.unsure = append(found.unsure, covered...)
		}
		if err != nil {
			break
		}
	}
	return found, err
}

func partRows(rows []int, test func(row int) bool) (passed, failed []int) {
	for _, row := range rows {
		if test(row) {
			passed = append(passed, row)
		} else {
			failed = append(failed, row)
		}
	}
	return passed, failed
}

// solveYearly returns the job of the yearly flood. Each mode has its own ladder, so that only shows whether
// the flood can damage any building. In most studies it cannot, and there is no job.
func (p planner) solveYearly(ctx context.Context, ladder []solved) (*Job, error) {
	baseline := &p.study.Scenarios[0]
	larger := slices.IndexFunc(ladder, func(flood solved) bool { return flood.chance <= yearlyChance })
	harmless := larger >= 0 && damagedBy(ladder[larger], &baseline.Portfolio) == nil
	if river := &baseline.Site.River; harmless || len(river.Inflows)+len(river.Sea.Cells) == 0 {
		return nil, nil
	}
	return p.solvePilots(ctx, "yearly", holding(baseline.Site), &baseline.Peaks, sim.Pilots{{
		Reference: sim.Reference{Period: 1 / yearlyChance}, Tuning: baseline.Site.River.Settings.Tuning,
	}})
}

// damagedBy returns the rows of the buildings that a flood damages with their floors as given.
func damagedBy(flood solved, portfolio *damage.Portfolio) (rows []int) {
	for row := range portfolio.Buildings {
		if lossWithFloors(givenFloor, flood.depths[1+row], row, portfolio) > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// describeBuildings takes some rows, and every building's average loss.
func (p planner) describeBuildings(rows []int, losses []float64) *LeftOut {
	out := &LeftOut{Rows: rows}
	for _, row := range rows {
		building := &p.study.Buildings[row]
		out.IDs, out.Value, out.Loss = append(out.IDs, building.ID), out.Value+building.Value, out.Loss+losses[row]
	}
	return out
}

// addWhatIsNotPriced gives the results what a reader might take to be in the losses, or out of them.
func (r *Results) addWhatIsNotPriced(plan *Plan) {
	r.LeftOut, r.Unread = plan.LeftOut, r.Study.Unread
	today := sync.OnceValue(func() int { return r.Study.InTheSea(0) })
	for i := range r.Scenarios {
		if r.Study.Scenarios[i].Site.River.Sea.Rise > 0 {
			r.Scenarios[i].NewlyInTheSea = max(r.Study.InTheSea(i)-today(), 0)
		}
	}
}
