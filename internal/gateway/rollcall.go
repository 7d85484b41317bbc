package gateway

import (
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A new leader takes seconds to meet a large fleet, and takes no answer from an agent that it has not met. So the
// gateway introduces an agent at once if it has an answer. The others wait here, and not in the link's buffers, where no
// answer could pass them. They follow as fast as the leader replies. journal/a-new-leader.md has the figures.
//
// The caller of each method holds Gateway.mu.

// The leader may owe as many replies as let the whole call end within mostRoundTrips.
const mostRoundTrips = 16

// A rollCall is the agents that a leader has yet to meet.
type rollCall struct {
	// waiting is oldest first, so that of two connections with one key the leader takes the later for the newer.
	// Only one that an earlier leader has welcomed can have an answer, and so pass the others.
	waiting             []*session
	window, repliesOwed int
	ended               bool
}

func (g *Gateway) beginRollCall() {
	call := &g.leader.rollCall
	call.window = max(g.limits.rollCallWindow, len(g.sessions)/mostRoundTrips)
	for _, id := range slices.Sorted(maps.Keys(g.sessions)) {
		if s := g.sessions[id]; s.hasAnswer() {
			g.introduce(s)
		} else {
			call.waiting = append(call.waiting, s)
		}
	}
	g.callMore()
}

func (s *session) hasAnswer() bool {
	for _, held := range s.held {
		if held.answered {
			return true
		}
	}
	return false
}

// joinRollCall is for an agent that has just connected.
func (g *Gateway) joinRollCall(s *session) {
	switch {
	case g.leader == nil:
	case g.leader.rollCall.ended:
		g.introduce(s)
	default:
		g.leader.rollCall.waiting = append(g.leader.rollCall.waiting, s)
	}
}

// noteAnswers lets an agent pass those that have none, now and under any later leader.
func (g *Gateway) noteAnswers(s *session, answers []*wire.Answer) {
	for _, answer := range answers {
		key := answer.GetLease().GetBlock().Key()
		if held, isHeld := s.held[key]; isHeld {
			held.answered = true
			s.held[key] = held
		}
	}
	if len(answers) > 0 && g.leader != nil && s.token != "" {
		g.introduce(s)
	}
}

// introduce tells the leader of an agent, once. One that has gone or been refused could only put its own newer connection out.
func (g *Gateway) introduce(s *session) {
	if s.introducedTo != g.leader && g.sessions[s.id] == s && !s.refused {
		s.introducedTo, s.awaitsReply = g.leader, true
		g.leader.rollCall.repliesOwed++
		g.report(s.attachEvent())
	}
}

// noteReply is for an agent that has been welcomed or refused, or has gone.
func (g *Gateway) noteReply(s *session) {
	if s.awaitsReply && s.introducedTo == g.leader {
		s.awaitsReply = false
		g.leader.rollCall.repliesOwed--
		g.callMore()
	}
}

func (g *Gateway) callMore() {
	call := &g.leader.rollCall
	for ; len(call.waiting) > 0 && call.repliesOwed < call.window; call.waiting = call.waiting[1:] {
		g.introduce(call.waiting[0])
	}
	if len(call.waiting) == 0 && !call.ended {
		call.waiting, call.ended, g.leader.batch().Reported = nil, true, true
	}
}
