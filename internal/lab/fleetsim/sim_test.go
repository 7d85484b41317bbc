package fleetsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) {
	// Almost nothing outlives a seed, so the default would collect all the time.
	heap.Allow(heap.Allowance{LeastBytes: 256 << 20, LeastPercent: 100})
	m.Run()
}

// small is the quick run's day, on fewer agents. Its times are simulated, so no test here depends on the machine.
func small(agents int) Run {
	run := Quick()
	run.Fleet.Agents, run.Shards = agents, 50*uint64(agents)
	return run
}

// thirdRun is what a fleet of one class adds to a stretch, since no two of its machines are a quorum.
const thirdRun = 1

func TestASeedRepeatsExactly(t *testing.T) {
	t.Parallel()
	var took [2]time.Duration
	for i := range took {
		config := NewConfig(small(50).Fleet)
		config.Durable = i == 1 // a ledger that was loaded must act as one that was not
		s := New(config)
		j := s.Submit(Order{Shards: 2000})
		s.After(3*time.Second, s.FailOver)
		if !s.Finish(j) || j.Wrong {
			t.Fatal("the job did not end rightly")
		}
		took[i] = j.Took()
	}
	if took[0] != took[1] {
		t.Errorf("one seed took %v", took)
	}
}

// Whatever befalls three to seven honest machines, their jobs end, and nobody is marked.
func FuzzSmallHonestPool(f *testing.F) {
	tier.Long(f)
	for seed := range int64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed int64) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		profile := Quick().Fleet
		profile.Agents, profile.Seed, profile.Liars = 3+random.IntN(5), seed, nil
		profile.LeavePerHour, profile.StallPerHour, profile.StallFor.Duration = 60, 200, time.Duration(random.IntN(8000))*time.Millisecond
		config := NewConfig(profile)
		config.Durable, config.Delays.Silence = true, 3*time.Second
		config.Fleet.Slots = []int{1, 2, 4, 8}
		s := New(config)
		s.every(time.Second, func() {
			s.Suffer(random.IntN(profile.Agents), Mishap(random.IntN(int(Mishaps))), s.exponential(2*time.Second))
			if random.IntN(15) == 0 {
				s.FailOver()
			}
		})

		var jobs []*Job
		for range 3 {
			jobs = append(jobs, s.Submit(Order{Shards: 1 + random.Uint64N(150), Assurance: schema.Assurance(random.IntN(3))}))
			s.Run(s.exponential(5 * time.Second))
		}
		for _, j := range jobs {
			if s.Finish(j) && j.Assurance == schema.Assurance_ASSURANCE_SCREENING {
				s.Seal(j)
			}
			if !s.Finish(j) || j.Wrong {
				t.Fatalf("job %d of %d shards did not end rightly", j.ID, j.Shards)
			}
		}
		if _, _, framed := s.Census(); framed > 0 {
			t.Errorf("%d honest agents were marked", framed)
		}
	})
}

func TestStretchOfASmallFleet(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for classes, limits := range map[int][]float64{8: {2.4, 2.2, 1.3}, 1: {2.4 + thirdRun, 2.2 + thirdRun, 1.3}} {
		race := Race{Run: small(200), Policy: Standard, Tuning: dispatch.DefaultTuning(), Screening: true}
		race.Fleet.Platforms, race.Fleet.Liars = classes, nil // rounded up, liars would be too many
		laps, err := race.Repeat(t.Context(), 1, 3)
		if err != nil {
			t.Fatal(err)
		}
		for i, most := range limits {
			if lap := laps[i]; lap.Stretch.Median > most || lap.Wrong > 0 {
				t.Errorf("%d classes, %s: stretch %.2f is over %.2f, or %d jobs were wrong", classes, lap.Job, lap.Stretch.Median, most, lap.Wrong)
			}
		}
	}
}

func TestACancelledSimulationStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Crowd{Run: small(50), Analysts: 2, SmallShards: 1, ShardTimes: 1, Tuning: dispatch.DefaultTuning()}.Watch(ctx, 1)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
}

