package reduce_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// everyReducer returns a contract with each reducer at each type.
func everyReducer(r *rand.Rand, shards uint64) *contract.Contract {
	c := &contract.Contract{Shards: shards, MemoryBytes: contract.DefaultMemoryBytes}
	for _, reducer := range []contract.Reducer{contract.Concat, contract.Max, contract.Min, contract.Sum, contract.Top} {
		for _, typ := range []contract.Type{contract.F64, contract.I64} {
			o := contract.Output{Name: fmt.Sprint(reducer, "_", typ), Type: typ, Length: 1 + r.Uint32N(4), Reduce: reducer}
			if reducer == contract.Top {
				o.Keep = pick[uint32](r, 1, 2, 7, 500)
			}
			c.Outputs = append(c.Outputs, o)
		}
	}
	return c
}

// awkwardWord favours ties, both zeros, the extremes, and sums that depend on their order.
func awkwardWord(r *rand.Rand, typ contract.Type, style int) uint64 {
	if typ == contract.I64 {
		choices := []int64{math.MaxInt64, math.MinInt64, r.Int64N(3) - 1, int64(r.Uint64()) >> r.IntN(64)}
		return uint64(pick(r, choices[style%4], pick(r, choices...)))
	}
	minusZero := math.Copysign(0, -1)
	choices := []float64{minusZero, 0, math.Ldexp(r.NormFloat64(), r.IntN(120)-60), 1, -1, 5e-324, 1e308, -1e308}
	return math.Float64bits(pick(r, choices[:1+style]...))
}

func randomShards(r *rand.Rand, c *contract.Contract) [][][]byte {
	shards, style := make([][][]byte, c.Shards), r.IntN(8)
	for shard := range shards {
		for _, o := range c.Outputs {
			rows, file := 1, []byte{}
			if !o.Reduce.OneRow() {
				rows = pick(r, 0, 1, 2, 15)
			}
			for range rows * int(o.Length) {
				file = binary.LittleEndian.AppendUint64(file, awkwardWord(r, o.Type, style))
			}
			shards[shard] = append(shards[shard], file)
		}
	}
	return shards
}

func randomCut(r *rand.Rand, shards uint64) (blocks []reduce.Block) {
	coarseness := 1 + r.UintN(9)
	for start := uint64(0); start < shards; start = blocks[len(blocks)-1].End() {
		blocks = append(blocks, reduce.Largest(start, shards, uint8(r.UintN(coarseness))))
	}
	return blocks
}

// foldBlock does an agent's part.
func foldBlock(c *contract.Contract, folder *reduce.Folder, b reduce.Block, shards [][][]byte) ([]byte, error) {
	folder.Reset(b.Start)
	for shard := b.Start; shard < b.End(); shard++ {
		add := func() error { return folder.AddShard(shards[shard]) }
		if shards[shard] == nil {
			add = folder.AddFailure
		}
		if err := add(); err != nil {
			return nil, err
		}
	}
	encoded, err := folder.Encode()
	if err != nil {
		return nil, err
	}
	if len(encoded) > reduce.MaxEncodedBytes(c, b) {
		return nil, fmt.Errorf("%d bytes pass MaxEncodedBytes", len(encoded))
	}
	return encoded, reduce.Check(c, b, encoded)
}

// foldArrivals does a pool's part: blocks arrive in any order, and each is folded once its turn comes.
func foldArrivals(r *rand.Rand, c *contract.Contract, shards [][][]byte) (*reduce.Value, error) {
	blocks := randomCut(r, c.Shards)
	arrived, next := make([][]byte, len(blocks)), 0
	agent, pool := reduce.NewFolder(c, 0), reduce.NewFolder(c, 0)
	for _, i := range r.Perm(len(blocks)) {
		var err error
		if arrived[i], err = foldBlock(c, agent, blocks[i], shards); err != nil {
			return nil, err
		}
		for ; next < len(blocks) && arrived[next] != nil; next++ {
			if err := addEitherWay(r, c, pool, blocks[next], arrived[next]); err != nil {
				return nil, err
			}
			_, _ = pool.Value() // a look at provisional outputs must change nothing
		}
	}
	return pool.Root()
}

func addEitherWay(r *rand.Rand, c *contract.Contract, folder *reduce.Folder, b reduce.Block, encoded []byte) error {
	if r.IntN(2) == 0 {
		return folder.AddEncoded(b, encoded)
	}
	value, err := reduce.Decode(c, b, encoded)
	if err != nil {
		return err
	}
	if err := folder.Add(b, value); err != nil {
		return err
	}
	if !bytes.Equal(value.Encode(), encoded) {
		return errors.New("Add changed its argument")
	}
	return nil
}

func TestAnyCutAndArrivalOrderGiveTheSameBits(t *testing.T) {
	overflows := 0
	const jobs = 200
	for seed := range uint64(jobs) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := everyReducer(r, 1+r.Uint64N(pick[uint64](r, 4, 20, 140)))
		shards := randomShards(r, c)
		want, finite := naiveEncoding(c, shards)
		if !finite {
			overflows++
		}
		for range 4 {
			root, err := foldArrivals(r, c, shards)
			switch {
			case !finite && errors.Is(err, reduce.ErrOverflow):
			case !finite || err != nil:
				t.Fatalf("seed %d: got error %v, and the reference's sums are finite: %v", seed, err, finite)
			case !bytes.Equal(root.Encode(), want):
				t.Fatalf("seed %d: the root differs from the reference", seed)
			}
		}
	}
	if overflows == 0 || overflows > jobs/2 {
		t.Errorf("%d of %d jobs overflowed, so one kind went untested", overflows, jobs)
	}
}

func TestOutputsSurviveJSON(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 1))
		c := everyReducer(r, 1+r.Uint64N(20))
		shards := randomShards(r, c)
		root, err := foldArrivals(r, c, shards)
		if errors.Is(err, reduce.ErrOverflow) {
			continue
		}
		text, err := json.Marshal(root.Outputs())
		if err != nil {
			t.Fatal(err)
		}
		var outputs reduce.Outputs
		if err := json.Unmarshal(text, &outputs); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for k, o := range c.Outputs {
			if !sameCells(outputs[o.Name], naiveOutput(o, k, shards)) {
				t.Fatalf("seed %d: %s differs from the reference in %s", seed, o.Name, text)
			}
		}
	}
}

func sameCells(table reduce.Table, rows []naiveRow) bool {
	if table.Rows() != len(rows) {
		return false
	}
	for i, row := range rows {
		for j, cell := range row.cells {
			want := cell.float
			if cell.integer != nil {
				want, _ = cell.integer.Float64()
			}
			got := naiveCell{table.Int(i, j), table.Floats(i)[j]}
			if cell.compare(got) != 0 || got.float != want {
				return false
			}
		}
	}
	return true
}
