package study

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

const (
	// minPeaks is the shortest record that Bulletin 17C would fit.
	minPeaks = 10
	// maxPeakStep is the most that a peak may be of the next smaller. A wider gap is a
	// slip or a marker, or else an outlier that would decide a fit by moments alone.
	maxPeakStep = 10
	// streamflow is the USGS's parameter code for a flow.
	streamflow = "00060"
)

// columnWidth is a cell of the line that follows the names in a USGS file.
var columnWidth = regexp.MustCompile(`^\d+[sn]$`)

// A record is a table of annual peaks, and its column of flows.
type record struct {
	*columns
	flow string
}

// readPeaks reads a table of annual peaks, or a USGS file in either format, and returns them sorted upward.
func (l *loader) readPeaks() ([]float64, error) {
	features, err := l.folder.layer("flows.peaks", l.file.Flows.Peaks, "", peakColumns()...)
	if err != nil {
		return nil, err
	}
	r := record{columns: &columns{Table: features.Table}}
	if r.Has("parameter_code") {
		r.keepFlows()
	}
	named := r.flowColumns()
	r.flow, l.PeakUnit = named[0].name, named[0].unit
	flows := r.texts(r.flow)
	if r.err != nil {
		return nil, r.err
	}
	r.Keep(func(row int) bool { return !columnWidth.MatchString(flows[row]) })
	r.checkOneUnit(named)
	flows = r.texts(r.flow)
	r.Keep(func(row int) bool { return flows[row] != "" })
	if err := cmp.Or(r.err, r.RefuseNonRecords(), r.checkOneGauge()); err != nil {
		return nil, err
	}
	if l.PeakNotes, err = r.applyFlags(); err != nil {
		return nil, err
	}
	peaks, err := r.peaks(l.PeakUnit)
	if err == nil && r.flow == "peak_va" && !r.isFromUSGS() && l.Flow != cfs {
		return nil, fmt.Errorf("%s: peak_va is the USGS's name for cubic feet a second, but flows.unit is %s; call the column peak_cfs or peak_%s, whichever it holds",
			r.Name(), l.Flow.Name, endingOf(l.Flow.Name))
	}
	return peaks, err
}

// peakColumns returns the columns of which a table of peaks has one.
func peakColumns() []string {
	names := []string{"peak_va", "parameter_code"}
	for _, unit := range flowUnits {
		names = append(names, "peak_"+endingOf(unit.Name))
	}
	return names
}

// A flowColumn may hold the peaks.
type flowColumn struct {
	name string
	unit Unit
}

// flowColumns returns those that the table has, and first the one to read.
func (r record) flowColumns() (found []flowColumn) {
	for _, unit := range flowUnits {
		found = append(found, flowColumn{"peak_" + endingOf(unit.Name), unit})
	}
	usgs := flowColumn{"peak_va", cfs} // which publishes no other unit
	if r.Has("parameter_code") && !r.Has(usgs.name) {
		usgs.name = "value"
	}
	if found = slices.DeleteFunc(append(found, usgs), func(c flowColumn) bool { return !r.Has(c.name) }); len(found) == 0 {
		return []flowColumn{usgs}
	}
	return found
}

// checkOneUnit refuses a record of which the first column lacks some peaks, or has them in another unit.
func (r record) checkOneUnit(named []flowColumn) {
	first := named[0]
	for _, other := range named[1:] {
		read, unread := r.optional(first.name, 0, math.MaxFloat64), r.optional(other.name, 0, math.MaxFloat64)
		for row := 0; r.err == nil && row < r.Len(); row++ {
			a, b := first.unit.toSI(read[row]), other.unit.toSI(unread[row])
			rounding := max(a/20, first.unit.SI, other.unit.SI)
			if other.name == "peak_va" && !r.isFromUSGS() { // a name that people also give to other units
				rounding = math.Inf(1)
			}
			if math.Abs(a-b) > rounding || math.IsNaN(a) && !math.IsNaN(b) {
				r.fail(r.Errorf(row, "%s and %s disagree; give every peak in one column", first.name, other.name))
			}
		}
	}
	for row, name := range r.optionalTexts("unit", "units") {
		if unit, err := flowUnit(name); err == nil && len(named) == 1 && unit != first.unit {
			r.fail(r.Errorf(row, "its unit is %s, but %s is read in %s; give every peak in that", name, first.name, first.unit.Name))
		}
	}
}

func (r record) isFromUSGS() bool {
	return slices.ContainsFunc([]string{"agency_cd", "site_no", "peak_dt", "peak_cd"}, r.Has)
}