// On a busy pool the only idle agents are those that have gone, and a gateway takes half a minute to find that out.
func TestTinyJobsDoNotWaitForAgentsThatHaveGone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	run := small(80)
	run.Fleet.LeavePerHour, run.Fleet.Liars = 15, nil
	s := New(NewConfig(run.Fleet))
	var keepBusy func()
	keepBusy = func() { s.Submit(Order{Shards: 500}).OnEnd = keepBusy }
	keepBusy()
	keepBusy()
	var tiny []*Job
	for i := range uint64(1000) {
		s.Run(300 * time.Millisecond)
		tiny = append(tiny, s.Submit(Order{Analyst: "visitor", Shards: 1 + i%7, Assurance: schema.Assurance(i % 3)}))
	}
	for _, j := range tiny {
		if !s.Finish(j) || j.Took() > 15*time.Second {
			t.Errorf("job %d, of %d shards, took %v", j.ID, j.Shards, j.Took())
		}
	}
}

// The limit is for two votes on a block. One class takes a third, and so may a job in which a liar is caught.
func TestUpsetsCostLittle(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const limit, seeds = 2.6, 7
	for _, upset := range []Upset{LeaderDies, ManyVanish, LongStalls} {
		t.Run(string(upset), func(t *testing.T) {
			t.Parallel()
			if stretch := upsetLap(t, upset, 1, true, 1, 1).Stretch.Worst; stretch > limit {
				t.Errorf("with pairs of one class, the stretch is %.2f", stretch)
			}
			if stretch := upsetLap(t, upset, 1, false, 1, seeds).Stretch; stretch.Median > limit+thirdRun || stretch.Worst > limit*3/2 {
				t.Errorf("with three votes of one class: %+v", stretch)
			}
			var stretches []float64
			for seed := range int64(seeds) {
				lap := upsetLap(t, upset, 8, false, 1+seed, 1)
				stretches = append(stretches, lap.Stretch.Worst)
				if lap.Stretch.Worst > limit+thirdRun*min(lap.Catches.Worst, 1) {
					t.Errorf("seed %d: on eight classes the stretch is %.2f, with %g catches", 1+seed, lap.Stretch.Worst, lap.Catches.Worst)
				}
			}
			if slices.Sort(stretches); stretches[seeds/2] > limit {
				t.Errorf("on eight classes the stretches are %.2f", stretches)
			}
		})
	}
}

// upsetLap returns a race's warm job.
func upsetLap(t *testing.T, upset Upset, classes int, anyPairs bool, seed int64, seeds int) Lap {
	race := Race{Run: small(200), Policy: Standard, Tuning: dispatch.DefaultTuning(), Upset: upset, AnyPairs: anyPairs}
	race.Fleet.Platforms = classes
	laps, err := race.Repeat(t.Context(), seed, seeds)
	if err != nil || laps[1].Wrong > 0 {
		t.Fatalf("%+v, %v", laps, err)
	}
	return laps[1]
}

func TestAnalystsGetEqualShares(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// Shares are of accepted work. They take equal time only if no job is so small, and no agent so wrong, that it takes more votes.
	equalVotes := small(400)
	equalVotes.Shards, equalVotes.Fleet.Liars = 60_000, nil
	meanP99 := 0.0 // that of one seed is its second slowest job, and so mostly luck
	for _, run := range []Run{small(400), equalVotes} {
		for seed := range int64(3) {
			shares, err := Crowd{Run: run, Analysts: 6, SmallShards: 10, ShardTimes: 100, Tuning: dispatch.DefaultTuning()}.Watch(t.Context(), seed)
			unequalTime := run.Fleet.Liars == nil && (shares.LeastTime < 0.9 || shares.MostTime > 1.1)
			if err != nil || unequalTime || shares.Least < 0.9 || shares.Most > 1.1 || shares.Busy < 0.9 || shares.SmallP99 > 12 {
				t.Errorf("seed %d: %+v, %v", seed, shares, err)
			}
			meanP99 += shares.SmallP99 / 6
		}
	}
	if meanP99 > 10 {
		t.Errorf("small jobs take %.1f median shard times at p99", meanP99)
	}
}

func TestSmallJobsOnABusyPoolAreQuickOnEverySeed(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range int64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			shares, err := Crowd{Run: small(400), Analysts: 6, SmallShards: 10, ShardTimes: 100, Tuning: dispatch.DefaultTuning()}.Watch(t.Context(), seed)
			if err != nil || shares.SmallP99 > 10 {
				t.Errorf("small jobs take %.1f median shard times at p99: %v", shares.SmallP99, err)
			}
		})
	}
}
