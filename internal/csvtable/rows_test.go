package csvtable

import (
	"encoding/csv"
	"math/rand/v2"
	"strings"
	"testing"
)

func read(text string, columns int) (rows [][]string, refused bool) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = columns, true
	for start := int64(0); start < int64(len(text)); start = reader.InputOffset() {
		row, err := reader.Read()
		if err != nil || checkQuotes(row, []byte(text[start:reader.InputOffset()]), columns, ',') != nil {
			return nil, true
		}
		rows = append(rows, row)
	}
	return rows, false
}

func TestNoQuoteMarkDropsATypedRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		columns, lines := 1+random.IntN(4), make([]string, 2+random.IntN(3))
		separator := []string{",", ", "}[random.IntN(2)]
		for i := range lines {
			cells := make([]string, columns)
			for j := range cells {
				cells[j] = []string{"a", "1", "2", "b", `"`, `"`, `"big`, `12"`}[random.IntN(8)]
			}
			lines[i] = strings.Join(cells, separator)
		}
		rows, refused := read(strings.Join(lines, "\n"), columns)
		if !refused && len(rows) != len(lines) {
			t.Fatalf("%q passed as %q", lines, rows)
		}
	}
}

func TestANoteMaySpanLines(t *testing.T) {
	for _, note := range []string{"wet\nand cold", "ice jam\nestimated, poor, revised", "1 Main St\nMuncie, IN", "1 Main St\nMuncie, IN, 47305", "wet, cold, dark\nlong, slow, grey, sad\n"} {
		if err := checkQuotes([]string{"Ada", "40", note}, []byte(`Ada,40,"`+note+`"`), 3, ','); err != nil {
			t.Errorf("%q: %v", note, err)
		}
	}
}
