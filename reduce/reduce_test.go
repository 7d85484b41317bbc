package reduce_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

func job(shards uint64, typ contract.Type, length uint32, reducer contract.Reducer) *contract.Contract {
	o := contract.Output{Name: "x", Type: typ, Length: length, Reduce: reducer}
	if reducer == contract.Top {
		o.Keep = 2
	}
	return &contract.Contract{Shards: shards, MemoryBytes: contract.DefaultMemoryBytes, Outputs: []contract.Output{o}}
}

func raw[T int64 | float64](values ...T) []byte {
	file, _ := binary.Append(nil, binary.LittleEndian, values)
	return file
}

func varints(values ...int64) (out []byte) {
	for _, n := range values {
		out = binary.AppendVarint(out, n)
	}
	return out
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestKnownAnswers(t *testing.T) {
	minusZero := math.Copysign(0, -1)
	for _, test := range []struct {
		c     *contract.Contract
		files [][]byte
		want  string
	}{
		{job(1, contract.F64, 1, contract.Sum), [][]byte{raw(minusZero)}, `[[-0.0]]`},
		{job(3, contract.F64, 1, contract.Sum), [][]byte{raw(1e16), raw(1.0), raw(1.0)}, `[[1e+16]]`},
		{job(4, contract.F64, 1, contract.Sum), [][]byte{raw(1e16), raw(0.0), raw(1.0), raw(1.0)}, `[[1.0000000000000002e+16]]`},
		{job(2, contract.I64, 2, contract.Sum), [][]byte{raw[int64](math.MaxInt64, math.MinInt64), raw[int64](1, math.MinInt64)},
			`[["9223372036854775808","-18446744073709551616"]]`},
		{job(2, contract.F64, 2, contract.Min), [][]byte{raw(0, minusZero), raw(minusZero, 0)}, `[[-0.0,-0.0]]`},
		{job(2, contract.F64, 2, contract.Max), [][]byte{raw(0, minusZero), raw(minusZero, 0)}, `[[0,0]]`},
		{job(3, contract.I64, 2, contract.Top), [][]byte{nil, raw[int64](1, 0, 5, 1, 5, 2), raw[int64](5, 3)}, `[["5","1"],["5","2"]]`},
		{job(3, contract.F64, 1, contract.Concat), [][]byte{raw(3.5e7, 1e-7), nil, raw(0.25)}, `[[35000000],[1e-07],[0.25]]`},
		{job(1, contract.F64, 1, contract.Concat), [][]byte{nil}, `[]`},
	} {
		folder := reduce.NewFolder(test.c, 0)
		for shard, file := range test.files {
			leaf, err := reduce.Leaf(test.c, uint64(shard), [][]byte{file})
			if err != nil || folder.Add(reduce.Block{Start: uint64(shard)}, leaf) != nil {
				t.Fatal(test.want, err)
			}
		}
		root, _ := folder.Value()
		if got, err := json.Marshal(root.Outputs()["x"]); string(got) != test.want {
			t.Errorf("got %s (%v), want %s", got, err, test.want)
		}
	}
}

func TestLeafRefuses(t *testing.T) {
	for want, test := range map[string]struct {
		reducer contract.Reducer
		file    []byte
	}{
		"output x has 0 bytes, not the 16":    {contract.Sum, nil},
		"has 32 bytes, not the 16":            {contract.Max, raw(1.0, 2, 3, 4)},
		"not whole rows":                      {contract.Concat, raw(1.0)},
		"+Inf, which is not finite, in row 0": {contract.Min, raw(1, math.Inf(1))},
		"in row 2, column 1":                  {contract.Top, raw(9, 0, 8, 0, 7, math.NaN())}, // a row that is not kept
	} {
		_, err := reduce.Leaf(job(1, contract.F64, 2, test.reducer), 0, [][]byte{test.file})
		wantError(t, err, want)
	}
}

func TestDecodeRefuses(t *testing.T) {
	padding := varints(make([]int64, 9)...) // reaches the fast path
	pastTwoShards := naiveVarint(nil, new(big.Int).SetUint64(math.MaxUint64))
	for _, test := range []struct {
		want    string
		c       *contract.Contract
		encoded []byte
	}{
		{"cut short", job(2, contract.I64, 2, contract.Sum), []byte{0, 0x80}},
		{"cut short", job(2, contract.F64, 1, contract.Sum), make([]byte, 7)},
		{"cut short", job(2, contract.F64, 1, contract.Concat), varints(1 << 20)},
		{"1 bytes follow", job(2, contract.I64, 1, contract.Sum), varints(1, 1)},
		{"shortest form", job(2, contract.I64, 1, contract.Sum), []byte{0x82, 0}},
		{"shortest form", job(2, contract.I64, 10, contract.Sum), append([]byte{0x82, 0}, padding...)},
		{"shortest form", job(2, contract.I64, 10, contract.Sum), append([]byte{0x80, 0x80, 0}, padding...)},
		{"too long", job(2, contract.I64, 1, contract.Sum), bytes.Repeat([]byte{0x80}, 20)},
		{"out of range", job(2, contract.I64, 1, contract.Sum), pastTwoShards},
		{"out of range", job(2, contract.I64, 1, contract.Max), naiveVarint(nil, new(big.Int).SetUint64(1<<63))},
		{"not finite", job(2, contract.F64, 1, contract.Sum), raw(math.NaN())},
		{"claims 3 rows", job(2, contract.I64, 1, contract.Top), varints(3, 3, 2, 1)},
		{"claims -1 rows", job(2, contract.I64, 1, contract.Concat), varints(-1)},
		{"out of order", job(2, contract.F64, 1, contract.Top), append(varints(2), raw(math.Copysign(0, -1), 0)...)},
		{"no subtree", job(1, contract.I64, 1, contract.Sum), varints(1)},
	} {
		_, err := reduce.Decode(test.c, reduce.Block{Level: 1}, test.encoded)
		wantError(t, err, test.want)
		wantError(t, reduce.Check(test.c, reduce.Block{Level: 1}, test.encoded), test.want)
	}
}

func TestCheckAgreesWithDecodeOnLongRows(t *testing.T) {
	r, block := rand.New(rand.NewPCG(5, 6)), reduce.Block{Level: 1}
	var refused int
	const rows = 50_000
	for range rows {
		c := job(2, contract.I64, 1+r.Uint32N(40), []contract.Reducer{contract.Sum, contract.Max}[r.IntN(2)])
		var encoded []byte
		widest := r.IntN(64)
		for range c.Outputs[0].Length {
			encoded = binary.AppendVarint(encoded, int64(r.Uint64())>>(63-r.IntN(widest+1)))
		}
		switch at := r.IntN(len(encoded)); r.IntN(5) {
		case 0:
			encoded[at] = []byte{0, 1, 0x7f, 0x80, 0xff}[r.IntN(5)]
		case 1: // a zero that may end a number
			encoded = slices.Replace(encoded, at, at+1, encoded[at]|0x80, 0)
		case 2: // a number that may be out of range, or too long
			encoded = slices.Insert(encoded, at, bytes.Repeat([]byte{0xff}, r.IntN(16))...)
		case 3:
			encoded = encoded[:at]
		}
		_, err := reduce.Decode(c, block, encoded)
		if checkErr := reduce.Check(c, block, encoded); (err == nil) != (checkErr == nil) {
			t.Fatalf("of %x as %v, Decode says %v, and Check %v", encoded, c.Outputs[0], err, checkErr)
		} else if err != nil {
			refused++
		}
	}
	if refused < rows/4 || refused > rows*3/4 {
		t.Errorf("%d of %d rows were refused, so the test is one-sided", refused, rows)
	}
}

func TestSumsReachTheirExactBounds(t *testing.T) {
	c := job(contract.MaxShards, contract.I64, 1, contract.Sum)
	for _, extreme := range []int64{math.MaxInt64, math.MinInt64} {
		for level := range uint8(31) {
			block, sum := reduce.Block{Level: level}, new(big.Int).Lsh(big.NewInt(extreme), uint(level))
			encoded := naiveVarint(nil, sum)
			value, err := reduce.Decode(c, block, encoded)
			if err != nil || value.Outputs()["x"].Text(0, 0) != sum.String() || len(encoded) > reduce.MaxEncodedBytes(c, block) {
				t.Fatalf("%v at level %d: %v", sum, level, err)
			}
			wantError(t, reduce.Check(c, block, naiveVarint(nil, sum.Add(sum, big.NewInt(int64(sum.Sign()))))), "out of range")
		}
	}
}

func TestFolderRefusesWhatIsNotTheTree(t *testing.T) {
	folder := reduce.NewFolder(job(8, contract.I64, 1, contract.Sum), 1)
	_, err := folder.Value()
	wantError(t, err, "no shards")
	wantError(t, folder.AddEncoded(reduce.Block{Start: 2}, varints(1)), "shard 1 was due")
	wantError(t, folder.AddEncoded(reduce.Block{Start: 1, Level: 1}, varints(1)), "no subtree")
	wantError(t, folder.AddEncoded(reduce.Block{Level: 200}, varints(1)), "no subtree")
	wantError(t, folder.AddEncoded(reduce.Block{Start: 1}, nil), "cut short")
	if err := errors.Join(folder.AddEncoded(reduce.Block{Start: 1}, varints(1)), folder.AddShard([][]byte{raw[int64](1)})); err != nil {
		t.Fatal(err)
	}
	_, err = folder.Value()
	wantError(t, err, "shards 1 to 2 are no subtree")
}

func TestConcatMayReachItsLimitButNotPassIt(t *testing.T) {
	folder := reduce.NewFolder(job(3, contract.I64, 1, contract.Concat), 0)
	half := [][]byte{make([]byte, contract.MaxConcatBytes/2)}
	if err := errors.Join(folder.AddShard(half), folder.AddShard(half), folder.AddShard([][]byte{raw[int64](1)})); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Value(); !errors.Is(err, reduce.ErrOverflow) {
		t.Errorf("got %v", err)
	}
}

func TestKeptSubtreesTileTheJobAndNestInLongerJobs(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		long := job(1+r.Uint64N(1<<r.UintN(31)), contract.I64, pick[uint32](r, 1, 682, 250_000, 1<<23), contract.Sum)
		short := *long
		short.Shards = 1 + r.Uint64N(long.Shards)
		kept, next := reduce.Kept(long), uint64(0)
		for _, block := range kept {
			if block.Start != next || block.Validate(long) != nil {
				t.Fatalf("%d shards: %v follows shard %d", long.Shards, block, next)
			}
			next = block.End()
		}
		if next != long.Shards || len(kept) > reduce.MaxKept {
			t.Fatalf("%d shards: %d subtrees end at %d", long.Shards, len(kept), next)
		}
		for _, block := range reduce.Kept(&short) {
			for kept[0].End() <= block.Start {
				kept = kept[1:]
			}
			if block.End() > kept[0].End() {
				t.Fatalf("%v of %d shards straddles %v of %d", block, short.Shards, kept[0], long.Shards)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	r := rand.New(rand.NewPCG(3, 4))
	c, block := everyReducer(r, 4), reduce.Block{Level: 2}
	for range 8 {
		encoded, _ := naiveEncoding(c, randomShards(r, c))
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		value, err := reduce.Decode(c, block, encoded)
		if checkErr := reduce.Check(c, block, encoded); (err == nil) != (checkErr == nil) {
			t.Fatalf("Decode says %v, and Check %v", err, checkErr)
		}
		if err == nil && !bytes.Equal(value.Encode(), encoded) {
			t.Fatal("a value has two encodings")
		}
	})
}

func FuzzTableJSON(f *testing.F) {
	for _, text := range []string{`[]`, `[["-18446744073709551616","1"]]`, `[[-0.0],[1e+16]]`, `[[1],["1"]]`, `[[]]`, `[[1],[1,2]]`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var table, again reduce.Table
		if json.Unmarshal(text, &table) != nil {
			return
		}
		first, err := json.Marshal(table)
		if err = errors.Join(err, json.Unmarshal(first, &again)); err != nil {
			t.Fatal(err)
		}
		if second, _ := json.Marshal(again); !bytes.Equal(first, second) {
			t.Fatalf("%s became %s", first, second)
		}
	})
}
