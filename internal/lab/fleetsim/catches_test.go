package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A new leader knows of nobody's rest, so all the caught machines are wrong again at once.
func TestAFailOverEndsNoJobThatAdvances(t *testing.T) {
	t.Parallel()
	const agents, broken = 50, 30
	s := overseen(t, agents, func(c *Config) { c.Fleet.ShardTime.Duration = time.Second })
	for _, m := range s.machines[:broken] {
		m.Liars = &fleet.Liars{Kind: fleet.Flaky, Rate: 1}
	}
	j := s.Submit(Order{Shards: 1500})
	s.RunUntil(time.Hour, func() bool {
		_, caught, _ := s.Census()
		return caught == broken
	})
	if !s.Ledger().Noisy() || !s.Ledger().Job(j.ID).Running() {
		t.Fatalf("the job should be running on a noisy fleet: %v", s.Ledger().Job(j.ID).Failure())
	}
	s.FailOver()
	if s.Finish(j); !s.Ledger().Job(j.ID).Sealed() || j.Wrong {
		t.Errorf("the job did not end rightly: %v", s.Ledger().Job(j.ID).Failure())
	}
}

const largeBlock, blockTime = 16, 4 * time.Second

// catchOneAt has a machine get one large block wrong, once a share of the job has been leased. It returns when that is caught.
func catchOneAt(t *testing.T, s *Sim, j *Job, share float64) (wrong *run) {
	t.Helper()
	s.RunUntil(time.Hour, func() bool { return float64(j.frontier) >= share*float64(j.Shards) })
	for _, m := range s.machines {
		for _, r := range m.runs {
			if r.Span.Size() == largeBlock && r.first && len(r.slots) > 0 {
				wrong = r
			}
		}
	}
	wrong.twist++
	if !s.RunUntil(time.Minute, func() bool { return !s.Ledger().Worker(wrong.machine.id).MayVote() }) {
		t.Fatal("it was not caught")
	}
	return wrong
}

// The liar is right on a part of its block, and both machines beside it are wrong. So every sound machine seems to repeat its lie.
func TestASearchThatTakesTheTruthForTheLieEnds(t *testing.T) {
	t.Parallel()
	const machines, controls = 400, 2
	s := overseen(t, machines, func(c *Config) {
		c.Fleet.Slots, c.Fleet.SpeedSigma, c.Fleet.CostSigma, c.Fleet.ShardTime.Duration = []int{largeBlock}, 0, 0, blockTime
		c.Tuning.VotesPerSecond, c.Tuning.SearchShare = 70, 1
	})
	j := s.Submit(Order{Shards: 200_000, MaxBlock: largeBlock})
	caught, misled := catchOneAt(t, s, j, 0.2), map[*run]bool{}
	s.every(time.Second/4, func() {
		for _, m := range s.machines {
			for _, r := range m.runs {
				if len(misled) < controls && !misled[r] && m != caught.machine && r.Span == (reduce.Block{Start: caught.Span.Start}) {
					misled[r] = true
					r.twist++
				}
			}
		}
	})
	finish(t, s, j)
	if votes := len(s.leader.oversight.block(j.ID, caught.Span).votes); votes > machines/4 {
		t.Errorf("%d of %d machines voted on one block", votes, machines)
	}
}
