// Package sheet turns jobs' outputs into tables that a spreadsheet or pandas opens
// as they are. It also reads the means and histograms that package kernel/summary writes.
package sheet

import (
	"encoding/csv"
	"io"
	"math"
	"regexp"
	"strconv"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Sheet is a table of texts. A number has the digits to read back the same bits, and one that is not known is empty.
type Sheet struct {
	Header []string   `json:"header"`
	Rows   [][]string `json:"rows"`
}

// DefaultQuantiles ends with the value of one case in 200, which insurers' rules ask for.
var DefaultQuantiles = []float64{0.05, 0.5, 0.95, 0.99, 0.995}

// Of returns an output's rows. For means it has a row for each, and for a histogram one for each bin.
// Columns that have no names are numbered from 0.
func Of(name string, table reduce.Table, columns []string) Sheet {
	if means := Means(name, table); means != nil {
		return OfMeans(means, columns)
	}
	if h := ReadHistogram(name, table); h != nil {
		s, sum := Sheet{Header: []string{"low", "high", "count", "cumulative_share"}}, 0.0
		for i, count := range h.Counts {
			sum += count
			s.Rows = append(s.Rows, numbers(h.Edges[i], h.Edges[i+1], count, sum/h.Total))
		}
		return s
	}
	s := Sheet{Rows: make([][]string, table.Rows())}
	for column := range max(table.Length(), len(columns), 1) {
		s.Header = append(s.Header, columnName(columns, column))
	}
	for row := range s.Rows {
		for column := range table.Length() {
			s.Rows[row] = append(s.Rows[row], table.Text(row, column))
		}
	}
	return s
}

// OfMeans returns a row for each.
func OfMeans(means []Mean, columns []string) Sheet {
	s := Sheet{Header: []string{"name", "count", "mean", "error", "deviation"}}
	for i, m := range means {
		s.Rows = append(s.Rows, append([]string{columnName(columns, i)}, numbers(m.Count, m.Mean, m.Error, m.Deviation)...))
	}
	return s
}

// Quantiles returns a row for each share.
func (h *Histogram) Quantiles(shares []float64) Sheet {
	s := Sheet{Header: []string{"quantile", "value"}}
	for _, share := range shares {
		s.Rows = append(s.Rows, numbers(share, h.Quantile(share)))
	}
	return s
}

func columnName(columns []string, column int) string {
	if column < len(columns) {
		return columns[column]
	}
	return strconv.Itoa(column)
}

func numbers(values ...float64) []string {
	texts := make([]string, len(values))
	for i, value := range values {
		switch size := math.Abs(value); {
		case math.IsNaN(value):
		case 1e-6 <= size && size < 1e15:
			texts[i] = strconv.FormatFloat(value, 'f', -1, 64)
		default:
			texts[i] = strconv.FormatFloat(value, 'g', -1, 64)
		}
	}
	return texts
}

var numberPattern = regexp.MustCompile(`^[-+]?(Inf|[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?)$`)

// WriteCSV writes the sheet so that numbers stay numbers, and no spreadsheet runs any other cell.
func (s Sheet) WriteCSV(w io.Writer) error {
	out := csv.NewWriter(w)
	var cells []string
	for _, row := range append([][]string{s.Header}, s.Rows...) {
		cells = cells[:0]
		for _, cell := range row {
			if !numberPattern.MatchString(cell) {
				cell = client.TextCell(cell)
			}
			cells = append(cells, cell)
		}
		_ = out.Write(cells) // the writer keeps its first error
	}
	out.Flush()
	return out.Error()
}
