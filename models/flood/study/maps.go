package study

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	minMaps, maxMaps = 2, 64
	maxPeriod        = 1_000_000
	// overviewCells is the longer side of the grid on which a study of maps shows its chance of flooding.
	overviewCells   = 1000
	metresPerDegree = 111_000
)

// mapsFile is the table [maps] of a study file.
type mapsFile struct {
	File   string            `toml:"file"`  // in place of those, one with no period
	Files  map[string]string `toml:"files"` // by return period
	Holds  string            `toml:"holds"`
	Unit   string            `toml:"unit"`
	CRS    string            `toml:"crs"`
	Mounds bool              `toml:"mounds"`
	Datum  string            `toml:"datum"`

	DamageBegins *float64 `toml:"damage_begins"`
}

// Maps is a scenario's floods, as another model has mapped them.
type Maps struct {
	Floods []MappedFlood // the most frequent first
	// WetChance is, for each cell of the study's frame, the share of years in whose nearest map it is wet.
	WetChance []float64
}

// Given returns the floods that have a file.
func (m *Maps) Given() []MappedFlood {
	if m.Floods[0].File == "" {
		return m.Floods[1:]
	}
	return m.Floods
}

// MappedFlood is one map, as the buildings meet it.
type MappedFlood struct {
	File   string // empty for the dry flood at which damage begins
	Period float64
	Depths []float64 // in metres above each building's ground, or 0
	Cells  []float32 // the same for each cell of the study's frame; nil for levels without a terrain
	reach  grid.Bounds
	blank  bool // whether every sampled cell is missing
}

// Wet returns how many buildings have water above their ground.
func (f MappedFlood) Wet() (count int) {
	for _, depth := range f.Depths {
		if depth > 0 {
			count++
		}
	}
	return count
}

// checkKeysOfMaps refuses the solver's settings beside [maps], where they would do nothing.
func checkKeysOfMaps(text []byte) error {
	var keys map[string]any
	if err := tomltext.Decode(text, &keys); err != nil {
		return err
	}
	usable := []string{"version", "name", "seed", "years", "years_per_shard", "precision", "uncertainty", "currency", "pool", "terrain", "buildings", "maps", "scenario", "economics"}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if !slices.Contains(usable, strings.ToLower(key)) && keys[key] != sim.Fast {
			return fmt.Errorf("%s is for the solver, which [maps] replaces; delete one of the two", key)
		}
	}
	return nil
}

func (l *loader) inDegrees() bool { return l.System != nil && l.System.Geographic }

func (l *loader) holdsLevels() bool { return strings.EqualFold(l.file.Maps.Holds, "level") }

// floodsNamed returns the maps of a table of files, without their depths.
func (l *loader) floodsNamed(key string, files map[string]string) (floods []MappedFlood, err error) {
	for _, text := range slices.Sorted(maps.Keys(files)) {
		period, err := strconv.ParseFloat(text, 64)
		if err != nil || !(period >= 1 && period <= maxPeriod) {
			return nil, fmt.Errorf("%s has the key %q, but each must be a return period in years, from 1 to %d", key, text, maxPeriod)
		}
		if slices.ContainsFunc(floods, func(f MappedFlood) bool { return f.Period == period || f.File == files[text] }) {
			return nil, fmt.Errorf("%s repeats the period %s, or the file %s", key, text, files[text])
		}
		floods = append(floods, MappedFlood{File: files[text], Period: period})
	}
	slices.SortFunc(floods, func(a, b MappedFlood) int { return cmp.Compare(a.Period, b.Period) })
	if len(floods) == 1 && l.OneMap {
		return floods, nil
	} else if len(floods) == 1 && l.baseline.Maps == nil {
		return nil, fmt.Errorf("the number of %s is 1, and one map cannot give a yearly loss; add another, or to price that flood alone, name it as maps.file", key)
	}
	return floods, checkBounds(bound{"the number of " + key, float64(len(floods)), minMaps, maxMaps})
}

