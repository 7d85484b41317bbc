package coordinator

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A timedLock is a mutex that records how long each holder keeps it. The
// sum says how near the leader is to its limit, and the largest how long a request can wait.
type timedLock struct {
	mu    sync.Mutex
	since time.Time
	held  prometheus.Observer
}

func (l *timedLock) Lock() {
	l.mu.Lock()
	l.since = time.Now()
}

func (l *timedLock) Unlock() {
	held := time.Since(l.since)
	l.mu.Unlock()
	l.held.Observe(held.Seconds())
}
