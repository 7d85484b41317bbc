package agent

import (
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// restAfterShortage keeps a machine that is short of memory or disk from taking
// and returning leases as fast as the pool can offer them.
const restAfterShortage = time.Second

// fillSlots starts a slot for each lease that can run now. It needs the lock held.
// A slot is a goroutine that lives only while it has work.
func (a *Agent) fillSlots() {
	for l := a.claim(); l != nil; l = a.claim() {
		a.slots.Go(func() { a.runSlot(l) })
	}
}

// claim picks the lease whose shard runs next, and books a slot for it.
func (a *Agent) claim() *lease {
	if a.capacity.Slots == 0 {
		a.releaseUnfinished(func(l *lease) bool { return !l.running })
	}
	l := a.firstInLine()
	if l == nil || a.running >= a.capacity.Slots {
		return nil
	}
	if a.running > 0 && a.runningMemory+a.memoryFor(l) > a.capacity.MemoryBytes {
		return nil
	}
	l.running, l.booked, l.began = true, a.memoryFor(l), time.Now()
	a.running++
	a.runningMemory += l.booked
	a.prepare(l)
	return l
}

func (a *Agent) firstInLine() (first *lease) {
	for _, l := range a.unfinished {
		switch {
		case l.running:
		case l.grant.Urgent:
			return l
		case first == nil:
			first = l
		}
	}
	return first
}

// memoryFor gives a suspect all memory, so that it runs alone and a second
// crash cannot be blamed on a bystander.
func (a *Agent) memoryFor(l *lease) uint64 {
	if l.suspect {
		return max(a.capacity.MemoryBytes, l.job.Contract.MemoryBytes)
	}
	return l.job.Contract.MemoryBytes
}

// prepare writes down what the next start should do if the agent dies now: run
// the lease again, since the cause was most likely a kill or a power cut, and
// after a second death name the shard to the pool.
func (a *Agent) prepare(l *lease) {
	fresh := l.folder == nil
	if fresh {
		l.folder = newFolder(l.job, l.key.Start)
	}
	switch {
	case l.suspect:
		crashed := &wire.Answer{Lease: l.grant, Kind: wire.Answer_KIND_CRASHED, Shard: l.folder.Next()}
		a.warnOfSpool(a.config.Spool.saveAnswer(crashed))
	case fresh:
		a.warnOfSpool(a.config.Spool.saveStarted(l.job, l.grant))
	}
}

// runSlot runs one shard after another, choosing afresh each time.
func (a *Agent) runSlot(l *lease) {
	for l != nil {
		answer, err := a.runShard(l)
		if err != nil && l.ctx.Err() == nil {
			a.config.Logger.Warn("giving a lease back", "block", l.block(), "error", err)
			a.mu.Lock()
			if a.holds(l) {
				a.release(l)
			}
			a.mu.Unlock()
			time.Sleep(restAfterShortage)
		}
		l = a.nextAfter(l, answer, err == nil)
	}
}

// runShard runs the lease's next shard, and returns the lease's answer once it has one.
func (a *Agent) runShard(l *lease) (*wire.Answer, error) {
	index := l.folder.Next()
	result, err := a.config.Runner.Run(l.ctx, Shard{Job: l.job, Block: l.block(), Index: index, Blobs: a})
	if failure, ok := errors.AsType[*sandbox.Failure](err); ok {
		return failureAnswer(index, failure.Reason, failure.Log), nil
	}
	if errors.Is(err, sandbox.ErrTimeout) {
		return &wire.Answer{Kind: wire.Answer_KIND_TIMED_OUT, Shard: index}, nil
	}
	if err != nil {
		return nil, err
	}
	return fold(l.folder.Folder, l.block(), result), nil
}

// nextAfter frees the slot of a shard that has ended, and claims the next in one step.
func (a *Agent) nextAfter(l *lease, answer *wire.Answer, ran bool) *lease {
	a.mu.Lock()
	defer a.mu.Unlock()
	l.running = false
	a.running--
	a.runningMemory -= l.booked
	if ran {
		a.shardsRun++
		a.busy += time.Since(l.began)
	}
	if answer != nil && a.holds(l) {
		a.finish(l, answer)
	}
	next := a.claim()
	a.fillSlots() // a large shard may have made room for several
	return next
}
