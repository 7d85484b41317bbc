package reduce_test

import (
	"bytes"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

// spoil takes the files from some shards: a few, whole runs of them, or all.
func spoil(r *rand.Rand, shards [][][]byte) (failed []uint64) {
	share, run := pick(r, 0, 0.05, 0.3, 0.9, 1), pick(r, 1, 1, 4, 16)
	var fails bool
	for shard := range shards {
		if shard%run == 0 {
			fails = r.Float64() < share
		}
		if fails {
			shards[shard], failed = nil, append(failed, uint64(shard))
		}
	}
	return failed
}

func TestAnyCutAndArrivalOrderGiveTheSameFailures(t *testing.T) {
	var sealed, refused, empty int
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 2))
		c := everyReducer(r, 1+r.Uint64N(pick[uint64](r, 4, 20, 140)))
		shards := randomShards(r, c)
		failed := spoil(r, shards)
		count := len(failed)
		c.MayFail = uint64(max(1, pick(r, count-1, count, count+1, r.IntN(count+1))))
		outputs, finite := naiveEncoding(c, shards)
		if !finite {
			continue
		}
		want := naiveVarint(nil, big.NewInt(int64(count)))
		for _, shard := range failed {
			want = naiveVarint(want, big.NewInt(int64(shard)))
		}
		for range 4 {
			root, err := foldArrivals(r, c, shards)
			excess, tooMany := errors.AsType[*reduce.TooManyFailures](err)
			switch {
			case tooMany != (uint64(count) > c.MayFail) || err != nil && !tooMany:
				t.Fatalf("seed %d: %d failed and %d may, but the error is %v", seed, count, c.MayFail, err)
			case tooMany && (excess.Shard != failed[c.MayFail] || !slices.Equal(excess.Earlier, failed[:c.MayFail])):
				t.Fatalf("seed %d: of %v, it names %+v", seed, failed, excess)
			case tooMany:
				refused++
			case !bytes.Equal(root.Encode(), slices.Concat(want, outputs)) || !slices.Equal(root.FailedShards(), failed):
				t.Fatalf("seed %d: the root differs from the reference", seed)
			case count == len(shards):
				empty++
			default:
				sealed++
			}
		}
	}
	if min(sealed, refused, empty) < 100 {
		t.Errorf("one kind of job went untested: %d, %d, %d", sealed, refused, empty)
	}
}

func FuzzDecodeFailures(f *testing.F) {
	r := rand.New(rand.NewPCG(5, 6))
	c, block := everyReducer(r, 12), reduce.Block{Start: 8, Level: 2}
	c.MayFail, c.Outputs = 2, append(c.Outputs[5:], contract.Output{Name: "wet", Reduce: contract.Files, MaxBytes: 9})
	for range 20 {
		shards := randomShards(r, c)
		spoil(r, shards)
		encoded, _ := foldBlock(c, reduce.NewFolder(c, 0), block, shards)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		value, err := reduce.Decode(c, block, encoded)
		if checkErr := reduce.Check(c, block, encoded); (err == nil) != (checkErr == nil) {
			t.Fatalf("Decode says %v, and Check %v", err, checkErr)
		} else if err != nil {
			return
		}
		failed := value.FailedShards()
		if !bytes.Equal(value.Encode(), encoded) || len(encoded) > reduce.MaxEncodedBytes(c, block) {
			t.Fatal("a value has two encodings, or too long a one")
		}
		if len(failed) > 0 && (failed[0] < block.Start || failed[len(failed)-1] >= block.End()) || len(slices.Compact(slices.Clone(failed))) < len(failed) || !slices.IsSorted(failed) {
			t.Fatalf("accepted %v", failed)
		}
	})
}
