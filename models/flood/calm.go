package flood

import (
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
)

// LeftOut is the buildings that stand in the baseline's water on a calm day, and that would be damaged about every year. No scenario prices them.
type LeftOut struct {
	IDs   []string `json:"ids"`
	Value float64  `json:"value"`
	// Loss is about what they would add to the baseline's average, with central curves and levees that hold.
	Loss float64 `json:"average_annual_loss"`
	Rows []int   `json:"-"` // among the study's buildings, in order
}

// leavingOut makes the preparation of each scenario end with its portfolio rid of the buildings in the water.
func (p planner) leavingOut(ctx context.Context, plan *Plan, prepare []func() error) {
	if p.study.Scenarios[0].Maps != nil {
		return
	}
	prepareBaseline := prepare[0]
	find := sync.OnceValue(func() error {
		if err := prepareBaseline(); err != nil {
			return err
		}
		return p.findInTheWater(ctx, plan)
	})
	for i, before := range prepare {
		prepare[i] = sync.OnceValue(func() (err error) {
			if err = before(); err == nil {
				err = find()
			}
			if err == nil && plan.LeftOut != nil {
				leaveOut(&p.study.Scenarios[i].Portfolio, plan.LeftOut.Rows)
			}
			return err
		})
	}
}

func leaveOut(portfolio *damage.Portfolio, rows []int) {
	portfolio.Buildings = slices.Clone(portfolio.Buildings)
	for _, row := range rows {
		portfolio.Buildings[row].Structure, portfolio.Buildings[row].Contents = 0, 0
	}
}

// findInTheWater sets the plan's LeftOut. It refuses a study whose loss depends on a calm day that its files leave open.
func (p planner) findInTheWater(ctx context.Context, plan *Plan) error {
	calm, ladder := &p.study.Calm, floodsOf(plan.Scenarios[0].ladder())
	damaged, size, err := p.damagedYearly(ctx, plan, ladder)
	if err != nil {
		return err
	}
	wet, dry, err := p.partByWater(ctx, plan, "calm", calm.Low, size, damaged, len(calm.Keys) == 0)
	if err != nil {
		return err
	}
	losses := roughAverages(ladder, &p.study.Scenarios[0].Portfolio)
	if len(wet) > 0 {
		plan.LeftOut = p.describeBuildings(wet, losses)
	}
	if len(calm.Keys) == 0 {
		return nil
	}
	unsure, _, err := p.partByWater(ctx, plan, "calm_high", calm.High, size, dry, true)
	if err != nil {
		return err
	}
	for _, row := range wet {
		losses[row] = 0
	}
	if inDoubt := p.describeBuildings(unsure, losses); inDoubt.Loss > mostInDoubt*total(losses) {
		return fmt.Errorf("the study cannot tell whether %d of its buildings, such as %q, stand in the water on a calm day and so must be left out. "+
			"They would be damaged about every year, and make %.0f%% of the average loss; give %s",
			len(unsure), inDoubt.IDs[0], 100*inDoubt.Loss/total(losses), strings.Join(calm.Keys, ", and "))
	}
	return nil
}

// damagedYearly returns the rows of the buildings that the yearly flood damages, and its size. Each mode has its own
// ladder, so that only shows whether there can be any. In most studies there are none, and the flood need not be solved.
func (p planner) damagedYearly(ctx context.Context, plan *Plan, ladder []solved) (rows []int, size float64, err error) {
	baseline := &p.study.Scenarios[0]
	larger := slices.IndexFunc(ladder, func(flood solved) bool { return flood.chance <= yearlyChance })
	harmless := larger >= 0 && roughLoss(ladder[larger].depths[1:], &baseline.Portfolio) == 0
	if river := &baseline.Site.River; harmless || len(river.Inflows)+len(river.Sea.Cells) == 0 {
		return nil, 0, nil
	}
	job, err := p.solvePilots(ctx, "yearly", holding(baseline.Site), &baseline.Peaks, sim.Pilots{{
		Reference: sim.Reference{Period: 1 / yearlyChance}, Tuning: baseline.Site.River.Settings.Tuning,
	}})
	if err != nil {
		return nil, 0, err
	}
	plan.Trials = append(plan.Trials, job)
	depths := job.Result.Outputs[sim.DepthsOutput].Floats(0)
	for row, depth := range depths[1:] {
		if roughBuildingLoss(depth, row, &baseline.Portfolio) > 0 {
			rows = append(rows, row)
		}
	}
	return rows, depths[0], nil
}

// partByWater solves a calm day, if there are any rows of buildings, to find those that it wets.
// What the last such day leaves dry is priced, so its flow must have come all the way.
func (p planner) partByWater(ctx context.Context, plan *Plan, label string, day study.CalmDay, size float64, rows []int, isLast bool) (wet, dry []int, err error) {
	if len(rows) == 0 {
		return nil, nil, nil
	}
	site := calmSite(p.study.Scenarios[0].Site, day)
	if isLast && len(day.Flows) > 0 {
		site.River.MostSeconds = max(site.River.MostSeconds, longestCalmDays*24*3600)
	}
	jobs, err := p.solveFlows(ctx, label, site, []float64{size})
	if err != nil {
		return nil, nil, err
	}
	if isLast && site.River.Steady && readBalances(jobs...)[0].Filling > 0.5 {
		return nil, nil, fmt.Errorf("a calm day's flow has not come through in %d days, so the study cannot tell which buildings stand in the river; "+
			"give a larger calm_flow, or raise the beds of lakes to their usual level", longestCalmDays)
	}
	plan.Trials = append(plan.Trials, jobs...)
	depths := floodsOf(jobs)[0].later // a low flow takes longer than a flood to run down the river
	for _, row := range rows {
		if depths[row] > damage.WetDepth {
			wet = append(wet, row)
		} else {
			dry = append(dry, row)
		}
	}
	return wet, dry, nil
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
