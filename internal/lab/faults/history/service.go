package history

import (
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

// refusalLimit is how soon a pool that cannot answer must say so.
const refusalLimit = 5 * time.Second

// checkOutages wants no answer without a majority, and a prompt refusal in its place.
func (c *checker) checkOutages() {
	for _, call := range c.calls {
		answered := call.Outcome == OK || call.Outcome == Gone || call.Outcome == Conflict
		if answered && c.inOutage(call.Span) {
			c.broken(NoMajority, call.Ended, "%s got an answer (%s) to %s, while there was no majority", call.Client, call.Outcome, call.Op)
		}
		// With a majority an upload or a download may take long, but a status never does.
		bound := call.Op == Status || call.Op != Wait && c.inOutage(Span{call.Began, call.Began + refusalLimit})
		if bound && call.Took() > refusalLimit {
			c.broken(NoMajority, call.Ended, "%s waited %.2f s for %s (%s)", call.Client, call.Took().Seconds(), call.Op, call.Outcome)
		}
		if call.Op == Wait && call.Outcome == Refused {
			c.broken(NoMajority, call.Ended, "%s's wait for job %s gave up: %s", call.Client, call.Job, call.Error)
		}
	}
}

func (c *checker) inOutage(s Span) bool { return slices.ContainsFunc(c.Outages, s.within) }

// checkFloods wants the others answered during a flood, unless another fault was near.
func (c *checker) checkFloods() {
	for _, call := range c.calls {
		if call.Flooder != "" || call.Outcome != Refused && call.Outcome != Unknown {
			continue
		}
		var flooded, excused bool
		for _, fault := range c.Faults {
			flooded = flooded || fault.Kind == Overload && fault.overlaps(call.Span)
			excused = excused || fault.Kind != Overload && fault.overlaps(Span{call.Began - refusalLimit, call.Ended + settleTime})
		}
		if flooded && !excused {
			c.broken(Fair, call.Ended, "%s got no answer to %s during another analyst's flood: %s", call.Client, call.Op, call.Error)
		}
	}
}

// checkErrors reports the errors that no fault excuses, each kind once.
func (c *checker) checkErrors() {
	seen := map[string]bool{}
	for _, call := range c.calls {
		var claim Claim
		switch {
		case call.Outcome == Halted:
			claim = NothingLost
		case c.refusedForRoom(call):
		case call.Outcome == Other, call.Outcome == Gone && call.Job == "":
			claim = Recovers
		case call.Outcome == Conflict && call.Op != Cancel: // a job may end before it is cancelled
			claim = Recovers
		}
		if claim != "" && !seen[call.Error] {
			seen[call.Error] = true
			c.broken(claim, call.Ended, "%s's %s failed: %s", call.Client, call.Op, call.Error)
		}
	}
}

func (c *checker) refusedForRoom(call *Call) bool {
	return call.Outcome == Other && (call.Op == Submit || call.Op == Extend) &&
		strings.Contains(call.Error, "disks are full") && slices.ContainsFunc(c.FullDisks, call.overlaps)
}

// checkEnded wants every job to have ended by the end of the run.
func (c *checker) checkEnded(j *job) {
	if c.End != nil && !slices.ContainsFunc(j.sightings, func(s sighting) bool {
		return s.State.Ended() && (s.State != client.Screened || j.acknowledged(Seal) == nil)
	}) {
		last := j.last()
		c.broken(Recovers, last.Ended, "job %s (%s) never ended: it was %s, with %d of %d accepted", j.id, j.order.Kind, last.State, last.Accepted, j.order.Shards)
	}
}

// checkRun keeps a run that shows nothing from passing as clean.
func (c *checker) checkRun() {
	for _, trouble := range c.Troubles {
		c.broken(Recovers, trouble.At, "%s", trouble.What)
	}
	if c.End == nil {
		c.broken(Recovers, 0, "the history has no end: the run was cut short")
	} else if !slices.ContainsFunc(c.calls, func(call *Call) bool { return call.Replay != nil }) {
		c.broken(Recovers, c.End.At, "no job was sealed and exported")
	}
}
