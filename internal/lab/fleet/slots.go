package fleet

import (
	"sync"
	"sync/atomic"
)

// slotTotals are the slots that a fleet's volunteers offer now, and how many of those run a shard.
type slotTotals struct{ offered, busy atomic.Int64 }

// A slotMeter keeps one stand-in's part of the totals. A shard that stands still in a pause fills no slot.
type slotMeter struct {
	totals *slotTotals

	mu               sync.Mutex
	offered, running int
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

func (m *slotMeter) set(offered, running int) {
	m.totals.offered.Add(int64(offered - m.offered))
	m.totals.busy.Add(int64(min(offered, running) - min(m.offered, m.running)))
	m.offered, m.running = offered, running
}
