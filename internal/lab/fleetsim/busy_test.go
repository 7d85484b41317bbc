package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func neverIdle(liars ...fleet.Liars) *Sim {
	config := warmFleet(40, 1)
	config.Fleet.ShardTime.Duration, config.Fleet.Liars = 10*time.Second, liars
	config.Tuning.IdleCheckWait = 600 // so that the first of a few jobs are overdue
	return New(config)
}

func TestThirdVotesKeepUpWithAPoolThatIsNeverIdle(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards, jobs, mayLag = 3000, 8, 2
	s := neverIdle()
	var all []*Job
	for range jobs + 1 {
		all = append(all, s.Submit(Order{Shards: shards}))
	}
	for i, j := range all[:jobs] {
		if !s.RunUntil(24*time.Hour, func() bool { return j.Ended > 0 }) {
			t.Fatalf("job %d does not end", i)
		}
		onTwo, _ := s.Ledger().TwoVoteShards(s.Ledger().Job(j.ID))
		t.Logf("job %d is sealed at %v, with %d shards on two votes", i, s.Now(), onTwo)
		if onTwo < shards/4 {
			t.Fatal("that leaves too little to check")
		}
	}
	for i, j := range all[:jobs-mayLag] {
		if left, _ := s.Ledger().TwoVoteShards(s.Ledger().Job(j.ID)); left > 0 {
			t.Errorf("job %d still has %d shards on two votes", i, left)
		}
	}
}

func TestAPoolThatIsNeverIdleFindsAMiscompile(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := neverIdle(fleet.Liars{Kind: fleet.SameBug, Share: 1, Rate: 0.005, Engine: sandbox.Wasmtime})
	j := s.Submit(Order{Shards: 1000})
	var last *Job
	for range 10 { // each is too small to have any of its sample run before its seal
		last = s.Submit(Order{Shards: 3000})
	}
	if s.Finish(j); !j.Wrong {
		t.Fatal("the miscompile has spoilt nothing")
	}
	isDisputed := func() bool { return s.Ledger().Job(j.ID).Dispute() != nil }
	s.RunUntil(24*time.Hour, func() bool { return isDisputed() || s.Ledger().Job(last.ID).Runs() > 0 })
	if _, caught, framed := s.Census(); !isDisputed() || caught+framed > 0 {
		t.Errorf("after %v the wrong seal is disputed: %v, and %d machines are caught", s.Now(), isDisputed(), caught+framed)
	}
}

func TestAPoolThatIsNeverIdleComesToEverySmallJobsSample(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const wait = time.Hour
	for _, leaderLasts := range []time.Duration{10 * wait, wait / 3} {
		config := NewConfig(fleet.Profile{Agents: 20, Seed: 1, ShardTime: fleet.Duration{Duration: 15 * time.Second}})
		config.Warm, config.Checked, config.Delays.Tick, config.Tuning.LongestCheckWait = true, false, time.Second, 2*wait.Seconds()
		config.Tuning.IdleCheckWait = 600
		s := New(config)
		for at := leaderLasts; at < 6*wait; at += leaderLasts {
			s.After(at, s.FailOver)
		}
		var all []*Job
		for range 100 {
			all = append(all, s.Submit(Order{Shards: 100}))
		}
		if s.Run(6 * wait); all[len(all)-1].Ended > 0 {
			t.Fatal("the pool has been idle")
		}
		sealed, unchecked := 0, 0
		for _, j := range all {
			if _, left := s.Ledger().Job(j.ID).SecondEngineShards(); j.Ended > 0 && j.Ended < wait {
				sealed, unchecked = sealed+1, unchecked+int(min(left, 1))
			}
		}
		if t.Logf("%.0f shards were accepted", s.usage().allAccepted); sealed < 10 || unchecked > 0 {
			t.Errorf("with a new leader every %v, %d of the first hour's %d jobs still lack some of their sample", leaderLasts, unchecked, sealed)
		}
	}
}
