package agent

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func withSlots(slots int) func(*Config) { return func(c *Config) { c.Capacity.Slots = slots } }

func TestOneBlockUsesEverySlot(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start(withSlots(4))
		p, first, second := w.welcome(), leaseOf(0, 3), leaseOf(8, 1)
		p.lease(first, second)
		w.pass(2 * shardTime)
		if a := p.wantAnswers(first)[0]; a.RunSeconds != 8 || a.LongestSeconds != 1 {
			w.Fatalf("the answer says that its shards ran %v s, and the longest %v s", a.RunSeconds, a.LongestSeconds)
		}
		w.pass(shardTime)
		p.wantAnswers(second)
	})
}

func TestShardsThatEndTogetherAreAllTimed(t *testing.T) {
	for range 100 {
		inBubble(t, func(w *world) {
			w.start(withSlots(64))
			p, l := w.welcome(), leaseOf(0, 6)
			p.lease(l)
			if w.pass(shardTime); p.wantAnswers(l)[0].RunSeconds != 64 {
				w.Fatal("the answer leaves out the time of a shard")
			}
		})
	}
}

func TestTheOrderInWhichShardsEndChangesNoAnswer(t *testing.T) {
	for seed := range uint64(20) {
		inBubble(t, func(w *world) {
			w.takes = func(_ context.Context, shard uint64) time.Duration {
				return time.Duration(1+rand.New(rand.NewPCG(seed, shard)).IntN(50)) * shardTime
			}
			w.outcome = func(shard uint64) (sandbox.Result, error) {
				if shard >= 70 && shard%3 == 0 {
					return sandbox.Result{}, &sandbox.Failure{Reason: "trapped"}
				}
				return resultOf(shard), nil
			}
			w.start(withSlots(2 + int(seed)))
			p, sound := w.welcome(), leaseOf(0, 6)
			p.lease(sound)
			w.pass(time.Hour / 2)
			p.wantAnswers(sound)
			p.lease(leaseOf(64, 6))
			w.pass(time.Hour / 2)
			if a := p.heard().Answers; len(a) != 1 || a[0].Kind != wire.Answer_KIND_SHARD_FAILED || a[0].Shard != 72 {
				w.Fatalf("seed %d: answered %v, but shard 72 is the lowest that fails", seed, a)
			}
		})
	}
}

func TestResultsDoNotPileUpBehindASlowShard(t *testing.T) {
	inBubble(t, func(w *world) {
		const resultBytes = maxEarlyBytes / 4
		w.takes = func(_ context.Context, shard uint64) time.Duration {
			return max(time.Hour*time.Duration(1-min(shard, 1)), shardTime)
		}
		w.outcome = func(shard uint64) (sandbox.Result, error) {
			return sandbox.Result{Outputs: resultOf(shard).Outputs, Log: make([]byte, resultBytes)}, nil
		}
		w.start(withSlots(2))
		p, slow, other := w.welcome(), leaseOf(0, 3), leaseOf(8, 0)
		p.lease(slow, other)
		w.pass(time.Minute)
		w.wantRan(1, 2, 3, 4, 8)
		w.pass(time.Hour)
		p.wantAnswers(slow, other)
	})
}

func TestAPauseLosesNoWork(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		working := w.agent.capacity
		p, running, queued := w.welcome(), leaseOf(0, 1), leaseOf(2, 0)
		p.lease(running, queued)
		w.pass(shardTime * 29 / 20)
		w.agent.SetCapacity(Capacity{})
		heard := p.heard()
		if heard.Capacity == nil || heard.Capacity.Slots != 0 || len(heard.Released) != 0 || len(heard.Progress) != 1 {
			w.Fatalf("heard %v", heard)
		}
		if got := heard.Progress[0]; got.FinishedShards != 1 || got.RunningShards != 1 || got.RunSeconds != 1.45 || got.LongestSeconds != 0.45 {
			w.Fatalf("the progress is %v", got)
		}
		w.pass(time.Hour / 2)
		w.wantRan(0)

		w.agent.SetCapacity(working)
		w.pass(shardTime / 2)
		if a := p.wantAnswers(running)[0]; a.RunSeconds > 2 {
			w.Fatalf("the pause was counted: the shards ran %v s", a.RunSeconds)
		}
		w.pass(shardTime)
		p.wantAnswers(queued)
		w.wantRan(0, 1, 2)
	})
}

