package study

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// longestUndated is more years than all but a few gauges have.
const longestUndated = 200

var (
	yearHeader = regexp.MustCompile(`(?i)year|^w?yr?$|^yyyy$|jahr|jaar|ann[eéo]|año`)
	dateHeader = regexp.MustCompile(`(?i)date|datum|fecha|time|day|month|_dt$`)
	// A year stands first or last in a date. Last, it may have two digits.
	yearFirst = regexp.MustCompile(`^(\d{4})[-/. ]+(?:\d\d?|\pL{3,})\b`)
	yearLast  = regexp.MustCompile(`^(?:(?:\d\d?|\pL{3,})[-/., ]+){2}(\d{4}|\d\d)\b|^(?:\d\d?[-/]|\pL{3,}[-/. ]+)(\d{4}|\d\d)$`)
	// A year by itself may have a footnote's mark, as in 1913* or 2010p.
	marked = regexp.MustCompile(`^\D{0,4}(1[5-9]\d\d|20\d\d)\D{0,4}$`)
	packed = regexp.MustCompile(`^(1[5-9]\d\d|20\d\d)(?:0[1-9]|1[0-2])(?:\d\d)*$`)
)

// yearOf returns the year of a cell that holds a date or, under a header that says so, a year.
func yearOf(header, cell string) (year int, ok bool) {
	match := yearFirst.FindStringSubmatch(cell)
	number, err := strconv.ParseFloat(cell, 64)
	named := yearHeader.MatchString(header) || dateHeader.MatchString(header)
	switch {
	case err != nil && named && marked.MatchString(cell):
		match = marked.FindStringSubmatch(cell)
	case err != nil && match == nil:
		match = yearLast.FindStringSubmatch(cell)
	case err != nil:
	case named && packed.MatchString(cell):
		match = packed.FindStringSubmatch(cell)
	case yearHeader.MatchString(header), named && number > 1500 && number < 2200:
		return int(number), true
	case named && number > 10_000 && number < 100_000: // a spreadsheet's count of days
		return 1900 + int(number/365.25), true
	default:
		return 0, false
	}
	if match == nil {
		return 0, false
	}
	year, _ = strconv.Atoi(strings.Join(match[1:], ""))
	return year, true
}

// yearsOf returns the rows of each year, by the column of dates or years that has the most. It is nil if there is none.
// It also says which rows have a year in any such column.
func yearsOf(t *table.Table) (best map[int][]int, hasYear []bool) {
	hasYear = make([]bool, t.Len())
	for _, header := range t.Columns() {
		cells, _ := t.Texts(header)
		byYear, dated := map[int][]int{}, []int(nil)
		for row, cell := range cells {
			if year, ok := yearOf(header, cell); ok {
				byYear[year], dated = append(byYear[year], row), append(dated, row)
			}
		}
		// One date in every row is that of the download.
		varies := len(slices.Compact(slices.Clone(cells))) > 1 || yearHeader.MatchString(header)
		if 2*len(dated) <= len(cells) || !varies {
			continue
		}
		for _, row := range dated {
			hasYear[row] = true
		}
		if len(byYear) > len(best) {
			best = byYear
		}
	}
	return best, hasYear
}

// checkAnnual refuses a record that is not one value a year, since a fit counts each row as a year.
// A year of the calendar may hold the peaks of two years that start in another month.
func checkAnnual(t *table.Table) error {
	const remedy = "give only each year's highest, with its year"
	byYear, hasYear := yearsOf(t)
	if row := slices.Index(hasYear, false); byYear != nil && row >= 0 {
		return t.Errorf(row, "it has no year, though the other rows have, and would count as a year; delete it if it sums them up, or else give its year")
	}
	if byYear == nil && t.Len() > longestUndated {
		return fmt.Errorf("%s has %d rows and no dates, so they can hardly be years; %s", t.Name(), t.Len(), remedy)
	}
	var fullest []int
	years, dated := slices.Sorted(maps.Keys(byYear)), 0
	for _, year := range years {
		dated += len(byYear[year])
		if len(byYear[year]) > len(fullest) {
			fullest = byYear[year]
		}
	}
	if len(fullest) > 2 {
		return t.Errorf(fullest[2], "it is one of %d rows of one year, and each would count as a year; %s", len(fullest), remedy)
	}
	if byYear != nil && dated > years[len(years)-1]-years[0]+2 {
		return fmt.Errorf("%s has %d rows for %d years, and each would count as a year; %s", t.Name(), dated, years[len(years)-1]-years[0]+1, remedy)
	}
	return nil
}
