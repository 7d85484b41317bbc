package sim

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Stratifying the years takes the luck of the leading peak out of an average. A control variate takes out
// most of the rest. A control job solves a few dozen floods that are spread over all that a year can draw, and
// interpolating between them gives a guess at any flood's loss for next to nothing. A year's control is the guess
// for its own draws, less the mean guess for other draws with the same leading peak. That is zero on average
// however poor the guess is, so taking it from the year's loss adds no bias.
//
// Whether a reach fails is a jump that no interpolation finds. But a year is first solved with its levees
// holding, which gives the exact chance of each failure. So the control also has whether it failed, less that
// chance, times the guess at what a failure costs. That too is zero on average.

const (
	// pointsPerDraw is the floods in a control job for each number that a year draws.
	pointsPerDraw = 20
	// versions is the other draws that a year's guess is compared with. They add 1/versions of the variance that the control removes.
	versions = 128
	// The peaks of the control job's floods have scores in this range: from the 1.1-year peak to the 10,000-year one.
	lowestScore, highestScore = -1.3, 3.7
	// spreadScores is how far apart the ends of a spread count as, in normal scores of a peak.
	spreadScores = 1.2
	// pricings is the years over whose buildings' draws a control flood's loss is averaged.
	pricings = 16
	// underLoad, in metres, is how far below the water's highest a reach is made to fail, where it could not have.
	underLoad = 0.1
)

// ControlShards returns the shards of a scenario's control job, which it needs only if [Draws.Any].
func ControlShards(d *Draws, p *Peaks) int {
	count := 1 + len(d.Companions)
	for _, spread := range [...]Spread{{Triangle: p.Factor}, d.Roughness, d.Length, d.Shift, d.Infiltration} {
		if spread.Wide() {
			count++
		}
	}
	return pointsPerDraw * count
}

// ControlLength returns the length of a row of ControlOutput.
func ControlLength(d *Draws) int { return 1 + 2*len(d.Reaches) }

// ReadControl returns the rows of ControlInput.
func ReadControl(data []byte, d *Draws) [][]float64 {
	values := make([]float64, len(data)/8)
	for i := range values {
		values[i] = math.Float64frombits(binary.LittleEndian.Uint64(data[8*i:]))
	}
	return slices.Collect(slices.Chunk(values, ControlLength(d)))
}

// controlPoint returns a draw from Halton's sequence, which fills a box evenly.
func (h *Hazard) controlPoint(index int) (d draw) {
	bases := []int{2, 3, 5, 7, 11, 13, 17, 19}
	next := func() (place float64) {
		base := bases[0]
		for rest, width := index+1, 1.0; rest > 0; rest /= base {
			width /= float64(base)
			place += width * float64(rest%base)
		}
		bases = bases[1:]
		return place
	}
	for i := range 1 + len(h.site.Draws.Companions) {
		d.scores[i] = lowestScore + next()*(highestScore-lowestScore)
	}
	for i, spread := range h.spreads {
		if spread.Wide() {
			d.places[i] = next()
		}
	}
	return d
}

// MeanLoss returns the cents that a flood costs, over some draws of each building's damage.
func (f Flood) MeanLoss(portfolio *damage.Portfolio) (cents float64) {
	years := make([]uint64, pricings)
	for i := range years {
		years[i] = uint64(i)
	}
	pricer, water := damage.NewPricer(portfolio, chance.Source{}), make([]float32, pricings)
	pricer.SetYears(years)
	for building, depth := range f.Depths()[1:] {
		if depth == 0 {
			continue
		}
		for i := range water {
			water[i] = float32(depth)
		}
		pricer.Price(building, water)
		for _, loss := range water {
			cents += float64(loss) / pricings
		}
	}
	return cents
}

// ControlRow solves a shard of a control job, and returns its row of ControlOutput.
func (h *Hazard) ControlRow(index int, portfolio *damage.Portfolio) []float64 {
	meanLoss := func(flood Flood) float64 { return flood.MeanLoss(portfolio) }
	point := h.controlPoint(index)
	event := h.event(&point)
	held := h.site.SolveEvent(event)
	row, breaches := []float64{meanLoss(held)}, held.Breaches
	for reach, fragility := range h.site.Draws.Reaches {
		load := breaches[reach].Load
		event.Strengths = slices.Repeat([]float64{hydro.Wall}, len(breaches))
		event.Strengths[reach] = min(fragility.Strength(fragility.Chance(load)/2), load-underLoad)
		row = append(row, load, meanLoss(h.site.SolveEvent(event))-row[0])
	}
	return row
}