func TestASuspendedShardThatThePoolCancelsGoesOnOnlyIfItIsGrantedAgain(t *testing.T) {
	for _, again := range []bool{false, true} {
		inBubble(t, func(w *world) {
			w.takes = func(context.Context, uint64) time.Duration { return 10 * time.Minute }
			w.start()
			working, p, l := w.agent.capacity, w.welcome(), leaseOf(0, 0)
			p.lease(l)
			w.pass(9*time.Minute - time.Second)
			w.agent.SetCapacity(Capacity{})
			p.heard()
			p.tell(&wire.ToAgent{Cancelled: []*wire.Block{l.Block}})
			w.pass(time.Minute)
			p.close()
			if p = w.welcome(); len(p.hello.Held)+len(p.heard().Progress) > 0 {
				w.Fatal("it claims the lease that was cancelled")
			}
			w.agent.SetCapacity(working)
			if w.pass(time.Second); again {
				p.lease(l)
				w.pass(time.Minute)
				p.wantAnswers(l)
			} else if w.pass(time.Minute); w.agent.Work() != (Work{}) {
				w.Fatalf("still holds %+v", w.agent.Work())
			}
		})
	}
}

func TestFewerSlotsSuspendTheLatestShards(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start(withSlots(3))
		p, l := w.welcome(), leaseOf(0, 2)
		p.lease(l)
		w.pass(shardTime * 9 / 20)
		w.agent.SetCapacity(Capacity{Slots: 1, MemoryBytes: 1 << 40})
		if running := w.agent.Work().Running; running != 1 {
			w.Fatalf("%d shards run", running)
		}
		w.pass(shardTime * 12 / 20)
		w.wantRan(0)
		w.pass(2 * shardTime) // two halves, and a whole one
		if a := p.wantAnswers(l)[0]; a.RunSeconds > 4 {
			w.Fatalf("the wait was counted: the shards ran %v s", a.RunSeconds)
		}
	})
}

func TestLessMemoryGivesTheLatestLeasesBack(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start(withSlots(3))
		p, first, second, third := w.welcome(), leaseOf(0, 0), leaseOf(1, 0), leaseOf(2, 0)
		p.lease(first, second, third)
		w.agent.SetCapacity(Capacity{Slots: 3, MemoryBytes: testContract.MemoryBytes})
		p.wantReleased(second, third)
		w.pass(shardTime)
		p.wantAnswers(first)
	})
}

func TestLoadingIsNotRunningTime(t *testing.T) {
	inBubble(t, func(w *world) {
		w.takes = func(ctx context.Context, _ uint64) time.Duration {
			defer Loading(ctx)()
			time.Sleep(time.Minute)
			return shardTime
		}
		w.start()
		p, l := w.welcome(), leaseOf(0, 0)
		p.lease(l)
		w.pass(time.Second)
		for range 2 {
			if got := p.heard().Progress; len(got) != 1 || !got[0].Loading || got[0].RunSeconds != 0 {
				w.Fatalf("the progress is %v", got)
			}
			p.welcome() // a new leader
		}
		w.pass(time.Minute + shardTime)
		if a := p.wantAnswers(l)[0]; a.RunSeconds != 1 {
			w.Fatalf("the shard ran %v s", a.RunSeconds)
		}
	})
}

func TestSmallShardsPassALargeOneButNeverStarveIt(t *testing.T) {
	inBubble(t, func(w *world) {
		const largeJob = testJob + 1
		large, small := *testContract, testContract.MemoryBytes
		large.MemoryBytes = 4 * small
		w.start(func(c *Config) { c.Capacity = Capacity{Slots: 8, MemoryBytes: 6 * small} })
		p, heavy := w.welcome(), leaseOf(0, 2)
		heavy.Block.Job = largeJob
		p.tell(&wire.ToAgent{Jobs: []*wire.Job{{Id: largeJob, Contract: large.Encode()}}, Leases: []*wire.Lease{heavy, leaseOf(1024, 10)}})
		if running := w.agent.Work().Running; running != 3 {
			w.Fatalf("%d shards run, want a large one and two small ones", running)
		}
		w.pass(4 * shardTime)
		p.wantAnswers(heavy)
	})
}
