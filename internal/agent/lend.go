package agent

import (
	"slices"
	"time"
)

// A shard that reads faster than its inputs arrive keeps its memory, but lends its core. A shard
// of another job runs as a guest, and is suspended whenever the slot's own shard has data again.
// So neither job holds up the other, and no more shards compute at once than the volunteer allows.
//
// Giving the slot away outright would starve the download: it would have to wait for a whole
// shard after every chunk. A guest has the next slot that comes free.

const (
	// lendAfter keeps a short download from starting a guest that would then only stand and wait.
	lendAfter = 200 * time.Millisecond
	// starvedFor is how long a verdict stands, so that the pool does not hear of every chunk.
	starvedFor = 2 * time.Second
)

// watchStarvation judges after a while whether a run is starved: whether it has spent most of
// that time waiting for data. The pool is told, so that it sends other work. Like all below, it needs the lock held.
func (a *Agent) watchStarvation(r *run, after time.Duration) {
	ranBefore := r.watch.elapsed()
	r.starvationCheck = time.AfterFunc(after, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if r.starvationCheck = nil; !slices.Contains(a.runs, r) {
			r.starved = false // it has ended, or stands aside
			return
		}
		starved := r.watch.elapsed()-ranBefore < after/2 && (r.waited || r.loading > 0)
		if r.waited = false; starved {
			a.watchStarvation(r, starvedFor)
		} else if r.loading > 0 {
			a.watchStarvation(r, lendAfter)
		}
		if starved != r.starved {
			r.starved = starved
			a.fillSlots()
			a.session.sendProgress()
		}
	})
}

func (r *run) isLending() bool { return r.starved && r.loading > 0 }

// hasCoreToLend reports whether a guest could start, although every slot is taken.
func (a *Agent) hasCoreToLend() bool {
	computing := 0
	for _, r := range a.runs {
		if !r.isLending() {
			computing++
		}
	}
	return computing < a.capacity.Slots && len(a.runs) < 2*a.capacity.Slots
}

// waitsForData reports whether a job has a shard that is waiting, so that another would too.
func (a *Agent) waitsForData(job *Job) bool {
	return slices.ContainsFunc(a.runs, func(r *run) bool { return r.loading > 0 && r.lease.job.ContractHash == job.ContractHash })
}

// shareCores suspends the runs for which there is no core. The oldest go on, and guests come last.
func (a *Agent) shareCores() {
	free := a.capacity.Slots
	for _, guests := range []bool{false, true} {
		for _, r := range a.runs {
			if r.guest != guests {
				continue
			}
			if r.setSuspended(free <= 0); !r.isLending() {
				free--
			}
		}
	}
}

func (r *run) setSuspended(suspended bool) {
	switch {
	case suspended == r.gate.IsClosed():
	case suspended:
		r.gate.Close()
		r.watch.hold(+1)
	default:
		r.gate.Open()
		r.watch.hold(-1)
	}
}
