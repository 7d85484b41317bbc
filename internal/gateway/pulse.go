package gateway

import (
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// waitingHeartbeat is the gateway's own pace until a Welcome sets one.
	waitingHeartbeat = time.Second
	// busyHeartbeat is its pace while the agent has a job, so that an agent soon leaves a gateway that has frozen.
	// The leader of a huge fleet asks for a slower one.
	busyHeartbeat = time.Second
	// A heartbeat may be late by one part in roundsPerBeat.
	roundsPerBeat = 50
	// paceGrace lets an agent learn of a new pace before it is held to it.
	paceGrace = 2 * time.Second
)

// A pulse times one session's heartbeats, in both directions. Its timer fires
// only when something is due, so a busy session costs it next to nothing.
type pulse struct {
	mu       sync.Mutex
	timer    *time.Timer
	interval time.Duration // zero until the agent has been told one
	busyGap  time.Duration // likewise
	// All are uptimes.
	due, sent, heard, excusedUntil time.Duration
	// deaf is set while it is the gateway that does not read.
	deaf bool
	busy bool
}

func (s *session) startPulse() {
	p := &s.pulse
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent = uptime()
	p.due = p.sent + waitingHeartbeat
	p.timer = time.AfterFunc(waitingHeartbeat, s.onPulse)
}

func (s *session) onPulse() {
	if s.ctx.Err() != nil {
		return
	}
	p := &s.pulse
	p.mu.Lock()
	now := uptime()
	beat, silent := p.advance(now)
	p.timer.Reset(p.due - now + p.untilRound())
	p.mu.Unlock()
	switch {
	case silent:
		s.close(endSilent)
	case beat:
		s.send(heartbeat)
	}
}

// untilRound returns the time from due to the next of some round times that all sessions share.
// Ten thousand timers a second would otherwise each wake a thread of their own.
func (p *pulse) untilRound() time.Duration {
	round := max(min(p.interval, busyHeartbeat)/roundsPerBeat, time.Millisecond)
	return round - p.due%round
}

// advance says what is due now, and sets when to look again.
func (p *pulse) advance(now time.Duration) (beat, silent bool) {
	interval := p.interval
	if interval == 0 {
		interval = waitingHeartbeat
	}
	// If the timer is late, so is the reader: the agent's frames may be waiting in the socket.
	if p.interval == 0 || p.deaf || now-p.due > interval/2 {
		p.excusedUntil = max(p.excusedUntil, now+interval)
	}
	gap := interval
	if p.busy {
		gap = min(interval, max(p.busyGap, busyHeartbeat))
	}
	if now >= p.sent+gap {
		beat, p.sent = true, now
	}
	deadline := max(p.heard+wire.MissedHeartbeats*interval, p.excusedUntil)
	if now >= deadline {
		p.due = now + interval
		return false, true
	}
	p.due = min(p.sent+gap, deadline)
	return beat, false
}

func (p *pulse) setInterval(interval time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if interval == p.interval {
		return
	}
	now := uptime()
	p.interval, p.excusedUntil = interval, now+paceGrace+interval
	p.lookSoon(now)
}

func (p *pulse) setBusyGap(gap time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if gap < p.busyGap {
		p.lookSoon(uptime())
	}
	p.busyGap = gap
}

func (p *pulse) setBusy(busy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if busy && !p.busy {
		p.lookSoon(uptime())
	}
	p.busy = busy
}

func (p *pulse) lookSoon(now time.Duration) {
	wait := min(p.interval, busyHeartbeat)
	p.due = now + wait
	p.timer.Reset(wait)
}

func (p *pulse) noteSent() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent = uptime()
}

func (p *pulse) noteHeard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard, p.deaf = uptime(), false
}

// noteDeaf excuses the agent's silence until the next noteHeard.
func (p *pulse) noteDeaf() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deaf = true
}
