package dem

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	// maxCommonShift, in metres, is how far most grounds may lie to one side of the terrain. Surveys
	// differ by less, and most datums by more. A large cell gets a two-hundredth of its side too.
	maxCommonShift = 0.25
	// FewHeights may lie to one side by chance.
	FewHeights = 7
)

// Datum sees that what a file says of its own heights agrees with the study file, and with what every other file says.
type Datum struct {
	first crs.Heights // the first vertical datum that a file names
}

// CheckHeights refuses a grid that says that it holds something else than a key takes it for, or in another unit or datum.
func (d *Datum) CheckHeights(r *grid.Raster, name, holds, unitKey string, declared units.Unit) error {
	if r.Holds != "" && r.Holds != holds {
		return fmt.Errorf("it says that it holds %s, but the study takes it for %s", r.Holds, holds)
	}
	withUnit := slices.DeleteFunc(slices.Clone(r.Heights), func(h crs.Heights) bool { return h.Unit.Metres == 0 })
	for _, stated := range withUnit {
		if !units.SameLength(stated.Unit.Metres, withUnit[0].Unit.Metres) {
			return fmt.Errorf("%s gives the unit of heights as %q, but %s as %q; correct the wrong one, as with gdal_edit.py",
				withUnit[0].Source, withUnit[0].Unit.Name, stated.Source, stated.Unit.Name)
		}
	}
	for _, stated := range r.Heights {
		if holds == grid.Depths { // which are measured from the ground
			stated.Datum = ""
		}
		if err := cmp.Or(CheckUnit(stated, unitKey, declared), d.Check(name, stated)); err != nil {
			return err
		}
	}
	return nil
}

// CheckColumnName does the same for a column of heights, whose name may give their unit and datum.
func (d *Datum) CheckColumnName(file, column, unitKey string, declared units.Unit) error {
	stated := crs.HeightsIn(fmt.Sprintf("the column %q", column), column)
	if err := cmp.Or(CheckUnit(stated, unitKey, declared), d.Check(file, stated)); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

// CheckUnit refuses a file that gives its heights another unit than a key of the study does.
func CheckUnit(stated crs.Heights, key string, declared units.Unit) error {
	if stated.Unit.Metres > 0 && !units.SameLength(stated.Unit.Metres, declared.SI) {
		return fmt.Errorf("%s gives the unit of heights as %q, but the study takes them as %q; set %s", stated.Source, stated.Unit.Name, declared.Name, key)
	}
	return nil
}

// Check compares a file's vertical datum with the first that any file gave. Tidepool shifts none.
func (d *Datum) Check(file string, stated crs.Heights) error {
	if stated.DiffersInDatum(d.first) {
		return fmt.Errorf("%s measures heights from %s, but %s from %s; shift one to the other's datum, and have it say so",
			stated.Source, stated.Datum, d.first.Source, d.first.Datum)
	}
	if d.first.Datum == "" {
		d.first = crs.Heights{Source: file, Datum: stated.Datum}
	}
	return nil
}

// CommonShift finds whether most of some differences in height lie to one side, by more than two surveys of one place do.
func CommonShift(metres []float64, cellMetres float64) (shift float64, found bool) {
	if len(metres) <= FewHeights {
		return 0, false
	}
	slices.Sort(metres)
	shift, oneSided := metres[len(metres)/2], metres[len(metres)/4] > 0 || metres[len(metres)*3/4] < 0
	return shift, oneSided && math.Abs(shift) > maxCommonShift+cellMetres/200
}

// SideOf words the direction of a shift, for a message.
func SideOf(shift float64) string {
	if shift < 0 {
		return "below"
	}
	return "above"
}
