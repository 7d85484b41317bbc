package flood

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A truth is what a study of [madeUp] should find. It shares the solver and the distributions with the study,
// and nothing else: it integrates over Halton's points, solves each one's flood, and prices that itself.
type truth struct {
	study  *study.Study
	points []truePoint
	ranked [][]trueLoss // for each scenario, largest first
}

type truePoint struct {
	chance float64
	scores [2]float64
	depths []float64   // in the baseline's cells
	losses [][]float64 // for each scenario, with each draw of the floors
}

type trueLoss struct {
	point int
	loss  float64
}

const trueFloorDraws = 4

func halton(index, dimension int) (u float64) {
	base := []int{2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37}[dimension]
	for part := 1.0; index > 0; index /= base {
		part /= float64(base)
		u += part * float64(index%base)
	}
	return u
}

func normalScore(u float64) float64 { return -math.Sqrt2 * math.Erfcinv(2*min(max(u, 1e-15), 1-1e-15)) }

func findTruth(s *study.Study, points int) *truth {
	t := &truth{study: s, points: make([]truePoint, points), ranked: make([][]trueLoss, len(s.Scenarios))}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range t.points {
		group.Go(func() error { t.points[i] = t.solve(i); return nil })
	}
	_ = group.Wait() // none fails
	for scenario := range t.ranked {
		for i, p := range t.points {
			for _, loss := range p.losses[scenario] {
				t.ranked[scenario] = append(t.ranked[scenario], trueLoss{i, loss})
			}
		}
		slices.SortFunc(t.ranked[scenario], func(a, b trueLoss) int { return cmp.Compare(b.loss, a.loss) })
	}
	return t
}

func (t *truth) correlation() float64 {
	if companions := t.study.Scenarios[0].Site.Draws.Companions; len(companions) > 0 {
		return companions[0].Weights[0]
	}
	return 0
}

func (t *truth) solve(index int) truePoint {
	const mean, deviation = 0.9, 1.5 // of the scores that are drawn, so that many are rare
	p, dimension := truePoint{chance: 1 / float64(len(t.points))}, -1
	uniform := func() float64 { dimension++; return halton(1+index, dimension) }
	score := func(u float64) float64 {
		own := normalScore(u)
		z := mean + deviation*own
		p.chance *= deviation * math.Exp((own*own-z*z)/2)
		return z
	}
	gauges, draws := t.study.Gauges(), &t.study.Scenarios[0].Site.Draws
	peak := func(i int) float64 { return gauges[i].Unit * gauges[i].Fitted().OfScore(min(p.scores[i], 5.6)) }
	p.scores[0] = score((float64(index) + 0.5) / float64(len(t.points)))
	event := draws.Likeliest(peak(0))
	if r := t.correlation(); len(gauges) > 1 {
		p.scores[1] = r*p.scores[0] + math.Sqrt(1-r*r)*score(uniform())
		event.Companions[0] = peak(1)
	}
	for _, reach := range draws.Reaches {
		event.Strengths = append(event.Strengths, reach.Strength(uniform()))
	}
	if draws.Roughness.Wide() {
		event.Roughness = draws.Roughness.Quantile(uniform())
	}
	flood, ofFactor := t.study.Scenarios[0].Site.SolveEvent(event), uniform()
	for cell := range t.study.Frame.Cells() {
		p.depths = append(p.depths, flood.Flooded(cell))
	}
	for _, scenario := range t.study.Scenarios {
		if factor := scenario.Peaks.Factor; factor.Max != 1 {
			event.Size = peak(0) * factor.Quantile(ofFactor)
			flood = scenario.Site.SolveEvent(event)
		}
		if !slices.Equal(scenario.Site.River.Terrain.Bed, t.study.Scenarios[0].Site.River.Terrain.Bed) {
			flood = scenario.Site.SolveEvent(event)
		}
		p.losses = append(p.losses, priceTruly(flood, &scenario, func(building int) float64 { return halton(1+index, dimension+1+building) }))
	}
	return p
}

func priceTruly(flood sim.Flood, scenario *study.Scenario, uniform func(building int) float64) []float64 {
	losses := make([]float64, trueFloorDraws)
	for i, depth := range flood.Depths()[1:] {
		b := scenario.Portfolio.Buildings[i]
		for draw := 0; draw < trueFloorDraws && depth > 0; draw++ {
			u := math.Mod(uniform(i)+float64(draw)/trueFloorDraws, 1)
			floor := b.Floor + scenario.Portfolio.Occupancies[b.Occupancy].FloorSD*normalScore(u)
			losses[draw] += b.Structure / cents * min(max(depth-floor, 0)/10, 1)
		}
	}
	return losses
}

