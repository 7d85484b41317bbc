package ord_test

import (
	"bytes"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

func TestMomentsAreOfYearsNotEvents(t *testing.T) {
	got := ord.MomentsOf([]float64{100 + 300, 0, 200, 0})
	if got.Mean != 150 || math.Abs(got.SD-191.49) > 0.005 {
		t.Errorf("got %+v, want 150 and 191.49", got)
	}
}

func TestRankingInterpolatesByReturnPeriod(t *testing.T) {
	r := ord.Rank([]float64{0, 10, 0, 100, 0, 0, 40, 20, 0, 0})
	for _, c := range [][3]float64{{10, 100, 100}, {5, 40, 70}, {7.5, 70, 85}, {4, 28, 56}, {1, 0, 17}} {
		if loss, tail := r.Loss(c[0]), r.TailMean(c[0]); math.Abs(loss-c[1]) > 1e-9 || math.Abs(tail-c[2]) > 1e-9 {
			t.Errorf("%v years: loss %v and tail mean %v, want %v and %v", c[0], loss, tail, c[1], c[2])
		}
	}
}

func rows(t *testing.T, text []byte, columns ...string) [][]float64 {
	t.Helper()
	parsed, err := table.Parse("table", text, columns[0])
	if err != nil {
		t.Fatal(err)
	}
	rows := make([][]float64, parsed.Len())
	for _, column := range columns {
		values, err := parsed.Numbers(column)
		if err != nil {
			t.Fatal(err)
		}
		for i, value := range values {
			rows[i] = append(rows[i], value)
		}
	}
	return rows
}

func TestTablesEqualThoseOfOasis(t *testing.T) {
	golden := func(name string) []byte {
		text, err := os.ReadFile(outside.Path(t, "ord-golden/gul_S1_"+name+".csv"))
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	largest, total := make([]float64, 1000), make([]float64, 1000)
	for _, event := range rows(t, golden("splt"), "SampleId", "Period", "Loss") {
		if year := int(event[1]) - 1; event[0] == 1 {
			largest[year], total[year] = max(largest[year], event[2]), total[year]+event[2]
		}
	}
	var palt, ept bytes.Buffer
	if ord.WritePALT(&palt, ord.FullUncertainty, ord.MomentsOf(total)) != nil || ord.WriteEPT(&ept, ord.FullUncertainty, ord.Rank(largest), ord.Rank(total), float64(len(total))) != nil {
		t.Fatal("cannot write")
	}
	compare := func(got, want []byte, columns ...string) {
		sampled := slices.DeleteFunc(rows(t, want, columns...), func(row []float64) bool { return row[0] != 2 })
		if len(sampled) == 0 || !slices.EqualFunc(rows(t, got, columns...), sampled, func(a, b []float64) bool {
			return slices.EqualFunc(a, b, func(a, b float64) bool { return math.Abs(a-b) <= 1e-6*b })
		}) {
			t.Errorf("got\n%s\nwant %v", got, sampled)
		}
	}
	compare(palt.Bytes(), golden("palt"), "SampleType", "SummaryId", "MeanLoss", "SDLoss")
	compare(ept.Bytes(), golden("ept"), "EPCalc", "SummaryId", "EPType", "ReturnPeriod", "Loss")
}

func TestWeightedOutcomesGiveTheirCurve(t *testing.T) {
	curve := ord.RankWeighted([]ord.Outcome{{Loss: 10, Chance: 0.08}, {Loss: 0, Chance: 0.89}, {Loss: 500, Chance: 0.004}, {Loss: 100, Chance: 0.016}})
	for period, want := range map[float64][2]float64{1000: {500, 500}, 100: {100, 260}, 20: {10, 78}, 2: {0, 8.8}, 1: {0, 4.4}} {
		if loss, tail := curve.Loss(period), curve.TailMean(period); loss != want[0] || math.Abs(tail-want[1]) > 1e-9 {
			t.Errorf("%v years lose %v, and %v from there upward; want %v", period, loss, tail, want)
		}
	}
}
