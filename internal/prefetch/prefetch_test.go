package prefetch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// BenchmarkBatch does a little work on each of a batch of records, from a quarter of a gigabyte.
func BenchmarkBatch(b *testing.B) {
	records := make([][16]uint64, 2<<20)
	order := rand.Perm(len(records))
	for i := range records {
		records[i][0] = 1
	}
	for name, ahead := range map[string]bool{"plain": false, "prefetched": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for batch := range slices.Chunk(order, 64) {
					for i := 0; ahead && i < len(batch); i++ {
						Of(&records[batch[i]])
					}
					for _, at := range batch {
						for range 200 {
							records[at][1] += records[at][0]
						}
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(order)), "ns/record")
		})
	}
}
