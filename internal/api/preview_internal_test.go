package api

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestAPreviewShowsFiguresInPlaceOfTheirSums(t *testing.T) {
	for name, c := range map[string]struct {
		values, drawn []float64
		second        []string
	}{
		"loss.mean":      {[]float64{0, 0, 0, 4, 40, 412}, []float64{0, 10}, []string{"1", "4", "10", "1", "2"}},
		"loss.histogram": {[]float64{1, 0, 1000, 0, 0, 3, 3, 0}, []float64{0, 3, 3, 0}, []string{"0.5", "500"}},
	} {
		file, _ := binary.Append(nil, binary.LittleEndian, c.values)
		terms := &contract.Contract{Shards: 1, Outputs: []contract.Output{{Name: name, Type: contract.F64, Length: uint32(len(c.values)), Reduce: contract.Sum}}}
		leaf, err := reduce.Leaf(terms, 0, [][]byte{file})
		if err != nil {
			t.Fatal(err)
		}
		p := previewOf(name, leaf.Outputs()[name], nil)
		if _, err := json.Marshal(p); err != nil || !slices.Equal(p.High, c.drawn) || !slices.Equal(p.Cells[1], c.second) {
			t.Errorf("got %+v, %v", p, err)
		}
	}
}
