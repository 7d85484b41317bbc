package agent

import (
	"context"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// scribbler's shards write to /out in steps, and it notes the most memory that they ever held together.
type scribbler struct {
	*world
	outBytes       uint64
	held, mostHeld uint64
	starts         int
}

func (s *scribbler) Run(ctx context.Context, shard Shard) (sandbox.Result, error) {
	const steps = 10
	var own uint64
	hold := func(bytes uint64) {
		s.locked(func() { s.held, own = s.held-own+bytes, bytes; s.mostHeld = max(s.mostHeld, s.held) })
	}
	defer hold(0)
	s.locked(func() { s.starts++ })
	for step := range uint64(steps) {
		if err := shard.Room(s.outBytes * (step + 1) / steps); err != nil {
			return sandbox.Result{}, err
		}
		hold(testContract.MemoryBytes + s.outBytes*(step+1)/steps)
		if !wait.For(ctx, shardTime/steps) {
			return sandbox.Result{}, ctx.Err()
		}
	}
	return resultOf(shard.Index), nil
}

func TestFilesInOutCountAgainstTheMemoryCapAndChangeNoAnswer(t *testing.T) {
	const mib, slots, shards = 1 << 20, 4, 16 // of 256 MiB each
	for name, test := range map[string]struct {
		cap, out, mostHeld uint64
		seconds            time.Duration
		restarts           int
	}{
		"room for all":                {cap: 4 * 456 * mib, out: 200 * mib, mostHeld: 4 * 456 * mib, seconds: 4},
		"room for two":                {cap: 1100 * mib, out: 200 * mib, mostHeld: 1100 * mib, seconds: 10, restarts: slots},
		"outputs beside a full limit": {cap: 256 * mib, out: 64 * mib, mostHeld: 320 * mib, seconds: shards},
		"no room":                     {cap: 400 * mib, out: 200 * mib, mostHeld: 400 * mib},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(w *world) {
				s := &scribbler{world: w, outBytes: test.out}
				w.start(func(c *Config) { c.Runner, c.Capacity = s, Capacity{Slots: slots, MemoryBytes: test.cap} })
				p, l := w.welcome(), leaseOf(0, 4)
				p.lease(l)
				if w.pass(max(test.seconds, 3) * time.Second); test.seconds > 0 {
					p.wantAnswers(l)
				} else {
					p.wantReleased(l)
				}
				w.locked(func() {
					if s.mostHeld > test.mostHeld || s.starts > shards+test.restarts {
						w.Errorf("%d starts held up to %d MiB", s.starts, s.mostHeld/mib)
					}
				})
			})
		})
	}
}

func TestNoShardStartsThatIsLargerThanTheCap(t *testing.T) {
	small := Capacity{Slots: 1, MemoryBytes: testContract.MemoryBytes / 2}
	for name, changes := range map[string][]Capacity{"at once": {small}, "during a pause": {{}, small}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(w *world) {
				w.start()
				p, running, queued, late := w.welcome(), leaseOf(0, 0), leaseOf(1, 0), leaseOf(2, 0)
				p.lease(running, queued)
				for _, capacity := range changes {
					w.agent.SetCapacity(capacity)
				}
				p.wantReleased(running, queued)
				p.lease(late) // it was on its way, or is in the spool
				p.wantReleased(late)
				w.pass(time.Minute)
				p.wantAnswers()
			})
		})
	}
}
