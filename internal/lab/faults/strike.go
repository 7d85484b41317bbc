package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A strike is one fault under way.
type strike struct {
	*storm
	history.Fault
	random  *rand.Rand
	victims servers
}

// aim claims some gateways, or one coordinator that no other fault holds.
func (s *strike) aim(r reach) {
	if r == noServer {
		return
	}
	if r == someGateways {
		gateways := shuffled(s.random, s.role(launch.Gateway))
		s.victims = s.claim(gateways[:1+s.random.IntN(len(gateways))])
		return
	}
	candidates, leader := shuffled(s.random, s.coordinators()), s.leader()
	if i := slices.Index(candidates, leader); s.random.IntN(3) < leaderInThree && i >= 0 {
		candidates[0], candidates[i] = candidates[i], candidates[0]
	}
	for _, candidate := range candidates {
		if s.tryClaim(servers{candidate}) {
			s.victims, s.Leader = servers{candidate}, candidate == leader
			return
		}
	}
}

// struck notes that the fault has taken effect, unless that is known.
func (s *strike) struck() {
	if s.Nodes == nil {
		s.Began, s.Nodes = s.record.Now(), s.victims.names()
	}
}

func (s *strike) idle(least, most time.Duration) { wait.For(s.ctx, between(s.random, least, most)) }

// hold lets a fault last.
func (s *strike) hold() {
	s.struck()
	s.idle(shortestFault, longestFault)
}

// outage lets a fault last that leaves no majority.
func (s *strike) outage() {
	s.struck()
	began := s.record.Now()
	s.idle(shortestOutage, longestOutage)
	s.record.Add(history.Entry{Outage: &history.Span{Began: began, Ended: s.record.Now()}})
}

// both returns the two ways between the victims and others.
func (s *strike) both(others servers) []obstacle { return bothWays(s.victims, others) }

func bothWays(a, b servers) []obstacle {
	return []obstacle{{from: a.names(), to: b.names()}, {from: b.names(), to: a.names()}}
}

// obstruct holds obstacles for the length of a fault.
func (s *strike) obstruct(obstacles ...obstacle) error {
	if len(obstacles) == 1 {
		s.Detail = fmt.Sprint(obstacles[0].from, " to ", obstacles[0].to)
	}
	for _, o := range obstacles {
		defer s.network.obstruct(o)()
	}
	s.hold()
	return nil
}
