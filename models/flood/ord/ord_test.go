package ord_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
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
	for sampling, sample := range map[ord.Sampling]float64{ord.MeanDamage: -1, ord.FullUncertainty: 1} {
		var occurrences []ord.Occurrence
		for _, row := range rows(t, golden("splt"), "SampleId", "Period", "EventId", "Loss", "ImpactedExposure") {
			if row[0] == sample {
				occurrences = append(occurrences, ord.Occurrence{Period: int(row[1]), Event: int(row[2]), Weight: 0.001, Losses: []ord.Loss{{Loss: row[3], Impacted: row[4]}}})
			}
		}
		record := ord.Record{Occurrences: slices.Values(occurrences), Summaries: 1, Years: 1000, Sampling: sampling}
		var splt, palt, ept bytes.Buffer
		if err := cmp.Or(record.WriteSPLT(&splt), ord.WritePALT(&palt, sampling, record.Summarise(1000)...), ord.WriteEPT(&ept, sampling, record.Summarise(1000)...)); err != nil {
			t.Fatal(err)
		}
		compare := func(got, want []byte, key string, value float64) {
			header, _, _ := strings.Cut(string(want), "\n")
			columns := append([]string{key}, strings.Split(header, ",")...)
			sampled := slices.DeleteFunc(rows(t, want, columns...), func(row []float64) bool { return row[0] != value })
			if len(sampled) == 0 || !bytes.HasPrefix(got, []byte(header+"\n")) || !slices.EqualFunc(rows(t, got, columns...), sampled, func(a, b []float64) bool {
				return slices.EqualFunc(a, b, func(a, b float64) bool { return math.Abs(a-b) <= 1e-6*math.Abs(b) })
			}) {
				t.Errorf("got\n%.2000s\nwant %.2000v", got, fmt.Sprint(sampled))
			}
		}
		compare(splt.Bytes(), golden("splt"), "SampleId", sample)
		compare(palt.Bytes(), golden("palt"), "SampleType", float64(sampling))
		compare(ept.Bytes(), golden("ept"), "EPCalc", float64(sampling))
	}
}

func TestAnEventsMomentsCountTheSamplesThatLoseNothing(t *testing.T) {
	samples := [][]ord.Loss{{{1, 100, 500, 900}}, nil, {{0, 0, 0, 50}, {1, 300.01, 700, 900}}, {{1, 0, 0, 900}}}
	var melt strings.Builder
	err := ord.Record{Summaries: 2, Sampling: ord.FullUncertainty}.WriteMELT(&melt, slices.Values([]ord.Event{{7, 0.0000002, slices.Values(samples)}}))
	if _, got, _ := strings.Cut(melt.String(), "\n"); err != nil || got != "7,2,2,0.0000002,0.5,100.00,141.43,300.01,900.00,300.00,700.00\n" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestWeightedOutcomesGiveTheirCurve(t *testing.T) {
	curve := ord.RankWeighted([]ord.Outcome{{Loss: 10, Chance: 0.08}, {Loss: 0, Chance: 0.89}, {Loss: 500, Chance: 0.004}, {Loss: 100, Chance: 0.016}})
	for period, want := range map[float64][2]float64{1000: {500, 500}, 100: {100, 260}, 20: {10, 78}, 2: {0, 8.8}, 1: {0, 4.4}} {
		if loss, tail := curve.Loss(period), curve.TailMean(period); loss != want[0] || math.Abs(tail-want[1]) > 1e-9 {
			t.Errorf("%v years lose %v, and %v from there upward; want %v", period, loss, tail, want)
		}
	}
}
