package study

import (
	"cmp"
	"errors"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/curvefile"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// usedTypes returns the names of the inventory's, in upper case.
func (l *loader) usedTypes() map[string]bool {
	used := map[string]bool{}
	for _, name := range l.inventory.Strings("occtype") {
		used[strings.ToUpper(name)] = true
	}
	return used
}

// curveTables reads the curves, whichever program's file they are in, and any errors of floors and values that the study draws.
func (l *loader) curveTables() (t curvefile.Tables, err error) {
	const key = "buildings.curves"
	f, used := l.file.Buildings, l.usedTypes()
	wanted := func(kind string) bool { return used[strings.ToUpper(kind)] }
	readFDA := func(name string, text []byte) (curvefile.Tables, error) {
		unit, err := l.curveUnit()
		if err != nil {
			return curvefile.Tables{}, err
		}
		return curvefile.ReadFDA(name, text, unit.Name, wanted, l.UncertaintyIncluded && f.Occupancy == "")
	}
	text, _ := l.folder.Text(key, f.Curves) // reading it as a table meets any error again
	switch {
	case curvefile.IsFDA(text):
		t, err = readFDA(f.Curves, text)
	case curvefile.IsConsequences(text):
		t, err = curvefile.ReadConsequences(f.Curves, text, wanted)
	default:
		t.Curves, err = l.folder.Table(key, f.Curves, "damage_pct")
	}
	// Only HEC-FDA's file has the errors of floors and values. A scenario that lost or gained them would seem to change the loss by its file's format.
	if err == nil && f.baselineCurves != "" {
		if before, _ := l.folder.Text(key, f.baselineCurves); !curvefile.IsFDA(before) {
			t.Occupancy = nil
		} else if !curvefile.IsFDA(text) && f.Occupancy == "" {
			baseline, err := readFDA(f.baselineCurves, before)
			return curvefile.Tables{Curves: t.Curves, Occupancy: baseline.Occupancy}, err
		}
	}
	if err == nil && f.Occupancy != "" && l.UncertaintyIncluded {
		t.Occupancy, err = l.folder.Table("buildings.occupancy", f.Occupancy, "occtype")
	}
	if err != nil || f.CurveUnit == "" {
		return t, err
	}
	unit, err := l.curveUnit()
	if _, own, _ := table.LengthColumn(t.Curves, "depth"); err == nil && own != unit {
		err = errors.New("buildings.curve_unit is not the unit of the depths in " + f.Curves + "; only HEC-FDA's file needs that key")
	}
	return t, err
}

// curveUnit returns that of HEC-FDA's depths. They are mostly in feet, so a metric study must say.
func (l *loader) curveUnit() (units.Unit, error) {
	f := l.file.Buildings
	unit, err := units.OfLength("buildings.curve_unit", cmp.Or(f.CurveUnit, f.HeightUnit))
	if err == nil && f.CurveUnit == "" && unit != units.Foot {
		err = errors.New(f.Curves + ` is HEC-FDA's, which does not say the unit of its depths; set buildings.curve_unit to "ft" or "m"`)
	}
	return unit, err
}
