package summary

import "testing"

func TestAValueOnAnEdgeIsInTheBinThatStartsThere(t *testing.T) {
	check := func(h *Histogram, value float64, bin int) {
		t.Helper()
		if h.Add(value); h.counts[1+bin] != 1 {
			t.Errorf("from %v to %v, %v is not in bin %d", h.low, h.high, value, bin)
		}
	}
	for i := range 101 {
		check(NewHistogram(0, 1, 100), float64(i)/100, i)
		check(NewHistogram(-0.3, 0.7, 100), float64(i-30)/100, i)
		check(NewHistogram(-1000, 1000, 20_000), float64(i)/10, 10_000+i)
	}
	for i, value := range []float64{1e3, 1e4, 1e5, 1e6, 1e7} {
		check(NewLogHistogram(1e3, 1e7, 400), value, 100*i)
		check(NewLogHistogram(1e3, 1e7, 400), value-1e-6, 100*i-1)
	}
}
