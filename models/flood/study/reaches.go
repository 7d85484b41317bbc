package study

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// maxReaches bounds a maps job, which solves a flood for each.
	maxReaches = 64
	// In metres: the lowest bank that is a levee, the widest breach, and the furthest above its crest that a levee may start to fail.
	lowestLevee, widestBreach, aboveCrest = 0.2, 5000, 3
)

type reachFile struct {
	Name         string      `toml:"name"`
	Ends         [][]float64 `toml:"ends"`
	Fragility    [][]float64 `toml:"fragility"`
	BreachWidth  float64     `toml:"breach_width"`
	BreachHours  *float64    `toml:"breach_hours"`
	BreachBottom *float64    `toml:"breach_bottom"`
}

// reaches reads the levees that can fail.
func (l *loader) reaches(site *sim.Site) error {
	if len(l.file.Reaches) > maxReaches {
		return fmt.Errorf("%d reaches are more than the limit of %d", len(l.file.Reaches), maxReaches)
	}
	l.Reaches = nil
	for _, f := range l.file.Reaches {
		if f.Name == "" || slices.Contains(l.Reaches, f.Name) {
			return fmt.Errorf("reach %d needs a name of its own", len(l.Reaches)+1)
		}
		l.Reaches = append(l.Reaches, f.Name)
	}
	return l.buildReaches(site, nil)
}

// buildReaches finds each reach on the site's terrain. Some may have other curves than the file's.
func (l *loader) buildReaches(site *sim.Site, curves map[string][][]float64) error {
	site.River.Breaches, site.Draws.Reaches = nil, nil
	for _, f := range l.file.Reaches {
		if curve, replaced := curves[f.Name]; replaced {
			f.Fragility = curve
		}
		breach, err := l.breach(f, site.River.Terrain.Bed)
		if err != nil {
			return fmt.Errorf("reach %q: %w", f.Name, err)
		}
		fragility, err := l.fragility(f.Fragility, breach)
		if err != nil {
			return fmt.Errorf("reach %q: %w", f.Name, err)
		}
		site.River.Breaches, site.Draws.Reaches = append(site.River.Breaches, breach), append(site.Draws.Reaches, fragility)
	}
	return nil
}

// mendReaches gives a scenario its own fragility curves, and its breaches the crests of its terrain.
func (l *loader) mendReaches(f scenarioFile, s *Scenario) error {
	for name := range f.Fragility {
		if !slices.Contains(l.Reaches, name) {
			return errors.New("fragility may only name a [[reach]] of the study")
		}
	}
	if err := l.buildReaches(&s.Site, f.Fragility); err != nil {
		return err
	}
	for i, name := range l.Reaches {
		if _, replaced := f.Fragility[name]; replaced {
			s.Changes = append(s.Changes, "another fragility for "+name)
		} else if s.Site.River.Breaches[i].Crest != l.baseline.Site.River.Breaches[i].Crest {
			return fmt.Errorf("it changes the crest of reach %q, which would still fail as before; give its curve, as fragility = { %[1]q = [[level, chance], …] }", name)
		} else if l.crossesNewWall(s.Site.River.Breaches[i], s.Site.River.Terrain.Bed) {
			return fmt.Errorf("it builds a wall between the ends of reach %q, whose breach would pass through that too; "+
				"move the wall or the reach's end, or if the wall is part of that levee, give its curve, as fragility = { %[1]q = [[level, chance], …] }", name)
		}
	}
	return nil
}

// crossesNewWall reports whether a scenario has built a bank in a breach's way, on the lower half of its levee or beyond.
func (l *loader) crossesNewWall(b hydro.Breach, bed []float64) bool {
	land, middle := l.baseline.Site.River.Terrain.Bed, b.Links[0]
	built := func(cell int) float64 {
		if land[cell] > (b.Bottom+b.Crest)/2 || !l.leveeRaises(cell) && bed[cell] < b.Bottom+lowestLevee { // the second is fill
			return 0
		}
		return bed[cell] - land[cell]
	}
	way := l.cellsBetween(middle)
	for i, cell := range way[1:] {
		if ground := max(land[way[i]], land[cell]); ground <= (b.Bottom+b.Crest)/2 && l.wallBetween(way[i], cell) > ground+lowestLevee {
			return true
		}
	}
	return max(built(middle.From), l.highestAlong(middle, built)) > lowestLevee
}

