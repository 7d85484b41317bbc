//go:build knownbugs

package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/reduce"
)

// The colluders have 50 times their usual share, so that a few jobs show their wins.
func TestKnownBug_colluders_win(t *testing.T) {
	trial := trialOf(Standard, fleet.Plotter, 0.1)
	trial.Agents, trial.Shards, trial.Classes, trial.Claims = 400, 700, []float64{1, 1, 1, 1, 1, 1, 1, 1}, []int{0, 1}
	trial.Tactics = Repertoire()[1]
	if risk := riskOf(t, trial, 100); risk.Undisputed > 0 {
		t.Errorf("%+v", risk)
	}
}

func TestKnownBug_largest_class_confirms_its_bug(t *testing.T) {
	trial := trialOf(Standard, ClassBug, 0.9)
	trial.Agents, trial.Shards, trial.BadShards = 60, 600, 1
	if risk := riskOf(t, trial, 10); risk.Wrong > 0 {
		t.Errorf("%+v", risk)
	}
}

func TestKnownBug_time_left_is_still_short(t *testing.T) {
	var ratios []float64
	for seed := range int64(3) {
		ratios = append(ratios, forecastRatios(warmPool(fleet.Full(), 10, seed, func(p *fleet.Profile) { p.CostRise = 100 }), Order{Shards: 500})...)
	}
	if slices.Sort(ratios); ratios[len(ratios)/2] < 0.55 {
		t.Errorf("the median forecast is %.2f times the truth", ratios[len(ratios)/2])
	}
}

// A new leader knows of nobody's rest, so all the caught machines are wrong again at once.
func TestKnownBug_fail_over_fails_a_noisy_job(t *testing.T) {
	const agents, broken = 50, 30
	s := inCells(t, agents, Layout{}, func(c *Config) { c.Fleet.ShardTime.Duration = time.Second })
	for _, m := range s.machines[:broken] {
		m.Liars = &fleet.Liars{Kind: fleet.Flaky, Rate: 1}
	}
	j := s.Submit(Order{Shards: 1500})
	s.RunUntil(time.Hour, func() bool {
		_, caught, _ := s.Census()
		return caught == broken
	})
	if !s.Ledger().Noisy() || !s.Ledger().Job(j.ID).Running() {
		t.Skipf("the job should be running on a noisy fleet: %v", s.Ledger().Job(j.ID).Failure())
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
		t.Skip("it was not caught")
	}
	return wrong
}

// The liar is right on a part of its block, and both machines beside it are wrong. So every sound machine seems to repeat its lie.
func TestKnownBug_search_takes_the_truth_for_the_lie(t *testing.T) {
	const machines, controls = 400, 2
	s := inCells(t, machines, Layout{Cells: 1}, func(c *Config) {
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

func TestKnownBug_record_saves_nothing_on_one_class(t *testing.T) {
	const shards = 20_000
	s := warmPool(fleet.Full(), 100, 1, func(p *fleet.Profile) { p.Platforms, p.PlatformShares = 0, []float64{0.8, 0.1, 0.1} })
	j := s.Submit(Order{Shards: shards})
	s.Finish(j)
	if runs := float64(s.Ledger().Job(j.ID).Runs()) / shards; runs > 2.9 {
		t.Errorf("machines with long, clean records take %.2f runs a shard", runs)
	}
}
