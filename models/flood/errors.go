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
	// Total is their plain sum, since most are biases, which need not cancel.
	Total float64 `json:"total"`
}

func (e Errors) addedUp() *Errors {
	e.Total = e.Sampling + e.Ladder + e.Cut + e.Calm + e.Cells + e.Subgrid + e.Walls
	return &e
}

// biases is what a scenario's floods say of its average loss, in parts that can be set against another scenario's.
type biases struct {
	losses, ladder []float64 // of each building
	cut, cutMargin float64
	subgrid        []float64 // as in ScenarioJobs.subgridMoves
}

// addErrors gives them to every average, difference and return period.
func (r *Results) addErrors(plan *Plan) {
	none := biases{losses: make([]float64, len(r.Study.Buildings)), subgrid: make([]float64, len(sim.SplitPeriods)+1)}
	none.ladder = none.losses
	all := slices.Repeat([]biases{none}, len(r.Scenarios))
	for i := range r.Scenarios {
		s, own := &r.Scenarios[i], &all[i]
		own.read(plan, i, s)
		s.Errors = own.against(&none, plan, Errors{Sampling: float64(z95 * s.StandardError)})
		if d := s.Difference; d != nil {
			d.Errors = own.against(&all[r.Study.Scenarios[i].Against], plan, Errors{Sampling: float64(z95 * d.StandardError), Walls: d.CellError})
		}
	}
}

// read finds those of a scenario, and gives its return periods their errors.
func (b *biases) read(plan *Plan, index int, s *Scenario) {
	jobs, portfolio := &plan.Scenarios[index], new(plan.Study.Scenarios[index].Portfolio)
	if plan.LeftOut != nil {
		leaveOut(portfolio, plan.LeftOut.Rows)
	}
	ofPeriod := func(int) Errors { return Errors{} }
	if rungs, isFast := s.passed.(wetRungs); isFast {
		ladder := ladderErrors{rungs, portfolio}
		b.ladder, b.cut = ladder.ofAverage(s.AverageAnnualLoss)
		ofPeriod = ladder.ofPeriod
	} else if s.weighted != nil {
		unrest, perYear := sim.ReadUnrest(jobs.allYears().sums(sim.UnrestOutput)), cents*float64(plan.Study.Years)
		b.cut, b.cutMargin = (unrest.Losses.Later-unrest.Losses.AtEnd)/perYear, z95*math.Sqrt(unrest.Scatter)/perYear
	}
	for i, loss := range s.Losses {
		found := ofPeriod(loss.ReturnPeriod)
		found.Sampling = float64(z95 * loss.StandardError)
		s.Losses[i].Errors = found.addedUp()
	}
	b.losses, b.subgrid = s.BuildingLoss, slices.Clone(b.subgrid)
	for i, share := range jobs.subgridMoves {
		b.subgrid[i] = float64(share * s.AverageAnnualLoss)
	}
}

// against completes the errors of an average less another.
func (b *biases) against(other *biases, plan *Plan, e Errors) *Errors {
	change := func(building int) float64 { return math.Abs(b.losses[building] - other.losses[building]) }
	for building := range b.losses { // what one that hardly changes has in both cancels
		e.Ladder += min(b.ladder[building]+other.ladder[building], change(building)+math.Abs(b.ladder[building]-other.ladder[building]))
	}
	for _, building := range plan.inDoubt {
		e.Calm += change(building)
	}
	for i := range b.subgrid {
		e.Subgrid += math.Abs(b.subgrid[i] - other.subgrid[i])
	}
	e.Cut = math.Abs(b.cut-other.cut) + math.Abs(b.cutMargin-other.cutMargin)
	if cells := cmp.Or(plan.Cells, new(Cells)); cells.SplitError != nil {
		e.Cells = float64(*cells.SplitError * math.Abs(total(b.losses)-total(other.losses)))
	}
	return e.addedUp()
}
