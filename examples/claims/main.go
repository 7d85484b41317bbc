// Claims simulates what an insurer pays in a year, under a deductible and a cap on each claim.
//
//	GOOS=wasip1 GOARCH=wasm go build -o claims.wasm
//	tidepool sweep run sweep.toml --shards 100
package main

import (
	"math"
	"os"
	"strconv"

	"github.com/tidepool-compute/tidepool/kernel"
	"github.com/tidepool-compute/tidepool/kernel/summary"
)

const years, claimsPerYear = 1000, 20

func main() {
	deductible, limit := argument(1), argument(2)
	random := kernel.Rand()
	var mean summary.Mean
	histogram := summary.NewLogHistogram(1e3, 1e7, 400)
	worst := 0.0
	for range years {
		paid := 0.0
		for range claimsPerYear {
			damage := 2000 * math.Exp(1.5*random.NormFloat64())
			paid += min(max(damage-deductible, 0), limit)
		}
		mean.Add(paid)
		histogram.Add(paid)
		worst = max(worst, paid)
	}
	summary.WriteMeans("paid.mean", mean)
	histogram.Write("paid.histogram")
	kernel.WriteF64("worst", worst, float64(kernel.Shard()))
}

func argument(place int) float64 {
	value, err := strconv.ParseFloat(os.Args[place], 64)
	if err != nil {
		kernel.Fail(err.Error())
	}
	return value
}
