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

// Unread is a column that looks as if it changes losses, and that the study does not read.
type Unread struct {
	File   string `json:"file"`
	Column string `json:"column"`
	// Instead says what the study does without it.
	Instead string `json:"instead"`
}

// tellingColumns are tried in order, on a name in lower case with only its letters and digits.
var tellingColumns = []struct {
	name    *regexp.Regexp
	neutral float64 // the value that would change nothing
	instead string
}{
	{regexp.MustCompile(`deduct|^(loc|acc|pol|cond)?(min|max)?ded($|[1-6]|type|code|amt|pct|bldg|cont|struct)|franchise|attachment|retention|^excess$`), 0, "losses are before deductibles"},
	{regexp.MustCompile(`limit|coinsur|participation|insuredshare`), 0, "losses have no limits or shares of insurance"},
	{regexp.MustCompile(`vehic|^(val|value)(other|inv|inventory|stock|bi)$|^(other|inv|inventory|stock|bi)(val|value|tiv)$|interruption`), 0, "only val_struct and val_cont are priced"},
	{regexp.MustCompile(`^(n|num|number|count|no)(of)?(struct|building|bldg|house)|^(struct|structure|building|bldg)s?count$|^(count|quantity|qty|weight|multiplier)$`), 1, "each row is one building"},
	{regexp.MustCompile(`^ffe|^(first|finished|lowest)floor(el|ht|height|level)|^floor(el|level)|^(lfe|ffh)$`), 0, "a first floor is found_ht above the ground"},
	{regexp.MustCompile(`^(ground|grnd)el`), 0, "a building's ground is ground_ft or ground_m, or else the terrain"},
	{regexp.MustCompile(`^(csvr|cvsr)$|^conten?ts?(to|ratio|pct|percent|minus|plus|sd)`), 0, "contents are worth val_cont"},
	{regexp.MustCompile(`floodproof|protectionheight`), 0, "damage follows the curves and begDamDep"},
}

var notInAName = regexp.MustCompile(`[^a-z0-9]`)

// noteUnread lists a table's telling columns, but for those that the study file names, and those whose values would change nothing.
func (l *loader) noteUnread(t *table.Table) {
	plain := func(name string) string { return notInAName.ReplaceAllString(strings.ToLower(name), "") }
	named := slices.Collect(maps.Values(l.file.Buildings.Columns))
	for _, f := range l.file.Scenarios {
		for _, where := range []choice{f.RaiseWhere, f.ValueWhere, f.RemoveWhere} {
			named = slices.AppendSeq(named, maps.Keys(where))
		}
	}
	for _, column := range t.Columns() {
		if slices.ContainsFunc(named, func(name string) bool { return plain(name) == plain(column) }) {
			continue
		}
		for _, kind := range tellingColumns {
			if !kind.name.MatchString(plain(column)) {
				continue
			}
			cells, err := t.Texts(column) // two columns of one name tell no less
			if err != nil || slices.ContainsFunc(cells, func(cell string) bool { return !isNeutral(cell, kind.neutral) }) {
				l.Unread = append(l.Unread, Unread{t.Name(), column, kind.instead})
			}
			break
		}
	}
}

func isNeutral(cell string, neutral float64) bool {
	value, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return cell == "" || err == nil && value == neutral
}

func (u Unread) String() string { return fmt.Sprintf("%s of %s (%s)", u.Column, u.File, u.Instead) }
