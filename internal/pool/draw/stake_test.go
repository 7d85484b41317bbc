package draw

import (
	"math"
	"testing"
)

func TestAStakeIsWhatTheJobCouldLoseOnEachExpectedFault(t *testing.T) {
	const price = 40
	for _, c := range []struct {
		left       int
		faults     float64
		candidates int
	}{
		{160, 0, 4},
		{160, 2, 2},
		{160, 4, 1},
		{160, 5, 0},
		{46, 1.2, 1},
		{39, 0, 0}, // it buys no candidate, so a catch must not be charged for one
	} {
		if stake := Stake(c.left, price, c.faults); stake/price != c.candidates || c.candidates == 0 && stake != 0 {
			t.Errorf("%+v: the stake is %d", c, stake)
		}
	}
}

func TestFaultsAreExpectedOfShortRecordsOnceSomeHaveBeenSeen(t *testing.T) {
	const agents, shards = 40_000, 2_000_000
	var f Faults
	f.Ran(400_000, 0)
	if got := f.Expected(0, shards, agents); got != 0 {
		t.Errorf("%v faults are expected of a pool that has had none", got)
	}
	for range 4 { // as from 40 machines that are wrong on one shard in 100
		f.Caught()
	}
	for record, want := range map[uint64]float64{0: 12.6, 100: 4.65, 1000: 0} {
		if got := f.Expected(record, shards, agents); math.Abs(got-want) > 0.1 {
			t.Errorf("with a record of %d, %.2f faults are expected, and not %v", record, got, want)
		}
	}
}
