// Package summary lets a kernel sum up many values as means and histograms, which
// package sheet reads. It stands apart because any addition to package kernel
// changes the bytes of every kernel that is built with it, and so their contracts.
package summary

import (
	"math"
	"slices"
	"sort"

	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/kernel/bins"
)

// Mean gathers independent values, so that a job can give their mean with its error. The zero Mean has none.
type Mean struct {
	count, mean float64
	// spread is the sum of squared distances from the mean, which Welford's method keeps accurate.
	spread float64
}

// Add takes one value.
func (m *Mean) Add(value float64) {
	m.count++
	step := value - m.mean
	m.mean += step / m.count
	m.spread += step * (value - m.mean)
}

// WriteMeans writes each mean's count, sum and sum of squares. The output's name must end
// in ".mean", and it must be an f64 sum whose length is 3 for each mean.
func WriteMeans(name string, means ...Mean) {
	var row []float64
	for _, m := range means {
		row = append(row, m.count, m.count*m.mean, m.spread+m.count*m.mean*m.mean)
	}
	kernel.WriteF64(name, row...)
}

// Histogram counts values in bins, from which a job also gives quantiles. Every shard must make it alike.
type Histogram struct {
	low, high, logarithmic float64
	// counts has those below low first, and those from high on last.
	counts []float64
	edges  []float64 // NaN until known
}

// NewHistogram returns bins of equal width from low up to high.
func NewHistogram(low, high float64, bins int) *Histogram {
	if !(low < high) || math.IsInf(high-low, 0) || bins < 1 {
		kernel.Fail("a histogram needs a finite low below a finite high, and at least one bin")
	}
	return &Histogram{low: low, high: high, counts: make([]float64, bins+2), edges: slices.Repeat([]float64{math.NaN()}, bins+1)}
}

// NewLogHistogram returns bins that each end at the same multiple of where they start. They suit values of many sizes, such as losses.
func NewLogHistogram(low, high float64, bins int) *Histogram {
	if low <= 0 {
		kernel.Fail("a logarithmic histogram needs a low above 0")
	}
	h := NewHistogram(low, high, bins)
	h.logarithmic = 1
	return h
}

// Add counts one value, also if it is outside the bins. One that lies on an edge is in the bin that starts there.
func (h *Histogram) Add(value float64) {
	if math.IsNaN(value) {
		kernel.Fail("a histogram was given a NaN")
	}
	h.counts[sort.Search(len(h.edges), func(i int) bool { return value < h.edge(i) })]++
}

// edge works each out when it is first needed, as a short shard may touch few of many bins.
func (h *Histogram) edge(i int) float64 {
	if math.IsNaN(h.edges[i]) {
		h.edges[i] = bins.Edge(h.low, h.high, i, len(h.edges)-1, h.logarithmic == 1)
	}
	return h.edges[i]
}

// Write writes 1, low, high, 1 if it is logarithmic or else 0, and the counts. So the sum over
// all shards still tells where the bins lie. The output's name must end in ".histogram", and
// it must be an f64 sum whose length is 6 more than the bins.
func (h *Histogram) Write(name string) {
	kernel.WriteF64(name, append([]float64{1, h.low, h.high, h.logarithmic}, h.counts...)...)
}
