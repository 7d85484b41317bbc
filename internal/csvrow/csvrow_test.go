package csvrow

import (
	"encoding/csv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestNoQuoteMarkDropsATypedRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		columns, lines := 1+random.IntN(4), make([]string, 2+random.IntN(3))
		separator := []string{",", ", "}[random.IntN(2)]
		for i := range lines {
			cells := make([]string, columns)
			for j := range cells {
				cells[j] = []string{"a", "1", "2", "b", `"`, `"`, `"big`}[random.IntN(7)]
			}
			lines[i] = strings.Join(cells, separator)
		}
		reader := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
		reader.FieldsPerRecord, reader.TrimLeadingSpace = columns, true
		rows, err := reader.ReadAll()
		refused := err != nil || slices.ContainsFunc(rows, func(row []string) bool { return CheckQuotes(row, columns, ',') != nil })
		if !refused && len(rows) != len(lines) {
			t.Fatalf("%q passed as %q", lines, rows)
		}
	}
}

func TestANoteMaySpanLines(t *testing.T) {
	for _, note := range []string{"wet\nand cold", "ice jam\nestimated, poor, revised", "1 Main St\nMuncie, IN", "wet, cold, dark\nlong, slow, grey, sad\n"} {
		if err := CheckQuotes([]string{"Ada", "40", note}, 3, ','); err != nil {
			t.Errorf("%q: %v", note, err)
		}
	}
}
