package agent

import (
	"context"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAShardThatWaitsForDataLendsItsCore(t *testing.T) {
	const otherJob, download = testJob + 1, 5*shardTime + shardTime/2
	inBubble(t, func(w *world) {
		w.takes = func(ctx context.Context, shard uint64) time.Duration {
			if shard == 0 {
				done := Loading(ctx)
				wait.For(ctx, download)
				done()
				return 10 * shardTime
			}
			return shardTime
		}
		w.start()
		other, small := *testContract, leaseOf(64, 3)
		other.Seed, small.Block.Job = "other", otherJob
		p := w.welcome()
		p.tell(&wire.ToAgent{Jobs: []*wire.Job{{Id: otherJob, Contract: other.Encode()}}, Leases: []*wire.Lease{leaseOf(0, 1), small}})
		w.pass(download)
		w.wantRan(64, 65, 66, 67, 68)
		// The guest stands still while the slot's own shard computes, and then has the slot.
		w.pass(10 * shardTime)
		w.wantRan(64, 65, 66, 67, 68, 0)
		w.pass(shardTime)
		w.wantRan(64, 65, 66, 67, 68, 0, 69)
		w.pass(3 * shardTime)
		for _, answer := range p.heard().Answers {
			if answer.Lease.Block.Job == otherJob && answer.RunSeconds < 8.2 {
				return
			}
		}
		w.Error("the other job's block is not done, or was charged for standing still")
	})
}

func TestAPauseSuspendsGuestsToo(t *testing.T) {
	inBubble(t, func(w *world) {
		w.takes = func(ctx context.Context, shard uint64) time.Duration {
			if shard == 0 {
				defer Loading(ctx)()
				wait.For(ctx, time.Hour)
			}
			return shardTime
		}
		w.start()
		other, small := *testContract, leaseOf(64, 0)
		other.Seed, small.Block.Job = "other", testJob+1
		w.welcome().tell(&wire.ToAgent{Jobs: []*wire.Job{{Id: testJob + 1, Contract: other.Encode()}}, Leases: []*wire.Lease{leaseOf(0, 0), small}})
		w.pass(shardTime / 2)
		w.agent.SetCapacity(Capacity{})
		w.pass(time.Minute)
		w.wantRan()
		w.agent.SetCapacity(Capacity{Slots: 1, MemoryBytes: 1 << 40})
		w.pass(shardTime)
		w.wantRan(64)
	})
}

func TestThePoolHearsWhenADownloadBeginsAndEndsButNotOfEachChunk(t *testing.T) {
	inBubble(t, func(w *world) {
		w.takes = func(ctx context.Context, _ uint64) time.Duration {
			for range 1000 {
				done := Loading(ctx)
				wait.For(ctx, 40*time.Millisecond)
				done()
				wait.For(ctx, time.Millisecond)
			}
			return time.Hour
		}
		w.start()
		p := w.welcome()
		p.lease(leaseOf(0, 0))
		w.pass(time.Minute)
		if got := p.heard().Progress; len(got) != 2 || !got[0].Loading || got[1].Loading {
			w.Errorf("the progress is %v", got)
		}
	})
}
