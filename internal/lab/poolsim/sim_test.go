package poolsim

import (
	"bytes"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) {
	// Almost nothing outlives a seed, so the default would collect all the time.
	heap.Allow(heap.Allowance{LeastBytes: 256 << 20, LeastPercent: 100})
	m.Run()
}

var seeds = flag.Uint64("seeds", 100, "how many seeds each sweep runs")

func sweep(t *testing.T, options Options) {
	summary := Sweep(t.Context(), 1, *seeds, options, func(uint64) {})
	for _, violation := range summary.Violations {
		t.Error(violation)
	}
	wanted := []string{"object fetched", "voter vanished with its value", "upload broken off", "merged block overturned", "task done by a follower", "keeper overruled",
		"parcels shipped", "value read from a batch", "coordinator spared an object", "crate put", "voter sent other files", "seal of large pages",
		"job that lets shards fail", "job with too many failed shards"}
	for _, kind := range loads {
		wanted = append(wanted, kind.name)
	}
	if options.LogOnly {
		wanted = nil
	}
	wanted = append(wanted, "most members damaged", "restore")
	for _, f := range faults {
		if f.name != "damaged object" || !options.LogOnly {
			wanted = append(wanted, f.name)
		}
	}
	for _, name := range wanted {
		if summary.Counts[name] == 0 && !t.Failed() {
			t.Errorf("no seed had %q", name)
		}
	}
}

func TestPoolKeepsItsPromises(t *testing.T) { sweep(t, Options{}) }

func TestLogKeepsItsPromises(t *testing.T) { sweep(t, Options{LogOnly: true}) }

func TestSeedReplaysExactly(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(10) {
		var first, second bytes.Buffer
		a, b, untraced := Run(seed, Options{Trace: &first}), Run(seed, Options{Trace: &second}), Run(seed, Options{})
		if first.String() != second.String() || a.Events != b.Events || a.Events != untraced.Events {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}

// With a round trip of 50 ms, a calm pool keeps its leader, and one that loses it soon writes again.
func TestFailOverAcrossACountry(t *testing.T) {
	tier.Long(t)
	for _, powerLoss := range []bool{false, true} {
		var pauses []time.Duration
		for seed := range uint64(100) {
			s := newSim(seed, Options{LogOnly: true})
			s.net.latency = 25 * time.Millisecond
			violation := s.catch(func() {
				for _, m := range s.members {
					m.start()
				}
				if s.runFor(5 * time.Second); s.counts["leadership"] != 1 {
					s.violate("a calm pool had %d leaders", s.counts["leadership"])
				}
				s.leader().stop(powerLoss)
				lost, written := s.now, s.counts["write"]
				for s.counts["write"] == written && s.now-lost < time.Minute {
					s.runFor(time.Millisecond)
				}
				pauses = append(pauses, s.now-lost)
			})
			if violation != nil {
				t.Fatalf("seed %d: %s", seed, violation.What)
			}
		}
		slices.Sort(pauses)
		t.Logf("power loss %v: writes resume after %v in the median, and %v at worst", powerLoss, pauses[len(pauses)/2], slices.Max(pauses))
		if slices.Max(pauses) > 2*time.Second {
			t.Error("that is over 2 s")
		}
	}
}

// A leader whose messages come about as late as the others give up on it once split them over two terms.
func TestFailOverFromALaggingLeader(t *testing.T) {
	tier.Long(t)
	for _, lag := range []time.Duration{550 * time.Millisecond, 700 * time.Millisecond} {
		var pauses []time.Duration
		for seed := range uint64(100) {
			s := newSim(seed, Options{LogOnly: true})
			violation := s.catch(func() {
				for _, m := range s.members {
					m.start()
				}
				s.runFor(3*time.Second + s.upTo(time.Second))
				s.leader().lag = lag
				pauses = append(pauses, s.longestPause(8*time.Second))
			})
			if violation != nil {
				t.Fatalf("seed %d: %s", seed, violation.What)
			}
		}
		slices.Sort(pauses)
		t.Logf("%v each way: writes pause for %v in the median, and %v at worst", lag, pauses[len(pauses)/2], slices.Max(pauses))
		if slices.Max(pauses) > 2500*time.Millisecond {
			t.Error("that is over 2.5 s")
		}
	}
}

// longestPause runs for the span, and times the gaps between acknowledged writes.
func (s *sim) longestPause(span time.Duration) (longest time.Duration) {
	for end, last, written := s.now+span, s.now, s.counts["write"]; s.now < end; {
		s.runFor(5 * time.Millisecond)
		if longest = max(longest, s.now-last); s.counts["write"] != written {
			last, written = s.now, s.counts["write"]
		}
	}
	return longest
}

// B goes back to an image of its disk while A, the only witness, is down. No
// protocol can notice that. But when A returns, the pool must stop, not diverge in silence.
// Here A leaves the log, and is heard. TestACoordinatorThatComesBackWithLostWritesHaltsThePool, in package node, shows the halt.
func TestUnseenRollbackStopsThePool(t *testing.T) {
	s := newSim(1, Options{LogOnly: true})
	var a *member
	violation := s.catch(func() {
		for _, m := range s.members {
			m.start()
		}
		s.runFor(2 * time.Second)
		a = s.leader().member
		others := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == a })
		b, blind, holders := others[0], others[1:1+s.size/2], slices.Concat(others[1+s.size/2:], []*member{a})
		for _, from := range s.members {
			for _, to := range blind {
				s.cut(from.name, to.name, time.Second)
			}
		}
		s.runFor(100 * time.Millisecond)
		image := b.disk.image()
		s.runFor(800 * time.Millisecond)
		for _, m := range holders {
			m.stop(false)
			m.keepDown(3 * time.Second)
		}
		b.stop(false)
		b.disk = image
		b.start()
		// The simulator's own checks would end the run at the first lost write.
		s.history = newHistory()
		s.runFor(2900 * time.Millisecond)
		for range 10_000 {
			clear(s.history.digests)
			clear(s.history.states)
			s.runFor(time.Millisecond)
		}
	})
	if violation == nil || !strings.Contains(violation.What, a.name+" says that it holds confirmed writes that the others have lost") {
		t.Fatalf("got %v", violation)
	}
	if status := a.process.node.Status(); status.Role != replica.Waiting || !strings.Contains(status.Why, "the others have lost") {
		t.Errorf("the witness goes on: %+v", status)
	}
}

// Disks that are emptied during the founding once left every member in a group that could not elect.
func TestFoundingSurvivesEmptiedDisks(t *testing.T) {
	for seed := range 2 * *seeds {
		s := newSim(seed, Options{LogOnly: true})
		s.net.latency = 25 * time.Millisecond
		violation := s.catch(func() {
			for _, m := range s.members {
				m.keepDown(s.upTo(50 * time.Millisecond))
			}
			for range 5 {
				s.runFor(s.upTo(120 * time.Millisecond))
				if m := s.members[s.rand.IntN(s.size/2)]; s.mayForget(m) {
					m.stop(true)
					m.disk, m.forgetful = newDisk(&s.world), true
					m.start()
				}
			}
			s.heal()
		})
		if violation != nil {
			t.Fatalf("seed %d: %s", seed, violation.What)
		}
	}
}

// In this seed, two of three members each lost their log's copy of the checkpoint, and then their store.
func TestTwiceDamagedDisksNeedNoRestore(t *testing.T) {
	if violation := Run(437, Options{NoFiles: true, NoLoad: true}).Violation; violation != nil {
		t.Error(violation.What)
	}
}