// mapFrame finds what the baseline's maps cover, and in which system.
func (l *loader) mapFrame() (err error) {
	f := l.file.Maps
	if !l.holdsLevels() && !strings.EqualFold(f.Holds, "depth") {
		return fmt.Errorf(`maps.holds is %q, but must be "depth" or "level"`, f.Holds)
	}
	if l.elevation, err = lengthUnit("maps.unit", f.Unit); err != nil {
		return err
	}
	floods, err := l.floodsNamed("maps.files", f.Files)
	if err != nil {
		return err
	}
	all, cell := grid.Bounds{West: math.Inf(1), South: math.Inf(1), East: math.Inf(-1), North: math.Inf(-1)}, math.Inf(1)
	for _, flood := range floods {
		if err := l.folder.raster("maps.files", flood.File, func(r *grid.Raster) error {
			if l.inDegrees() {
				r.CountLongitudesAs(all)
			}
			all = all.Union(r.Bounds)
			if cell = min(cell, r.CellSize()); l.System == nil {
				return l.adoptSystem("maps.crs", f.CRS, r)
			}
			return l.checkSamePlane(r)
		}); err != nil {
			return err
		}
	}
	cells := func(length float64) float64 { return max(math.Ceil(length/cell-0.001), 1) }
	cell *= math.Ceil(cells(max(all.East-all.West, all.North-all.South)) / overviewCells)
	rows := cells(all.North - all.South)
	l.Frame = grid.Frame{Columns: int(cells(all.East - all.West)), Rows: int(rows), West: all.West, South: all.North - float64(rows*cell), CellSize: cell}

	l.Flow, l.baseline.Peaks.Mapped = Unit{"years", 1}, true

	switch {
	case l.System == nil:
		l.Length = l.elevation.onMaps()
	case l.System.Geographic:
		l.Length = Unit{"deg", metresPerDegree}
	default:
		l.Length = Unit{unitName(l.System), l.System.Unit.Metres}
		l.MapScale, _ = scaleOf(l.System, all) // only the report's scale bar needs it
	}
	return nil
}

func (l *loader) replaceMaps(f scenarioFile, s *Scenario) (err error) {
	switch {
	case s.Maps == nil && f.Maps != nil:
		return errors.New("it has maps, but the study has no [maps]")
	case s.Maps != nil && (f.Terrain != "" || f.Levees != nil || f.Culverts != nil || f.FlowFactor != nil):
		return errors.New("terrain, levee, culvert and flow_factor need the solver; give the scenario maps of its own instead")
	case f.Maps == nil && f.DamageBegins != nil:
		return errors.New("damage_begins goes with maps of the scenario's own")
	case f.Maps == nil:
		return nil
	}
	if s.Maps, err = l.readMaps("maps", f.Maps, fmt.Sprintf("the scenario %q", f.Name), f.DamageBegins); err != nil {
		return err
	}
	s.Changes = append(s.Changes, fmt.Sprintf("%d flood maps of its own", len(f.Maps)))
	return checkSameEnd(l.baseline.Maps.Floods, s.Maps.Floods)
}

// checkSameEnd refuses a scenario that would seem to save what its maps only leave out. It may give the baseline's own maps other periods.
func checkSameEnd(baseline, own []MappedFlood) error {
	if last, ownLast := baseline[len(baseline)-1], own[len(own)-1]; ownLast.Period < last.Period && ownLast.File != last.File {
		return fmt.Errorf("its maps end at %v years, so it would seem to be spared the baseline's flood of %v years; give a map for that period, even if it is dry", ownLast.Period, last.Period)
	}
	return nil
}

// beginAt puts a dry flood before the first map, at the period at which damage begins.
func (m *Maps) beginAt(period float64, buildings int) error {
	first := m.Floods[0].Period
	if period < first {
		m.Floods = slices.Insert(m.Floods, 0, MappedFlood{Period: period, Depths: make([]float64, buildings)})
	}
	return checkBounds(bound{"damage_begins", period, 1, first})
}
