package flood

import (
	"context"
	"slices"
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
	// calmShare of that flood's flow is at most a river's usual one.
	calmShare = 0.25
	// calmRampSeconds keeps the start of that flow from making a wave.
	calmRampSeconds = 3600
)

// LeftOut is the buildings that stand in the baseline's water on a calm day, and that would be damaged about every year. No scenario prices them.
type LeftOut struct {
	IDs   []string `json:"ids"`
	Value float64  `json:"value"`
	Rows  []int    `json:"-"` // among the study's buildings, in order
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

// findInTheWater solves a calm day only if the yearly flood damages some building, which in most studies it does not.
func (p planner) findInTheWater(ctx context.Context, plan *Plan) error {
	baseline, floods := &p.study.Scenarios[0], floodsOf(plan.Scenarios[0].ladder())
	yearly := floods[0]
	for _, flood := range floods {
		if flood.chance >= yearlyChance {
			yearly = flood
		}
	}
	var rows []int
	for row, depth := range yearly.depths[1:] {
		if roughBuildingLoss(depth, row, &baseline.Portfolio) > 0 {
			rows = append(rows, row)
		}
	}
	if river := &baseline.Site.River; len(rows) == 0 || len(river.Inflows)+len(river.Sea.Cells) == 0 {
		return nil
	}
	jobs, err := p.solveFlows(ctx, "calm", calmSite(baseline.Site), []float64{yearly.flow()})
	if err != nil {
		return err
	}
	plan.Trials = append(plan.Trials, jobs...)
	calm := floodsOf(jobs)[0].depths[1:]
	if rows = slices.DeleteFunc(rows, func(row int) bool { return calm[row] <= damage.WetDepth }); len(rows) == 0 {
		return nil
	}
	plan.LeftOut = &LeftOut{Rows: rows}
	for _, row := range rows {
		plan.LeftOut.IDs, plan.LeftOut.Value = append(plan.LeftOut.IDs, p.study.Buildings[row].ID), plan.LeftOut.Value+p.study.Buildings[row].Value
	}
	return nil
}

// calmSite returns a site with an ordinary tide, no rain, and a low flow in each river, whose levees all hold.
func calmSite(site sim.Site) *sim.Site {
	river := &site.River
	site.Draws, site.Runoff, river.Rain, river.Breaches = sim.Draws{}, false, nil, nil
	river.Sea.Level, river.Sea.Surge = study.Tide(&river.Sea), nil
	river.Inflows = slices.Clone(river.Inflows)
	for i, inflow := range river.Inflows {
		flow := inflow.Flow
		if flow.IsRamp() {
			flow = flow[1:]
		}
		calm := flow[0]
		for _, point := range flow {
			calm.Base, calm.PerSize = min(calm.Base, point.Base), max(calm.PerSize, point.PerSize)
		}
		river.Inflows[i].Flow = hydro.Series{{}, {Seconds: calmRampSeconds, Base: calm.Base, PerSize: calmShare * calm.PerSize}}
	}
	return &site
}

// addWhatIsNotPriced gives the results what a reader might take to be in the losses, or out of them.
func (r *Results) addWhatIsNotPriced(plan *Plan) {
	r.LeftOut, r.Unread = plan.LeftOut, r.Study.Unread
	today := sync.OnceValue(r.Study.Scenarios[0].InTheSea)
	for i := range r.Scenarios {
		if scenario := &r.Study.Scenarios[i]; scenario.Site.River.Sea.Rise > 0 {
			r.Scenarios[i].NewlyInTheSea = max(scenario.InTheSea()-today(), 0)
		}
	}
}
