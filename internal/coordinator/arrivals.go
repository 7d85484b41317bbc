package coordinator

import (
	"sync"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// mostArrivedBytes bounds a link's frames that wait for the core, but for one. The rest of an overload waits in the gateway.
const mostArrivedBytes = 1 << 20

// arrivals are the frames of one link that have been read and checked, and wait for the core.
//
// A gateway sends what it has every few milliseconds, which is often one answer, and its socket takes seconds' worth of such
// frames. A link gets one step in each round of the lock, so with dozens of links that step must take all that has come.
type arrivals struct {
	mu      sync.Mutex
	changed sync.Cond
	waiting []arrival
	bytes   int
	closed  bool
}

type arrival struct {
	frame    *wire.FromGateway
	findings []finding
	bytes    int
}

func newArrivals() *arrivals {
	q := new(arrivals)
	q.changed.L = &q.mu
	return q
}

// add waits for room. It joins the frame to the last, whose time it then shares, unless that is a step's worth already.
func (q *arrivals) add(a arrival) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes >= mostArrivedBytes {
		q.changed.Wait()
	}
	q.bytes += a.bytes
	q.changed.Broadcast()
	if n := len(q.waiting); n > 0 && q.waiting[n-1].frame.Term == a.frame.Term && len(q.waiting[n-1].frame.Events) < eventsAtOnce {
		last := &q.waiting[n-1]
		last.frame.Events, last.frame.Reported = append(last.frame.Events, a.frame.Events...), last.frame.Reported || a.frame.Reported
		last.findings, last.bytes = append(last.findings, a.findings...), last.bytes+a.bytes
		return
	}
	q.waiting = append(q.waiting, a)
}

func (q *arrivals) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.changed.Broadcast()
}

// take waits for the oldest. It finds none once the queue is closed and empty.
func (q *arrivals) take() (a arrival, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) == 0 && !q.closed {
		q.changed.Wait()
	}
	if len(q.waiting) == 0 {
		return a, false
	}
	a, q.waiting[0], q.waiting = q.waiting[0], arrival{}, q.waiting[1:]
	q.bytes -= a.bytes
	q.changed.Broadcast()
	return a, true
}
