package agent

import (
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// batchBytes leaves a frame room for one more inline answer, and for every lease to be released.
const batchBytes = wire.MaxFrameBytes / 2

// outbox is what a session has yet to say. It dies with its connection: the
// next Hello and Welcome say again whatever still matters. So the send methods
// do nothing on a nil session.
type outbox struct {
	wake      chan struct{}
	heartbeat time.Duration
	capacity  *wire.Capacity
	progress  bool
	released  []*wire.Block
	answers   []*lease
	values    []askedValue
}

func (s *session) sendCapacity(capacity *wire.Capacity) {
	s.post(func() { s.capacity = capacity })
}

func (s *session) sendProgress() { s.post(func() { s.progress = true }) }

func (s *session) sendRelease(block *wire.Block) {
	s.post(func() { s.released = append(s.released, block) })
}

func (s *session) sendAnswer(l *lease) { s.post(func() { s.answers = append(s.answers, l) }) }

func (s *session) post(change func()) {
	if s == nil {
		return
	}
	change()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// sendUntilClosed is the connection's only writer after the Hello.
func (a *Agent) sendUntilClosed(ctx context.Context, s *session) {
	quiet := time.NewTimer(0)
	defer quiet.Stop()
	var pacer wire.Pacer
	var askedAt time.Time
	for {
		frame, heartbeat := a.nextFrame(s)
		if frame == nil {
			quiet.Reset(heartbeat)
			select {
			case <-s.wake:
				pacer.Wait(ctx)
				continue
			case <-quiet.C:
				frame = new(wire.FromAgent)
			case <-ctx.Done():
				return
			}
		}
		if cache := a.config.Cache; cache != nil && time.Since(askedAt) >= heartbeat/2 {
			frame.CachedJobs, askedAt = cache.SomeCachedJobs(wire.MaxCachedJobs), time.Now()
		}
		if s.conn.Send(frame) != nil {
			return // the reader reports it, after any refusal that explains it
		}
	}
}

// nextFrame empties the outbox into a frame, or returns nil if there is nothing to say.
func (a *Agent) nextFrame(s *session) (_ *wire.FromAgent, heartbeat time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var answers []*wire.Answer
	for size := 0; len(s.answers) > 0 && size < batchBytes; s.answers = s.answers[1:] {
		if l := s.answers[0]; a.holds(l) {
			answer := a.signed(l, l.answerFrame())
			answers, size, l.renewed = append(answers, answer), size+answer.SizeVT(), false
		}
	}
	var progress []*wire.Progress
	if s.progress {
		progress, s.progress = a.progress(), false
	}
	if len(answers) > 0 || len(s.released) > 0 || s.capacity != nil || len(progress) > 0 {
		frame := &wire.FromAgent{Capacity: s.capacity, Answers: answers, Released: s.released, Progress: progress}
		s.capacity, s.released = nil, nil
		return frame, s.heartbeat
	}
	if frame := a.nextValue(s); frame != nil {
		return frame, s.heartbeat
	}
	s.answers, s.values = append([]*lease(nil), s.answers...), nil // lets go of the leases that the old arrays point to
	return nil, s.heartbeat
}
