package poolsim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"
)

var holes = flag.Uint64("holes", 60, "how many seeds the test of fresh holes runs")

// holeFreshEntries flips a bit among the entries that a stopped member's store lacks, and spares its log's end.
func (s *sim) holeFreshEntries(m *member) bool {
	if _, ok := m.disk.inspect(); !ok {
		return false
	}
	logs := slices.DeleteFunc(m.disk.names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	for range 30 {
		data := m.disk.live[pick(&s.world, logs...)].data
		at := s.rand.IntN(len(data))
		data[at] ^= 1
		if after, _ := m.disk.inspect(); after.log != nil && !after.log.Holds(after.flushed) {
			return true
		}
		data[at] ^= 1
	}
	return false
}

// Links are cut first, so that some logs lag and others end in entries that are lost. The power then fails, and a bare majority comes back.
func TestAMemberThatBridgesAHoleInItsLogLosesNoWrite(t *testing.T) {
	var holed, served int
	for seed := range *holes {
		s := newSim(seed, Options{LogOnly: true})
		violation := s.catch(func() {
			for _, m := range s.members {
				m.start()
			}
			s.takeImages()
			for range s.rand.IntN(3) {
				s.strike(fault{"cut", pick(&s.world, (*sim).isolate, (*sim).partition)})
			}
			s.runFor(s.upTo(2 * time.Second))
			s.rand.Shuffle(s.size, func(i, k int) { s.members[i], s.members[k] = s.members[k], s.members[i] })
			for _, m := range s.members {
				m.stop(true)
			}
			damaged, isHoled := s.members[0], s.holeFreshEntries(s.members[0])
			damaged.forgetful = isHoled
			for _, m := range s.members[:s.size/2+1] {
				m.start()
			}
			s.runFor(time.Second)
			written := s.counts["write"]
			if s.chance(0.5) {
				s.after(s.upTo(2*time.Second), func() { s.crash(pick(&s.world, s.members[:2]...), true) })
			}
			if s.runFor(9 * time.Second); isHoled {
				holed++
				served += min(s.counts["write"]-written, 1)
			}
			for _, m := range s.members[s.size/2+1:] {
				m.start()
			}
			s.heal()
		})
		if violation != nil {
			t.Errorf("seed %d: %s", seed, violation.What)
		}
	}
	if t.Logf("%d of %d bare majorities with such a hole served", served, holed); 2*served <= holed {
		t.Error("that is too few")
	}
}
