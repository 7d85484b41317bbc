package maxima

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/study/dem"
	"github.com/tidepool-compute/tidepool/models/flood/study/rawfile"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	// MaxLevelStep (in metres) is more than any surge, or any tide between two rows. A wider gap is a slip or a marker.
	MaxLevelStep = 8
	// PeakSlack (in metres) is the least that counts as a surge, or as a tide above a year's highest level.
	PeakSlack = 0.15
)

// SeaFile is the key sea.maxima of a study file.
type SeaFile struct {
	File   string `toml:"file"`
	Column string `toml:"column"`
	Unit   string `toml:"unit"`
}

// ReadSea returns each year's highest level, sorted upward, in the terrain's unit of heights.
func ReadSea(files *rawfile.Folder, f *SeaFile, terrain units.Unit, datum *dem.Datum) ([]float64, error) {
	unit, err := units.OfLength("sea.maxima.unit", f.Unit)
	if err != nil {
		return nil, err
	}
	if f.Column == "" {
		return nil, errors.New("sea.maxima.column must name the column of levels")
	}
	t, err := files.Table("sea.maxima.file", f.File, f.Column)
	if err != nil {
		return nil, err
	}
	c := &table.Reader{Table: t, Err: cmp.Or(t.RefuseNonRecords(), datum.CheckColumnName(f.File, f.Column, "sea.maxima.unit", unit))}
	written := c.Floats(f.Column, unit.About(units.WaterLevel.Least), unit.About(units.WaterLevel.Most))
	levels := slices.Sorted(slices.Values(written))
	c.Fail(checkAnnual(t))
	if len(levels) < MinYears || len(levels) > MaxYears || levels[0] == levels[len(levels)-1] {
		c.Fail(fmt.Errorf("%s has %d levels; a fit needs one for each of %d to %d years, not all equal", t.Name(), len(levels), MinYears, MaxYears))
		return nil, c.Err
	}
	median := levels[len(levels)/2]
	if row := slices.IndexFunc(written, func(level float64) bool { return unit.ToSI(math.Abs(level-median)) > MaxLevelStep }); row >= 0 {
		c.Fail(t.Errorf(row, "%v is more than %v m from the median; if it marks a gap, delete the row", written[row], MaxLevelStep))
	}
	// Highest levels crowd against the highest tide, so a low one stands out more than a high one.
	if quarter := levels[len(levels)*3/4] - levels[len(levels)/4]; levels[0] < median-float64(4*quarter)-PeakSlack/unit.SI {
		c.Fail(t.Errorf(slices.Index(written, levels[0]), "%v is too low for a year's highest level; if that year's record has gaps, delete the row", levels[0]))
	}
	return units.Converted(levels, unit, terrain), c.Err
}
