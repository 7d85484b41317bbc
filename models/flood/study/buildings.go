package study

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// maxValue keeps a building's cents exact as an f64.
	maxValue = 1e13
	// maxGroundGap, in metres, is how far the typical building's ground may lie from
	// the terrain. More means another unit or datum, not a coarse grid.
	maxGroundGap = 5
)

// Building is what reports say of a building.
type Building struct {
	ID, Occupancy       string
	X, Y                float64 // in the terrain's coordinates
	Longitude, Latitude float64 // NaN if the inventory has none
	Value               float64 // structure and contents
}

func (l *loader) buildings() error {
	t, err := l.folder.table("buildings.file", l.file.Buildings.File, "val_struct")
	if err != nil {
		return err
	}
	if t.Len() == 0 {
		return fmt.Errorf("%s: no buildings", t.Name())
	}
	l.inventory = &columns{Table: t}
	l.Buildings = make([]Building, t.Len())
	l.baseline.Portfolio.Buildings = make([]damage.Building, t.Len())
	for _, step := range []func(*columns) error{l.identify, l.place, l.appraise, l.classify} {
		if err := step(l.inventory); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) identify(c *columns) error {
	column := "id"
	if !c.Has(column) && c.Has("fd_id") {
		column = "fd_id"
	}
	rows := make(map[uint64]int, c.Len())
	for row, id := range c.texts(column) {
		if id == "" {
			return c.Errorf(row, "%s is empty", column)
		}
		number := idNumber(id)
		if first, repeated := rows[number]; repeated {
			return c.Errorf(row, "%s %q repeats %q of %s; each building needs its own, in a column id", column, id, l.Buildings[first].ID, c.Place(first))
		}
		rows[number] = row
		l.Buildings[row].ID, l.baseline.Portfolio.Buildings[row].ID = id, number
	}
	return c.err
}

// idNumber returns the number that a building's draws follow. A whole number is
// itself. Any other id is hashed into the upper half of the range, where a
// million ids clash once in 70,000 portfolios, and are then refused as repeats.
func idNumber(id string) uint64 {
	const half = chance.IDBits - 1
	// Programs that hold all numbers as floats write 17 as 17.0.
	if number, err := strconv.ParseUint(strings.TrimSuffix(id, ".0"), 10, half); err == nil {
		return number
	}
	hash := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(hash[:])>>(64-half) | 1<<half
}

// place finds each building's cell and ground.
func (l *loader) place(c *columns) error {
	xs, ys := c.points(l.Length)
	grounds := slices.Repeat([]float64{math.NaN()}, c.Len())
	groundColumn, unit, hasGround := lengthColumn(c.Table, "ground")
	if hasGround {
		grounds = converted(c.optional(groundColumn, minElevation, maxElevation), unit, metre)
	}
	longitudes, latitudes := readDegrees(c)
	if c.err != nil {
		return c.err
	}
	site := &l.baseline.Site
	gaps := make([]float64, c.Len())
	for row := range l.Buildings {
		b := &l.Buildings[row]
		b.X, b.Y, b.Longitude, b.Latitude = xs[row], ys[row], longitudes[row], latitudes[row]
		across, down, ok := l.Frame.Locate(b.X, b.Y)
		if !ok {
			return c.Errorf(row, "building %q at (%.10g, %.10g) is off the terrain, which covers %s%s", b.ID, b.X, b.Y, l.Frame.Extent(), degreesHint(b))
		}
		cell := down*l.Frame.Columns + across
		bed := site.River.Terrain.Bed[cell]
		if bed >= hydro.Wall {
			return c.Errorf(row, "building %q stands where the terrain has no data", b.ID)
		}
		ground := orElse(grounds[row], bed)
		site.Plots, gaps[row] = append(site.Plots, sim.Plot{Cell: cell, Ground: ground}), math.Abs(ground-bed)
	}
	slices.Sort(gaps)
	if gap := gaps[len(gaps)/2]; gap > maxGroundGap {
		return fmt.Errorf("%s: %s is typically %.0f %s from the terrain; check both units and the datum", c.Name(), groundColumn, gap/unit.SI, unit.Name)
	}
	return nil
}

func degreesHint(b *Building) string {
	if math.Abs(b.X) > 180 || math.Abs(b.Y) > 90 {
		return ""
	}
	return "; if these are degrees, add columns x_ft and y_ft, or x_m and y_m, in the terrain's coordinates"
}

// readDegrees returns longitudes and latitudes. The National Structure Inventory
// calls them x and y, which they can be only beside other map coordinates.
func readDegrees(c *columns) (longitudes, latitudes []float64) {
	if _, _, mapped := lengthColumn(c.Table, "x"); mapped && !c.Has("longitude") {
		return c.optional("x", -180, 180), c.optional("y", -90, 90)
	}
	return c.optional("longitude", -180, 180), c.optional("latitude", -90, 90)
}

// appraise reads each building's floor and values.
func (l *loader) appraise(c *columns) error {
	unit, err := lengthUnit("buildings.height_unit", l.file.Buildings.HeightUnit)
	if err != nil {
		return err
	}
	floors := converted(c.numbers("found_ht", -maxHeight, maxHeight), unit, metre)
	onsets := converted(c.optional("begDamDep", -maxHeight, maxHeight), unit, metre)
	structures, contents := c.numbers("val_struct", 0, maxValue), c.numbers("val_cont", 0, maxValue)
	if c.err != nil {
		return c.err
	}
	for row := range l.Buildings {
		b := &l.baseline.Portfolio.Buildings[row]
		b.Floor, b.Onset = floors[row], orElse(onsets[row], -maxHeight)
		b.Structure, b.Contents = 100*structures[row], 100*contents[row]
		l.Buildings[row].Value = structures[row] + contents[row]
	}
	return nil
}

// classify gives each building its occupancy. Only those in use enter the portfolio.
func (l *loader) classify(c *columns) error {
	curves, err := l.readCurves()
	if err != nil {
		return err
	}
	kinds, err := l.readErrors(curves)
	if err != nil {
		return err
	}
	portfolio, used := &l.baseline.Portfolio, map[string]int{}
	for row, written := range c.texts("occtype") {
		name, b := strings.ToUpper(written), &portfolio.Buildings[row]
		switch kind := curves[name]; {
		case kind == nil || b.Structure > 0 && len(kind.Structure.Points) == 0:
			return c.Errorf(row, "occtype %q has no structure curve in %s", written, l.file.Buildings.Curves)
		case b.Contents > 0 && len(kind.Contents.Points) == 0:
			return c.Errorf(row, "occtype %q has no contents curve in %s", written, l.file.Buildings.Curves)
		case kinds[name] == nil:
			return c.Errorf(row, "occtype %q has no row in %s", written, l.file.Buildings.Occupancy)
		}
		if _, ok := used[name]; !ok {
			used[name], portfolio.Occupancies = len(used), append(portfolio.Occupancies, *kinds[name])
		}
		b.Occupancy, l.Buildings[row].Occupancy = used[name], name
	}
	return c.err
}
