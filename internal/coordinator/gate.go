package coordinator

import "time"

// A leader can fall behind for many reasons: its lock, its log, its processor, or the links. All of them show as
// answers that wait. So it watches that wait, and tells its dispatcher to add no work while it is long. journal/overload.md has the figures.

const (
	// The leader is behind while answers wait for over longestWait, and for behindLingers after the last such.
	longestWait, behindLingers = time.Second, 250 * time.Millisecond
	// Two clocks are taken to drift apart by at most one part in clockDrift, or a queue that grew as slowly would never show.
	// A wait that outlasts the gate by longestDrain may be a pause of either clock, and is then forgotten by one part in pauseFades.
	clockDrift, pauseFades, longestDrain = 1000, 20, 5 * time.Second
)

// A delayMeter finds how long a gateway's events have waited: in its queue, on the link, and for the lock. The two
// clocks have nothing in common, so it compares each frame's delay with the least of late. A long way then counts as no wait.
type delayMeter struct {
	least, last, notedAt, shortAt, behindUntil time.Duration
	// isFading says that a wait has outlasted longestDrain, and has not yet been forgotten whole.
	hasLeast, isFading bool
}

func (m *delayMeter) note(now time.Duration, queuedMs uint64) {
	if queuedMs == 0 {
		return
	}
	delay, oneIn := now-time.Duration(queuedMs)*time.Millisecond, time.Duration(clockDrift)
	if m.isFading {
		oneIn = pauseFades
	}
	if m.least += (now - m.notedAt) / oneIn; !m.hasLeast || delay < m.least {
		m.least, m.hasLeast, m.isFading = delay, true, false
	}
	if m.notedAt, m.last = now, delay-m.least; m.last <= longestWait {
		m.shortAt = now
		return
	}
	m.behindUntil, m.isFading = now+behindLingers, m.isFading || now > m.shortAt+longestDrain
}

// mostAgentsAreBehind lets no one gateway hold up the pool. If that alone is slow, its agents' work should go to others.
func mostAgentsAreBehind(now time.Duration, links []*Link) bool {
	lead := 0
	for _, l := range links {
		if now < l.delay.behindUntil {
			lead += len(l.sessions)
		} else {
			lead -= len(l.sessions)
		}
	}
	return lead > 0
}

// A logMeter times the log's last byte until that is committed, and then the byte that is last by then.
type logMeter struct {
	awaited uint64
	since   time.Duration
}

func (m *logMeter) isBehind(now time.Duration, loggedBytes uint64, uncommittedBytes int) bool {
	if loggedBytes-uint64(uncommittedBytes) >= m.awaited {
		m.awaited, m.since = loggedBytes, now
	}
	return now-m.since > longestWait
}
