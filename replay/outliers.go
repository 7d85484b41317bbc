package replay

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// A measure's spread is the distance from its median within which this share of
	// subtrees lie. Unlike a standard deviation, a forgery cannot widen it.
	spreadQuantile = 0.9
	// outlierSpreads is five standard deviations, were the measure normal.
	outlierSpreads = 3
	// Loners lie more than so many times as far from the median as all other peers.
	lonerRatio = 4
)

// countPeers returns the number of equal-sized subtrees, which come first.
func countPeers(export *bundle.Export) int {
	return int(export.Contract.Shards >> export.Subtrees[0].Level)
}

// outliers returns the farthest outlier by each output's total, and then others, up to limit in all.
// It adds each measure's farthest loner, since a forgery must not be able to hide behind honest ones.
//
// Losses have heavy tails, so an honest job has many outliers. One ranking would
// fill up with those of its wildest measure. Instead the measures take turns.
func outliers(export *bundle.Export, limit int) ([]int, error) {
	if peers := countPeers(export); peers < 3 {
		return []int{0, 1}[:peers], nil // too few to show what is usual
	}
	totals, details, err := measurePeers(export)
	if err != nil {
		return nil, err
	}
	var rankings [][]int
	for _, peers := range slices.Concat(totals, details) {
		rankings = append(rankings, rank(peers))
	}
	var picked []int
	for turn := range limit {
		for r, ranking := range rankings {
			hasRoom := len(picked) < limit || turn == 0 && r < len(totals)
			if hasRoom && turn < len(ranking) && !slices.Contains(picked, ranking[turn]) {
				picked = append(picked, ranking[turn])
			}
		}
	}
	for _, peers := range slices.Concat(totals, details) {
		picked = append(picked, loners(peers)...)
	}
	slices.Sort(picked)
	return slices.Compact(picked), nil
}

// loners returns the farthest peer by each measure in which a few lie far beyond all others.
// One is enough: if those few are forged, so is the farthest.
func loners(peers measures) (found []int) {
	sorted := make([]float64, len(peers))
	few := max(2, int((1-spreadQuantile)*float64(len(peers))))
	for m := range peers[0] {
		for i, peer := range peers {
			sorted[i] = peer[m]
		}
		slices.Sort(sorted)
		median := sorted[len(sorted)/2]
		for i, peer := range peers {
			sorted[i] = math.Abs(peer[m] - median)
		}
		farthest := slices.Index(sorted, slices.MaxFunc(sorted, cmp.Compare))
		slices.Sort(sorted)
		for i := len(sorted) - few; i < len(sorted); i++ {
			if sorted[i]/lonerRatio > sorted[i-1] {
				found = append(found, farthest)
				break
			}
		}
	}
	return found
}

// measures holds, for each peer, the same few numbers about it.
type measures [][]float64

// measurePeers returns two sets of measures for each output: the total of all its
// values; and each column's total, with the first value, which is a top's largest.
func measurePeers(export *bundle.Export) (totals, details []measures, err error) {
	c := export.Contract
	totals, details = make([]measures, len(c.Outputs)), make([]measures, len(c.Outputs))
	err = export.EachSubtree(func(i int, encoded []byte) error {
		if i >= countPeers(export) {
			return nil
		}
		value, err := reduce.Decode(c, export.Subtrees[i].Block, encoded)
		if err != nil {
			return err
		}
		outputs := value.Outputs()
		for k, output := range c.Outputs {
			total, detail := measure(outputs[output.Name])
			totals[k], details[k] = append(totals[k], []float64{total}), append(details[k], detail)
		}
		return nil
	})
	return totals, details, err
}

func measure(table reduce.Table) (total float64, detail []float64) {
	detail = make([]float64, table.Length()+1)
	for row := range table.Rows() {
		for column := range table.Length() {
			cell := table.Float(row, column)
			detail[column] += cell
			total += cell
		}
	}
	if table.Rows() > 0 {
		detail[table.Length()] = table.Float(0, 0)
	}
	return total, detail
}

// rank returns the peers that lie far from the median by any measure, farthest first.
func rank(peers measures) (far []int) {
	scores := score(peers)
	for i := range peers {
		if scores[i] >= outlierSpreads {
			far = append(far, i)
		}
	}
	slices.SortStableFunc(far, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
	return far
}

// score returns each peer's greatest distance from the median, in spreads.
func score(peers measures) []float64 {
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
		farthest := sorted[len(sorted)-1]
		for i, peer := range peers {
			spreads := distance(peer) / spread
			if spread == 0 && distance(peer) > 0 {
				// A rare event is an outlier, in order of size, but must not outrank all others.
				spreads = outlierSpreads + distance(peer)/farthest
			}
			if spreads > scores[i] {
				scores[i] = spreads
			}
		}
	}
	return scores
}
