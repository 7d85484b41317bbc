package reduce_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/reduce"
)

func TestTableReadsAnySpacingAndOnlyRowsOfNumbers(t *testing.T) {
	for text, want := range map[string]string{
		" [\n [ \"1\" , \"-2\" ] ,\t[\"3\",\"4\"] ] ": `[["1","-2"],["3","4"]]`,
		`[ [1.5] , [ 2e0 ] ]`:                         `[[1.5],[2]]`,
		`[ ]`:                                         `[]`,
	} {
		var table reduce.Table
		err := json.Unmarshal([]byte(text), &table)
		if got, _ := json.Marshal(table); err != nil || string(got) != want {
			t.Errorf("%q reads as %s, %v", text, got, err)
		}
	}
	for _, text := range []string{`{}`, `[1]`, `[[1],2]`, `[1,[2]]`, `[[]]`, `[[ ]]`, `[[[1]]]`, `[["1,2"]]`, `[["1],[2"]]`, `["[1]"]`, `[[" 1"]]`, `[[null]]`, `[[1],[1,2]]`, `[[1,"2"]]`} {
		if json.Unmarshal([]byte(text), new(reduce.Table)) == nil {
			t.Errorf("%s reads as a table", text)
		}
	}
}

func BenchmarkReadConcat(b *testing.B) {
	text := []byte("[" + strings.Repeat(`["1234567"],`, 1_000_000) + `["0"]]`)
	for b.Loop() {
		if err := json.Unmarshal(text, new(reduce.Table)); err != nil {
			b.Fatal(err)
		}
	}
}
