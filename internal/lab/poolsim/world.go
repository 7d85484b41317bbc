// Package poolsim runs a whole pool in one goroutine, from one seed.
//
// The coordinators are the real ones: Raft, the log files, recovery and the
// pool's rules. The clock, network, disks, gateways, agents and analysts are
// simulated. The seed picks the pool and its faults. The promises are checked at
// every step. Then all faults end, and the work must finish.
package poolsim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// A world is the clock, the dice and the queue of what happens next.
type world struct {
	rand   *rand.Rand
	now    time.Duration
	queue  eventQueue
	events uint64 // scheduled so far
	trace  io.Writer
	counts map[string]int
}

type event struct {
	at     time.Duration
	number uint64
	happen func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}

// Push and Pop only resize: the callers move the event, which saves boxing it.
func (q *eventQueue) Push(any) { *q = append(*q, event{}) }
func (q *eventQueue) Pop() any { *q = (*q)[:len(*q)-1]; return nil }

func (w *world) after(delay time.Duration, happen func()) {
	w.events++
	w.queue = append(w.queue, event{w.now + delay, w.events, happen})
	heap.Fix(&w.queue, len(w.queue)-1)
}

// every repeats a step, at random gaps around the mean.
func (w *world) every(mean time.Duration, step func()) {
	w.after(w.upTo(2*mean), func() {
		step()
		w.every(mean, step)
	})
}

func (w *world) runFor(span time.Duration) {
	end := w.now + span
	for len(w.queue) > 0 && w.queue[0].at <= end {
		next := w.queue[0]
		heap.Pop(&w.queue)
		w.now = next.at
		next.happen()
	}
	w.now = end
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit) + 1))
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func pick[T any](w *world, options ...T) T { return options[w.rand.IntN(len(options))] }

func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// count tallies what happened, so that a clean run shows what it covered.
func (w *world) count(what string) { w.counts[what]++ }

// A Violation is a broken promise, or a pool that did not recover.
type Violation struct {
	Seed uint64        `json:"seed"`
	At   time.Duration `json:"at_ns"`
	What string        `json:"what"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d, at %.4f s: %s", v.Seed, v.At.Seconds(), v.What)
}

// violate ends the run.
func (w *world) violate(format string, args ...any) {
	panic(&Violation{At: w.now, What: fmt.Sprintf(format, args...)})
}

// catch returns how a run ended. A panic in the product is a violation too.
func (w *world) catch(run func()) (violation *Violation) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case *Violation:
			violation = thrown
		default:
			w.note("%s", debug.Stack())
			violation = &Violation{At: w.now, What: fmt.Sprint("panic: ", thrown)}
		}
	}()
	run()
	return nil
}
