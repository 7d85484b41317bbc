package study

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
)

// What a file says of its own heights must agree with the study file, and with what every other file says.

// checkHeights refuses a grid that says that it holds something else than a key takes it for, or in another unit or datum.
func (l *loader) checkHeights(r *grid.Raster, name, holds, unitKey string, declared Unit) error {
	if r.Holds != "" && r.Holds != holds {
		return fmt.Errorf("it says that it holds %s, but the study takes it for %s", r.Holds, holds)
	}
	units := slices.DeleteFunc(slices.Clone(r.Heights), func(h crs.Heights) bool { return h.Unit.Metres == 0 })
	for _, stated := range units {
		if !sameLength(stated.Unit.Metres, units[0].Unit.Metres) {
			return fmt.Errorf("%s gives the unit of heights as %q, but %s as %q; correct the wrong one, as with gdal_edit.py",
				units[0].Source, units[0].Unit.Name, stated.Source, stated.Unit.Name)
		}
	}
	for _, stated := range r.Heights {
		if holds == grid.Depths { // which are measured from the ground
			stated.Datum = ""
		}
		if err := cmp.Or(checkUnit(stated, unitKey, declared), l.checkDatum(name, stated)); err != nil {
			return err
		}
	}
	return nil
}

// checkColumnName does the same for a column of heights, whose name may give their unit and datum.
func (l *loader) checkColumnName(file, column, unitKey string, declared Unit) error {
	stated := crs.HeightsIn(fmt.Sprintf("the column %q", column), column)
	if err := cmp.Or(checkUnit(stated, unitKey, declared), l.checkDatum(file, stated)); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

func sameLength(a, b float64) bool { return math.Abs(a-b) <= surveyFootSlack }

func checkUnit(stated crs.Heights, key string, declared Unit) error {
	if stated.Unit.Metres > 0 && !sameLength(stated.Unit.Metres, declared.SI) {
		return fmt.Errorf("%s gives the unit of heights as %q, but the study takes them as %q; set %s", stated.Source, stated.Unit.Name, declared.Name, key)
	}
	return nil
}

// checkDatum compares a file's vertical datum with the first that any file gave. Tidepool shifts none.
func (l *loader) checkDatum(file string, stated crs.Heights) error {
	if stated.DiffersInDatum(l.datum) {
		return fmt.Errorf("%s measures heights from %s, but %s from %s; shift one to the other's datum, and have it say so",
			stated.Source, stated.Datum, l.datum.Source, l.datum.Datum)
	}
	if l.datum.Datum == "" {
		l.datum = crs.Heights{Source: file, Datum: stated.Datum}
	}
	return nil
}

// datums compares the datum of the ground with that of any water levels. Files seldom name theirs, and a tide gauge's often lies a metre from the land's.
func (l *loader) datums() error {
	f := l.file
	type statement struct{ table, datum string }
	ground, water := statement{"terrain", f.Terrain.Datum}, statement{}
	if f.terrainName() == "" {
		ground.table = "buildings"
	}
	ground.datum = cmp.Or(ground.datum, f.Buildings.Datum)
	all := []statement{{"terrain", f.Terrain.Datum}, {"buildings", f.Buildings.Datum}}
	if f.Sea != nil {
		water = statement{"sea", f.Sea.Datum}
	} else if f.Maps != nil && l.holdsLevels() {
		water = statement{"maps", f.Maps.Datum}
	}
	named := cmp.Or(l.datum.Datum, "NAVD88")
	for _, s := range append(all, water) {
		key := s.table + ".datum"
		if err := l.checkDatum(key, crs.Heights{Source: key, Datum: cmp.Or(crs.HeightsIn(key, s.datum).Datum, s.datum)}); err != nil {
			return err
		}
	}
	switch {
	case water.table == "" || ground.datum != "" && water.datum != "":
		return nil
	case f.Terrain.Unchecked:
		l.Unchecked = append(l.Unchecked, UncheckedDatum)
		return nil
	}
	for _, s := range []statement{ground, water} {
		if s.datum == "" {
			l.need(fmt.Sprintf("under [%s]: datum = %q", s.table, named), "Water levels and the ground must have one vertical datum, and a gauge's own often lies a metre off. "+
				"Look up that of the %s, and name it, for example", s.table)
		}
	}
	return nil
}

// checkNamedColumns refuses a name for a column that would not be read, or that says another unit or datum than it is read in.
func (l *loader) checkNamedColumns(features *layer.Layer) error {
	f := l.file.Buildings
	for _, key := range slices.Sorted(maps.Keys(f.Columns)) {
		stem, ending, _ := strings.Cut(key, "_")
		unit, _ := lengthUnit("", ending)
		var err error
		switch {
		case stem == "ground":
			err = l.checkColumnName(f.File, f.Columns[key], "buildings.columns.ground_ft or ground_m to match", unit)
		case key == "found_ht", key == "begDamDep":
			err = l.checkHeightAboveGround(f.Columns[key])
		case features.X != nil && slices.Contains([]string{"x", "y", "longitude", "latitude"}, stem):
			err = fmt.Errorf("buildings.columns names %s, but the places in %s are its geometry; delete the key, or save the layer as CSV", key, f.File)
		}
		if err != nil {
			return err
		}
	}
	if _, _, hasGround := lengthColumn(features.Table, "ground"); hasGround && (l.file.Maps == nil || l.holdsLevels()) {
		declared, _ := crs.Named(f.CRS) // which is checked with the places
		if system := cmp.Or(declared, features.System); system != nil {
			return l.checkDatum(f.File, crs.Heights{Source: f.File, Datum: system.Heights.Datum})
		}
	}
	return nil
}

// checkHeightAboveGround refuses a column whose name gives another unit than buildings.height_unit, or any datum.
func (l *loader) checkHeightAboveGround(column string) error {
	unit, err := lengthUnit("buildings.height_unit", l.file.Buildings.HeightUnit)
	stated := crs.HeightsIn(fmt.Sprintf("the column %q", column), column)
	if stated.Datum != "" {
		return fmt.Errorf("%s holds elevations above %s, but a floor is measured from the ground; subtract that", stated.Source, stated.Datum)
	}
	return cmp.Or(err, checkUnit(stated, "buildings.height_unit", unit))
}
