package fleetsim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// slowPool has shards of a minute on eight classes of machine, under the real rules.
func slowPool(agents int) *Sim {
	config := NewConfig(fleet.Profile{Agents: agents, Seed: 1, ShardTime: fleet.Duration{Duration: time.Minute}, SpeedSigma: 0.5, CostSigma: 0.5, Platforms: 8})
	config.Warm, config.Checked, config.Durable, config.Delays.Tick = true, false, true, 2*time.Second
	return New(config)
}

func (s *Sim) isChecked(j *Job) bool {
	return j.Done() && !slices.ContainsFunc(ledger.CheckKinds[:], s.Ledger().Job(j.ID).NeedsChecks)
}

func TestAPoolThatIsNeverIdleChecksEverySealWithinADay(t *testing.T) {
	tier.Long(t)
	const day, leaderLasts = 24 * time.Hour, 5 * time.Hour
	for name, c := range map[string]struct {
		shards uint64
		// Release 0.7.0 took so many runs a shard, with all of their checks.
		runs float64
	}{"small jobs, whose samples are dear": {200, 4}, "jobs with pairs": {2000, 3.5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := slowPool(20)
			for at := leaderLasts; at < 2*day; at += leaderLasts {
				s.After(at, s.FailOver)
			}
			var all, unchecked []*Job
			var submit func()
			submit = func() {
				j := s.Submit(Order{Shards: c.shards})
				j.OnEnd, all, unchecked = submit, append(all, j), append(unchecked, j)
			}
			for range 3 {
				submit()
			}
			var longest time.Duration
			for s.Now() < 2*day {
				s.Run(10*time.Minute + time.Second)
				unchecked = slices.DeleteFunc(unchecked, s.isChecked)
				if oldest := unchecked[0]; oldest.Done() {
					longest = max(longest, s.Now()-oldest.Ended)
				}
			}
			used := s.usage()
			t.Logf("%.0f shards were accepted in %.0f runs, and a seal was unchecked for up to %v", used.allAccepted, used.all, longest)
			if longest > day {
				t.Errorf("a seal was unchecked for up to %v", longest)
			}
			for _, j := range all {
				if runs := float64(j.Computed) / float64(j.Shards); runs > 1.05*c.runs {
					t.Errorf("job %d has taken %.2f runs a shard", j.ID, runs)
				}
			}
		})
	}
}

// Ben keeps the pool busy. Ann's checks wait until she asks, and then have her half of it under every leader.
func TestChecksThatAreAskedForRunInTheAskersShare(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		ownJob bool
		// Ben keeps about so much of his pace.
		keeps float64
		// Until she asks he has bensShare of the pool. Then the checks have leastShare or more.
		bensShare, leastShare float64
	}{{"alone", false, 0.5, 1, 0.35}, {"beside a job of her own", true, 1, 0.5, 0.15}} {
		s := slowPool(20)
		sealed := s.Submit(Order{Analyst: "ann", Shards: 600})
		s.Submit(Order{Analyst: "ben", Shards: 20_000})
		s.Finish(sealed)
		if c.ownJob {
			s.Submit(Order{Analyst: "ann", Shards: 20_000})
		}
		runsInAnHour := func() (checks, ben float64) {
			before, checked := s.usage(), sealed.Computed
			s.After(20*time.Minute, s.FailOver)
			s.Run(time.Hour)
			return float64(sealed.Computed - checked), s.usage().spent["ben"] - before.spent["ben"]
		}
		unasked, benBefore := runsInAnHour()
		s.Do(&schema.Command{Actor: "ann", Op: &schema.Command_AskChecks{AskChecks: sealed.ID}})
		asked, ben := runsInAnHour()
		if unasked > 10 || asked < 50 || math.Abs(ben/benBefore/c.keeps-1) > 0.2 {
			t.Errorf("%s: checks had %g runs and then %g, and the other analyst %g and then %g", c.name, unasked, asked, benBefore, ben)
		}
		// The checks are worth five runs a shard, since the sample's engine is four times as slow.
		hours := 5 * float64(sealed.Shards) / (c.leastShare * benBefore / c.bensShare)
		s.RunUntil(time.Duration((hours-1)*float64(time.Hour)), func() bool { return s.isChecked(sealed) })
		if p, _ := s.Ledger().CheckProgress(s.Ledger().Job(sealed.ID)); p.Asked || p.Left > 0 || p.Done < sealed.Shards {
			t.Errorf("%s: the checks have come to %+v", c.name, p)
		}
	}
}
