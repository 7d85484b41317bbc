package study

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// Coverage stands among a summary's columns for whether a loss is of structures or of contents.
const Coverage = "coverage"

const (
	// maxGroups keeps a shard's parts within 256 MiB.
	maxGroups = 2000
	// maxTableRows, as floods times groups, bounds the parts that a study holds in memory, to about 600 MiB for each scenario.
	maxTableRows = 20_000_000
	maxSummaries = 8
)

type tablesFile struct {
	// By has columns, and lists of columns.
	By any `toml:"by"`
}

// Tables is what a study's loss tables divide its losses by.
type Tables struct {
	// Sets has the columns of each set of summaries. The first has none, and the second only the Coverage.
	Sets [][]string
	// Columns has those of the buildings among them, and Groups the cells that each group of buildings has there.
	Columns []string
	Groups  [][]string
	// Insured says whether any table of buildings has a deductible or a limit.
	Insured bool

	numbers map[string]int // of the groups, by their SummaryKey
	terms   []string       // the termColumns that the baseline's table has
}

// SummaryKey is the same for cells that differ only in case, and sorts them.
func SummaryKey(cells []string) string { return strings.ToUpper(strings.Join(cells, "\x00")) }

func (f *tablesFile) read() (*Tables, error) {
	t := &Tables{Sets: [][]string{nil, {Coverage}}, numbers: map[string]int{}}
	listed := func(value any) []any {
		if list, isList := value.([]any); isList || value == nil {
			return list
		}
		return []any{value}
	}
	if len(listed(f.By)) > maxSummaries {
		return nil, fmt.Errorf("tables.by may have at most %d entries", maxSummaries)
	}
	for _, entry := range listed(f.By) {
		var set []string
		for _, written := range listed(entry) {
			column, _ := written.(string)
			if column = strings.ToLower(strings.TrimSpace(column)); column == "" || slices.Contains(set, column) {
				return nil, errors.New(`tables.by must list columns of the buildings, or lists of different ones, as in ["occtype", ["county", "coverage"]]`)
			}
			if set = append(set, column); column != Coverage && !slices.Contains(t.Columns, column) {
				t.Columns = append(t.Columns, column)
			}
		}
		if !slices.ContainsFunc(t.Sets, func(other []string) bool { return slices.Equal(other, set) }) {
			t.Sets = append(t.Sets, set)
		}
	}
	return t, nil
}

// CheckRows refuses tables of too many floods. A study without any has no limit.
func (t *Tables) CheckRows(floods uint64) error {
	if t == nil || floods*uint64(len(t.Groups)) <= maxTableRows {
		return nil
	}
	return fmt.Errorf("[tables] would have %s floods for each of %d groups of buildings, and can have %s in all; simulate fewer years, or name fewer columns in tables.by",
		humanize.Comma(int64(floods)), len(t.Groups), humanize.Comma(maxTableRows))
}

// tabulate gives each building its group and its terms, if the study has tables.
func (l *loader) tabulate(c *table.Reader) (err error) {
	if l.file.Tables == nil {
		return nil
	}
	if l.Tables == nil { // which a scenario's own buildings share
		if l.Tables, err = l.file.Tables.read(); err != nil {
			return err
		}
		l.Tables.terms = slices.DeleteFunc(slices.Clone(termColumns), func(column string) bool { return !c.Has(column) })
	}
	t, byColumn := l.Tables, [][]string(nil)
	if c.Has(Coverage) && strings.Contains(strings.ToLower(fmt.Sprintf("%q", l.file.Tables.By)), `"`+Coverage+`"`) {
		return fmt.Errorf("in tables.by, %q stands for structures and contents, but %s has a column of that name too; rename that", Coverage, c.Name())
	}
	for _, column := range t.Columns {
		byColumn = append(byColumn, c.Strings(column))
	}
	if c.Err != nil {
		return fmt.Errorf("tables.by: %w", c.Err)
	}
	for row := range c.Len() {
		cells := make([]string, len(byColumn))
		for i := range cells {
			cells[i] = strings.Clone(byColumn[i][row])
		}
		group, known := t.numbers[SummaryKey(cells)]
		if !known {
			if group = len(t.Groups); group == maxGroups {
				return c.Errorf(row, "the columns of tables.by divide the buildings into over %d groups; name fewer, since buildings.csv has each building's average", maxGroups)
			}
			t.numbers[SummaryKey(cells)], t.Groups = group, append(t.Groups, cells)
		}
		l.baseline.Portfolio.Buildings[row].Group = group
	}
	return l.readTerms(c)
}