// Breach makes the named reaches as weak in one flood as they can be.
func (s *Study) Breach(e *sim.Event, scenario *Scenario, names []string) error {
	e.Strengths = slices.Repeat([]float64{hydro.Wall}, len(s.Reaches))
	for _, name := range names {
		reach := slices.Index(s.Reaches, name)
		if reach < 0 {
			return fmt.Errorf("the study has no reach %q", name)
		}
		e.Strengths[reach] = scenario.Site.Draws.Reaches[reach].Strength(0)
	}
	return nil
}

func (l *loader) height(metres float64) string {
	return fmt.Sprintf("%.2f %s", metres/l.elevation.SI, l.elevation.Name)
}

func (l *loader) fragility(points [][]float64, breach hydro.Breach) (curve sim.Fragility, err error) {
	for i, p := range points {
		if len(p) != 2 {
			return nil, fmt.Errorf("point %d of fragility is not [level, chance]", i+1)
		}
		if err := checkBounds(l.elevation.aboveDatum("a level of fragility", p[0]), bound{"a chance of fragility", p[1], 0, 1}); err != nil {
			return nil, err
		}
		if i > 0 && (p[0] <= points[i-1][0] || p[1] < points[i-1][1]) {
			return nil, fmt.Errorf("at point %d of fragility the level must rise, and the chance must not fall", i+1)
		}
		curve = append(curve, sim.FragilityPoint{Level: l.elevation.toSI(p[0]), Chance: p[1]})
	}
	if len(curve) == 0 {
		return nil, errors.New("give its fragility, as [[level, chance], …]")
	}
	// A curve may open with chances of zero, at any level.
	first := slices.IndexFunc(curve, func(p sim.FragilityPoint) bool { return p.Chance > 0 })
	if from := curve[max(first-1, 0)].Level; first >= 0 && (from < breach.Bottom || from > breach.Crest+aboveCrest) {
		return nil, fmt.Errorf("it starts to fail at %s, but the breach's bottom is at %s and the crest at %s; fragility takes water levels, in the terrain's unit and datum",
			l.height(from), l.height(breach.Bottom), l.height(breach.Crest))
	}
	return curve, nil
}

func (l *loader) breach(f reachFile, bed []float64) (hydro.Breach, error) {
	middle, err := l.link(f.Ends, bed)
	if err != nil {
		return hydro.Breach{}, err
	}
	toe, hours := max(bed[middle.From], bed[middle.To]), *cmp.Or(f.BreachHours, new(1.0))
	b := hydro.Breach{
		Width: l.Length.toSI(f.BreachWidth), Crest: l.crestAlong(middle, bed), Bottom: toe,
		Seconds: float64(hours * hour), Strength: hydro.Wall,
	}
	if b.Crest < toe+lowestLevee || b.Crest >= hydro.Wall {
		return b, fmt.Errorf("the terrain has no levee between its ends, where the ground is at %s and %s; put one end at the foot of each side",
			l.height(bed[middle.From]), l.height(bed[middle.To]))
	}
	if f.BreachBottom != nil {
		const rounding = 0.01
		b.Bottom = l.elevation.toSI(*f.BreachBottom)
		if !(b.Bottom > toe-rounding && b.Bottom < b.Crest) {
			return b, fmt.Errorf("breach_bottom is %v, but must lie between the ground at its higher end, %s, and the crest, %s", *f.BreachBottom, l.height(toe), l.height(b.Crest))
		}
	}
	if err := checkBounds(bound{"breach_width", f.BreachWidth, 1, l.Length.about(widestBreach)}, bound{"breach_hours", hours, 0.01, MaxHours}); err != nil {
		return b, err
	}
	b.Links = l.linksOf(opening{middle, f.Ends, b.Width, b.Bottom, b.Crest}, bed)
	return b, nil
}
