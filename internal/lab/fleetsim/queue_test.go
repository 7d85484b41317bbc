package fleetsim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// steadyPool has machines of unequal speeds that never fail, and shards of a second.
func steadyPool(agents int, seed int64) *Sim { return New(steadyConfig(agents, seed)) }

func steadyConfig(agents int, seed int64) Config {
	config := NewConfig(fleet.Profile{Agents: agents, Seed: seed, ShardTime: fleet.Duration{Duration: time.Second}, SpeedSigma: 0.5, Slots: []int{4}, Platforms: 4})
	config.Warm, config.Checked = true, false
	return config
}

func (s *Sim) sweepOf(variants int, shards uint64) []*Job {
	d := workday{sim: s, Day: Day{Variants: variants, Run: Run{Shards: 2 * shards * uint64(variants)}}}
	d.submitSweep(len(s.jobs))
	return d.sweeps[0]
}

func (s *Sim) configure(j *Job, field string, settings *schema.Settings) {
	s.Do(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: j.ID, Fields: []string{field}, Settings: settings}}})
}

func allDone(jobs []*Job) bool {
	return !slices.ContainsFunc(jobs, func(j *Job) bool { return !j.Done() })
}

func TestVariantsThatWaitForTheirTurnAreNotLookedAt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const variants = 200
	s := steadyPool(10, 1)
	sweep := s.sweepOf(variants, 1000)
	if !s.RunUntil(time.Hour, func() bool { return sweep[variants-1].Accepted > 0 }) {
		t.Fatal("the last variant never began")
	}
	for _, leader := range []string{"first", "next"} {
		if inHand := s.Dispatcher().Effort().Jobs; inHand > variants/10 {
			t.Errorf("the %s leader looks at %d jobs", leader, inHand)
		}
		s.FailOver()
		s.RunUntil(time.Minute, func() bool { return s.Dispatcher() != nil })
	}
}

func TestASweepStaysLevelUnderNewLeaders(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const underWay = 64 // shards
	s := steadyPool(10, 1)
	d := workday{sweeps: [][]*Job{s.sweepOf(30, 1000)}}
	for range 10 {
		s.Run(40 * time.Second)
		d.report = DayReport{}
		d.compareVariants()
		if r := d.report; r.MostVariant == 0 || r.MostVariant > 2*r.LeastVariant+underWay {
			t.Errorf("at %v the variants have from %d to %d shards", s.now, r.LeastVariant, r.MostVariant)
		}
		s.FailOver()
	}
}

// A sweep is stopped at its slowest variant, so what the others have done beyond that is lost.
func TestASweepsSlowestVariantKeepsUpWithTheMean(t *testing.T) {
	t.Parallel()
	const variants = 20
	for name, votesPerSecond := range map[string]float64{"small blocks": 30_000, "large blocks": 10} {
		config := steadyConfig(40, 1)
		config.Tuning.VotesPerSecond = votesPerSecond
		s := New(config)
		sweep := s.sweepOf(variants, 20_000)
		for range 4 {
			s.Run(3 * time.Minute)
			least := slices.MinFunc(sweep, func(a, b *Job) int { return cmp.Compare(a.Accepted, b.Accepted) }).Accepted
			if mean := s.usage().allAccepted / variants; least == 0 || float64(least) < 0.8*mean {
				t.Errorf("with %s, at %v the slowest variant has %d shards, and the mean is %.0f", name, s.now, least, mean)
			}
			s.FailOver()
		}
	}
}

// A stop is refused while the slowest variant has under a quarter of the mean. The blocks under way then count for much.
func TestAYoungSweepOfUnequalVariantsCanBeStopped(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const variants, costRatio = 60, 100
	config := NewConfig(dayOf(100).Fleet)
	config.Warm = true
	config.Tuning.VotesPerSecond /= 400 // as the fleet is
	s, shardTime := New(config), config.Fleet.ShardTime.Duration
	s.Submit(Order{Analyst: "rival", Shards: 50_000})
	s.Run(5 * shardTime)
	sweep := s.sweepOf(1, 2000)
	for i := 1; i < variants; i++ {
		cost := 0.047 * math.Pow(costRatio, float64(i*7%variants)/(variants-1)) // with a mean of one
		sweep = append(sweep, s.Submit(Order{Analyst: sweep[0].Analyst, Sweep: sweep[0].Sweep, Variant: fmt.Sprint(i + 1), Shards: 2000, Cost: cost}))
	}
	for _, stage := range []struct {
		shardTimes time.Duration
		leastShare float64
	}{{30, 1.0 / ledger.LeastKept}, {60, 0.8}} {
		s.Run(stage.shardTimes * shardTime)
		least, all := sweep[0].Accepted, uint64(0)
		for _, j := range sweep {
			least, all = min(least, j.Accepted), all+j.Accepted
		}
		if mean := float64(all) / variants; float64(least) < max(stage.leastShare*mean, 1) {
			t.Errorf("at %v the slowest variant has %d shards, and the mean is %.0f", s.now, least, mean)
		}
	}
}

