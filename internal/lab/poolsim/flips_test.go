package poolsim

import (
	"slices"
	"testing"
	"time"
)

// In a calm pool, one server flips a bit at every stage, again and again. The simulator checks each seal.
func TestNoFlippedBitIsSealed(t *testing.T) {
	for _, maps := range []bool{false, true} {
		wanted := slices.DeleteFunc(slices.Clone(stages), func(at stage) bool { return at == inPacking && !maps || (at == inVote || at == inBatch) && maps })
		for seed := uint64(0); len(wanted) > 0; seed++ {
			if seed == 1000 {
				t.Fatalf("with maps %v, no seed had %q", maps, wanted)
			}
			s := newSim(seed, Options{})
			if slices.ContainsFunc(s.work.(*fullPool).analysts, func(a *analyst) bool { return a.large != maps }) {
				continue
			}
			violation := s.catch(func() {
				for _, m := range s.members {
					m.start()
				}
				s.every(time.Second, func() {
					if !s.healed {
						s.members[0].weakAt = slices.Clone(stages)
					}
				})
				s.runFor(8 * time.Second)
				s.heal()
				if s.counts[string(afterCheck)] > 0 && s.counts["keeper overruled"] == 0 {
					s.violate("the operator was not told")
				}
			})
			if violation != nil {
				t.Fatalf("seed %d: %s", seed, violation.What)
			}
			wanted = slices.DeleteFunc(wanted, func(at stage) bool { return s.counts[string(at)] > 0 })
		}
	}
}
