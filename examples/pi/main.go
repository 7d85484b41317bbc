// Pi estimates π by throwing darts at a square. It is the smallest useful kernel in Go.
package main

import "github.com/tidepool-compute/tidepool/kernel"

const darts = 1_000_000 // in each shard

func main() {
	random := kernel.Rand()
	var hits int64
	for range darts {
		x, y := random.Float64(), random.Float64()
		if x*x+y*y < 1 {
			hits++
		}
	}
	// Summed over all shards, π is about 4 × hits ÷ darts.
	kernel.WriteI64("hits_and_darts", hits, darts)
	kernel.WriteF64("luckiest", 4*float64(hits)/darts, float64(kernel.Shard()))
}
