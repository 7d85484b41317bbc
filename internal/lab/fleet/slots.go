package fleet

import (
	"sync"
	"sync/atomic"
	"time"
)

// slotTotals are the slots that a fleet's volunteers offer now, and how many of those run a shard.
type slotTotals struct{ offered, busy atomic.Int64 }

// A slotMeter keeps one stand-in's part of the totals. A shard that stands still in a pause fills no slot.
type slotMeter struct {
	totals *slotTotals

	mu               sync.Mutex
	offered, running int
	// Each of these two is zero unless the stand-in has a free slot, or is paused.
	freeSince, pausedSince time.Time
	pausedBefore           time.Duration
}

func (m *slotMeter) offer(slots int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(slots, m.running)
}

func (m *slotMeter) addRunning(shards int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(m.offered, m.running+shards)
}

func (m *slotMeter) setRunning(shards int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if shards != m.running {
		m.set(m.offered, shards)
	}
}

func (m *slotMeter) set(offered, running int) {
	m.totals.offered.Add(int64(offered - m.offered))
	m.totals.busy.Add(int64(min(offered, running) - min(m.offered, m.running)))
	if offered <= running {
		m.freeSince = time.Time{}
	} else if m.freeSince.IsZero() {
		m.freeSince = time.Now()
	}
	if offered > 0 {
		m.pausedBefore, m.pausedSince = m.pausedBefore+sinceIfSet(m.pausedSince), time.Time{}
	} else if m.offered > 0 {
		m.pausedSince = time.Now()
	}
	m.offered, m.running = offered, running
}

func (m *slotMeter) now() (offered, running int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.offered, m.running
}

// times returns how long the stand-in has had a free slot, and how long all its pauses have been.
func (m *slotMeter) times() (idle, paused time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return sinceIfSet(m.freeSince), m.pausedBefore + sinceIfSet(m.pausedSince)
}

func sinceIfSet(t time.Time) time.Duration {
	if t.IsZero() {
		return 0
	}
	return time.Since(t)
}
