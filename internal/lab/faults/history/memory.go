package history

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
)

// checkOrderOfViews holds each view against all those that any client had got
// before it was asked for. Calls that overlap may be answered in either order.
func (c *checker) checkOrderOfViews(j *job) {
	asked := slices.Clone(j.sightings)
	slices.SortStableFunc(asked, func(a, b sighting) int { return cmp.Compare(a.Began, b.Began) })
	var accepted, screened, final sighting // the furthest so far
	earlier := j.sightings
	for _, s := range asked {
		for ; len(earlier) > 0 && earlier[0].before(s.Span); earlier = earlier[1:] {
			e := earlier[0]
			if e.Accepted > accepted.Accepted {
				accepted = e
			}
			if e.Screened > screened.Screened {
				screened = e
			}
			if e.State.Ended() && e.State != client.Screened {
				final = e
			}
		}
		switch {
		case s.Accepted < accepted.Accepted:
			c.broken(NeverBackward, s.Ended, "job %s had %d accepted for %s, and then %d for %s", j.id, accepted.Accepted, accepted.Client, s.Accepted, s.Client)
		case s.Screened < screened.Screened:
			c.broken(NeverBackward, s.Ended, "job %s had %d screened for %s, and then %d for %s", j.id, screened.Screened, screened.Client, s.Screened, s.Client)
		case final.Call != nil && s.State != final.State:
			c.broken(NothingLost, s.Ended, "job %s was %s for %s, and then %s for %s", j.id, final.State, final.Client, s.State, s.Client)
		default:
			continue
		}
		return
	}
}

// checkKept wants a job to exist from when it was first seen until it is deleted, and acknowledged changes to hold.
func (c *checker) checkKept(j *job) {
	for _, call := range j.calls {
		if call.Outcome == Gone && j.sightings[0].before(call.Span) && !j.asked(Delete, call.Span) {
			c.broken(NothingLost, call.Ended, "%s was told that there is no job %s, which nobody had deleted", call.Client, j.id)
			break
		}
	}
	deleted, sealing := j.acknowledged(Delete), j.acknowledged(Seal)
	for _, s := range j.sightings {
		switch {
		case deleted != nil && deleted.before(s.Span):
			c.broken(NothingLost, s.Ended, "job %s came back after it was deleted", j.id)
		case sealing != nil && sealing.before(s.Span) && s.State == client.Screened:
			c.broken(NothingLost, s.Ended, "job %s forgot that it was to be sealed", j.id)
		default:
			continue
		}
		return
	}
}

// checkLists wants each list to have every job that its account has.
func (c *checker) checkLists() {
	missed := map[*job]bool{}
	for _, call := range c.calls {
		if call.Op != List || call.Outcome != OK {
			continue
		}
		listed := map[string]bool{}
		for _, view := range call.Views {
			listed[view.Job] = true
		}
		for _, j := range c.jobs {
			if j.order.Flooder == call.Flooder && !listed[j.id] && !missed[j] && j.sightings[0].before(call.Span) && !j.asked(Delete, call.Span) {
				missed[j] = true
				c.broken(NothingLost, call.Ended, "the list of jobs lacks job %s, which nobody had deleted", j.id)
			}
		}
	}
}

// checkKeys wants at most one job for each order, and none if every submission was refused.
func (c *checker) checkKeys() {
	orders, mayExist := map[string]Order{}, map[string]bool{}
	for _, order := range c.Orders {
		orders[order.Key] = order
	}
	for _, call := range c.calls {
		if call.Op != Submit && call.Op != Extend {
			continue
		}
		mayExist[call.Key] = mayExist[call.Key] || call.Outcome != Refused
		if call.Outcome == OK && (len(call.Views) != 1 || call.Views[0].Contract != orders[call.Key].Contract) {
			c.broken(RightResult, call.Ended, "key %s made a job with another contract than a local run has", call.Key)
		}
	}
	made := map[string]string{}
	for _, j := range c.jobs {
		key, seen := j.order.Key, j.sightings[0].Ended
		if other, twice := made[key]; twice {
			c.broken(OneJobForAKey, seen, "key %s made jobs %s and %s", key, other, j.id)
		}
		if !mayExist[key] {
			c.broken(NoMajority, seen, "key %s made job %s, though its submissions were refused as having no effect", key, j.id)
		}
		made[key] = j.id
	}
}
