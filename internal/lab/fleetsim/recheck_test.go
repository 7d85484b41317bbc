package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A ban reopens blocks in hundreds of sealed jobs, whose rechecks then begin one after another, between ticks and
// within them. Meanwhile one job after another is near its end, so agents choose between fresh blocks and what they are owed.
func TestManyRechecksBetweenTicksLoseNoLease(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, sealedJobs, bans = 12, 300, 5
	for seed := range int64(16) {
		s := overseen(t, agents, func(c *Config) {
			c.Fleet.Seed, c.Fleet.ShardTime.Duration, c.Fleet.Slots, c.Delays.Tick, c.Checked = seed, time.Second, []int{2, 4}, time.Second/4, false
		})
		s.Do(&schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: true}}) // a third vote would spare a block its recheck
		var jobs []*Job
		for range sealedJobs {
			jobs = append(jobs, s.Submit(Order{Shards: 4, Cost: 0.01}))
		}
		if !s.RunUntil(time.Hour, func() bool { return allDone(jobs) }) {
			t.Fatalf("seed %d: the first jobs do not end", seed)
		}

		s.every(time.Second/2, func() { checkBooks(t, s) })
		runsBefore := runsOf(jobs)
		lacksVotes := func(j *Job) bool { return s.Ledger().Job(j.ID).Unsettled() > 0 }
		for _, banned := range s.machines[:bans] {
			j := s.Submit(Order{Shards: 15 * agents})
			s.RunUntil(time.Hour, func() bool { return j.frontier == j.Shards })
			s.Do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(banned.id), Banned: true}}})
			if !s.Finish(j) || j.Wrong {
				t.Fatalf("seed %d: job %d did not end rightly", seed, j.ID)
			}
		}
		if !s.RunUntil(time.Hour, func() bool { return !slices.ContainsFunc(jobs, lacksVotes) }) {
			t.Fatalf("seed %d: some rechecks never end", seed)
		}
		if runs := runsOf(jobs) - runsBefore; runs < sealedJobs/2 {
			t.Errorf("seed %d: the rechecks took only %d runs", seed, runs)
		}
	}
}

func runsOf(jobs []*Job) (runs uint64) {
	for _, j := range jobs {
		runs += j.Computed
	}
	return runs
}
