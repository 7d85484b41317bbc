package study

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A peakFlag is one of the USGS's qualifications of a peak.
type peakFlag struct {
	code, word string // in the tab-separated files, and in the Water Data API
	meaning    string
	// leftOut marks peaks that are no fair draw from the river's years.
	leftOut bool
	// altered marks peaks of a river that people have changed.
	altered bool
}

var peakFlags = []peakFlag{
	{code: "3", word: "DAMFAILURE", meaning: "dam failure", leftOut: true},
	{code: "7", word: "HISTORIC", meaning: "historic peak", leftOut: true},
	{code: "O", word: "OPPORTUNISTIC", meaning: "opportunistic value", leftOut: true},
	{code: "1", word: "MAXDAILYMEAN", meaning: "daily mean, so lower than the peak"},
	{code: "2", word: "ESTIMATED", meaning: "estimate"},
	{code: "4", word: "LESSTHAN", meaning: "less than stated"},
	{code: "5", word: "UNKNOWNREGULATION", meaning: "regulated to an unknown degree"},
	{code: "6", word: "REGULATED", meaning: "regulated or diverted", altered: true},
	{code: "8", word: "GREATERTHAN", meaning: "greater than stated"},
	{code: "9", word: "EVENT", meaning: "snowmelt, hurricane, ice jam or debris"},
	{code: "A", word: "YEARUNKNOWN", meaning: "year not exact"},
	{code: "B", meaning: "date not exact"},
	{code: "BD", word: "DAYUNKNOWN", meaning: "day not exact"},
	{code: "BM", word: "MONTHUNKNOWN", meaning: "month not exact"},
	{code: "C", word: "URBAN", meaning: "changed by building, mining or farming", altered: true},
	{code: "D", meaning: "base discharge changed"},
	{code: "E", meaning: "only the annual peak is known"},
	{code: "F", word: "OTHERAGENCY", meaning: "from another agency"},
	{code: "P", word: "PROVISIONAL", meaning: "provisional"},
	{code: "R", word: "REVISED", meaning: "revised"},
}

// flagToken finds a word, or a code: old files write 2C for 2,C, and spreadsheets 5.0 for 5.
var flagToken = regexp.MustCompile(`[A-Z]{4,}|B[DM]|[1-9A-Z]`)

// noFlag is R's and Python's empty cells, how a list starts in R, and in GDAL, which counts it, and the status of a sound peak.
var noFlag = regexp.MustCompile(`^(?:NAN?$|<NA>$|NULL$|NONE$|C\(|\(\d+:)|\bAPPROVED\b`)

// flags reads both of the USGS's columns, since a record keeps its own when its flows are converted.
func (r record) flags() ([][]peakFlag, error) {
	flagged := make([][]peakFlag, r.Len())
	for _, column := range []string{"peak_cd", "qualifier"} {
		for row, text := range r.optionalTexts(column) {
			for _, token := range flagToken.FindAllString(noFlag.ReplaceAllString(strings.ToUpper(text), ""), -1) {
				known := slices.IndexFunc(peakFlags, func(f peakFlag) bool { return token == f.code || token == f.word })
				if known < 0 {
					return nil, r.Errorf(row, "%s %q is no peak code that Tidepool knows; delete the code if the peak is sound, or else the row", column, token)
				}
				flagged[row] = append(flagged[row], peakFlags[known])
			}
		}
	}
	return flagged, r.err
}

// applyFlags drops the peaks that a fit must not use, and says what every flag was.
func (r record) applyFlags() (notes []string, err error) {
	flagged, err := r.flags()
	if err != nil {
		return nil, err
	}
	isUsed := func(row int) bool {
		return !slices.ContainsFunc(flagged[row], func(f peakFlag) bool { return f.leftOut })
	}
	for _, flag := range peakFlags {
		count := 0
		for row := range flagged {
			if slices.Contains(flagged[row], flag) && (flag.leftOut || isUsed(row)) {
				count++
			}
		}
		if count > 0 {
			fate := map[bool]string{true: "left out", false: "used as stated"}[flag.leftOut]
			notes = append(notes, fmt.Sprintf("%d with code %s (%s) %s", count, flag.code, flag.meaning, fate))
		}
	}
	var altered []bool
	for row := range flagged {
		if isUsed(row) {
			altered = append(altered, slices.ContainsFunc(flagged[row], func(f peakFlag) bool { return f.altered }))
		}
	}
	r.Keep(isUsed)
	return notes, r.checkOneRiver(altered)
}

// checkOneRiver refuses a record from before and after a dam or a town that changed the river's floods.
func (r record) checkOneRiver(altered []bool) error {
	const fewestToCompare, largestChange = 5, 1.5
	byState := map[bool][]float64{}
	for row, flow := range r.numbers(r.flow, 0, maxFlow/cfs.SI) {
		byState[altered[row]] = append(byState[altered[row]], flow)
	}
	if r.err != nil || min(len(byState[false]), len(byState[true])) < fewestToCompare {
		return r.err
	}
	if natural, changed := median(byState[false]), median(byState[true]); max(natural/changed, changed/natural) > largestChange {
		return fmt.Errorf("%s: the %d peaks with code 6 or C (regulated or urbanised) are typically %.0f, and the others %.0f; keep only the years of the river as it is now",
			r.Name(), len(byState[true]), changed, natural)
	}
	return nil
}
