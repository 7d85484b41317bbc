package works

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	// In metres: the lowest bank that is a levee, the widest breach, and the furthest above its crest that a levee may start to fail.
	lowestLevee, widestBreach, aboveCrest = 0.2, 5000, 3
)

// ReachFile is a table [[reach]] of a study file: a place where a levee can fail.
type ReachFile struct {
	Name         string      `toml:"name"`
	Ends         [][]float64 `toml:"ends"`
	Fragility    [][]float64 `toml:"fragility"`
	BreachWidth  float64     `toml:"breach_width"`
	BreachHours  *float64    `toml:"breach_hours"`
	BreachBottom *float64    `toml:"breach_bottom"`
}

// BuildReaches finds each reach on the site's terrain. Some may have other curves than the file's.
func (g *Ground) BuildReaches(site *sim.Site, files []ReachFile, curves map[string][][]float64) error {
	site.River.Breaches, site.Draws.Reaches = nil, nil
	for _, f := range files {
		if curve, replaced := curves[f.Name]; replaced {
			f.Fragility = curve
		}
		breach, err := g.breach(f, site.River.Terrain.Bed)
		if err != nil {
			return fmt.Errorf("reach %q: %w", f.Name, err)
		}
		fragility, err := g.fragility(f.Fragility, breach)
		if err != nil {
			return fmt.Errorf("reach %q: %w", f.Name, err)
		}
		site.River.Breaches, site.Draws.Reaches = append(site.River.Breaches, breach), append(site.Draws.Reaches, fragility)
	}
	return nil
}

// CrossesNewWall reports whether a scenario has built a bank in a breach's way, on the lower half of its levee or beyond.
func (g *Ground) CrossesNewWall(b hydro.Breach, bed []float64) bool {
	land, middle := g.Baseline.Bed, b.Links[0]
	built := func(cell int) float64 {
		if land[cell] > (b.Bottom+b.Crest)/2 || !g.leveeRaises(cell) && bed[cell] < b.Bottom+lowestLevee { // the second is fill
			return 0
		}
		return bed[cell] - land[cell]
	}
	way := g.cellsBetween(middle)
	for i, cell := range way[1:] {
		if ground := max(land[way[i]], land[cell]); ground <= (b.Bottom+b.Crest)/2 && g.wallBetween(way[i], cell) > ground+lowestLevee {
			return true
		}
	}
	return max(built(middle.From), g.highestAlong(middle, built)) > lowestLevee
}

func (g *Ground) fragility(points [][]float64, breach hydro.Breach) (curve sim.Fragility, err error) {
	for i, p := range points {
		if len(p) != 2 {
			return nil, fmt.Errorf("point %d of fragility is not [level, chance]", i+1)
		}
		if err := cmp.Or(g.Height.AboveDatum("a level of fragility", p[0]), units.Within("a chance of fragility", p[1], 0, 1)); err != nil {
			return nil, err
		}
		if i > 0 && (p[0] <= points[i-1][0] || p[1] < points[i-1][1]) {
			return nil, fmt.Errorf("at point %d of fragility the level must rise, and the chance must not fall", i+1)
		}
		curve = append(curve, sim.FragilityPoint{Level: g.Height.ToSI(p[0]), Chance: p[1]})
	}
	if len(curve) == 0 {
		return nil, errors.New("give its fragility, as [[level, chance], …]")
	}
	// A curve may open with chances of zero, at any level.
	first := slices.IndexFunc(curve, func(p sim.FragilityPoint) bool { return p.Chance > 0 })
	if from := curve[max(first-1, 0)].Level; first >= 0 && (from < breach.Bottom || from > breach.Crest+aboveCrest) {
		return nil, fmt.Errorf("it starts to fail at %s, but the breach's bottom is at %s and the crest at %s; fragility takes water levels, in the terrain's unit and datum",
			g.Height.Format(from), g.Height.Format(breach.Bottom), g.Height.Format(breach.Crest))
	}
	return curve, nil
}

func (g *Ground) breach(f ReachFile, bed []float64) (hydro.Breach, error) {
	middle, err := g.link(f.Ends, bed)
	if err != nil {
		return hydro.Breach{}, err
	}
	toe, hours := max(bed[middle.From], bed[middle.To]), *cmp.Or(f.BreachHours, new(1.0))
	b := hydro.Breach{
		Width: g.Length.ToSI(f.BreachWidth), Crest: g.crestAlong(middle, bed), Bottom: toe,
		Seconds: float64(hours * units.Hour), Strength: hydro.Wall,
	}
	if b.Crest < toe+lowestLevee || b.Crest >= hydro.Wall {
		return b, fmt.Errorf("the terrain has no levee between its ends, where the ground is at %s and %s; put one end at the foot of each side",
			g.Height.Format(bed[middle.From]), g.Height.Format(bed[middle.To]))
	}
	if f.BreachBottom != nil {
		const rounding = 0.01
		b.Bottom = g.Height.ToSI(*f.BreachBottom)
		if !(b.Bottom > toe-rounding && b.Bottom < b.Crest) {
			return b, fmt.Errorf("breach_bottom is %v, but must lie between the ground at its higher end, %s, and the crest, %s", *f.BreachBottom, g.Height.Format(toe), g.Height.Format(b.Crest))
		}
	}
	if err := cmp.Or(units.Within("breach_width", f.BreachWidth, 1, g.Length.About(widestBreach)), units.Within("breach_hours", hours, 0.01, units.MaxHours)); err != nil {
		return b, err
	}
	b.Links = g.linksOf(opening{middle, f.Ends, b.Width, b.Bottom, b.Crest}, bed)
	return b, nil
}
