package flood

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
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

// A calmSearch keeps the jobs that it runs.
type calmSearch struct {
	planner
	jobs []*Job
}

// findInTheWater takes the baseline's ladder. It refuses a study whose loss depends on a calm day that its files leave open.
func (p planner) findInTheWater(ctx context.Context, solving stage[[]*Job]) (days calmDays, err error) {
	jobs, err := solving()
	if err != nil || p.study.Scenarios[0].Maps != nil {
		return days, err
	}
	ladder, search := floodsOf(jobs), calmSearch{planner: p}
	found, err := search.sortByCalmDays(ctx, ladder)
	if err != nil {
		return days, err
	}
	losses := roughAverages(ladder, &p.study.Scenarios[0].Portfolio)
	if len(found.wet) > 0 {
		days.leftOut = p.describeBuildings(found.wet, losses)
	}
	// A ladder's levees all hold, and a draft's has one flood. So in full mode only years show the whole loss.
	if p.study.Mode == sim.Full && p.checkDoubt(found, losses) != nil {
		if losses, err = search.lossesOfFewYears(ctx); err != nil {
			return days, err
		}
	}
	days.inDoubt, days.jobs = found.unsure, search.jobs
	return days, p.checkDoubt(found, losses)
}

// calmSuffix is that of a years job which prices the buildings in the water too, and so gives no loss so far.
const calmSuffix = "-calm"

// lossesOfFewYears returns each building's average in the baseline.
func (p *calmSearch) lossesOfFewYears(ctx context.Context) ([]float64, error) {
	brief := *p.study
	brief.Years, brief.YearsPerShard = 2*fewestYears, 1
	few, err := p.with(&brief).goOn(ctx, basis{scenario: &p.study.Scenarios[0], water: &solvedYears{name: study.Baseline}}, calmSuffix, simulation{})
	if err != nil {
		return nil, err
	}
	p.jobs = append(p.jobs, few.Years)
	return readYears(&brief, few.allYears()).BuildingLoss, nil
}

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
}

