package poolsim

import (
	"testing"
	"time"
)

// leaveBehind stops a member until the others' logs no longer have what it lacks.
func (s *sim) leaveBehind(old *member, others []*member) {
	old.stop(false)
	s.await("logs that start after the old one's end", func() string {
		kept, _ := old.disk.inspect()
		last, _ := kept.log.LastIndex()
		for _, m := range others {
			if own, ok := m.disk.inspect(); !ok || own.start.Index <= last {
				return m.name + " has the entries that it lacks"
			}
		}
		return ""
	})
}

// The sweeps leave this damage out, since nothing can mend it: see breakStore.
func TestAPoolWhoseOnlySoundStoreIsTooOldWaitsAndSpoilsNothing(t *testing.T) {
	for seed := range uint64(20) {
		s := newSim(seed, Options{LogOnly: true})
		s.sizes.Segment, s.sizes.Keep, s.sizes.Hold = 2<<10, 2<<10, 2<<10 // so that the logs soon move on
		violation := s.catch(func() {
			for _, m := range s.members {
				m.start()
			}
			s.takeImages()
			old, others := s.members[0], s.members[1:]
			s.leaveBehind(old, others)

			var tables [][]byte
			for _, m := range others {
				m.stop(false)
				m.disk.settle()
				tables, m.forgetful = append(tables, m.disk.live[m.disk.tables()[0]].data), true
			}
			flipAndStart := func() {
				for _, table := range tables {
					table[len(table)/2] ^= 1
				}
				for _, m := range s.members {
					m.start()
				}
			}
			written := s.counts["write"]
			flipAndStart()
			if s.runFor(20 * time.Second); s.counts["write"] != written {
				s.violate("it confirms writes, though no store has the earlier ones")
			}
			// A restore may yet read what the damage has spared, so the wait must have cost no file.
			for _, m := range s.members {
				m.stop(false)
			}
			flipAndStart()
			s.heal()
		})
		if violation != nil {
			t.Errorf("seed %d: %s", seed, violation.What)
		}
	}
}
