package coordinator

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A timedLock is a mutex that records how long each holder keeps it. The
// sum says how near the leader is to its limit, and the largest how long a request can wait.
//
// It has a short queue for requests. On a busy leader every gateway's link, the log and the
// ticks all wait for their turns, and a request would wait for one step of each. So requests take
// the reading side of a [sync.RWMutex], which lets all of them in after the stepper's turn,
// and then lets its next turn in. They still go one at a time, since a request may fill a cache.
type timedLock struct {
	turns    sync.RWMutex
	requests sync.Mutex
	since    time.Time
	total    time.Duration // of all earlier holders
	held     prometheus.Observer
}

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
	l.turns.RLock()
	l.requests.Lock()
	l.since = time.Now()
}

func (l *timedLock) unlockAhead() {
	held := time.Since(l.since)
	l.total += held
	l.requests.Unlock()
	l.turns.RUnlock()
	l.held.Observe(held.Seconds())
}

// soFar returns how long it has been held in all. Only its holder may ask.
func (l *timedLock) soFar() time.Duration { return l.total + time.Since(l.since) }
