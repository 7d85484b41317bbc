package flood

import (
	"math"
	"slices"
	"sort"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// LeveeHolds says how likely a levee is to be neither topped, breached nor outflanked in some floods, while all others hold.
type LeveeHolds struct {
	Name   string  `json:"name"`
	Floods []Holds `json:"floods"`
}

// Holds is for the flood of one return period.
type Holds struct {
	ReturnPeriod int `json:"return_period"`
	// Chance takes that flood to have the size which the gauge's fit gives it.
	Chance float64 `json:"chance"`
	// Assurance is the mean of that chance over the sizes that the record leaves open. It is nil unless the study has one gauge, and its length.
	Assurance *float64 `json:"assurance,omitempty"`
}

// leveesOn moves them to the solver's cells.
func leveesOn(layout *subgrid.Layout, levees []study.Levee) []study.Levee {
	levees = slices.Clone(levees)
	for i := 0; i < len(levees) && layout.Size > 1; i++ {
		levees[i].Sides = slices.Clone(levees[i].Sides)
		for j, side := range levees[i].Sides {
			levees[i].Sides[j].Spot = layout.Spot(side.Cell)
		}
	}
	return levees
}

// overCrests returns the most by which a flood stands above each levee's crest. For one that it does not reach, that is from its lowest foot.
func overCrests(levees []study.Levee, water *sim.WetCells) (heights []float64) {
	for _, levee := range levees {
		wet, dry := -hydro.Wall, 0.0
		for _, side := range levee.Sides {
			if depth := water.Over(&sim.Plot{Spot: side.Spot, Ground: side.Bed}); depth > 0 {
				wet = max(wet, side.Bed+depth-side.Crest)
			}
			dry = min(dry, side.Bed-side.Crest)
		}
		heights = append(heights, max(wet, dry))
	}
	return heights
}

// A loading is a levee's water against the logarithm of the return period.
type loading struct {
	study.Levee
	rarities, sizes, overCrest []float64
	// outflanked is the rarity from which water comes round it.
	outflanked float64
}

func newLoading(levee study.Levee, index int, ladder []solved) loading {
	l := loading{Levee: levee, outflanked: math.Inf(1)}
	for _, flood := range ladder {
		if rarity := rarityOf(flood.chance); len(l.rarities) == 0 || rarity > l.rarities[len(l.rarities)-1] {
			l.rarities, l.sizes, l.overCrest = append(l.rarities, rarity), append(l.sizes, flood.flow()), append(l.overCrest, flood.overCrests[index])
		}
	}
	return l
}

// rarityOf keeps a flood beyond a distribution's end finite.
func rarityOf(chance float64) float64 { return -portable.Log(max(chance, 1e-30)) }

// onLine reads the line through some points at x, and goes on past its ends. Their xs never fall.
func onLine(xs, ys []float64, x float64) float64 {
	if len(xs) < 2 {
		return ys[0]
	}
	next := min(max(sort.SearchFloat64s(xs, x), 1), len(xs)-1)
	if xs[next] == xs[next-1] {
		return ys[next]
	}
	return ys[next-1] + (ys[next]-ys[next-1])*(x-xs[next-1])/(xs[next]-xs[next-1])
}

func (l loading) holds(rarity float64) float64 {
	over := onLine(l.rarities, l.overCrest, rarity)
	switch {
	case over > 0, rarity >= l.outflanked:
		return 0
	case l.Fragility == nil || l.Sides == nil:
		return 1
	}
	return 1 - l.Fragility.Chance(l.Sides[0].Crest+over)
}

// statesAssurance reports whether a study has levees and one gauge.
func statesAssurance(s *study.Study) bool {
	return len(s.Gauges()) == 1 && slices.ContainsFunc(s.Scenarios, func(scenario study.Scenario) bool { return len(scenario.Levees) > 0 })
}

// assurance returns the mean chance of holding a period's flood, over the rivers of a [sim.MissesOutput].
// It goes by their floods' sizes, since those past the end of the gauge's fit have no rarity.
func (l loading) assurance(period float64, misses [][]float64) (mean float64) {
	sizeOf := func(period float64) float64 { return onLine(l.rarities, l.sizes, rarityOf(1/period)) }
	own, unit := sizeOf(period), sizeOf(sim.MissPeriods[1])-sizeOf(sim.MissPeriods[0])
	column := slices.Index(sim.LimitPeriods, period)
	for _, river := range misses {
		mean += l.holds(onLine(l.sizes, l.rarities, own+float64(unit*river[column])))
	}
	return mean / float64(len(misses))
}

// protectedBy takes the buildings' average losses without some levees and with them. It returns the rows of those whose loss they halve.
// If those have under half of the saving, as when water soon comes round, it takes in those that are spared a quarter, and so on.
func protectedBy(before, after []float64) (rows []int) {
	savings, total := make([]float64, len(before)), 0.0
	for row := range before {
		savings[row] = max(-changeThatCounts(before[row], after[row]), 0)
		total += savings[row]
	}
	for least, saved := 0.5, 0.0; 2*saved < total; least /= 2 {
		rows, saved = nil, 0
		for row, saving := range savings {
			if saving > least*before[row] {
				rows, saved = append(rows, row), saved+saving
			}
		}
	}
	return rows
}

// outflanking returns the rarity from which levees no longer protect their buildings, or infinity. A crest alone says too little:
// Muncie's higher levee is not topped in 1,000 years, yet the town behind it floods by another way in 150.
//
// They protect those for as long as they halve what a flood costs them. If they have no buildings, nothing shows whether water comes round.
func outflanking(with, without []solved, portfolio *damage.Portfolio) (rarity float64, known bool) {
	protected := protectedBy(roughAverages(without, portfolio), roughAverages(with, portfolio))
	protectedLosses := func(ladder []solved) (rarities, losses []float64) {
		for _, flood := range ladder {
			loss := 0.0
			for _, row := range protected {
				loss += roughBuildingLoss(flood.depths[1+row], row, portfolio)
			}
			rarities, losses = append(rarities, rarityOf(flood.chance)), append(losses, loss)
		}
		return rarities, losses
	}
	rarities, losses := protectedLosses(with)
	bareRarities, bareLosses := protectedLosses(without)
	margins := make([]float64, len(losses))
	for i, loss := range losses {
		margins[i] = loss - float64(max(onLine(bareRarities, bareLosses, rarities[i]), 0)/2)
	}
	for i := 1; i < len(margins); i++ {
		if margins[i-1] < 0 && margins[i] >= 0 {
			return onLine(margins[i-1:i+1], rarities[i-1:i+1], 0), true
		}
	}
	if first := slices.IndexFunc(margins, func(margin float64) bool { return margin != 0 }); first >= 0 && slices.Min(margins) >= 0 {
		return rarities[first], true // they halve no flood's loss
	}
	return math.Inf(1), protected != nil
}

// addLeveesHolding reads the floods that each scenario's years rest on. It must follow addDamages.
func (r *Results) addLeveesHolding(plan *Plan) {
	ladderOf := func(index int) []solved {
		if rungs, isFast := r.Scenarios[index].passed.(wetRungs); isFast {
			return rungs.floods
		}
		return floodsOf(plan.Scenarios[index].Maps)
	}
	var misses [][]float64
	if len(plan.Records) > 0 {
		rivers := plan.Records[0].Result.Outputs[sim.MissesOutput] // which has no rows unless the study statesAssurance
		for river := range rivers.Rows() {
			misses = append(misses, rivers.Floats(river))
		}
	}
	for i := range r.Scenarios {
		s := &r.Scenarios[i]
		for index, levee := range s.Inputs.Levees {
			loaded := newLoading(levee, index, ladderOf(i))
			if index == 0 && s.Inputs.HasLevees() {
				without := s.Inputs.Against
				for r.Study.Scenarios[without].HasLevees() {
					without = r.Study.Scenarios[without].Against
				}
				var known bool
				if loaded.outflanked, known = outflanking(ladderOf(i), ladderOf(without), s.priced); !known {
					continue
				}
			}
			s.Levees = append(s.Levees, loaded.inEachFlood(misses))
		}
	}
}

func (l loading) inEachFlood(misses [][]float64) LeveeHolds {
	rounded := func(chance float64) float64 { return math.Round(1e4*chance) / 1e4 }
	levee := LeveeHolds{Name: l.Name}
	for _, period := range headlinePeriods {
		flood := Holds{ReturnPeriod: period, Chance: rounded(l.holds(rarityOf(1 / float64(period))))}
		if misses != nil {
			flood.Assurance = new(rounded(l.assurance(float64(period), misses)))
		}
		levee.Floods = append(levee.Floods, flood)
	}
	return levee
}
