package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

// readingPatience is how long a pool has to show a sweep.
const readingPatience = 30 * time.Second

// A reading is the accepted shards of one sweep, or of all single jobs. Each has its own time, since a busy pool is slow to give them.
type reading struct {
	count  float64
	at     time.Time
	failed bool
}

// readAccepted begins to read the single jobs and each sweep, and returns a function that waits for the readings.
func (t *traffic) readAccepted(ctx context.Context) func() []reading {
	all := []reading{{at: time.Now()}}
	for _, r := range t.soFar() {
		all[0].count += float64(r.last.Progress())
	}
	if t.scenario.Variants > 0 {
		all = append(all, make([]reading, sweepers)...)
	}
	var asking sync.WaitGroup
	for sweep := range len(all) - 1 {
		asking.Go(func() { all[1+sweep] = t.readSweep(ctx, sweep) })
	}
	return func() []reading {
		asking.Wait()
		return all
	}
}

func (t *traffic) readSweep(ctx context.Context, sweep int) (r reading) {
	ctx, cancel := context.WithTimeout(ctx, readingPatience)
	defer cancel()
	var asked time.Time
	variants, err := insist(ctx, func() ([]client.Variant, error) {
		asked = time.Now()
		variants, _, err := t.analysts[sweep].Sweep(ctx, sweepID)
		return variants, err
	})
	// Any other error is that of a sweep which has no jobs yet.
	if ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
		return reading{at: t.rig.readyAt.Add(t.shardTimes(sweepsComeAt)), failed: true}
	}
	for _, v := range variants {
		r.count += float64(v.Progress())
	}
	r.at = asked.Add(time.Since(asked) / 2)
	return r
}

// rateBetween returns the accepted shards a second. A sweep whose first reading failed counts from when it was sent.
func rateBetween(before, after []reading) (rate float64, unread int) {
	for i := range after {
		if after[i].failed || !after[i].at.After(before[i].at) {
			unread++
		} else {
			rate += (after[i].count - before[i].count) / after[i].at.Sub(before[i].at).Seconds()
		}
	}
	return rate, unread
}
