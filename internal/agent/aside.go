package agent

import (
	"context"
	"slices"
)

// A kernel may take minutes to compile. Its shard then stands aside: it leaves its slot and its memory
// to other jobs, and is first in line when the kernel is ready. Its own job starts no more shards meanwhile.

func awaitClosed(ctx context.Context, c <-chan struct{}) {
	select {
	case <-c:
	case <-ctx.Done():
	}
}

// standAside returns once ready is closed and the run has a slot again, or its lease ends.
// It comes back with room for outBytes of files, or for as many as the cap allows.
func (a *Agent) standAside(r *run, ready <-chan struct{}, outBytes uint64) {
	change := func(edit func()) {
		a.mu.Lock()
		defer a.mu.Unlock()
		edit()
		a.fillSlots()
		a.session.sendProgress()
	}
	hasSlot := make(chan struct{})
	change(func() {
		a.runs, a.aside = without(a.runs, r), append(a.aside, r)
		r.booked = max(r.booked, r.lease.job.baseBytes()+min(outBytes, a.mostOutBytes(r.lease.job)))
	})
	if awaitClosed(r.lease.ctx, ready); r.lease.ctx.Err() == nil {
		change(func() { r.hasSlot = hasSlot })
		awaitClosed(r.lease.ctx, hasSlot)
	}
}

// resumeAside gives slots to the shards whose kernels are ready, and reports whether none still waits. It needs the lock held.
func (a *Agent) resumeAside() (all bool) {
	for {
		i := slices.IndexFunc(a.aside, func(r *run) bool { return r.hasSlot != nil })
		if i < 0 {
			return true
		}
		r := a.aside[i]
		if len(a.runs) >= a.capacity.Slots || !a.hasMemory(r.booked) {
			return false
		}
		r.gate.Open() // its new watch is not held
		close(r.hasSlot)
		r.hasSlot, r.watch = nil, startStopwatch()
		a.runs, a.aside = append(a.runs, r), without(a.aside, r)
		a.session.sendProgress()
	}
}

// isStandingAside leaves out other engines, so that a slow compiler holds up none of the job's ordinary leases.
func (a *Agent) isStandingAside(l *lease) bool {
	return slices.ContainsFunc(a.aside, func(r *run) bool { return r.lease.job.ContractHash == l.job.ContractHash && r.lease.engine == l.engine })
}

func without(runs []*run, r *run) []*run {
	return slices.DeleteFunc(runs, func(other *run) bool { return other == r })
}
