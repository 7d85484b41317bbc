package fleetsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// noisyJob runs a new pool's first job, until it is sealed, fails or seems stuck. It returns why it failed.
func noisyJob(agents int, shards uint64, noise float64, seed int64) (j *Job, failure string) {
	profile := fleet.Profile{
		Agents: agents, Seed: seed, ShardTime: fleet.Duration{Duration: time.Minute}, SpeedSigma: 0.5,
		Liars: []fleet.Liars{{Kind: fleet.Flaky, Share: 1, Rate: noise}},
	}
	config := NewConfig(profile)
	config.Checked, config.Delays.Tick = false, 20*time.Second
	s := New(config)
	j = s.Submit(Order{Shards: shards})
	s.RunUntil(50*j.Ideal, func() bool {
		if job := s.Ledger().Job(j.ID); job != nil && job.WorkKept() {
			failure = string(job.Failure().Text)
		}
		return j.Done() || failure != ""
	})
	return j, failure
}

func TestATinyNoisyPoolEndsItsFirstJob(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for agents, seeds := range map[int][]int64{3: {0, 1, 4, 25}, 4: {0, 1}, 5: {0}} { // pools of three and four once stuck on these
		for _, seed := range seeds {
			if j, failure := noisyJob(agents, 1000, 0.002, seed); !j.Done() || j.Wrong {
				t.Errorf("%d agents, seed %d: done %v, wrong %v, failure %q", agents, seed, j.Done(), j.Wrong, failure)
			}
		}
	}
}

func TestAJobFailsOnAFleetThatIsWrongTooOften(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for agents, noise := range map[int]float64{3: 0.5, 6: 0.02, 30: 0.02, 40: 0.2} {
		if _, failure := noisyJob(agents, 200*uint64(agents), noise, 1); !strings.Contains(failure, "wrong answers") {
			t.Errorf("%d agents that are wrong on %g of their runs: the job fails with %q", agents, noise, failure)
		}
	}
}

// Three machines that are wrong on one run in five never leave a job waiting, or seal it wrong. Reruns end about two such jobs in three.
func TestThreeMachinesThatOftenSlipEndAJobOrFailIt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const seeds = 10
	ended := 0
	for seed := range int64(seeds) {
		switch j, failure := noisyJob(3, 600, 0.2, seed); {
		case j.Wrong || !j.Done() && !strings.Contains(failure, "wrong answers"):
			t.Errorf("seed %d: done %v, wrong %v, failure %q", seed, j.Done(), j.Wrong, failure)
		case failure == "":
			ended++
		}
	}
	if ended < seeds/2 {
		t.Errorf("only %d of %d jobs ended", ended, seeds)
	}
}

// Most of the fleet is broken. The rest are sound, so they end every job, however few they are and however many jobs share them.
func TestASoundMinorityEndsItsJobs(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, c := range []struct {
		agents, analysts int
		broken           float64
		shards           uint64
	}{{30, 8, 0.6, 400}, {100, 1, 0.9, 3000}} {
		config := NewConfig(fleet.Profile{
			Agents: c.agents, Seed: 1, ShardTime: fleet.Duration{Duration: time.Minute}, SpeedSigma: 0.5,
			Liars: []fleet.Liars{{Kind: fleet.Flaky, Share: c.broken, Rate: 0.2}},
		})
		config.Checked, config.Delays.Tick = false, 20*time.Second
		s := New(config)
		var jobs []*Job
		for i := range c.analysts {
			jobs = append(jobs, s.Submit(Order{Analyst: fmt.Sprint("analyst", i), Shards: c.shards}))
		}
		s.RunUntil(24*time.Hour, func() bool { return !slices.ContainsFunc(jobs, func(j *Job) bool { return !j.Done() }) })
		for _, j := range jobs {
			if job := s.Ledger().Job(j.ID); !job.Sealed() || j.Wrong {
				t.Errorf("%+v: a job has the failure %q, and is wrong: %v", c, job.Failure().GetText(), j.Wrong)
			}
		}
	}
}
