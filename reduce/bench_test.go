package reduce_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

// BenchmarkFloodValue times one value of 682 sums, of 2 to 5 bytes each, and a top row.
// There are many values, so that the processor cannot learn their lengths.
func BenchmarkFloodValue(b *testing.B) {
	c := job(contract.MaxShards, contract.I64, 682, contract.Sum)
	c.Outputs = append(c.Outputs, contract.Output{Name: "y", Type: contract.F64, Length: 2, Reduce: contract.Top, Keep: 1000})
	r := rand.New(rand.NewPCG(1, 1))
	const count = 512
	var files [count][][]byte
	var values [count]*reduce.Value
	var encoded [count][]byte
	for i := range count {
		losses := make([]int64, 682)
		for j := range losses {
			losses[j] = r.Int64N(1 << (12 + r.IntN(20)))
		}
		files[i] = [][]byte{raw(losses...), raw(r.Float64(), 1)}
		values[i], _ = reduce.Leaf(c, 0, files[i])
		encoded[i] = values[i].Encode()
	}
	folder := reduce.NewFolder(c, 0)
	run := func(name string, step func(i int) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if err := step(i % count); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded[0])), "encoded-bytes")
		})
	}
	run("Check", func(i int) error { return reduce.Check(c, reduce.Block{}, encoded[i]) })
	run("Decode", func(i int) error { _, err := reduce.Decode(c, reduce.Block{}, encoded[i]); return err })
	run("AddEncoded", func(i int) error { return folder.AddEncoded(reduce.Block{Start: folder.Next()}, encoded[i]) })
	run("AddShard", func(i int) error { return folder.AddShard(files[i]) })
	run("Encode", func(i int) error { values[i].Encode(); return nil })
	run("Hash", func(i int) error { contract.HashOf(encoded[i]); return nil })

	// Two rival designs, for journal/value-encoding.md.
	var sums [682]int64
	run("rival/LibraryVarints", func(i int) error {
		rest := encoded[i]
		for j := range sums {
			n, size := binary.Varint(rest)
			sums[j], rest = n, rest[size:]
		}
		return nil
	})
	fixed := make([]byte, 682*16)
	run("rival/HashFixedWidth", func(int) error { contract.HashOf(fixed); return nil })
}