// termColumns are read only if a study has tables.
var termColumns = []string{"deductible", "limit"}

func (l *loader) readTerms(c *table.Reader) error {
	for _, column := range l.Tables.terms {
		if !c.Has(column) {
			return fmt.Errorf("%s has no column %s, though the baseline's buildings have; add it, and leave it empty for none", c.Name(), column)
		}
	}
	deductibles, limits := termsOf(c, "deductible", "none"), termsOf(c, "limit", "unlimited", "no limit")
	if c.Err != nil {
		return c.Err
	}
	l.Tables.Insured = l.Tables.Insured || slices.ContainsFunc(termColumns, c.Has)
	for row, limit := range limits {
		terms := damage.Terms{Deductible: table.OrElse(deductibles[row], 0), Limit: table.OrElse(limit, 0)}
		if limit == 0 && !math.Signbit(limit) {
			return c.Errorf(row, "a limit of 0 means no limit in some programs, and no cover in others; leave it empty for no limit, or write 0%% for no cover")
		} else if limit == 0 {
			terms = damage.Terms{Deductible: math.MaxFloat64}
		}
		l.baseline.Portfolio.Buildings[row].Terms = terms
	}
	return nil
}

// termsOf reads a column of amounts and percentages as [damage.Terms] has them. A cell that is empty, or has one of some words, is NaN.
func termsOf(c *table.Reader, column string, forNone ...string) []float64 {
	if !c.Has(column) {
		return c.OptionalFloats(column, 0, 0)
	}
	cells, shares := c.Strings(column), make([]bool, c.Len())
	for row, cell := range cells {
		if slices.Contains(forNone, strings.ToLower(cell)) {
			cell = ""
		} else if cell != "%" {
			cell, shares[row] = strings.CutSuffix(cell, "%")
		}
		cells[row] = strings.TrimSpace(cell)
	}
	values, err := c.NumbersOf(column, cells)
	c.Fail(err)
	c.CheckRange(column, values, 0, maxValue)
	for row, value := range values {
		switch values[row] = math.Round(100 * math.Abs(value)); {
		case shares[row] && value > 100:
			c.Fail(c.Errorf(row, "%s is %v%%, which is more than the building's value", column, value))
		case shares[row]:
			values[row] = math.Copysign(value/100, -1)
		case value > 0 && value <= 1:
			c.Fail(c.Errorf(row, "%s %v looks like a share of the building's value; write an amount, or a percentage such as %.4g%%", column, value, 100*value))
		}
	}
	return values
}

// correlate comes once the buildings have their curves.
func (l *loader) correlate(*table.Reader) error {
	portfolio, correlation := &l.baseline.Portfolio, l.file.Buildings.DamageCorrelation
	if err := units.Within("buildings.damage_correlation", correlation, 0, 1); err != nil || correlation == 0 || !l.UncertaintyIncluded {
		return err
	}
	spread := slices.ContainsFunc(portfolio.Occupancies, func(o damage.Occupancy) bool {
		return slices.ContainsFunc(slices.Concat(o.Structure.Points, o.Contents.Points), func(p damage.Point) bool { return p.SD > 0 || p.Share.Min < p.Share.Max })
	})
	if !spread && l.DamageCorrelation == 0 { // a scenario's own curves need have none
		return fmt.Errorf("buildings.damage_correlation is that of the curves' errors, but no curve that is used from %s has any spread", l.file.Buildings.Curves)
	}
	portfolio.Correlation, l.DamageCorrelation = correlation, correlation
	return nil
}
