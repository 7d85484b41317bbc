package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood/curvefile"
)

// usedTypes returns the names of the inventory's, in upper case.
func (l *loader) usedTypes() map[string]bool {
	used := map[string]bool{}
	for _, name := range l.inventory.texts("occtype") {
		used[strings.ToUpper(name)] = true
	}
	return used
}

// openCurves reads the file of curves, whichever program's it is.
func (l *loader) openCurves(c *columns) (err error) {
	const key = "buildings.curves"
	f, used := l.file.Buildings, l.usedTypes()
	if c.err != nil {
		return c.err
	}
	wanted := func(kind string) bool { return used[strings.ToUpper(kind)] }
	text, _ := l.folder.text(key, f.Curves) // reading it as a table meets any error again
	switch {
	case curvefile.IsFDA(text):
		unit, err := lengthUnit("buildings.curve_unit", cmp.Or(f.CurveUnit, f.HeightUnit))
		if err != nil {
			return err
		}
		if f.CurveUnit == "" && unit.Name != foot.Name { // they are mostly in feet, so a metric study must say
			return errors.New(f.Curves + ` is HEC-FDA's, which does not say the unit of its depths; set buildings.curve_unit to "ft" or "m"`)
		}
		l.curves, err = curvefile.ReadFDA(f.Curves, text, unit.Name, wanted, l.UncertaintyIncluded && f.Occupancy == "")
		return err
	case f.CurveUnit != "":
		return fmt.Errorf("buildings.curve_unit is only for HEC-FDA's file, and %s says its own unit; delete that key", f.Curves)
	case curvefile.IsConsequences(text):
		l.curves, err = curvefile.ReadConsequences(f.Curves, text, wanted)
	default:
		l.curves.Curves, err = l.folder.table(key, f.Curves, "damage_pct")
	}
	return err
}

// readContents returns each building's val_cont. Where that is empty, a file of curves may give it as a ratio to the structure's value.
func (l *loader) readContents(c *columns, structures []float64) []float64 {
	if len(l.curves.Ratios) == 0 {
		return c.numbers("val_cont", 0, maxValue)
	}
	contents, types, byRatio := c.optional("val_cont", 0, maxValue), c.texts("occtype"), 0
	for row := 0; c.err == nil && row < len(contents); row++ {
		if !math.IsNaN(contents[row]) {
			continue
		}
		ratio, given := l.curves.Ratios[strings.ToUpper(types[row])]
		if !given {
			c.fail(c.Errorf(row, "it has no val_cont, and %s has no ratio of contents to structure for %q", l.file.Buildings.Curves, types[row]))
		}
		contents[row] = float64(ratio * structures[row])
		byRatio++
	}
	if byRatio > 0 {
		l.CurveNotes = append(l.CurveNotes, fmt.Sprintf("The contents of %s with no val_cont are valued by the ratios in %s.", english.Plural(byRatio, "building", ""), l.file.Buildings.Curves))
	}
	return contents
}

// assumeBases settles those of another program's curves for houses, unless the study file has.
func (l *loader) assumeBases() {
	if houses := l.curves.Houses; houses != nil && l.file.Buildings.ContentsPercentOf == "" {
		for _, name := range houses {
			l.bases[name] = ofStructure
		}
		l.CurveNotes = append(l.CurveNotes, fmt.Sprintf("The contents curves for %s are the USACE's for houses, and so are taken as percentages of the structure's value.",
			english.OxfordWordSeries(slices.Sorted(slices.Values(houses)), "and")))
	}
}
