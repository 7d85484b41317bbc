package vectors

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"flag"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

var freeze = flag.Bool("freeze", false, "write the vectors anew, which only a new version of the format may do")

// TestFreeze records how each vector was made. What must be refused is stated here, not found out.
func TestFreeze(t *testing.T) {
	if !*freeze {
		t.Skip("the vectors are frozen")
	}
	vectors := index{Version: 5, Contracts: contractVectors(), Indexes: indexVectors(), Trees: treeVectors(), Values: valueVectors(), Exports: exportVectors(t)}
	for i, seed := range []string{"", "16", "-1", "20270104", "crue centennale ≈ 水 🌊"} {
		vectors.Seeds = append(vectors.Seeds, computeSeeds(seed, []uint64{0, 1, 258, 1_999_999, contract.MaxShards - 1}[i]))
	}
	for _, size := range [][3]int{
		{1, 1}, {4066, 1}, {4067, 1}, {8133, 1}, {100_000, 682}, {2_000_000, 682}, {2_000_000, 2682}, {1000, 250_000}, {7, 1 << 23}, {1<<30 - 1, 1},
		{1, 1, 5}, {31, 1, 5}, {100, 682, 5}, {4067, 1, 1}, {2_000_000, 682, 5}, {2_000_000, 682, 10},
	} {
		vectors.Kept = append(vectors.Kept, computeKept(uint64(size[0]), uint32(size[1]), reduce.LeastLevel(size[2])))
	}
	if err := os.WriteFile("index.json", append(must(json.MarshalIndent(vectors, "", " ")), '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func plainContract(shards int, typ contract.Type, length uint32, reducer contract.Reducer) *contract.Contract {
	o := contract.Output{Name: "x", Type: typ, Length: length, Reduce: reducer}
	if reducer == contract.Top {
		o.Keep = 3
	}
	return &contract.Contract{Shards: uint64(shards), MemoryBytes: contract.PageBytes, Outputs: []contract.Output{o}}
}

func contractVectors() (vectors []contractVector) {
	full := func() *contract.Contract {
		return &contract.Contract{
			Kernel: contract.HashOf([]byte("kernel")), Args: []string{"--years", "", "é"}, Seed: "\uFEFF16", Shards: 2_000_000, MemoryBytes: 256 << 20,
			Inputs: []contract.Input{{Name: "Z.asc", Hash: contract.HashOf([]byte("z")), Size: 1}, {Name: "a-1", Hash: contract.HashOf(nil)}},
			Outputs: []contract.Output{
				{Name: "10", Type: contract.I64, Length: 682, Reduce: contract.Sum},
				{Name: "9", Type: contract.F64, Length: 2, Reduce: contract.Top, Keep: 1000},
			},
		}
	}
	accept := func(why string, c *contract.Contract) {
		vectors = append(vectors, contractVector{Why: why, Contract: c.Encode(), Fields: c, Hash: c.Hash()})
	}
	refuse := func(why string, encoded []byte) {
		vectors = append(vectors, contractVector{Why: why, Contract: encoded, Refuse: true})
	}
	spoil := func(why string, change func(*contract.Contract)) {
		c := full()
		change(c)
		refuse(why, c.Encode())
	}
	accept("the least", plainContract(1, contract.I64, 1, contract.Sum))
	accept("every field", full())
	accept("the most shards and width", plainContract(contract.MaxShards, contract.F64, contract.MaxOutputValues, contract.Max))
	encoded := full().Encode()
	refuse("cut short", encoded[:len(encoded)-1])
	refuse("a byte after the end", append(full().Encode(), 0))
	refuse("version 2", bytes.Replace(encoded, []byte("/1/"), []byte("/2/"), 1))
	refuse("keep is 2^32 + 1000", binary.BigEndian.AppendUint64(full().Encode()[:len(encoded)-8], 1<<32+1000))
	spoil("no shards", func(c *contract.Contract) { c.Shards = 0 })
	spoil("too many shards", func(c *contract.Contract) { c.Shards = contract.MaxShards + 1 })
	spoil("4 GiB of memory", func(c *contract.Contract) { c.MemoryBytes = 4 << 30 })
	spoil("part of a page", func(c *contract.Contract) { c.MemoryBytes++ })
	spoil("a seed that is not UTF-8", func(c *contract.Contract) { c.Seed = "\xff" })
	spoil("a zero byte in an argument", func(c *contract.Contract) { c.Args[0] = "a\x00" })
	spoil("a path for a name", func(c *contract.Contract) { c.Inputs[0].Name = "../x" })
	spoil("inputs out of order", func(c *contract.Contract) { c.Inputs[0].Name = "b" })
	spoil("inputs too large", func(c *contract.Contract) { c.Inputs[1].Size = 1 << 32 })
	spoil("an output twice", func(c *contract.Contract) { c.Outputs[1].Name = "10" })
	spoil("no outputs", func(c *contract.Contract) { c.Outputs = nil })
	spoil("an unknown type", func(c *contract.Contract) { c.Outputs[0].Type = "f32" })
	spoil("keep without top", func(c *contract.Contract) { c.Outputs[0].Keep = 1 })
	spoil("too wide", func(c *contract.Contract) { c.Outputs[1].Keep = 1 << 22 })

	second := full()
	second.Inputs[0].Size = 1 << 32
	second.Inputs = append(second.Inputs, contract.Input{Name: "b", Size: 1, Kind: contract.Chunked}, contract.Input{Name: "c", Size: 1<<38 - 1<<32 - 1, Kind: contract.Folder})
	accept("version 2, with every kind and the most bytes", second)
	refuse("version 1 with kinds", bytes.Replace(second.Encode(), []byte("/2/"), []byte("/1/"), 1))
	refuse("version 3", bytes.Replace(second.Encode(), []byte("/2/"), []byte("/3/"), 1))
	refuse("version 2 with no input", bytes.Replace(plainContract(1, contract.I64, 1, contract.Sum).Encode(), []byte("/1/"), []byte("/2/"), 1))
	spoil("an unknown kind", func(c *contract.Contract) { c.Inputs[0].Kind = "link" })
	spoil("too many bytes in folders", func(c *contract.Contract) { c.Inputs[1].Kind, c.Inputs[1].Size = contract.Folder, 1<<38 })
	return slices.Concat(vectors, clauseVectors(), tableVectors(), workdirVectors(), clockVectors(), failureVectors())
}

func raw[T int64 | float64](values ...T) hexBytes {
	return must(binary.Append(nil, binary.LittleEndian, values))
}

func treeVectors() (vectors []treeVector) {
	add := func(why string, typ contract.Type, length uint32, reducer contract.Reducer, files ...hexBytes) {
		v := treeVector{Why: why, Contract: plainContract(len(files), typ, length, reducer).Encode()}
		for _, file := range files {
			v.Files = append(v.Files, []hexBytes{file})
		}
		v.treeAnswer = computeTree(v)
		vectors = append(vectors, v)
	}
	const f64, i64 = contract.F64, contract.I64
	minusZero := math.Copysign(0, -1)
	add("one shard adds no zero", f64, 1, contract.Sum, raw(minusZero))
	add("the order of seven additions", f64, 2, contract.Sum,
		raw(1e16, 1), raw(1.0, 0), raw(1.0, 0), raw(1.0, 0), raw(1.0, 1e16), raw(-1e16, 1), raw(0.5, -1e16))
	add("sums pass 64 bits", i64, 3, contract.Sum,
		raw[int64](math.MaxInt64, math.MinInt64, 63), raw[int64](math.MaxInt64, math.MinInt64, 1), raw[int64](2, -1, 0))
	add("-0 is the smaller", f64, 3, contract.Min, raw(0, minusZero, -1), raw(minusZero, 0, -2))
	add("+0 is the larger", f64, 3, contract.Max, raw(0, minusZero, -1), raw(minusZero, 0, -2))
	add("integers compare exactly", i64, 2, contract.Max, raw[int64](1<<53, -1), raw[int64](1<<53+1, math.MinInt64))
	add("ties go to the lower shard, then the earlier row", i64, 2, contract.Top,
		nil, raw[int64](1, 0, 5, 2, 5, 1), raw[int64](5, 3, 6, 4))
	add("+0 is above -0 in a top", f64, 2, contract.Top, raw(minusZero, 1, -1, 2, minusZero, 3), raw(0.0, 4))
	add("no rows", i64, 2, contract.Top, nil, nil)
	add("each form of an f64", f64, 2, contract.Concat,
		raw(3.5e7, -0.25, 1e-6, 9.99e-7), nil, raw(1e15, 1e15-0.125, 5e-324, math.MaxFloat64, 0.3000000000000001, -1.5e21))
	add("a sum overflows on the way", f64, 1, contract.Sum, raw(1e308), raw(1e308), raw(-1e308))
	add("a sum does not overflow in this order", f64, 1, contract.Sum, raw(1e308), raw(0.0), raw(1e308), raw(-1e308))
	add("two rows for a sum", i64, 1, contract.Sum, raw[int64](1), raw[int64](1, 2), nil)
	add("half a row", i64, 2, contract.Concat, raw[int64](1, 2, 3))
	add("a NaN in a row that is not kept", f64, 2, contract.Top, nil, raw(4, 0, 3, 0, 2, 0, 1, math.NaN()))
	return slices.Concat(vectors, keptTreeVectors(), failureTreeVectors())
}

func valueVectors() (vectors []valueVector) {
	add := func(why string, refuse bool, typ contract.Type, reducer contract.Reducer, root string) {
		vectors = append(vectors, valueVector{why, plainContract(2, typ, 1, reducer).Encode(), hexBytes(root), refuse})
	}
	const f64, i64, eightMore = contract.F64, contract.I64, "\xff\xff\xff\xff\xff\xff\xff\xff"
	add("the largest sum of two", false, i64, contract.Sum, "\xfc"+eightMore+"\x03")
	add("the smallest sum of two", false, i64, contract.Sum, "\xff"+eightMore+"\x03")
	add("equal rows in a top", false, i64, contract.Top, "\x04\x02\x02")
	add("above the largest sum of two", true, i64, contract.Sum, "\xfe"+eightMore+"\x03")
	add("a max past 64 bits", true, i64, contract.Max, "\xfc"+eightMore+"\x03")
	add("empty", true, i64, contract.Sum, "")
	add("an integer cut short", true, i64, contract.Sum, "\x80")
	add("a padded integer", true, i64, contract.Sum, "\x82\x00")
	add("a byte after the end", true, i64, contract.Sum, "\x02\x00")
	add("infinity", true, f64, contract.Min, string(raw(math.Inf(-1))))
	add("-1 rows", true, i64, contract.Concat, "\x01")
	add("more rows than keep", true, i64, contract.Top, "\x08\x00\x00\x00\x00")
	add("-0 before +0 in a top", true, f64, contract.Top, "\x04"+string(raw(math.Copysign(0, -1), 0)))
	return slices.Concat(vectors, digestVectors(), failureValueVectors())
}
