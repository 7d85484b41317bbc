package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// warmPool returns some honest and trusted agents of a run's fleet.
func warmPool(day fleet.Run, agents int, seed int64, change func(*fleet.Profile)) *Sim {
	return New(warmConfig(day, agents, seed, change))
}

func warmConfig(day fleet.Run, agents int, seed int64, change func(*fleet.Profile)) Config {
	day.Fleet.Agents, day.Fleet.Seed, day.Fleet.Liars = agents, seed, nil
	change(&day.Fleet)
	config := NewConfig(RunOf(day).Fleet)
	config.Warm = true
	return config
}

func finish(t *testing.T, s *Sim, j *Job) *Job {
	t.Helper()
	if !s.Finish(j) || j.Wrong {
		t.Fatalf("job %d did not end rightly", j.ID)
	}
	return j
}

func TestPausesLoseNoWork(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range int64(3) {
		s := warmPool(fleet.InOffices(), 200, seed, func(p *fleet.Profile) {
			p.ShardTime.Duration, p.PausePerHour, p.LeavePerHour = 10*time.Minute, 12, 0
		})
		if j := finish(t, s, s.Submit(Order{Shards: 10_000})); j.Stretch() > 2.4 {
			t.Errorf("seed %d: with two pauses in each shard, the stretch is %.2f", seed, j.Stretch())
		}
	}
}

func TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var stretches []float64
	for _, seed := range []int64{0, 1, 5, 18, 26} { // the first shards once stood still on these
		stretches = append(stretches, checkRisingCosts(t, seed, 8, false))
	}
	for _, seed := range []int64{1, 7, 8} {
		if stretch := checkRisingCosts(t, seed, 1, true); stretch > 2.2 {
			t.Errorf("seed %d: with pairs of one class, the stretch is %.3f", seed, stretch)
		}
	}
	if stretch := checkRisingCosts(t, 1, 1, false); stretch > 2.2+thirdRun {
		t.Errorf("on one class the stretch is %.3f", stretch)
	}
	if slices.Max(stretches) > 2.2 {
		t.Errorf("the stretches are %.3f", stretches)
	}
}

func checkRisingCosts(t *testing.T, seed int64, classes int, anyPairs bool) (stretch float64) {
	const shards, looks = 40_000, 8
	config := warmConfig(fleet.Full(), 400, seed, func(p *fleet.Profile) { p.CostRise, p.Platforms = 100, classes })
	config.Rules.AnyPairs = anyPairs
	s := New(config)
	j, last := s.Submit(Order{Shards: shards}), uint64(0)
	for look := range looks {
		s.Run(2 * j.Ideal / looks)
		finished := s.firstShards(j)
		// A third of the blocks are the dearest, which at first cost 4.6 times the mean.
		if look > 0 && finished < min(last+shards/looks/8, shards) {
			t.Errorf("after %d eighths of its time, the finished first shards went from %d to %d", look+1, last, finished)
		}
		last = finished
	}
	return finish(t, s, j).Stretch()
}

func TestAFifthOfAJobCanBeLookedAtByHalfOfItsWait(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var shares []float64
	for seed := range int64(3) {
		s := warmPool(fleet.Field(), 300, seed, func(*fleet.Profile) {})
		shares = append(shares, s.time(Order{Shards: 15_000}, 1, "").provisional)
	}
	if slices.Sort(shares); shares[1] < 0.2 {
		t.Errorf("provisional outputs covered %.2f", shares)
	}
}

func TestThreeUnequalOwnersAreNearTheirFloor(t *testing.T) {
	t.Parallel()
	s := warmPool(fleet.Full(), 300, 1, func(p *fleet.Profile) { p.Offices = fleet.Offices{Count: 3, Share: 1, Largest: 0.7} })
	others, all := 0.0, 0.0
	for _, seat := range s.seats {
		if all += seat.Speed; seat.Office != 1 {
			others += seat.Speed
		}
	}
	if j := finish(t, s, s.Submit(Order{Shards: 15_000})); j.Stretch() > 1.1*all/others {
		t.Errorf("the stretch is %.2f, and its floor %.2f", j.Stretch(), all/others)
	}
}

func TestDownloadsTakeTurnsAndLeaveRoomForTheCaches(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	terrain := fleet.Terrain()
	s := warmPool(terrain, 1000, 1, func(p *fleet.Profile) { p.Offices.Count, p.Links.GatewaysMbit = 4, 500 })
	// All at once, the 200 machines without a cache would hold up every download for 54 shard times.
	if j := finish(t, s, s.Submit(Order{Shards: 50_000, InputBytes: terrain.InputBytes})); j.Stretch() > 2.8 {
		t.Errorf("the stretch is %.2f", j.Stretch())
	}
}

func TestManyJobsWithLargeInputsShareTheMachinesOut(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, jobs = 1500, 12
	terrain := fleet.Terrain()
	s := warmPool(terrain, agents, 1, func(p *fleet.Profile) { p.Links = fleet.Links{AgentMbit: 50} })
	finish(t, s, s.submitParts(Order{Shards: 20 * agents, InputBytes: terrain.InputBytes}, jobs))
	if each := s.downloads.Bytes / float64(terrain.InputBytes) / agents; each > jobs/2 {
		t.Errorf("each agent downloaded %.1f of %d inputs", each, jobs)
	}
}

// A few machines that are a thousand times as fast give most of the answers. They must not drag the others' speeds away.
func TestAFewVeryFastMachinesLeaveForecastsSound(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range int64(4) {
		run := small(60)
		run.Fleet.Seed, run.Fleet.Liars = seed, nil
		config := NewConfig(run.Fleet)
		config.Reseat = func(seat *fleet.Seat) {
			if seat.Number < 3 {
				seat.Speed = 1000
			}
		}
		s := New(config)
		long := s.Submit(Order{Shards: 1_000_000, MaxBlock: 1})
		s.Run(20 * time.Second)
		s.FailOver()
		s.Run(20 * time.Second)
		if left, known := s.Dispatcher().TimeLeft(long.ID); !known || left > 10*time.Hour {
			t.Errorf("seed %d: the long job has %v left", seed, left)
		}
		if j := finish(t, s, s.Submit(Order{Analyst: "visitor", Shards: 100})); j.Took() > 15*time.Second {
			t.Errorf("seed %d: a small job took %v", seed, j.Took())
		}
	}
}

func TestAJobThatIsShortOfRoomDoesNotSeemToLackAClass(t *testing.T) {
	t.Parallel()
	s := warmPool(fleet.InOffices(), 40, 1, func(*fleet.Profile) {})
	j := s.Submit(Order{Shards: 2000})
	s.Run(10 * time.Second)
	s.RunUntil(10*time.Second, func() bool {
		s.Dispatcher().Confine(j.ID, 0)
		return false
	})
	if why := s.Dispatcher().Waiting(j.ID); why != "" {
		t.Errorf("with eight classes at work, %s", why)
	}
}
