package bench

import (
	"testing"
	"time"
)

func second(n int) time.Time { return time.Unix(int64(n), 0) }

func TestRatesFindAStandstillAndTheRecovery(t *testing.T) {
	var r rates
	for at, count := range []float64{0, 10, 20, 30, 30, 30, 30, 32, 36, 46, 56, 66} {
		r = append(r, reading{count: count, at: second(at)})
	}
	from, to := r.longestStandstill(second(1))
	back, found := r.firstAtLeast(0.9*r.between(second(0), second(3)), to)
	if from != second(3) || to != second(7) || !found || back != second(8) {
		t.Errorf("it stood from %v to %v, and was back at %v (%v)", from.Unix(), to.Unix(), back.Unix(), found)
	}
	if _, found := r.firstAtLeast(11, second(0)); found {
		t.Error("a rate that it never had was found")
	}
}

func TestEachSweepCountsOverItsOwnTimeAndAnUnreadOneNotAtAll(t *testing.T) {
	before := []reading{{count: 0, at: second(0)}, {count: 100, at: second(5)}, {count: 7, at: second(0)}}
	after := []reading{{count: 50, at: second(10)}, {count: 300, at: second(25)}, {failed: true}}
	if rate, unread := rateBetween(before, after); rate != 15 || unread != 1 {
		t.Errorf("%v a second, with %d unread", rate, unread)
	}
}
