package poolsim

import (
	"testing"
	"time"
)

// Every folder is copied in mid-work, each after its coordinator has stopped. Coordinators keep crashing while the operator runs recover.
func TestCopiesServeOnlyOnAnOperatorsWordAndThenLackNothing(t *testing.T) {
	for seed := range *seeds / 4 {
		s := newSim(seed, Options{LogOnly: seed%4 != 0})
		violation := s.catch(func() {
			for _, m := range s.members {
				m.start()
			}
			s.takeImages()
			for _, m := range s.members {
				s.runFor(s.upTo(100 * time.Millisecond))
				m.stop(s.chance(0.5))
				m.disk = m.disk.copied()
			}
			for _, m := range s.members {
				m.start()
			}
			if s.runFor(5 * time.Second); s.leader() != nil {
				s.violate("copies serve, and no operator has answered for them")
			}
			s.repeat(func() (done bool) {
				if s.chance(0.2) {
					s.crash(pick(&s.world, s.members...), s.chance(0.5))
				}
				s.goOnFromCopies(pick(&s.world, s.members...))
				return s.leader() != nil
			})
			s.heal()
		})
		if violation != nil {
			t.Fatalf("seed %d: %s", seed, violation.What)
		}
	}
}

// goOnFromCopies is `tidepool recover` on one host, whose word may reach only some of the others.
func (s *sim) goOnFromCopies(m *member) {
	survey := s.survey(m, nil)
	if survey.Check() != nil {
		return
	}
	var names []string
	for _, voter := range survey.Voters() {
		names = append(names, voter.Name)
	}
	for _, voter := range survey.Released() {
		if p := s.byAddress[voter.Address].process; s.chance(0.7) {
			p.do(func() { _ = p.node.GoOnFromCopies(names) })
		}
	}
}
