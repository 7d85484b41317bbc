package fleet

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// Bucket i holds times up to shortestWait × 2^(i/bucketsPerDoubling): 9% apart, up to 100 s.
	shortestWait       = 100 * time.Microsecond
	bucketsPerDoubling = 8
	waitBuckets        = 20 * bucketsPerDoubling
)

// Waits counts times, such as those from first sending an answer to its durable acknowledgement.
type Waits [waitBuckets]int64

// Plus adds sign times other's counts.
func (w Waits) Plus(sign int64, other Waits) Waits {
	for i := range w {
		w[i] += sign * other[i]
	}
	return w
}

// Count returns how many there are.
func (w Waits) Count() (total int64) {
	for _, count := range w {
		total += count
	}
	return total
}

// Quantile rounds up to the end of its bucket. It is zero if there are no waits.
func (w Waits) Quantile(q float64) time.Duration {
	rest := int64(math.Ceil(q * float64(w.Count())))
	for i, count := range w {
		if rest -= count; rest <= 0 && count > 0 {
			return time.Duration(float64(shortestWait) * math.Exp2(float64(i)/bucketsPerDoubling))
		}
	}
	return 0
}

type waitCounter [waitBuckets]atomic.Int64

func (c *waitCounter) add(wait time.Duration) {
	bucket := math.Ceil(bucketsPerDoubling * math.Log2(max(float64(wait)/float64(shortestWait), 1)))
	c[min(int(bucket), waitBuckets-1)].Add(1)
}

func (c *waitCounter) read() (w Waits) {
	for i := range c {
		w[i] = c[i].Load()
	}
	return w
}

// watchLags finds how late this process's timers are. When they are late, its stand-ins are slower than their profile.
func (f *Fleet) watchLags() {
	const every = 20 * time.Millisecond
	for asked := time.Now(); wait.For(f.ctx, every); asked = time.Now() {
		f.lags.add(time.Since(asked) - every)
	}
}

// A stopwatch times one stand-in's answers, across its connections.
type stopwatch struct {
	mu     sync.Mutex
	sentAt map[wire.BlockKey]time.Time
}

func (s *stopwatch) start(answers []*wire.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sentAt == nil {
		s.sentAt = map[wire.BlockKey]time.Time{}
	}
	for _, answer := range answers {
		if block := answer.GetLease().GetBlock().Key(); s.sentAt[block].IsZero() {
			s.sentAt[block] = time.Now()
		}
	}
}

func (s *stopwatch) isTiming() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.sentAt) > 0
}

func (s *stopwatch) stop(acks []*wire.Ack, waits *waitCounter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ack := range acks {
		if sentAt, timed := s.sentAt[ack.Block.Key()]; timed && ack.Outcome == wire.Ack_OUTCOME_DONE {
			waits.add(time.Since(sentAt))
			delete(s.sentAt, ack.Block.Key())
		}
	}
}
