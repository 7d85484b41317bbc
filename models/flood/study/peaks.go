package study

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// minPeaks is the shortest record that Bulletin 17C would fit.
const minPeaks = 10

// columnWidth is a cell of the line that follows the names in a USGS file.
var columnWidth = regexp.MustCompile(`^\d+[sn]$`)

// readPeaks reads a USGS file of annual peaks. It leaves out years without a
// flow, and historic peaks, which were noted only for being large.
func (l *loader) readPeaks() ([]float64, error) {
	const flow, code, historic = "peak_va", "peak_cd", "7"
	t, err := l.folder.table("flows.peaks", l.file.Flows.Peaks, flow)
	if err != nil {
		return nil, err
	}
	c := &columns{Table: t}
	flows, codes := c.texts(flow), make([]string, t.Len())
	if t.Has(code) {
		codes = c.texts(code)
	}
	if c.err != nil {
		return nil, c.err
	}
	t.Keep(func(row int) bool {
		return flows[row] != "" && !columnWidth.MatchString(flows[row]) && !strings.Contains(codes[row], historic)
	})
	if err := cmp.Or(t.RefuseSummaries(), checkOneRecord(t)); err != nil {
		return nil, err
	}
	peaks := c.numbers(flow, 0, math.Floor(maxFlow/cfs.SI))
	if row := slices.Index(peaks, 0); row >= 0 {
		c.fail(t.Errorf(row, "a year with no flow needs a conditional fit; make it elsewhere and give its parameters"))
	}
	if last := len(peaks) - 1; last >= minPeaks && math.Abs(peaks[last]-sum(peaks[:last])) < 1 {
		c.fail(t.Errorf(last, "%s is the sum of the rows above; delete it", flow))
	}
	slices.Sort(peaks)
	if len(peaks) < minPeaks || peaks[0] == peaks[len(peaks)-1] {
		c.fail(fmt.Errorf("%s: %d usable peaks; a fit needs at least %d, not all equal", t.Name(), len(peaks), minPeaks))
	}
	return peaks, c.err
}

// checkOneRecord refuses two gauges' peaks, and downloads that overlap.
func checkOneRecord(t *table.Table) error {
	sites, _ := t.Texts("site_no") // both columns are optional
	if row := slices.IndexFunc(sites, func(s string) bool { return s != sites[0] }); row >= 0 {
		return t.Errorf(row, "site %q follows site %q; a study has one gauge", sites[row], sites[0])
	}
	var dates []string
	for _, column := range []string{"peak_dt", "date", "water_year", "year"} {
		if dates == nil {
			dates, _ = t.Texts(column)
		}
	}
	flows, _ := t.Texts("peak_va")
	first := map[[2]string]int{}
	for row, date := range dates {
		if earlier, repeated := first[[2]string{date, flows[row]}]; repeated && date != "" {
			return t.Errorf(row, "the peak of %q repeats %s, and would count twice", date, t.Place(earlier))
		}
		first[[2]string{date, flows[row]}] = row
	}
	return nil
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