func (p *calmSearch) sortByCalmDays(ctx context.Context, ladder []solved) (found calmRows, err error) {
	damaged, yearly, err := p.damagedYearly(ctx, ladder)
	part := func(label string, day study.CalmDay, flows []hydro.Point, rows []int, isLast bool) (wet, dry []int) {
		if day.Flows = flows; err == nil && len(rows) > 0 {
			wet, dry, err = p.partByWater(ctx, label, day, yearly.flow(), rows, isLast)
		}
		return wet, dry
	}
	calm, dry := &p.study.Calm, []int(nil)
	found.keys = calm.Keys
	found.wet, dry = part("calm", calm.Low, calm.Low.Flows, damaged, len(calm.Keys) == 0)
	if len(calm.Keys) > 0 {
		found.unsure, dry = part("calm_high", calm.High, calm.High.Flows, dry, true)
	}
	if !slices.Equal(calm.Dry, calm.Low.Flows) {
		deep, shallow := partRows(found.wet, func(row int) bool { return yearly.depths[1+row] > deepestLivedWith })
		stillWet, onlyByGuess := part("calm_dry", calm.Low, calm.Dry, shallow, false)
		found.wet, found.unsure = slices.Sorted(slices.Values(append(deep, stillWet...))), append(found.unsure, onlyByGuess...)
	}
	if calm.FarEbb != nil {
		stillWet, onlyByGuess := part("calm_ebb", *calm.FarEbb, calm.Low.Flows, found.wet, len(calm.Keys) == 0)
		if found.wet, found.unsure = stillWet, append(found.unsure, onlyByGuess...); len(onlyByGuess) > 0 {
			found.keys = calm.KeysWithTide()
		}
	}
	if !slices.Equal(calm.Steady, calm.High.Flows) {
		covered, _ := part("calm_steady", calm.High, calm.Steady, dry, false)
		found.unsure = append(found.unsure, covered...)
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

// damagedYearly returns the rows of the buildings that the yearly flood damages, and that flood. Each mode has its own
// ladder, so that only shows whether there can be any. In most studies there are none, and the flood need not be solved.
func (p *calmSearch) damagedYearly(ctx context.Context, ladder []solved) (rows []int, yearly solved, err error) {
	baseline := &p.study.Scenarios[0]
	larger := slices.IndexFunc(ladder, func(flood solved) bool { return flood.chance <= yearlyChance })
	harmless := larger >= 0 && damagedBy(ladder[larger], &baseline.Portfolio) == nil
	if river := &baseline.Site.River; harmless || len(river.Inflows)+len(river.Sea.Cells) == 0 {
		return nil, yearly, nil
	}
	job, err := p.solvePilots(ctx, "yearly", holding(baseline.Site), &baseline.Peaks, sim.Pilots{{
		Reference: sim.Reference{Period: 1 / yearlyChance}, Tuning: baseline.Site.River.Settings.Tuning,
	}})
	if err != nil {
		return nil, yearly, err
	}
	p.jobs = append(p.jobs, job)
	yearly = job.pilots()[0]
	return damagedBy(yearly, &baseline.Portfolio), yearly, nil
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

// partByWater solves a calm day, to find which of some buildings it wets. What the last such day leaves dry is priced,
// so its flows must have come all the way. A tide hides whether they have, so they are then solved again at low water.
// That leaves them to fill any lagoon alone. If they cannot, it is enough that they come as far as the tide did.
func (p *calmSearch) partByWater(ctx context.Context, label string, day study.CalmDay, size float64, rows []int, isLast bool) (wet, dry []int, err error) {
	smallest, dry := smallestShare(day.Flows, size), rows
	mustComeThrough := isLast && smallest > 0
	solve := func(suffix string, site *sim.Site) (flood solved, isFinal bool) {
		if mustComeThrough && site.River.Steady {
			site.River.MostSeconds = max(site.River.MostSeconds, longestCalmDays*24*3600)
		}
		var jobs []*Job
		if jobs, err = p.solveFlows(ctx, label+suffix, site, []float64{size}); err != nil {
			return flood, true
		}
		p.jobs = append(p.jobs, jobs...)
		flood, balance := floodsOf(jobs)[0], readBalances(jobs...)[0]
		// A low flow takes longer than a flood to run down the river.
		wetted, left := partRows(dry, func(row int) bool { return flood.later[row] > damage.WetDepth })
		wet, dry = slices.Sorted(slices.Values(append(wet, wetted...))), left
		cameThrough := site.River.Steady && (balance.Settled() || balance.Filling <= smallest/2)
		return flood, !mustComeThrough || len(dry) == 0 || cameThrough
	}
	first, isFinal := solve("", calmSite(p.study.Scenarios[0].Site, day))
	if !isFinal && day.HasTide() {
		ebbed := calmSite(p.study.Scenarios[0].Site, day.AtLowWater())
		if _, isFinal = solve("_river", ebbed); !isFinal {
			drainWhereTheTideCame(&ebbed.River, first, day.HighTide(size))
			_, isFinal = solve("_mouth", ebbed)
		}
	}
	if !isFinal {
		err = fmt.Errorf("a calm day's flow has not come through in %d days, so the study cannot tell which buildings stand in the river; "+
			"give a larger calm_flow, or raise the beds of lakes to their usual level", longestCalmDays)
	}
	return wet, dry, err
}

// drainWhereTheTideCame makes sea of the cells that a day wetted, and that its high tide can reach over the ground or through open culverts.
func drainWhereTheTideCame(river *hydro.River, day solved, highTide float64) {
	tidal, wetted := river.Terrain.Below(highTide, river.Sea.Cells), wetRungs{floods: []solved{day}, depths: river.Terrain.Subgrid.Size > 1}
	from := slices.Clone(river.Sea.Cells)
	for known := 0; known < len(from); {
		known = len(from)
		for _, culvert := range river.Culverts {
			for _, link := range culvert.Links {
				if !culvert.Flap && tidal[link.From] != tidal[link.To] && max(river.Terrain.Bed[link.From], river.Terrain.Bed[link.To]) < highTide {
					from = append(from, link.From, link.To)
					tidal = river.Terrain.Below(highTide, from)
				}
			}
		}
	}
	river.Sea.Cells, river.Sea.Floors = nil, nil
	for cell := range tidal {
		if tidal[cell] && wetted.wet(0, cell, 0) {
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
}

// smallestShare returns that of the least of some flows in their sum. It is zero only if all are.
func smallestShare(flows []hydro.Point, size float64) float64 {
	var least, sum float64
	for _, p := range flows {
		if flow := p.Base + float64(p.PerSize*size); flow > 0 {
			least, sum = min(cmp.Or(least, flow), flow), sum+flow
		}
	}
	return least / cmp.Or(sum, 1)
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

// calmSite returns a site on a calm day, when no rain falls and all levees hold.
func calmSite(site sim.Site, day study.CalmDay) *sim.Site {
	river := &site.River
	site.Draws, site.Film, site.Runoff, river.Rain, river.Breaches = sim.Draws{Lead: site.Draws.Lead, Companions: site.Draws.Companions}, 0, false, nil, nil
	river.Sea.Level, river.Sea.Surge = day.Sea, day.Surge
	if day.HighestPool != nil {
		river.Sea.PoolLevel = min(river.Sea.PoolLevel, *day.HighestPool)
	}
	river.Steady, river.Seconds = !day.HasTide(), max(river.Seconds, study.TideSeconds)
	river.MostSeconds = max(river.MostSeconds, river.Seconds)
	river.Inflows = slices.Clone(river.Inflows)
	for i, flow := range day.Flows {
		flow.Seconds = calmRampSeconds
		river.Inflows[i].Flow = hydro.Series{{}, flow}
	}
	return &site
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
