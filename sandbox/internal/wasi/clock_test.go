package wasi

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

func TestEachShardsClockStartsAtASecondOfItsOwn(t *testing.T) {
	const shards = 2_000_000
	for name, cut := range map[string]func(uint64) uint32{
		"second":     func(now uint64) uint32 { return uint32(now / 1e9) },
		"nanosecond": func(now uint64) uint32 { return uint32(now) },
	} {
		key, times := clockKey([32]byte{1}), make([]uint32, shards)
		for i := range times {
			times[i] = cut(startOfClock(key, uint64(i)*(contract.MaxShards/shards)) + tick)
		}
		slices.Sort(times)
		if distinct := len(slices.Compact(times)); distinct != shards {
			t.Errorf("%d shards start at %d different %ss", shards, distinct, name)
		}
	}
}

func TestOnlyVersion5MovesTheClock(t *testing.T) {
	firstReading := func(c contract.Contract) uint64 {
		g := guest{t, New(&c, NewIn(&c, nil), nil), make([]byte, 8)}
		g.Start(5)
		g.is(g.call("clock_time_get", 0, 0, result), success)
		return le.Uint64(g.memory)
	}
	if now := firstReading(contract.Contract{Seed: "1", RevisedSandbox: true}); now != tick {
		t.Errorf("under version 4 it reads %d", now)
	}
	// Worked out from the specification, in Python.
	for seed, want := range map[string]uint64{"1": 1387392666666280274, "2": 1406186064063658878} {
		if now := firstReading(contract.Contract{Seed: seed, ShardClocks: true}); now != want {
			t.Errorf("with the seed %s it reads %d, not %d", seed, now, want)
		}
	}
}
