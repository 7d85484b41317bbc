package poolsim

import (
	"slices"
	"testing"
	"time"
)

// withLateFounder runs a story on a pool of five that has a backup. One founder is down, and has
// been since the moment at which stopWhen first held.
func withLateFounder(t *testing.T, stopWhen func(*member) bool, story func(s *sim, late *member, others []*member)) {
	for seed, runs := uint64(0), 0; runs < 5; seed++ {
		s := newSim(seed, Options{LogOnly: true})
		if s.size != 5 {
			continue
		}
		s.net.latency = 25 * time.Millisecond
		violation := s.catch(func() {
			for _, m := range s.members {
				m.start()
			}
			for !slices.ContainsFunc(s.members, stopWhen) {
				if s.runFor(time.Millisecond); s.now > time.Minute {
					if slices.ContainsFunc(s.members, func(m *member) bool { return !hasJoined(m) }) {
						s.violate("the pool was not founded")
					}
					t.Logf("in seed %d, no founder was late", seed)
					return
				}
			}
			runs++
			late := s.members[slices.IndexFunc(s.members, stopWhen)]
			late.stop(false)
			s.await("a backup", func() string {
				if s.operator.backup != nil {
					return ""
				}
				s.backUp(nil)
				return "there is none"
			})
			story(s, late, slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == late }))
		})
		if violation != nil {
			t.Fatalf("seed %d: %s", seed, violation.What)
		}
		if seed > 100 {
			t.Fatalf("only %d seeds had a late founder", runs)
		}
	}
}

func (m *member) restartOn(d *disk) {
	m.stop(false)
	m.disk, m.forgetful = d, true
	m.start()
}

func hasJoined(m *member) bool { return m.process.node.Holding().Applied > 0 }

// The founder has not yet followed a leader, and its vote is the third of five.
func TestAnUnusedRestoreCostsNoFounderItsVote(t *testing.T) {
	withLateFounder(t, hasJoined, func(s *sim, late *member, others []*member) {
		for _, m := range others {
			m.stop(false)
		}
		others[0].restartOn(newDisk(&s.world))
		others[1].restartOn(s.restored(others[1], s.operator.backup))
		late.start()
		s.runFor(5 * time.Second)
		others[2].start()
		others[3].start()
		s.keepTidy()
		s.heal()
	})
}

// A founder that never joined has nothing to give up, but only it can say so.
func TestARestoreIsRefusedUntilEveryDiskIsKnownToBeEmpty(t *testing.T) {
	missedTheFounding := func(m *member) bool {
		return len(m.disk.tables()) == 0 && slices.ContainsFunc(m.s.members, hasJoined)
	}
	withLateFounder(t, missedTheFounding, func(s *sim, late *member, others []*member) {
		restored, survivor := others[0], others[1]
		expect := func(refused bool, when string) {
			s.runFor(5 * time.Second)
			if err := s.survey(restored, nil).Check(); (err != nil) != refused || s.mayHoldData(restored) != refused {
				s.violate("%s, recover says: %v", when, err)
			}
		}
		restored.restartOn(s.restored(restored, s.operator.backup))
		others[2].restartOn(newDisk(&s.world))
		others[3].restartOn(newDisk(&s.world))
		kept := survivor.disk
		survivor.restartOn(newDisk(&s.world))
		expect(true, "while the founder is down")
		late.start()
		expect(false, "with every disk empty")
		survivor.restartOn(kept)
		expect(true, "beside a survivor")
	})
}

// A restore has two voters of five when a coordinator that was given up comes back, so it must be confirmed again.
func TestARestoreIsConfirmedAgainOnAHostThatNoLongerLeadsIt(t *testing.T) {
	withLateFounder(t, hasJoined, func(s *sim, late *member, others []*member) {
		first, second, givenUp := others[0], others[1], others[2:]
		for _, m := range others {
			m.stop(false)
		}
		first.restartOn(s.restored(first, s.operator.backup))
		second.restartOn(newDisk(&s.world))
		s.history = newHistory() // the backup lacks the last writes
		until := func(what string, holds func() bool) {
			s.await(what, func() string {
				if holds() {
					return ""
				}
				return s.unsettled()
			})
		}
		confirmed := func() bool {
			s.confirm(first, append(givenUp, late))
			return !first.process.node.Holding().Staged
		}
		until("a confirmation", confirmed)
		until("a handover", first.process.node.HandOver)
		until("another leader", func() bool { return second.process.node.Status().Leader == second.name })
		givenUp[0].start()
		until("a lapse", func() bool { return first.process.node.Holding().Staged })
		s.runFor(time.Second)
		until("a second confirmation", confirmed)
	})
}