// A guesser interpolates between a control job's floods, with multiquadrics (Hardy, 1971). They need no
// grid and no tuning. Losses span several powers of ten, so it works on their square roots.
type guesser struct {
	reaches []Fragility
	points  []draw
	weights [][]float64 // for each point, and last a constant: one for each column of ControlOutput
	row     []float64   // the last guess
}

func (h *Hazard) newGuesser(rows [][]float64) *guesser {
	g := &guesser{reaches: h.site.Draws.Reaches, row: make([]float64, len(rows[0]))}
	for i := range rows {
		g.points = append(g.points, h.controlPoint(i))
	}
	// Each point gives an equation. The last makes the weights sum to zero, which keeps a guess tame far from all points.
	count := len(rows)
	system := make([][]float64, count+1)
	for i := range system {
		system[i] = make([]float64, count+1+len(g.row))
	}
	for i, row := range rows {
		for j := range g.points {
			system[i][j] = multiquadric(&g.points[i], &g.points[j])
		}
		system[i][count], system[count][i] = 1, 1
		for column, value := range row {
			if column%2 == 0 {
				value = math.Copysign(math.Sqrt(math.Abs(value)), value)
			}
			system[i][count+1+column] = value
		}
	}
	g.weights = eliminate(system)
	return g
}

func multiquadric(a, b *draw) float64 {
	const rounding = 0.5 // of the cone's tip, in normal scores squared
	var scores, places float64
	for i, score := range a.scores {
		scores += (score - b.scores[i]) * (score - b.scores[i])
	}
	for i, place := range a.places {
		places += (place - b.places[i]) * (place - b.places[i])
	}
	return math.Sqrt(rounding + scores + spreadScores*spreadScores*places)
}

// eliminate solves linear equations by Gauss and Jordan's method. Each row is
// an equation's coefficients and then its right sides; those of the result are an unknown's values.
func eliminate(rows [][]float64) (solutions [][]float64) {
	for i := range rows {
		for j := i + 1; j < len(rows); j++ {
			if math.Abs(rows[j][i]) > math.Abs(rows[i][i]) {
				rows[i], rows[j] = rows[j], rows[i]
			}
		}
		pivot, scale := rows[i], 1/rows[i][i]
		for k := i; k < len(pivot); k++ {
			pivot[k] *= scale
		}
		for j, row := range rows {
			if j == i {
				continue
			}
			for k, times := i, row[i]; k < len(row); k++ {
				row[k] -= times * pivot[k]
			}
		}
	}
	for _, row := range rows {
		solutions = append(solutions, row[len(rows):])
	}
	return solutions
}

// guess returns a flood's loss in cents, on average over its levees' strengths.
func (g *guesser) guess(d *draw) float64 {
	copy(g.row, g.weights[len(g.points)])
	for i := range g.points {
		near := multiquadric(d, &g.points[i])
		for column, weight := range g.weights[i] {
			g.row[column] += near * weight
		}
	}
	cents := max(g.row[0], 0) * g.row[0]
	for reach, fragility := range g.reaches {
		cents += fragility.Chance(g.row[1+2*reach]) * g.failure(reach)
	}
	return cents
}

// failure returns what a reach's failure would add to the flood that was last guessed at.
func (g *guesser) failure(reach int) float64 {
	root := g.row[2+2*reach]
	return root * math.Abs(root)
}

// control returns a year's, given for each reach whether it failed less the chance that it would.
func (g *guesser) control(h *Hazard, source chance.Source, year uint64, own *draw, surprises []float64) float64 {
	cents := g.guess(own)
	for reach, surprise := range surprises {
		cents += surprise * g.failure(reach)
	}
	for version := uint64(1); version <= versions; version++ {
		other := h.draw(source, year, version, own.scores[0])
		cents -= g.guess(&other) / versions
	}
	return cents
}
