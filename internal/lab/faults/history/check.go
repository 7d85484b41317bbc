package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

// A Claim is something that a pool promises its clients.
type Claim string

// The claims. docs/guarantees.md spells them out.
const (
	RightResult   Claim = "promise 1"
	NothingLost   Claim = "promise 2"
	CountedOnce   Claim = "promise 3"
	NeverBackward Claim = "promise 4"
	NoMajority    Claim = "promise 5"
	OneJobForAKey Claim = "one job for a key"
	Recovers      Claim = "recovery"
	Fair          Claim = "a flood refuses nobody else"
)

// A Violation is a broken claim.
type Violation struct {
	Claim Claim         `json:"claim"`
	At    time.Duration `json:"at"`
	What  string        `json:"what"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s, at %.3f s: %s", v.Claim, v.At.Seconds(), v.What)
}

// A sighting is a view, with the call that brought it.
type sighting struct {
	*Call
	View
}

// A job is all that a history says about one job id.
type job struct {
	id    string
	order *Order
	// sightings are in the order in which their calls ended, and calls name the job.
	sightings []sighting
	calls     []*Call
}

// asked reports whether op may have taken effect before the span ended.
func (j *job) asked(op Op, by Span) bool {
	return slices.ContainsFunc(j.calls, func(c *Call) bool { return c.Op == op && c.Outcome != Refused && !by.before(c.Span) })
}

// acknowledged returns the first call of op that succeeded, or nil.
func (j *job) acknowledged(op Op) *Call {
	for _, c := range j.calls {
		if c.Op == op && c.Outcome == OK {
			return c
		}
	}
	return nil
}

// last returns the last view of the job as ended, or else the last of all. A slow call may bring an old view late.
func (j *job) last() sighting {
	for _, s := range slices.Backward(j.sightings) {
		if s.State.Ended() {
			return s
		}
	}
	return j.sightings[len(j.sightings)-1]
}

type checker struct {
	*History
	calls      []*Call // in the order in which they ended
	jobs       []*job
	violations []Violation
}

// Check returns every violation in a history, earliest first.
func Check(h *History) []Violation {
	c := index(h)
	for _, j := range c.jobs {
		c.checkAnswers(j)
		c.checkExports(j)
		c.checkOrderOfViews(j)
		c.checkKept(j)
		c.checkEnded(j)
	}
	c.checkLists()
	c.checkKeys()
	c.checkOutages()
	c.checkFloods()
	c.checkErrors()
	c.checkRun()
	slices.SortStableFunc(c.violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return c.violations
}

func (c *checker) broken(claim Claim, at time.Duration, format string, args ...any) {
	c.violations = append(c.violations, Violation{claim, at, fmt.Sprintf(format, args...)})
}

// index sorts calls by job. It leaves out jobs that others submitted to the same account.
func index(h *History) *checker {
	c := &checker{History: h}
	for i := range h.Calls {
		c.calls = append(c.calls, &h.Calls[i])
	}
	slices.SortStableFunc(c.calls, func(a, b *Call) int { return cmp.Compare(a.Ended, b.Ended) })
	orders, jobs := map[contract.Hash]*Order{}, map[string]*job{}
	for i, order := range h.Orders {
		orders[order.Contract] = &h.Orders[i]
	}
	for _, call := range c.calls {
		for _, view := range call.Views {
			if order := orders[view.Contract]; jobs[view.Job] == nil && order != nil {
				jobs[view.Job] = &job{id: view.Job, order: order}
				c.jobs = append(c.jobs, jobs[view.Job])
			}
			if j := jobs[view.Job]; j != nil {
				j.sightings = append(j.sightings, sighting{call, view})
			}
		}
	}
	for _, call := range c.calls {
		if j := jobs[call.Job]; j != nil && (call.Op != Status || call.Outcome == Gone) {
			j.calls = append(j.calls, call)
		}
	}
	return c
}
