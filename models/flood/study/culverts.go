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
	// maxCulverts is a county's. Each is seen to after every step.
	maxCulverts = 5000
	// In metres: the sizes of a barrel, and how far its floor may lie from the ground. A grid's cell is often higher than the ditch in it.
	smallestBarrel, largestBarrel, offGround = 0.1, 30, 5
	// lowestRoad, in metres, is more than a bed is uneven.
	lowestRoad = 0.5
	maxBarrels = 25
	concrete   = 0.013
)

type culvertFile struct {
	Ends     [][]float64 `toml:"ends"`
	Diameter float64     `toml:"diameter"`
	Width    float64     `toml:"width"`
	Height   float64     `toml:"height"`
	Barrels  *int        `toml:"barrels"`
	Inverts  []float64   `toml:"inverts"`
	Length   *float64    `toml:"length"`
	ManningN *float64    `toml:"manning_n"`
	Flap     bool        `toml:"flap"`
}

func (l *loader) culverts(site *sim.Site) error { return l.layCulverts(site, l.file.Culverts) }

// addCulverts lays the study's culverts in a scenario's terrain, and then its own.
func (l *loader) addCulverts(f scenarioFile, s *Scenario) error {
	if len(f.Culverts) > 0 {
		s.Changes = append(s.Changes, fmt.Sprintf("culverts added: %d", len(f.Culverts)))
	}
	return l.layCulverts(&s.Site, slices.Concat(l.file.Culverts, f.Culverts))
}

func (l *loader) layCulverts(site *sim.Site, files []culvertFile) error {
	if len(files) > maxCulverts {
		return fmt.Errorf("%d culverts are more than the limit of %d", len(files), maxCulverts)
	}
	l.needLength(len(files))
	site.River.Culverts = nil
	for i, f := range files {
		culvert, err := l.culvert(f, &site.River.Terrain)
		if err != nil {
			return fmt.Errorf("culvert %d: %w", i+1, err)
		}
		site.River.Culverts = append(site.River.Culverts, culvert)
	}
	return nil
}

func (l *loader) culvert(f culvertFile, terrain *hydro.Terrain) (c hydro.Culvert, err error) {
	middle, err := l.link(f.Ends, terrain.Bed)
	if err != nil {
		return c, err
	}
	if err := l.checkEndsAreInTheBed(middle, terrain.Bed); err != nil {
		return c, err
	}
	size := func(key string, value float64) bound {
		return bound{key + ", in metres,", l.Length.toSI(value), smallestBarrel, largestBarrel}
	}
	switch {
	case f.Diameter != 0 && f.Width == 0 && f.Height == 0:
		err = checkBounds(size("diameter", f.Diameter))
	case f.Diameter == 0 && f.Width != 0 && f.Height != 0:
		err = checkBounds(size("width", f.Width), size("height", f.Height))
	default:
		err = errors.New("give either a pipe's diameter, or a box's width and height")
	}
	c.Width, c.Height = l.Length.toSI(f.Width), l.Length.toSI(cmp.Or(f.Diameter, f.Height))
	c.Barrels, c.Manning, c.Flap = float64(*cmp.Or(f.Barrels, new(1))), *cmp.Or(f.ManningN, new(concrete)), f.Flap
	if c.Length = float64(l.apart(middle.From, middle.To) * terrain.CellSize); f.Length != nil {
		c.Length = l.Length.toSI(*f.Length)
	}
	from, to := terrain.Bed[middle.From], terrain.Bed[middle.To]
	switch c.FromInvert, c.ToInvert = from, to; {
	case len(f.Inverts) == 2:
		c.FromInvert, c.ToInvert = l.elevation.toSI(f.Inverts[0]), l.elevation.toSI(f.Inverts[1])
	case f.Inverts != nil:
		return c, errors.New("inverts must be two levels, one for each end")
	}
	if err = cmp.Or(err, checkBounds(
		bound{"barrels", c.Barrels, 1, maxBarrels},
		bound{"manning_n", c.Manning, smoothest, 0.1},
		bound{"length, in metres,", c.Length, 1, longestLink + float64(3*terrain.CellSize)},
		bound{"the first invert's height above the ground, in metres,", c.FromInvert - from, -offGround, offGround},
		bound{"the second invert's height above the ground, in metres,", c.ToInvert - to, -offGround, offGround},
	)); err != nil {
		return c, err
	}
	floor := max(from, to)
	top := min(l.crestAlong(middle, terrain.Bed), floor+float64(2*c.Height))
	// A culvert may be wider than its channel, and must not open behind that channel's wall.
	walledOff := func(mouth, end int) bool {
		bed := terrain.Bed
		return mouth != end && l.crestAlong(hydro.Link{From: mouth, To: end}, bed) > max(bed[mouth], bed[end])+(top-floor)/unevenFoot
	}
	c.Links = slices.DeleteFunc(l.linksOf(opening{middle, f.Ends, c.Barrels * cmp.Or(c.Width, c.Height), floor, top}, terrain.Bed), func(link hydro.Link) bool {
		return walledOff(middle.From, link.From) || walledOff(middle.To, link.To)
	})
	return c, nil
}

// footBeyond follows the way from one cell through another for as long as it does not rise, and no further than a road's side reaches.
func (l *loader) footBeyond(from, through int, bed []float64) int {
	const widestSide = 20 // metres
	a, b, foot := l.centreOf(from), l.centreOf(through), through
	for cells := 1.0; cells <= max(widestSide/l.baseline.Site.River.Terrain.CellSize, 1); cells++ {
		next, inside := l.cellAt(l.beyond([]float64{a.x, a.y}, []float64{b.x, b.y}, cells))
		if !inside || bed[next] > bed[foot] {
			break
		}
		foot = next
	}
	return foot
}

// checkEndsAreInTheBed refuses an end on top of the bank that the culvert passes under, where no water would reach it.
func (l *loader) checkEndsAreInTheBed(middle hydro.Link, bed []float64) error {
	ends := [2]int{middle.From, middle.To}
	for i, end := range ends {
		other := ends[1-i]
		foot, otherSide := l.footBeyond(other, end, bed), bed[l.footBeyond(end, other, bed)]
		if bed[end] > max(bed[foot], otherSide)+lowestRoad {
			return fmt.Errorf("end %d is in a cell of the bank, %s above the ground beside it; move it out into the stream's bed, as to %s",
				i+1, l.height(bed[end]-bed[foot]), l.Place(foot))
		}
	}
	return nil
}

// withCulvertsOpen returns a river with a trench in place of each culvert, to see where its water can go.
func (l *loader) withCulvertsOpen(river hydro.River) *hydro.River {
	if len(river.Culverts) > 0 {
		river.Terrain.Bed = slices.Clone(river.Terrain.Bed)
	}
	bed, columns := river.Terrain.Bed, l.Frame.Columns
	for _, c := range river.Culverts {
		cells := l.cellsBetween(c.Links[0])
		for i, cell := range cells[1:] {
			for _, dug := range []int{cell, cells[i]/columns*columns + cell%columns} { // and one beside it, at a corner
				bed[dug] = min(bed[dug], max(c.FromInvert, c.ToInvert))
			}
		}
	}
	return &river
}
