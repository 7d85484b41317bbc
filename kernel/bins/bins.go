// Package bins says where a histogram's bins lie. A kernel counts by these edges, and a table prints the same ones.
package bins

import (
	"math"
	"strconv"
)

// digits leaves out the last ones, in which a reader's range differs from the kernel's once it is summed over all shards.
const digits = 14

// Between returns the value that lies a part of the way from low to high.
func Between(low, high, part float64, logarithmic bool) float64 {
	if logarithmic {
		return low * math.Pow(high/low, part)
	}
	return low + float64((high-low)*part) // the conversion forbids fusing
}

// Edge returns where bin i of so many starts, as a short decimal number.
func Edge(low, high float64, i, bins int, logarithmic bool) float64 {
	edge := Between(low, high, float64(i)/float64(bins), logarithmic)
	kept := digits
	if !logarithmic && i > 0 && i < bins && edge != 0 {
		// Its error is relative to the range's ends, so an edge near zero has fewer digits that count.
		if kept -= max(0, int(math.Log10(max(math.Abs(low), math.Abs(high))/math.Abs(edge)))); kept < 1 {
			return 0
		}
	}
	edge, _ = strconv.ParseFloat(strconv.FormatFloat(edge, 'g', kept, 64), 64)
	return edge
}
