package objects

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"
)

// A Pace gives transfers more time once one has run out of it. Those that share a slow link would otherwise all run
// out together, and start again for ever. A limit on silence would not do: buffers hide how far an upload has come.
type Pace struct {
	mu        sync.Mutex
	doublings int
	// slowAt is when a transfer last took more than its usual time.
	slowAt time.Time
}

const (
	// mostDoublings lets a gateway's share of large values pass a link of about 3 Mbit/s at once.
	mostDoublings = 6
	paceMemory    = 5 * time.Minute
)

type doublingsKey struct{}

// Stretch returns a time limit as the [Pace.Do] that has made ctx wants it.
func Stretch(ctx context.Context, usual time.Duration) time.Duration {
	doublings, _ := ctx.Value(doublingsKey{}).(int)
	return usual << doublings
}

// Do calls transfer, which must [Stretch] its limits, and reports whether it has failed for want of time.
func (p *Pace) Do(ctx context.Context, usual time.Duration, transfer func(context.Context) (tooSlow bool)) {
	p.mu.Lock()
	if time.Since(p.slowAt) > paceMemory {
		p.doublings = 0
	}
	began, doublings := time.Now(), p.doublings
	p.mu.Unlock()

	least, _ := ctx.Value(doublingsKey{}).(int)
	tooSlow := transfer(context.WithValue(ctx, doublingsKey{}, max(doublings, least)))

	p.mu.Lock()
	defer p.mu.Unlock()
	if took := time.Since(began); took >= usual {
		p.slowAt = time.Now()
		if tooSlow && took >= usual<<doublings {
			doublings = bits.Len64(uint64(took/usual)) + 1 // so the next has over twice as long as this one took
		}
		p.doublings = max(p.doublings, min(doublings, mostDoublings))
	}
}

// Unhurried is for a caller that has a limit of its own. A bucket has no other copy to try, so a second limit would only end the work sooner.
func (s *Store) Unhurried(ctx context.Context) context.Context {
	if s.Bucket == nil {
		return ctx
	}
	return context.WithValue(ctx, doublingsKey{}, mostDoublings)
}

// paced is for a transfer that somebody waits for. They should soon hear of a store that does not answer at all.
func (s *Store) paced(ctx context.Context, bytes uint64, transfer func(context.Context) error) (err error) {
	s.pace.Do(ctx, patienceFor(bytes), func(ctx context.Context) bool {
		err = transfer(ctx)
		return errors.Is(err, context.DeadlineExceeded) && s.answersSmallRequests()
	})
	return err
}

func (s *Store) answersSmallRequests() bool {
	if s.Bucket == nil {
		return 2*len(s.Reports()) > countVoters(s.Group().Members)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.troubles[reaching].err == nil
}