// keepFlows drops the stages, which the Water Data API gives in the same column.
func (r record) keepFlows() {
	codes, units := r.texts("parameter_code"), r.optionalTexts("unit_of_measure")
	isFlow := func(row int) bool { return strings.TrimLeft(codes[row], "0") == strings.TrimLeft(streamflow, "0") } // spreadsheets drop the zeros
	statistics := r.optionalTexts("statistic_id")
	for row := range codes {
		if isFlow(row) && statistics[row] != "" {
			r.fail(r.Errorf(row, "it is a daily or continuous value (statistic %s), not a year's peak; download the gauge's peaks instead", statistics[row]))
		}
		unit, err := flowUnit(units[row])
		if isFlow(row) && units[row] != "" && unit != cfs && (err != nil || !r.Has("peak_"+endingOf(unit.Name))) {
			r.fail(r.Errorf(row, "unit_of_measure is %q, but a flow must be in ft^3/s", units[row]))
		}
		if !isFlow(row) && err == nil {
			r.fail(r.Errorf(row, "it is a flow in %s, but only parameter %s is read; convert it to that, or delete it", units[row], streamflow))
		}
	}
	if r.err == nil {
		r.Keep(isFlow)
	}
}

func (r record) peaks(unit Unit) ([]float64, error) {
	written := r.numbers(r.flow, 0, math.Floor(maxFlow/unit.SI))
	if row := slices.Index(written, 0); row >= 0 {
		r.fail(r.Errorf(row, "a year with no flow needs a conditional fit; make it elsewhere and give its parameters"))
	}
	if row := slices.IndexFunc(written, func(flow float64) bool { return isAllNines(flow, 5) }); row >= 0 {
		r.fail(r.Errorf(row, "%s %.0f looks like a marker for missing data; empty it", r.flow, written[row]))
	}
	if last := len(written) - 1; last >= minPeaks && math.Abs(written[last]-sum(written[:last])) < 1 {
		r.fail(r.Errorf(last, "%s is the sum of the rows above; delete it", r.flow))
	}
	r.fail(cmp.Or(r.checkOnePeakAYear(), checkAnnual(r.Table)))
	peaks := slices.Sorted(slices.Values(written))
	if len(peaks) < minPeaks || peaks[0] == peaks[len(peaks)-1] {
		r.fail(fmt.Errorf("%s: %d usable peaks; a fit needs at least %d, not all equal", r.Name(), len(peaks), minPeaks))
	}
	for i := 1; i < len(peaks); i++ {
		if odd, next := peaks[i], peaks[i-1]; odd > maxPeakStep*next {
			if 2*i < len(peaks) {
				odd, next = next, odd
			}
			r.fail(r.Errorf(slices.Index(written, odd), "%s %v is more than %d times from its neighbour in size, %v; if it is right, make a Bulletin 17C fit and give its parameters",
				r.flow, odd, maxPeakStep, next))
		}
	}
	return peaks, r.err
}

func (r record) checkOneGauge() error {
	sites := r.optionalTexts("site_no", "monitoring_location_id")
	if row := slices.IndexFunc(sites, func(s string) bool { return s != sites[0] }); row >= 0 {
		return r.Errorf(row, "site %q follows site %q; a study has one gauge", sites[row], sites[0])
	}
	return nil
}

// checkOnePeakAYear refuses downloads that overlap, and lists of every flood.
func (r record) checkOnePeakAYear() error {
	dates, flows := r.optionalTexts("peak_dt", "date", "water_year", "year"), r.texts(r.flow)
	years := waterYears(r.Table)
	byPeak, byYear := map[[2]string]int{}, map[string]int{}
	for row := range flows {
		peak := [2]string{dates[row], flows[row]}
		if earlier, repeated := byPeak[peak]; repeated && dates[row] != "" {
			return r.Errorf(row, "the peak of %q repeats %s, and would count twice", dates[row], r.Place(earlier))
		}
		if earlier, repeated := byYear[years[row]]; repeated && years[row] != "" {
			return r.Errorf(row, "water year %s already has a peak, in %s; keep the larger", years[row], r.Place(earlier))
		}
		byPeak[peak], byYear[years[row]] = row, row
	}
	return nil
}

var yearAndMonth = regexp.MustCompile(`^(\d{4})-(0[1-9]|1[0-2])-`)

// waterYears returns each row's year from October to September, where that is sure.
func waterYears(t *table.Table) []string {
	if years, err := t.Texts("water_year"); err == nil {
		return years
	}
	years := make([]string, t.Len())
	dates, _ := t.Texts("peak_dt")
	for row, date := range dates {
		if match := yearAndMonth.FindStringSubmatch(date); match != nil {
			year, _ := strconv.Atoi(match[1])
			if match[2] >= "10" {
				year++
			}
			years[row] = strconv.Itoa(year)
		}
	}
	return years
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
