package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A timedLock is a mutex that records how long each holder keeps it. The
// sum says how near the leader is to its limit, and the largest how long a request can wait.
//
// It has a short queue for requests. On a busy leader every gateway's link, the log and the ticks all wait for
// their turns, and a request would wait for one step of each. So requests take the reading side of a [sync.RWMutex],
// which lets them in after the stepper's turn. They go one at a time, since a request may fill a cache, and each
// passes that side on to the next. But votes come first: the requests' turn ends once it has had its share.
type timedLock struct {
	turns    sync.RWMutex
	requests sync.Mutex
	waiting  atomic.Int32 // for requests
	// requestsUntil is zero unless they have the reading side.
	requestsUntil time.Time
	since         time.Time
	total         time.Duration // of all earlier holders
	held          prometheus.Observer
}

// leastRequestsTurn is enough for hundreds of small reads.
const leastRequestsTurn = 2 * time.Millisecond

func (l *timedLock) Lock() {
	l.turns.Lock()
	l.since = time.Now()
}

func (l *timedLock) Unlock() {
	held := time.Since(l.since)
	l.total += held
	l.turns.Unlock()
	l.held.Observe(held.Seconds())
}

func (l *timedLock) lockAhead() {
	l.waiting.Add(1)
	l.requests.Lock()
	l.waiting.Add(-1)
	if asked := time.Now(); l.requestsUntil.IsZero() {
		l.turns.RLock()
		l.requestsUntil = time.Now().Add(max(time.Since(asked)/stepsShare, leastRequestsTurn))
	}
	l.since = time.Now()
}

func (l *timedLock) unlockAhead() {
	held := time.Since(l.since)
	l.total += held
	if l.waiting.Load() == 0 || time.Now().After(l.requestsUntil) {
		l.requestsUntil = time.Time{}
		l.turns.RUnlock()
	}
	l.requests.Unlock()
	l.held.Observe(held.Seconds())
}

// soFar returns how long it has been held in all. Only its holder may ask.
func (l *timedLock) soFar() time.Duration { return l.total + time.Since(l.since) }
