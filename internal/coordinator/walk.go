package coordinator

import (
	"iter"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const (
	// walkStep is how long a walk keeps the lock at a time, apart from its last call.
	walkStep = time.Millisecond
	// workersAtOnce is how many workers a walk looks at between two readings of the clock.
	workersAtOnce = 256
)

// Walk is [Coordinator.Peek] for a look at many jobs or workers. It calls next until that
// returns false, and lets the coordinator work in between, so next keeps its place as a number.
// Walks take turns, so however many there are, other callers wait for one step at most.
func (c *Coordinator) Walk(next func(*ledger.Ledger, *dispatch.Dispatcher) (more bool)) error {
	for more := true; more; {
		c.walking.Lock()
		c.mu.Lock()
		err := c.show(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
			for began := time.Now(); more && time.Since(began) < walkStep; {
				more = next(l, d)
			}
			return nil
		})
		c.mu.Unlock()
		c.walking.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// WalkWorkers visits the workers after one, until visit returns false. It visits only those that pass a filter.
func (c *Coordinator) WalkWorkers(after ledger.WorkerID, filter ledger.WorkerFilter, visit func(*ledger.Ledger, *dispatch.Dispatcher, *ledger.Worker) (more bool)) error {
	return c.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		return VisitSome(l.WorkersAfter(after, filter), func(w *ledger.Worker) bool {
			after = w.ID()
			return !l.Passes(w, filter) || visit(l, d, w)
		})
	})
}

// VisitSome takes one step of a walk over what may have to be read from the store. It reports whether more is left, and wanted.
func VisitSome[T any](all iter.Seq[T], visit func(T) (more bool)) (more bool) {
	began := time.Now()
	for item := range all {
		if !visit(item) {
			return false
		}
		if time.Since(began) >= walkStep {
			return true
		}
	}
	return false
}

// WalkPresentWorkers visits those that are attached, or are among [ledger.Ledger.WorkersAtHand].
func (c *Coordinator) WalkPresentWorkers(visit func(*ledger.Ledger, *dispatch.Dispatcher, *ledger.Worker)) error {
	var id ledger.WorkerID
	return c.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		for range min(workersAtOnce, l.WorkerCount()-int(id)) {
			id++
			if s := c.core.reign.sessionOf(id); s != nil {
				visit(l, d, s.worker)
			} else if w := l.WorkerAtHand(id); w != nil {
				visit(l, d, w)
			}
		}
		return int(id) < l.WorkerCount()
	})
}

// Fleet returns the figures for a group's agents, or for all if group is empty. It leaves out those that offer under so much memory, and counts them.
func (c *Coordinator) Fleet(group string, memoryBytes uint64) (fleet dispatch.Fleet, tooSmall int, err error) {
	fleet = dispatch.NewFleet()
	err = c.WalkPresentWorkers(func(_ *ledger.Ledger, d *dispatch.Dispatcher, w *ledger.Worker) {
		switch presence, _, attached := d.Presence(w.ID()); {
		case !attached || group != "" && group != w.Group():
		case presence.Capacity.Slots > 0 && presence.Capacity.MemoryBytes < memoryBytes:
			tooSmall++
		default:
			d.AddToFleet(&fleet, w.ID())
		}
	})
	return fleet, tooSmall, err
}

// WalkJobs visits the jobs that are open when it starts, until visit returns false.
func (c *Coordinator) WalkJobs(visit func(*ledger.Job, *dispatch.Dispatcher) (more bool)) error {
	var ids []uint64
	err := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for _, j := range l.OpenJobs() {
			ids = append(ids, j.ID())
		}
		return nil
	})
	if err != nil || len(ids) == 0 {
		return err
	}
	return c.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		j := l.Job(ids[0])
		ids = ids[1:]
		return visit(j, d) && len(ids) > 0
	})
}
