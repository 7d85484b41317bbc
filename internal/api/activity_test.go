package api

import (
	"testing"
	"time"
)

func TestTheRateIsWhatWasComputedSinceTheLastSample(t *testing.T) {
	var s samples
	for i, computed := range []uint64{40_000, 40_020, 5} { // the last is of a ledger that was loaded again
		s.add(sample{Time: time.Unix(10*int64(i), 0), computed: computed})
	}
	if s.kept[0].ShardsPerSecond != 0 || s.kept[1].ShardsPerSecond != 2 || s.kept[2].ShardsPerSecond != 0 {
		t.Errorf("got %+v", s.kept)
	}
}