func (s *Sim) busyShare() float64 {
	var busy, slots int
	for _, m := range s.machines {
		busy, slots = busy+m.running, slots+m.Slots
	}
	return float64(busy) / float64(slots)
}

func TestASweepWithLargeInputsKeepsTheFleetFull(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, growth := range map[string]uint64{"one input": 0, "an input for each variant": 1} {
		s := steadyPool(3000, 1)
		first := s.sweepOf(1, 1)[0]
		for i := range uint64(300) {
			s.Submit(Order{Analyst: first.Analyst, Sweep: first.Sweep, Variant: fmt.Sprint(i + 2), Shards: 1000, InputBytes: 64<<20 - i*growth})
		}
		if s.Run(6 * time.Second); s.busyShare() < 0.9 { // a crew doubles in each shard time
			t.Errorf("with %s, %.2f of the slots are busy", name, s.busyShare())
		}
	}
}

func TestALongQueueOfTinyJobsKeepsTheFleetFull(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := steadyPool(200, 1)
	for range 3000 {
		s.Submit(Order{Shards: 1})
	}
	if s.Run(3 * time.Second); s.busyShare() < 0.9 {
		t.Errorf("%.2f of the slots are busy", s.busyShare())
	}
}

func TestNoJobLosesItsPlaceWhateverBefallsTheQueue(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range int64(6) {
		s := steadyPool(6, seed)
		jobs := slices.Concat(s.sweepOf(12, 100), s.sweepOf(3, 70))
		for range 100 {
			j := jobs[s.random.IntN(len(jobs))]
			switch s.random.IntN(8) {
			case 0:
				s.FailOver()
			case 1, 2:
				jobs = append(jobs, s.Submit(Order{Analyst: j.Analyst, Shards: 1 + s.random.Uint64N(20)}))
			case 3, 4:
				s.configure(j, "priority", &schema.Settings{Priority: s.random.Int32N(3)})
			case 5:
				for delay, paused := range []bool{true, false} {
					s.After(time.Duration(3*delay)*time.Second, func() {
						s.configure(j, "paused", &schema.Settings{Paused: paused})
					})
				}
			default:
				s.Suffer(s.random.IntN(len(s.seats)), Mishap(s.random.IntN(int(Mishaps))), 2*time.Second)
			}
			s.Run(s.exponential(time.Second))
			if d := s.Dispatcher(); d != nil {
				if err := d.CheckBooks(); err != nil {
					t.Fatalf("seed %d, at %v: %v", seed, s.now, err)
				}
			}
		}
		if !s.RunUntil(10*time.Minute, func() bool { return allDone(jobs) }) {
			t.Errorf("seed %d: some jobs never end", seed)
		}
	}
}

func TestYoungSweepsDoNotSwampTheLeaderWithSingleShards(t *testing.T) {
	t.Parallel()
	const variants = 150
	config := steadyConfig(150, 1)
	config.Tuning.VotesPerSecond, config.Delays.Vote = 300, 3*time.Millisecond
	s := New(config)
	sweeps := slices.Concat(s.sweepOf(variants, 500), s.sweepOf(variants, 500))
	s.Run(20 * time.Second)
	if each := s.usage().all / float64(s.leader.votes); each < 2.5 {
		t.Errorf("a vote had %.1f shards", each)
	}
	s.Run(30 * time.Second)
	least := slices.MinFunc(sweeps, func(a, b *Job) int { return cmp.Compare(a.Accepted, b.Accepted) }).Accepted
	if mean := s.usage().allAccepted / float64(len(sweeps)); float64(least) < mean/ledger.LeastKept {
		t.Errorf("the slowest variant has %d shards, and the mean is %.0f, so a stop would be refused", least, mean)
	}
}
