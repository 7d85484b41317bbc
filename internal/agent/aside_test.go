package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestAnotherJobHasTheSlotWhileAKernelCompiles(t *testing.T) {
	inBubble(t, func(w *world) {
		const slowJob, slowShard = testJob + 1, 1024
		compiled, slow := make(chan struct{}), *testContract
		slow.Seed += " and slow to compile"
		w.takes = func(ctx context.Context, shard uint64) time.Duration {
			if shard == slowShard {
				r := ctx.Value(runKey{}).(*run)
				r.agent.standAside(r, compiled, 0)
			}
			return shardTime
		}
		w.start(func(c *Config) { c.Capacity = Capacity{Slots: 1, MemoryBytes: testContract.MemoryBytes} })
		p, waiting, quick, later := w.welcome(), leaseOf(slowShard, 0), leaseOf(0, 0), leaseOf(1, 0)
		waiting.Block.Job = slowJob
		p.tell(&wire.ToAgent{Jobs: []*wire.Job{{Id: slowJob, Contract: slow.Encode()}}, Leases: []*wire.Lease{waiting, quick, later}})
		w.pass(shardTime + shardTime/2)
		p.wantAnswers(quick)
		close(compiled)
		w.pass(shardTime)
		p.wantAnswers(later) // which had the only slot
		w.pass(shardTime)
		if answers := p.heard().Answers; len(answers) != 1 || answers[0].RunSeconds != 1 {
			w.Fatalf("the compiled job's answers are %v", answers)
		}
	})
}

func TestAKernelThatCannotBeCompiledGetsNoVote(t *testing.T) {
	for _, cause := range []error{sandbox.ErrTooCostly, sandbox.ErrCrashed} {
		block := newResults(&Job{Contract: testContract}, (&lease{key: leaseOf(0, 0).Block.Key()}).block())
		if answer, err := block.add(0, sandbox.Result{}, fmt.Errorf("the kernel: %w", cause)); err != nil || answer.Kind != wire.Answer_KIND_CRASHED {
			t.Errorf("%v: got %v, %v", cause, answer, err)
		}
	}
}
