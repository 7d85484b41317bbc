package sheet

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

// summed returns the output of shards that each write a row.
func summed(t *testing.T, shards int, row func(shard int) []float64) reduce.Table {
	return reduced(t, contract.Sum, shards, row)
}

func reduced(t *testing.T, by contract.Reducer, shards int, row func(shard int) []float64) reduce.Table {
	c := &contract.Contract{Shards: uint64(shards), Outputs: []contract.Output{{Name: "x", Type: contract.F64, Length: uint32(len(row(0))), Reduce: by}}}
	folder := reduce.NewFolder(c, 0)
	for shard := range shards {
		file, _ := binary.Append(nil, binary.LittleEndian, row(shard))
		if err := folder.AddShard([][]byte{file}); err != nil {
			t.Fatal(err)
		}
	}
	value, err := folder.Value()
	if err != nil {
		t.Fatal(err)
	}
	return value.Outputs()["x"]
}

func TestMeansOverTwoMillionShards(t *testing.T) {
	const shards = 2_000_000
	means := Means("x.mean", summed(t, shards, func(shard int) []float64 {
		near, far := 1000.1+float64(shard%2), 1e12+float64(shard%2)
		return []float64{1, near, near * near, 1, far, far * far, 0, 0, 0}
	}))
	if m := means[0]; m.Count != shards || math.Abs(m.Mean-1000.6) > 1e-9 || math.Abs(m.Error*math.Sqrt(shards)-0.5) > 1e-6 {
		t.Errorf("values that are 1 apart gave %+v", m)
	}
	if m := means[1]; !math.IsNaN(m.Deviation) || !math.IsNaN(m.Error) || m.Mean != 1e12+0.5 {
		t.Errorf("a spread that is lost in rounding gave %+v", m)
	}
	if m := means[2]; !math.IsNaN(m.Mean) || !math.IsNaN(m.Error) {
		t.Errorf("no values gave %+v", m)
	}
}

func TestAHistogramKnowsItsBinsAndItsLimits(t *testing.T) {
	table := summed(t, 1001, func(int) []float64 { return []float64{1, 0.1, 10, 1, 1, 4, 4, 1} })
	h := ReadHistogram("x.histogram", table)
	if want := []float64{math.Inf(-1), 0.1, 1, 10, math.Inf(1)}; !slices.Equal(h.Edges, want) {
		t.Errorf("the edges are %v", h.Edges)
	}
	for share, want := range map[float64]float64{0.05: math.Inf(-1), 0.5: 1, 0.7: math.Sqrt(10), 0.95: math.Inf(1)} {
		if got := h.Quantile(share); got != want && !(math.Abs(got-want) < 1e-9) {
			t.Errorf("quantile %v is %v, want %v", share, got, want)
		}
	}
	if ReadHistogram("x", table) != nil || Means("x.mean", table) != nil {
		t.Error("an output of another name or shape was read as a summary")
	}
}

func TestOnlyASumIsASummary(t *testing.T) {
	for _, by := range []contract.Reducer{contract.Sum, contract.Max, contract.Concat} {
		table := reduced(t, by, 1, func(int) []float64 { return []float64{1, 2, 8, 0, 1, 4, 4, 1, 5} })
		if mean, histogram := Means("x.mean", table) != nil, ReadHistogram("x.histogram", table) != nil; mean != (by == contract.Sum) || histogram != mean {
			t.Errorf("%s: read as a mean: %v, and as a histogram: %v", by, mean, histogram)
		}
	}
}

func TestNumbersStayNumbersAndTextStaysText(t *testing.T) {
	var got strings.Builder
	if err := (Sheet{Header: []string{"-1.5e-7", "-Inf", "-1+1", "=a", "b;@c"}}).WriteCSV(&got); err != nil || got.String() != "-1.5e-7,-Inf,'-1+1,'=a,b;'@c\n" {
		t.Errorf("%q, %v", got.String(), err)
	}
}
