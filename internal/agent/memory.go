package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A shard's memory is its contract's limit, and whatever its files in /out hold. No contract says how
// much that will be, so a shard asks as its files grow, and its job's later shards book as much at the start.
//
// The agent's own copies of its outputs count too. The contract gives their size, but for how many rows they have.
// A shard that has written many asks again, before they are copied.
//
// A shard that is refused does not wait with what it holds, or two could wait for each other. It starts
// again once there is room for the most that it could ask. The kernel never hears of any of this.

// LoneOutBytes lets a shard whose limit is the whole cap, and which so runs alone, write and deliver outputs of 7 MiB.
const LoneOutBytes = 8 * contract.MaxOutputValues

const (
	// outputCopies are what it takes to receive, fold, encode, pack and spool an output, and the garbage of both processes.
	outputCopies = 8
	// freeCopyBytes cost an ordinary job no slot when the cap is an exact multiple of its limit.
	freeCopyBytes = 4 << 20
)

// ErrCrowded ends a run that the agent will start again.
var ErrCrowded = errors.New("other shards hold the memory that its files need")

// compute runs a shard, again if it was crowded out.
func (a *Agent) compute(ctx context.Context, r *run, shard Shard) (sandbox.Result, error) {
	var asked uint64 // for its files
	shard.Room = func(outBytes uint64) error {
		asked = outBytes
		return a.bookOut(r, asked, 0)
	}
	shard.RoomForRows = func(bytes uint64) error { return a.bookOut(r, asked, oneRowOfEach(shard.Job.Contract)+bytes) }
	for {
		result, err := a.config.Runner.Run(ctx, shard)
		if !errors.Is(err, ErrCrowded) || ctx.Err() != nil {
			return result, err
		}
		now := make(chan struct{})
		close(now)
		a.standAside(r, now, max(shard.Job.Contract.WritableBytes(), asked))
	}
}

func oneRowOfEach(c *contract.Contract) (bytes uint64) {
	for _, output := range c.Outputs {
		bytes += uint64(output.RowBytes())
	}
	return bytes
}

// baseBytes is the memory of one of a job's shards, but for its files. It needs the lock held.
func (j *Job) baseBytes() uint64 {
	return j.Contract.MemoryBytes + max(outputCopies*j.outputBytes, freeCopyBytes) - freeCopyBytes
}

// bookOut books the memory for a running shard's files, and for the copies of its outputs.
func (a *Agent) bookOut(r *run, outBytes, outputBytes uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	job := r.lease.job
	job.outputBytes = max(job.outputBytes, outputBytes)
	if outBytes > a.mostOutBytes(job) {
		return fmt.Errorf("its kernel and the copies of its outputs may use %d MiB, its files in /out and its stack need over %d MiB, and only %d MiB of memory is on offer",
			job.baseBytes()>>20, a.mostOutBytes(job)>>20, a.capacity.MemoryBytes>>20)
	}
	job.outBytes = max(job.outBytes, outBytes)
	need := job.baseBytes() + outBytes
	if need > r.booked && len(a.runs) > 1 && !a.hasMemory(need-r.booked) {
		return ErrCrowded
	}
	r.booked = max(r.booked, need)
	return nil
}

// shedMemory gives leases back, the latest first, until the running shards fit a cap that has been lowered. It needs the lock held.
func (a *Agent) shedMemory() {
	var booked uint64
	for _, r := range a.runs {
		fits := booked+r.booked <= a.capacity.MemoryBytes ||
			booked == 0 && r.lease.job.Contract.MemoryBytes <= a.capacity.MemoryBytes && r.lease.job.outBytes <= a.mostOutBytes(r.lease.job)
		switch {
		case r.lease.ctx.Err() != nil: // it is ending
		case fits:
			booked += r.booked
		default:
			a.release(r.lease)
		}
	}
	for _, l := range slices.Backward(a.unfinished) {
		if a.isTooLarge(l.job) {
			a.release(l)
		}
	}
}

// isTooLarge reports whether not even one of a job's shards fits. A cap of zero is that of an agent at rest, which starts none.
func (a *Agent) isTooLarge(job *Job) bool {
	return 0 < a.capacity.MemoryBytes && a.capacity.MemoryBytes < job.Contract.MemoryBytes
}

// mostOutBytes is the room for the files of a shard that runs alone. Like all below, it needs the lock held.
func (a *Agent) mostOutBytes(job *Job) uint64 {
	return max(a.capacity.MemoryBytes, job.Contract.MemoryBytes+LoneOutBytes, job.baseBytes()) - job.baseBytes()
}

// memoryFor gives a suspect all memory, so that it runs alone and its next
// crash cannot be blamed on a bystander. A lease that keeps its files there gets all too.
func (a *Agent) memoryFor(l *lease) uint64 {
	need := l.job.baseBytes() + l.job.outBytes
	if l.suspect() || a.keepsCargoInMemory(l) {
		return max(a.capacity.MemoryBytes, need)
	}
	return need
}

func (a *Agent) hasMemory(need uint64) bool {
	for _, r := range a.runs {
		need += r.booked
	}
	cargo := a.cargoInMemory.Load()
	return len(a.runs) == 0 && cargo == 0 || need+cargo <= a.capacity.MemoryBytes
}
