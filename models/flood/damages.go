package flood

import (
	"iter"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// The years draw each building's floor, value and curves, so no loss of theirs can be checked by hand. These damages
// take each as it is written. An analyst who doubts a building can follow it from its depth to its loss.

// Damage is what the flood of one return period does to one building that it wets.
type Damage struct {
	Row    int     // among the study's buildings
	Period float64 // zero for a study's one map
	// Depth is above the ground, and AboveFloor above the first floor, in metres.
	Depth, AboveFloor   float64
	Structure, Contents DamagedPart
}

// DamagedPart has the value that a curve is a share of, and that share.
type DamagedPart struct{ Value, Share float64 }

// Loss returns what the part loses.
func (p DamagedPart) Loss() float64 { return float64(p.Value * p.Share) }

// Category is the totals of a group of buildings.
type Category struct {
	Name      string  `json:"name"`
	Buildings int     `json:"buildings"` // that the scenario has not removed
	Value     float64 `json:"value"`
	// AverageAnnualLoss is nil in a study of one map.
	AverageAnnualLoss *float64       `json:"average_annual_loss,omitempty"`
	Floods            []PeriodDamage `json:"floods"`
}

// PeriodDamage adds up the [Damage] of some buildings.
type PeriodDamage struct {
	ReturnPeriod float64 `json:"return_period,omitempty"`
	Damaged      int     `json:"buildings_damaged"`
	Structure    float64 `json:"structure_loss"`
	Contents     float64 `json:"contents_loss"`
}

// periodDepths has the metres of water above each building's ground.
type periodDepths struct {
	period float64
	depths []float64
}

// depthsByPeriod returns those of a scenario's maps. In fast mode each is one solved flood, and is read as the years read theirs.
func (r *Results) depthsByPeriod(index int, jobs *ScenarioJobs) (all []periodDepths) {
	s := &r.Scenarios[index]
	switch maps := s.Inputs.Maps; {
	case r.Study.OneMap:
		return []periodDepths{{0, maps.Floods[0].Depths}}
	case maps != nil:
		for _, flood := range maps.Given() {
			all = append(all, periodDepths{flood.Period, flood.Depths})
		}
	case r.Mode == sim.Fast:
		for i, flood := range floodsOf(jobs.Maps) {
			all = append(all, periodDepths{sim.MapPeriods[i], flood.depths[1:]})
		}
	default:
		for _, m := range s.DepthMaps {
			cells, depths := r.Depths(index, m), make([]float64, len(r.Study.Buildings))
			for row, plot := range s.Inputs.Site.Plots {
				if depth := float64(cells.At(plot.Cell) * r.Study.Height.SI); depth > damage.WetDepth && plot.Bed+depth > plot.Floor {
					depths[row] = max(plot.Bed+depth-plot.Ground, 0)
				}
			}
			all = append(all, periodDepths{float64(m.ReturnPeriod), depths})
		}
	}
	return all
}

// Damages yields those of each building in turn, the commonest flood first. One that is left out or removed has no value.
func (s *Scenario) Damages() iter.Seq[Damage] {
	return func(yield func(Damage) bool) {
		for row := 0; s.priced != nil && row < len(s.priced.Buildings); row++ {
			for _, flood := range s.byPeriod {
				if flood.depths[row] > damage.WetDepth && !yield(damageAt(s.priced, row, flood)) {
					return
				}
			}
		}
	}
}

func damageAt(portfolio *damage.Portfolio, row int, flood periodDepths) Damage {
	b, depth := &portfolio.Buildings[row], flood.depths[row]
	part := func(value float64, curve *damage.Curve) DamagedPart {
		if depth-b.Floor < b.Onset {
			return DamagedPart{Value: value / cents}
		}
		walk := curveWalk{points: curve.Points, asWritten: true}
		return DamagedPart{value / cents, walk.shareAt(depth - b.Floor)}
	}
	kind := &portfolio.Occupancies[b.Occupancy]
	return Damage{row, flood.period, depth, depth - b.Floor, part(b.Structure, &kind.Structure), part(b.Contents, &kind.Contents)}
}

// addDamages gives each scenario its floods' depths at the buildings, and its categories.
func (r *Results) addDamages(plan *Plan) {
	for i := range r.Scenarios {
		s, places := &r.Scenarios[i], map[float64]int{}
		s.priced, s.byPeriod = &plan.Scenarios[i].scenario.Portfolio, r.depthsByPeriod(i, &plan.Scenarios[i])
		for _, name := range r.Study.Categories {
			category := Category{Name: name, AverageAnnualLoss: new(0.0), Floods: []PeriodDamage{}}
			for place, flood := range s.byPeriod {
				places[flood.period], category.Floods = place, append(category.Floods, PeriodDamage{ReturnPeriod: flood.period})
			}
			s.Categories = append(s.Categories, category)
		}
		for row, b := range r.Study.Buildings {
			if c, factor := &s.Categories[b.Category], s.Inputs.ValueFactor(row); factor > 0 {
				c.Buildings, c.Value = c.Buildings+1, c.Value+float64(factor*b.Value)
				*c.AverageAnnualLoss += s.BuildingLoss[row]
			}
		}
		for d := range s.Damages() {
			if total := &s.Categories[r.Study.Buildings[d.Row].Category].Floods[places[d.Period]]; d.Structure.Loss()+d.Contents.Loss() > 0 {
				total.Damaged, total.Structure, total.Contents = total.Damaged+1, total.Structure+d.Structure.Loss(), total.Contents+d.Contents.Loss()
			}
		}
	}
}
