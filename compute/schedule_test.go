package compute

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

func floatSum(shards uint64, length uint32) *contract.Contract {
	return &contract.Contract{Shards: shards, Outputs: []contract.Output{{Name: "x", Type: contract.F64, Length: length, Reduce: contract.Sum}}}
}

// addFloat adds a value whose sums depend on their order.
func addFloat(folder *reduce.Folder) error {
	r := rand.New(rand.NewPCG(folder.Next(), 0))
	return folder.AddShard([][]byte{binary.LittleEndian.AppendUint64(nil, math.Float64bits(math.Ldexp(r.NormFloat64(), r.IntN(40))))})
}

// dawdle takes an uneven amount of the test's fake time.
func dawdle(seed, shard uint64) {
	time.Sleep(time.Duration(math.Exp(2*rand.New(rand.NewPCG(seed, shard)).NormFloat64()) * float64(time.Millisecond)))
}

func ignore(int, *reduce.Value) error { return nil }

func TestCoresAndTimingChangeNoValue(t *testing.T) {
	c := floatSum(3001, 1)
	blocks := []reduce.Block{{Start: 0, Level: 10}, {Start: 2048, Level: 9}, {Start: 1024, Level: 3}, {Start: 3000}}
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			var ran uint64
			s := schedule{c: c, cores: 1 + int(seed*seed), progress: func(shards uint64) { ran = shards }}
			s.addShard = func(_ context.Context, folder *reduce.Folder, _ uint64) error {
				dawdle(seed, folder.Next())
				return addFloat(folder)
			}
			next := 0
			err := s.run(t.Context(), blocks, func(i int, got *reduce.Value) error {
				folder := reduce.NewFolder(c, blocks[i].Start)
				for range blocks[i].Size() {
					_ = addFloat(folder)
				}
				if want, _ := folder.Value(); i != next || !bytes.Equal(got.Encode(), want.Encode()) {
					t.Errorf("seed %d: block %d is wrong, or came when %d was due", seed, i, next)
				}
				next++
				return nil
			})
			if err != nil || next != len(blocks) || ran != 1024+512+8+1 {
				t.Errorf("seed %d: %d blocks and %d shards ran: %v", seed, next, ran, err)
			}
		})
	}
}

func TestTheLowestFailureWinsEvenIfItIsSlowest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := schedule{c: floatSum(1024, 1), cores: 8}
		s.addShard = func(ctx context.Context, folder *reduce.Folder, _ uint64) error {
			switch shard := folder.Next(); {
			case shard == 300:
				time.Sleep(time.Hour)
				return &Failure{Shard: shard}
			case shard > 300 && shard%2 == 0:
				return &Failure{Shard: shard}
			case shard > 300:
				<-ctx.Done() // never ends by itself, and must not hold the answer up
				return ctx.Err()
			}
			return addFloat(folder)
		}
		err := s.run(t.Context(), []reduce.Block{{Level: 10}}, ignore)
		if failure, ok := errors.AsType[*Failure](err); !ok || failure.Shard != 300 {
			t.Errorf("got %v", err)
		}
	})
}

func TestASlowShardDoesNotLetValuesPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, cores = 250_000, 4
		var started atomic.Int64
		row := [][]byte{make([]byte, length*contract.ValueBytes)}
		s := schedule{c: floatSum(256, length), cores: cores}
		s.addShard = func(_ context.Context, folder *reduce.Folder, _ uint64) error {
			started.Add(1)
			time.Sleep(pieceTime)
			if folder.Next() == 0 {
				time.Sleep(time.Hour)
				if limit := int64(maxWaitingBytes/len(row[0]) + 2*cores); started.Load() > limit {
					t.Errorf("%d shards started behind a slow one, over %d", started.Load(), limit)
				}
			}
			return folder.AddShard(row)
		}
		if err := s.run(t.Context(), []reduce.Block{{Level: 8}}, ignore); err != nil || started.Load() != 256 {
			t.Errorf("%d shards ran: %v", started.Load(), err)
		}
	})
}

func TestPiecesOfAConcatStaySmall(t *testing.T) {
	tier.Long(t)
	synctest.Test(t, func(t *testing.T) {
		const shardBytes = 1 << 20
		s := schedule{c: floatSum(1<<20, 1), cores: 1}
		s.c.Outputs[0].Reduce = contract.Concat
		var before uint64
		s.progress = func(ran uint64) {
			if (ran-before)*shardBytes > pieceBytes {
				t.Errorf("a piece had %d shards", ran-before)
			}
			before = ran
		}
		rows := [][]byte{make([]byte, shardBytes)}
		s.addShard = func(_ context.Context, folder *reduce.Folder, _ uint64) error { return folder.AddShard(rows) }
		if err := s.run(t.Context(), []reduce.Block{{Level: 20}}, ignore); !errors.Is(err, reduce.ErrOverflow) {
			t.Errorf("got %v", err)
		}
	})
}

func TestCancellingStopsEveryCore(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s := schedule{c: floatSum(contract.MaxShards, 1), cores: runtime.GOMAXPROCS(0), progress: func(uint64) { cancel() }}
	s.addShard = func(ctx context.Context, folder *reduce.Folder, _ uint64) error {
		return errors.Join(ctx.Err(), addFloat(folder))
	}
	if err := s.run(ctx, []reduce.Block{{Level: 30}}, ignore); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
