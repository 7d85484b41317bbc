package flood

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// Errors is how far each thing that a study has measured may move one of its figures, in its currency.
// One that it has not measured is zero. The doubt from a gauge's record is a [Range], and is not among them.
type Errors struct {
	// Sampling is half of the 95% interval.
	Sampling float64 `json:"sampling"`
	// Ladder is from fast mode's lines between its solved floods.
	Ladder float64 `json:"ladder,omitempty"`
	// Cut is the loss that would come only after the floods have ended.
	Cut float64 `json:"cut_floods,omitempty"`
	// Calm is the loss of the buildings that are priced, though a calm day may wet them.
	Calm float64 `json:"calm_day,omitempty"`
	// Cells is from the size of the terrain's cells, Subgrid from that of the solver's, and Walls from how a scenario's levees lie on them.
	Cells   float64 `json:"cells,omitempty"`
	Subgrid float64 `json:"subgrid,omitempty"`
	Walls   float64 `json:"walls,omitempty"`
	// CellsUnmeasured says that no flood was solved on smaller cells than the terrain's, so that Total lacks their error.
	CellsUnmeasured bool `json:"cells_unmeasured,omitempty"`
	// Total is their plain sum, since most are biases, which need not cancel.
	Total float64 `json:"total"`
}

func (e Errors) addedUp() *Errors {
	e.Total = e.Sampling + e.Ladder + e.Cut + e.Calm + e.Cells + e.Subgrid + e.Walls
	return &e
}

// withLadder returns a standard error whose 95% margin takes in the ladder's error too. A range needs
// that, since every refit's loss lies on the same lines between solved floods, and so has their bias.
func (e *Errors) withLadder(standardError float64) float64 { return standardError + e.Ladder/z95 }

// biases is what a scenario's floods say of its average loss, in parts that can be set against another scenario's.
type biases struct {
	losses, ladder []float64 // of each building
	cut, cutMargin float64
	cells, subgrid cellErrors
}

// addErrors gives them to every average, difference and return period.
func (r *Results) addErrors(plan *Plan) {
	none := biases{losses: make([]float64, len(r.Study.Buildings))}
	none.ladder = none.losses
	all := slices.Repeat([]biases{none}, len(r.Scenarios))
	for i := range r.Scenarios {
		s, own := &r.Scenarios[i], &all[i]
		own.read(plan, i, s)
		s.Errors = own.against(&none, plan, Errors{Sampling: float64(z95 * s.StandardError)})
		if i == 0 && own.cells.byDamage != nil {
			r.Cells = &Cells{plan.Cells.Subgrid, new(s.Errors.Cells / cmp.Or(s.AverageAnnualLoss, 1))}
		}
		if d := s.Difference; d != nil {
			against, found := r.Study.Scenarios[i].Against, Errors{Sampling: float64(z95 * d.StandardError)}
			if s.Walls != nil {
				found.Walls = s.Walls.cellError(r.Scenarios[wallPair(r.Study.Scenarios, i)[0]].AverageAnnualLoss)
			}
			d.Errors = own.against(&all[against], plan, found)
		}
	}
}

// read finds those of a scenario, and gives its return periods their errors.
func (b *biases) read(plan *Plan, index int, s *Scenario) {
	jobs, portfolio := &plan.Scenarios[index], &plan.Scenarios[index].scenario.Portfolio
	ofPeriod, floods := func(int) Errors { return Errors{} }, floodsOf(jobs.Maps)
	if rungs, isFast := s.passed.(wetRungs); isFast {
		ladder := ladderErrors{rungs, portfolio}
		b.ladder, b.cut = ladder.ofAverage()
		ofPeriod, floods = ladder.ofPeriod, slices.Clone(rungs.floods)
	} else if s.weighted != nil {
		late, perYear := sim.ReadLateLosses(jobs.allYears().sums(sim.LateOutput)), cents*float64(plan.Study.Years)
		b.cut, b.cutMargin = (late.Later-late.AtEnd)/perYear, z95*math.Sqrt(late.Scatter)/perYear
	}
	if jobs.compared != nil {
		ladder := priceLadder(floods, portfolio)
		if plan.Cells.Subgrid.Against > 0 {
			b.subgrid = findSubgridErrors(jobs, ladder, s.AverageAnnualLoss, cmp.Or(jobs.subgrid, &plan.Cells.Subgrid).Error)
			b.subgrid.failing = failingLeveesOf(s)
		} else {
			b.cells = findCellErrors(jobs, ladder, s.AverageAnnualLoss)
			b.cells.failing = failingLeveesOf(s)
		}
		cells, subgrid := b.cells.ofMaps(s.DepthMaps), b.subgrid.ofMaps(s.DepthMaps)
		for i := range s.MapErrors {
			s.MapErrors[i].Cells, s.MapErrors[i].Subgrid = cells[i], subgrid[i]
		}
	}
	cells, subgrid := b.cells.ofLosses(s.Losses), b.subgrid.ofLosses(s.Losses)
	for i, loss := range s.Losses {
		found := ofPeriod(loss.ReturnPeriod)
		found.Sampling, found.Cells, found.Subgrid = float64(z95*loss.StandardError), cells[i], subgrid[i]
		found.CellsUnmeasured = b.lacksCells(plan)
		s.Losses[i].Errors, s.Losses[i].Leap = found.addedUp(), cmp.Or(b.cells.leapAt(loss.ReturnPeriod), b.subgrid.leapAt(loss.ReturnPeriod))
	}
	b.losses = s.BuildingLoss
}

func (b *biases) lacksCells(plan *Plan) bool { return plan.Cells != nil && b.cells.byDamage == nil }

// against completes the errors of an average less another.
func (b *biases) against(other *biases, plan *Plan, e Errors) *Errors {
	change := func(building int) float64 { return math.Abs(b.losses[building] - other.losses[building]) }
	for building := range b.losses { // what one that hardly changes has in both cancels
		e.Ladder += min(b.ladder[building]+other.ladder[building], change(building)+math.Abs(b.ladder[building]-other.ladder[building]))
	}
	for _, building := range plan.inDoubt {
		e.Calm += change(building)
	}
	e.Subgrid, e.CellsUnmeasured = b.subgrid.less(&other.subgrid), b.lacksCells(plan)
	e.Cut = math.Abs(b.cut-other.cut) + math.Abs(b.cutMargin-other.cutMargin)
	// Two errors may cancel by chance, so a difference is no surer than its two losses are. The walls' check has measured a part already.
	loss, otherLoss := total(b.losses), total(other.losses)
	share := (b.cells.less(new(cellErrors)) + other.cells.less(new(cellErrors))) / cmp.Or(loss+otherLoss, 1)
	e.Cells = max(b.cells.less(&other.cells)-e.Walls, share*math.Abs(loss-otherLoss))
	return e.addedUp()
}
