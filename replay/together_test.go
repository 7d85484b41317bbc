package replay_test

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A workshop counts its programs and their shards. Each shard writes 1, and takes as many seconds as its contract has arguments.
type workshop struct{ running, mostRunning, loaded, mostLoaded atomic.Int64 }

type sleeper struct {
	*workshop
	takes time.Duration
}

func rise(count, most *atomic.Int64) {
	now := count.Add(1)
	for was := most.Load(); now > was && !most.CompareAndSwap(was, now); {
		was = most.Load()
	}
}

func (s sleeper) Run(ctx context.Context, _ uint64, _ sandbox.RunOptions) (sandbox.Result, error) {
	rise(&s.running, &s.mostRunning)
	defer s.running.Add(-1)
	select {
	case <-ctx.Done():
		return sandbox.Result{}, ctx.Err()
	case <-time.After(s.takes):
		return sandbox.Result{Outputs: [][]byte{binary.LittleEndian.AppendUint64(nil, 1)}}, nil
	}
}

func (s sleeper) Close() { s.loaded.Add(-1) }

func (w *workshop) load(export *bundle.Export) (*compute.Runner, error) {
	synctest.Wait() // a real kernel loads slowly enough for the last one to have begun
	rise(&w.loaded, &w.mostLoaded)
	return &compute.Runner{Contract: export.Contract, Program: sleeper{w, time.Duration(len(export.Contract.Args)) * time.Second}}, nil
}

// sleeping returns a share whose subtrees each claim a sum.
func sleeping(shards uint64, seconds int, sum int64) replay.Share {
	share := replay.Share{Export: new(bundle.Export)}
	share.Export.Contract = &contract.Contract{Shards: shards, Args: make([]string, seconds), Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	for shard := range shards {
		share.Subtrees = append(share.Subtrees, bundle.Subtree{Block: reduce.Block{Start: shard}, Hash: contract.HashOf(encode([]int64{sum}))})
	}
	return share
}

func TestSmallExportsShareTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		shares := []replay.Share{sleeping(20, 1, 1)}
		for range 20 {
			shares = append(shares, sleeping(1, 3, 1))
		}
		var w workshop
		var told uint64
		began := time.Now()
		_, err := replay.Together{Load: w.load, Cores: 4, Progress: func(done, total uint64, _ replay.Forecast) {
			if done <= told || total != 40 {
				t.Errorf("after %d shards, the progress is %d of %d", told, done, total)
			}
			told = done
		}}.Check(t.Context(), shares)
		if took := time.Since(began); err != nil || told != 40 || took != 20*time.Second {
			t.Errorf("80 s of shards took %v on four cores, and ended at %d with %v", took, told, err)
		}
		if w.mostRunning.Load() != 4 || w.mostLoaded.Load() > 9 || w.loaded.Load() != 0 {
			t.Errorf("%d shards ran at once, %d kernels were loaded, and %d still are", w.mostRunning.Load(), w.mostLoaded.Load(), w.loaded.Load())
		}
	})
}

func TestTheSameExportFailsWhicheverIsQuicker(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		var w workshop
		began := time.Now()
		failed, err := replay.Together{Load: w.load}.Check(t.Context(), []replay.Share{sleeping(50, 60, 1), sleeping(1, 1, 1), sleeping(1, 9, 2), sleeping(1, 1, 2), sleeping(99, 60, 1)})
		if took := time.Since(began); failed != 2 || !errors.As(err, new(*replay.Mismatch)) || took != 9*time.Second || w.loaded.Load() != 0 {
			t.Errorf("export %d failed after %v with %v, and %d kernels are still loaded", failed, took, err, w.loaded.Load())
		}
	})
}

// These are like a study in full mode: a few floods on finer cells, and then the years of two scenarios.
func TestAFewLongShardsDoNotSwellTheForecast(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		ends := map[time.Time]replay.Forecast{}
		_, err := replay.Together{Load: new(workshop).load, Cores: 4, Progress: func(_, _ uint64, f replay.Forecast) {
			ends[time.Now()] = f
		}}.Check(t.Context(), []replay.Share{sleeping(400, 2, 1), sleeping(8, 20, 1), sleeping(400, 1, 1)})
		if err != nil {
			t.Fatal(err)
		}
		whole := 0
		for at, f := range ends {
			left := time.Since(at)
			if f.Left > left || !f.AtLeast && f.Left < left-time.Second {
				t.Errorf("with %v left, the forecast was %+v", left, f)
			}
			if !f.AtLeast {
				whole++
			}
		}
		if whole < 100 {
			t.Errorf("only %d of the last job's 100 seconds had a whole forecast", whole)
		}
	})
}
