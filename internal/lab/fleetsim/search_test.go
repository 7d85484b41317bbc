package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A block of this job fills a machine's slots for blockTime.
const largeBlock, blockTime = 16, 4 * time.Second

func inLargeBlocks(t *testing.T, layout Layout) (*Sim, *Job) {
	s := inCells(t, 45, layout, func(c *Config) {
		c.Fleet.Slots, c.Fleet.SpeedSigma, c.Fleet.CostSigma, c.Fleet.ShardTime.Duration = []int{largeBlock}, 0, 0, blockTime
		c.Tuning.VotesPerSecond, c.Tuning.SearchShare, c.Delays.Silence = 8, 1, time.Second
	})
	return s, s.Submit(Order{Shards: 40_000, MaxBlock: largeBlock})
}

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

// hang leaves the machine connected, but it ends no more shards.
func (m *machine) hang() {
	m.Speed = 1e-6
	m.rhythm = m.sim.config.Fleet.Rhythm(m.Seat)
	for _, r := range m.runs {
		for _, slot := range r.slots {
			slot.due = never
		}
	}
}

func (m *machine) isProbedOn(span reduce.Block) bool {
	return slices.ContainsFunc(m.runs, func(r *run) bool { return r.Span == span && m.sim.leader.oversight.purposeOf(m, r.Lease).IsProbe() })
}

// waitForTheSeal returns how long that comes after the last vote.
func waitForTheSeal(t *testing.T, s *Sim, j *Job) time.Duration {
	s.RunUntil(time.Hour, func() bool { return s.Ledger().Job(j.ID).Unsettled() == 0 })
	settled := s.Now()
	return finish(t, s, j).Ended - settled
}

func TestASearchDoesNotWaitForMachinesThatHaveGoneOrHang(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, befall := range map[string]func(*machine){"gone": func(m *machine) { m.sim.vacate(m.seat) }, "hung": (*machine).hang} {
		s, j := inLargeBlocks(t, threeCoordinators)
		wrong, lost := catchOneAt(t, s, j, 0.99), map[*machine]bool{}
		s.vacate(wrong.machine.seat) // so that the whole block goes round
		s.every(time.Second/4, func() {
			for _, m := range s.machines {
				if len(lost) < len(s.machines)/4 && !lost[m] && m.isProbedOn(wrong.Span) {
					lost[m] = true
					befall(m)
				}
			}
		})
		if waited := waitForTheSeal(t, s, j); len(lost) == 0 || waited > 10*blockTime {
			t.Errorf("%d machines are %s with their probes, and the seal waited %v", len(lost), name, waited)
		}
	}
}

// The liar is right on a part of its block, and both machines beside it are wrong. So every sound machine seems to repeat its lie.
func TestASearchThatTakesTheTruthForTheLieEnds(t *testing.T) {
	tier.Long(t)
	t.Parallel()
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
	if votes := len(s.leader.oversight.block(j.ID, caught.Span).votes); votes < 10 || votes > machines/4 {
		t.Errorf("%d of %d machines voted on one block", votes, machines)
	}
}

func TestALargeBlockCountsAsBusyInAllItsSlots(t *testing.T) {
	t.Parallel()
	s, j := inLargeBlocks(t, Layout{Cells: 1})
	s.RunUntil(time.Hour, func() bool { return j.frontier >= j.Shards/4 })
	figures := dispatch.NewFleet()
	for _, m := range s.machines {
		s.Dispatcher().AddToFleet(&figures, m.id)
	}
	if figures.BusySlots < figures.Slots*9/10 {
		t.Errorf("%d of %d slots are said to be busy", figures.BusySlots, figures.Slots)
	}
}

func TestACellThatMovesRepeatsNoSearchThatIsOver(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s, j := inLargeBlocks(t, Layout{Cells: 3})
	first, probed := catchOneAt(t, s, j, 0.5).Span, map[*machine]bool{}
	catchOneAt(t, s, j, 0.99)
	s.FailOver()
	s.every(time.Second, func() {
		for _, m := range s.machines {
			if m.isProbedOn(first) || m.isProbedOn(reduce.Block{Start: first.Start}) {
				probed[m] = true
			}
		}
	})
	if finish(t, s, j); len(probed) > 0 {
		t.Errorf("%d machines were probed again, for a fault that was known to be a passing one", len(probed))
	}
}

// The job is sealed before any of them runs its bad shard, so the first is caught by an idle machine's check.
func TestACatchInASealedJobIsFollowedByASearch(t *testing.T) {
	t.Parallel()
	const agents, faulty, seeds = 60, 6, 6
	for _, layout := range []Layout{{}, threeCoordinators} {
		searches := 0
		for seed := range int64(seeds) {
			s := inCells(t, agents, layout, func(c *Config) { c.Fleet.Seed = seed })
			s.Run(time.Minute) // searches are paid from savings
			j := finish(t, s, s.Submit(Order{Shards: 10}))
			for _, m := range s.machines[:faulty] {
				m.Liars = &fleet.Liars{Kind: fleet.Always}
			}
			s.FinishChecks(j)
			s.Run(10 * time.Second)
			if lied, caught, _ := s.Census(); caught == faulty {
				searches++
			} else if lied > 0 {
				t.Errorf("%+v, seed %d: %d of %d machines with one bug were caught", layout, seed, caught, faulty)
			}
		}
		if searches == 0 {
			t.Errorf("%+v: no seed had a search", layout)
		}
	}
}
