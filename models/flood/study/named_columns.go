package study

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
	"github.com/tidepool-compute/tidepool/models/flood/study/dem"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// checkNamedColumns refuses a name for a column that would not be read, or that says another unit or datum than it is read in.
func (l *loader) checkNamedColumns(features *layer.Layer) error {
	f := l.file.Buildings
	for _, key := range slices.Sorted(maps.Keys(f.Columns)) {
		stem, ending, _ := strings.Cut(key, "_")
		unit, _ := units.OfLength("", ending)
		var err error
		switch {
		case stem == "ground":
			err = l.datum.CheckColumnName(f.File, f.Columns[key], "buildings.columns.ground_ft or ground_m to match", unit)
		case key == "found_ht", key == "begDamDep":
			err = l.checkHeightAboveGround(f.Columns[key])
		case features.X != nil && slices.Contains([]string{"x", "y", "longitude", "latitude"}, stem):
			err = fmt.Errorf("buildings.columns names %s, but the places in %s are its geometry; delete the key, or save the layer as CSV", key, f.File)
		}
		if err != nil {
			return err
		}
	}
	if _, _, hasGround := table.LengthColumn(features.Table, "ground"); hasGround && (l.file.Maps == nil || l.holdsLevels()) {
		declared, _ := crs.Named(f.CRS) // which is checked with the places
		if system := cmp.Or(declared, features.System); system != nil {
			return l.datum.Check(f.File, crs.Heights{Source: f.File, Datum: system.Heights.Datum})
		}
	}
	return nil
}

// checkHeightAboveGround refuses a column whose name gives another unit than buildings.height_unit, or any datum.
func (l *loader) checkHeightAboveGround(column string) error {
	unit, err := units.OfLength("buildings.height_unit", l.file.Buildings.HeightUnit)
	stated := crs.HeightsIn(fmt.Sprintf("the column %q", column), column)
	if stated.Datum != "" {
		return fmt.Errorf("%s holds elevations above %s, but a floor is measured from the ground; subtract that", stated.Source, stated.Datum)
	}
	return cmp.Or(err, dem.CheckUnit(stated, "buildings.height_unit", unit))
}
