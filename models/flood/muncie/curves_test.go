package muncie_test

import (
	"encoding/csv"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
)

// HEC-FDA's file has a row of depths, and then a row for each of a curve's values at those. It names the curves that come from an
// Economic Guidance Memorandum (EGM), all of which give contents as a percentage of the structure's value.
func TestEveryShippedCurveIsThatOfItsSource(t *testing.T) {
	source, err := os.ReadFile(outside.Path(t, "curves/MuncieOccupancyTypes.txt"))
	if err != nil {
		t.Fatal(err)
	}
	type key struct {
		occtype, row string
		depth        float64
	}
	number := func(text string) float64 { value, _ := strconv.ParseFloat(text, 64); return value }
	want, isOfEGM := map[key]float64{}, map[string]bool{}
	var depths []string
	for line := range strings.Lines(string(source)) {
		cells := strings.Split(strings.TrimSpace(line), "\t")
		if len(cells) < 5 || cells[0] == "Auto" {
			continue
		}
		switch row := strings.TrimSpace(cells[3]); {
		case row == "Stage":
			depths, isOfEGM[cells[0]] = cells[4:], isOfEGM[cells[0]] || strings.Contains(cells[1], "EGM")
		case slices.Contains([]string{"S", "SN", "STL", "STU", "C", "CN", "CTL", "CTU"}, row):
			for i, value := range cells[4:] {
				want[key{cells[0], row, number(depths[i])}] = number(value)
			}
		}
	}
	shipped, _ := os.ReadFile("data/curves.csv")
	rows, err := csv.NewReader(strings.NewReader(string(shipped))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	found := 0
	for _, row := range rows[1:] {
		if ofStructure := row[1] == "structure" || isOfEGM[row[0]]; ofStructure != (row[8] == "structure") {
			t.Errorf("%v is a percentage of the wrong value", row)
		}
		for column, suffix := range map[int]string{3: "", 5: "N", 6: "TL", 7: "TU"} {
			value, has := want[key{row[0], strings.ToUpper(row[1][:1]) + suffix, number(row[2])}]
			if has != (row[column] != "") || value != number(row[column]) {
				t.Errorf("column %d of %v should be %v", column, row, value)
			} else if has {
				found++
			}
		}
	}
	if found != len(want) {
		t.Errorf("it has %d of the source's %d values", found, len(want))
	}
}