func (t *truth) chances() (chances []float64) {
	for _, p := range t.points {
		chances = append(chances, p.chance)
	}
	return chances
}

func (t *truth) average(scenario int, chances []float64) (loss float64) {
	for i, p := range t.points {
		loss += chances[i] * total(p.losses[scenario]) / trueFloorDraws
	}
	return loss
}

func (t *truth) periodLoss(scenario, period int, chances []float64) float64 {
	passed := 0.0
	for _, one := range t.ranked[scenario] {
		if passed += chances[one.point] / trueFloorDraws; passed*float64(period) >= 1 {
			return one.loss
		}
	}
	return 0
}

// maps returns the baseline's, by their names.
func (t *truth) maps() map[string][]float64 {
	found, points := map[string][]float64{}, slices.Clone(t.points)
	for cell := range t.points[0].depths {
		slices.SortFunc(points, func(a, b truePoint) int { return cmp.Compare(b.depths[cell], a.depths[cell]) })
		wet, depths := 0.0, make([]float64, len(sim.MapPeriods))
		for _, p := range points {
			for i, period := range sim.MapPeriods {
				if wet*period < 1 {
					depths[i] = p.depths[cell]
				}
			}
			if p.depths[cell] > 0 {
				wet += p.chance
			}
		}
		found[ChanceMap] = append(found[ChanceMap], wet/total(t.chances()))
		for i, period := range sim.MapPeriods {
			found[DepthMapName(int(period))] = append(found[DepthMapName(int(period))], depths[i])
		}
	}
	return found
}

// ranges returns those of the baseline's average, of its 100-year loss and of the difference, over many more records than a study draws.
func (t *truth) ranges() (found [3]Range) {
	const perScore, lowest, steps, records = 10, -8, 170, 8 * sim.Refits
	var values [3][]float64
	var refits [][]chance.Frequency
	gauges := t.study.Gauges()
	peaks := make([][steps]float64, len(gauges))
	for i, g := range gauges {
		refits = append(refits, g.Fitted().Refits(chance.NewSource([32]byte{byte(1 + i)}), records, g.RecordYears()))
		for step := range steps {
			peaks[i][step] = g.Fitted().OfScore(min(max(lowest+float64(step)/perScore, -5.6), 5.6))
		}
	}
	r, chances := t.correlation(), make([]float64, len(t.points))
	logDensity := func(z [2]float64) float64 { return -(z[0]*z[0] - 2*r*z[0]*z[1] + z[1]*z[1]) / (2 * (1 - r*r)) }
	for refit := range records {
		var moved [2][steps]float64 // each peak's score under this refit
		for i := range gauges {
			for step, peak := range peaks[i] {
				moved[i][step] = -normalScore(refits[i][refit].Exceedance(peak))
			}
		}
		for n, p := range t.points {
			scores, stretch := p.scores, 1.0
			for i := range gauges {
				place := min(max((scores[i]-lowest)*perScore, 0), steps-2)
				from, to := moved[i][int(place)], moved[i][int(place)+1]
				scores[i], stretch = from+(to-from)*(place-math.Floor(place)), stretch*(to-from)*perScore
			}
			chances[n] = p.chance * stretch * math.Exp(logDensity(scores)-logDensity(p.scores))
		}
		average := t.average(0, chances)
		for i, value := range []float64{average, t.periodLoss(0, 100, chances), t.average(1, chances) - average} {
			values[i] = append(values[i], value)
		}
	}
	for i := range found {
		slices.Sort(values[i])
		found[i] = Range{values[i][records/20], values[i][records*19/20]}
	}
	return found
}

// trueFigures has a value for each loss, and for each cell of each map, by their names.
type trueFigures map[string][]float64

func periodFigure(scenario string, period int) string {
	return fmt.Sprintf("%s %4d-year loss", scenario, period)
}

// figures returns them for a terrain whose cells were cut into an odd number of parts. A map has the middle of each whole cell.
func (t *truth) figures(periods []int, parts int) trueFigures {
	chances, columns := t.chances(), t.study.Frame.Columns
	found := trueFigures{"difference": {t.average(1, chances) - t.average(0, chances)}}
	for i, s := range t.study.Scenarios {
		found[s.Name+" average"] = []float64{t.average(i, chances)}
		for _, period := range periods {
			found[periodFigure(s.Name, period)] = []float64{t.periodLoss(i, period, chances)}
		}
	}
	for name, values := range t.maps() {
		for cell, value := range values {
			if cell/columns%parts == parts/2 && cell%parts == parts/2 {
				found[name] = append(found[name], value)
			}
		}
	}
	return found
}
