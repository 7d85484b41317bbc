package sheet

import (
	"math"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/kernel/bins"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Mean is what a job found of the values that its shards gave a summary.Mean. What its sums cannot tell is NaN.
type Mean struct {
	Count, Mean float64
	// Deviation is the values' standard deviation, and Error the standard error of their mean.
	Deviation, Error float64
}

// rounding bounds the relative error of a sum of squares: half a unit in the last place for each level of the tree.
const rounding = 0x1p-48

// leastSpread is the share of a sum of squares above which its spread gives the deviation to within about 3%.
const leastSpread = 16 * rounding

// Means reads an output that summary.WriteMeans wrote, or returns nil for any other.
func Means(name string, table reduce.Table) (means []Mean) {
	shape := contract.Output{Name: name, Type: table.Type(), Length: uint32(table.Length()), Reduce: contract.Sum}
	if table.Rows() != 1 || !table.MayBeSum() || !jobfile.HoldsMeans(shape) {
		return nil
	}
	for row := table.Floats(0); len(row) > 0; row = row[jobfile.MeanValues:] {
		count, sum, squares := row[0], row[1], row[2]
		m := Mean{Count: count, Mean: sum / count, Deviation: math.NaN()}
		if spread := squares - sum*m.Mean; count > 1 && spread >= leastSpread*squares {
			m.Deviation = math.Sqrt(spread / (count - 1))
		}
		m.Error = m.Deviation / math.Sqrt(count)
		means = append(means, m)
	}
	return means
}

// Histogram is what a job found of the values that its shards gave a summary.Histogram.
type Histogram struct {
	// Counts[i] is of the values from Edges[i] up to Edges[i+1]. The first and last edges are infinite.
	Edges, Counts []float64
	Total         float64

	logarithmic bool
}

// ReadHistogram reads an output that summary.Histogram wrote, or returns nil for any other.
func ReadHistogram(name string, table reduce.Table) *Histogram {
	const header, outside = 4, 2
	if !strings.HasSuffix(name, jobfile.HistogramSuffix) || !table.MayBeSum() ||
		table.Type() != contract.F64 || table.Rows() != 1 || table.Length() <= header+outside {
		return nil
	}
	row := table.Floats(0)
	shards, low, high := row[0], row[1]/row[0], row[2]/row[0]
	h := &Histogram{Edges: []float64{math.Inf(-1)}, Counts: row[header:], logarithmic: row[3] == shards}
	if shards < 1 || !(low < high) || row[3] != 0 && (!h.logarithmic || low <= 0) {
		return nil
	}
	inside := len(h.Counts) - outside
	for i := range inside + 1 {
		h.Edges = append(h.Edges, bins.Edge(low, high, i, inside, h.logarithmic))
	}
	h.Edges = append(h.Edges, math.Inf(1))
	for _, count := range h.Counts {
		h.Total += count
	}
	return h
}

// Quantile returns the value that a share of all are below, to within its bin.
// That is -Inf or +Inf if it lies outside the bins, and NaN if there are no values.
func (h *Histogram) Quantile(share float64) float64 {
	left := share * h.Total
	for i, count := range h.Counts {
		switch {
		case count == 0 || left > count:
			left -= count
		case i == 0:
			return math.Inf(-1)
		case i == len(h.Counts)-1:
			return math.Inf(1)
		default:
			return bins.Between(h.Edges[i], h.Edges[i+1], left/count, h.logarithmic)
		}
	}
	return math.NaN()
}
