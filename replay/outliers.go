package replay

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// A measure's spread is the distance from its median within which this share of
	// subtrees lie. Unlike a standard deviation, a forgery cannot widen it.
	spreadQuantile = 0.9
	// outlierSpreads is five standard deviations, were the measure normal.
	outlierSpreads = 3
)

// countPeers returns the number of equal-sized subtrees, which come first.
func countPeers(export *bundle.Export) int {
	return int(export.Contract.Shards >> export.Subtrees[0].Level)
}

// outliers returns the subtrees that lie far from their peers by some measure, farthest first.
func outliers(export *bundle.Export) ([]int, error) {
	var peers [][]float64
	err := export.EachSubtree(func(i int, encoded []byte) error {
		if i >= countPeers(export) {
			return nil
		}
		value, err := reduce.Decode(export.Contract, export.Subtrees[i].Block, encoded)
		if err == nil {
			peers = append(peers, measure(export.Contract, value))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	scores := score(peers)
	var far []int
	for i := range peers {
		if scores[i] >= outlierSpreads {
			far = append(far, i)
		}
	}
	slices.SortStableFunc(far, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
	return far, nil
}

// measure returns, for each output, each column's total, the grand total, and the first value, which is a top's largest.
func measure(c *contract.Contract, value *reduce.Value) (measures []float64) {
	outputs := value.Outputs()
	for _, output := range c.Outputs {
		table := outputs[output.Name]
		columns, total, first := make([]float64, output.Length), 0.0, 0.0
		for row := range table.Rows() {
			for column := range columns {
				cell := table.Float(row, column)
				columns[column] += cell
				total += cell
			}
			first = table.Float(0, 0)
		}
		measures = append(append(measures, columns...), total, first)
	}
	return measures
}

// score returns each subtree's greatest distance from the median, in spreads.
func score(peers [][]float64) []float64 {
	scores, sorted := make([]float64, len(peers)), make([]float64, len(peers))
	quantile := func(q float64, of func(peer []float64) float64) float64 {
		for i, peer := range peers {
			sorted[i] = of(peer)
		}
		slices.Sort(sorted)
		return sorted[int(q*float64(len(sorted)-1))]
	}
	for m := range peers[0] {
		median := quantile(0.5, func(peer []float64) float64 { return peer[m] })
		distance := func(peer []float64) float64 { return math.Abs(peer[m] - median) }
		spread := quantile(spreadQuantile, distance)
		for i, peer := range peers {
			spreads := distance(peer) / spread
			if spread == 0 && distance(peer) > 0 {
				// Rare events are common in honest jobs, and must not crowd out the rest.
				spreads = outlierSpreads
			}
			if spreads > scores[i] {
				scores[i] = spreads
			}
		}
	}
	return scores
}
