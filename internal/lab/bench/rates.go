package bench

import (
	"context"
	"sort"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// A rate counts as reached once it has held for rateWindow.
const rateWindow = 2 * time.Second

// rates are the readings of a count that grows, in order. There is at least one.
type rates []reading

// watchRate reads a count until the function that it returns is called.
func watchRate(ctx context.Context, count func() float64) func() rates {
	ctx, cancel := context.WithCancel(ctx)
	var all rates
	var watching sync.WaitGroup
	watching.Go(func() {
		for err := error(nil); err == nil; err = sleep(ctx, fleet.ReportEvery) {
			all = append(all, reading{count: count(), at: time.Now()})
		}
	})
	return func() rates {
		cancel()
		watching.Wait()
		return all
	}
}

// from returns those since a time, or the last.
func (r rates) from(t time.Time) rates {
	return r[sort.Search(len(r)-1, func(i int) bool { return !r[i].at.Before(t) }):]
}

// between returns the growth in a second, on average.
func (r rates) between(from, to time.Time) float64 {
	first, last := r.from(from)[0], r.from(to)[0]
	if !last.at.After(first.at) {
		return 0
	}
	return (last.count - first.count) / last.at.Sub(first.at).Seconds()
}

// firstAtLeast returns the start of the first window, since a time, that has a rate.
func (r rates) firstAtLeast(rate float64, since time.Time) (time.Time, bool) {
	for _, start := range r.from(since) {
		if end := start.at.Add(rateWindow); !end.After(r[len(r)-1].at) && r.between(start.at, end) >= rate {
			return start.at, true
		}
	}
	return time.Time{}, false
}

// longestStandstill returns the longest span, since a time, in which the count did not grow.
func (r rates) longestStandstill(since time.Time) (from, to time.Time) {
	r = r.from(since)
	moved := r[0]
	from, to = moved.at, moved.at
	for _, next := range r {
		if next.at.Sub(moved.at) > to.Sub(from) {
			from, to = moved.at, next.at
		}
		if next.count > moved.count {
			moved = next
		}
	}
	return from, to
}
