package fitness

import (
	"testing"
)

// ticksUntil counts the ticks up to and with the first at which due holds, or returns -1 if none of an hour's does.
func ticksUntil(due func(now int64) bool) int64 {
	for now := int64(1); now <= 3600*second; now++ {
		if due(now) {
			return now
		}
	}
	return -1
}

func TestOnlyLanesThatStallEndALeadership(t *testing.T) {
	for name, c := range map[string]struct {
		lanes Lanes
		want  int64
	}{
		"idle":          {Lanes{}, -1},
		"busy machine":  {Lanes{Unapplied: true, Progressed: true}, -1},
		"hung machine":  {Lanes{Unapplied: true}, 15 * second},
		"stalled store": {Lanes{Unapplied: true, Storing: true}, 2 * second},
		"slow disk":     {Lanes{DiskLags: true}, second},
	} {
		var j Judge
		if got := ticksUntil(func(int64) bool { return j.TickLanes(c.lanes) != "" }); got != c.want {
			t.Errorf("%s: it gives way after %d ticks, want %d", name, got, c.want)
		}
	}
}

func TestAMemberIsUnfitForLongerAfterEachFailure(t *testing.T) {
	var j Judge
	if j.GaveWay(0, true); j.FailedLately(1) {
		t.Error("a fault that a follower sees too was held against it")
	}
	for _, seconds := range []int64{30, 60, 120, 240, 480, 480} {
		j.GaveWay(0, false)
		j.EndLeadership()
		if got := ticksUntil(func(now int64) bool { return !j.FailedLately(now) }); got != seconds*second {
			t.Errorf("it is unfit for %d ticks, want %d s", got, seconds)
		}
	}
}

func TestAFarLeaderStaysIfItsLoadOrATransferExplainsThat(t *testing.T) {
	for distance, want := range map[Distance]int64{
		{}:                              -1,
		{Far: true}:                     5 * second,
		{Far: true, OtherWasFar: true}:  -1,
		{Far: true, Transferring: true}: -1,
	} {
		var j Judge
		got := ticksUntil(func(now int64) bool { return j.TickDistance(now, distance) })
		if got != want || j.WasFar(10*second) != (want > 0) {
			t.Errorf("%+v: it gives way after %d ticks, want %d", distance, got, want)
		}
	}
}
