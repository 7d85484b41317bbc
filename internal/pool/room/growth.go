package room

import (
	"cmp"

	"github.com/tidepool-compute/tidepool/contract"
)

// No contract shows how many rows a concat output gets, or how large kept files are, and what a submission declares may be a guess.
// Both are called rows here. They are counted as they come, and none is stored that it has no room for.
//
// Jobs that all grew together would use up the room with none at its end. So the first gets all that it seems to need,
// and the next only what that leaves. A forecast thus orders the jobs, and never fails one.

const (
	// A job may pass what it declared by one part in slack, or by slackBytes, whatever else is booked. Half of all means from a sample are too low.
	slack, slackBytes = 8, 64 << 10
	// Of the room that no forecast asks for, one part in headStart is divided among the jobs, so that none stops to ask while there is plenty.
	headStart = 8
)

// growth counts the bytes of a job's rows.
type growth struct {
	// written are in so many shards, and refused in the largest value that there was no room for.
	written, refused rows
	mayWrite         uint64
	// Grown is what the job has booked in all, if it has passed what it declared.
	Grown Need
}

type rows struct{ bytes, shards uint64 }

func (t *Tenant) declared() uint64 { return t.Need.Rows + max(t.Need.Rows/slack, slackBytes) }
func (t *Tenant) excess() uint64   { return less(t.written.bytes, t.Need.Rows) }
func (t *Tenant) result() uint64   { return t.Need.with(t.excess()).Result }
func (t *Tenant) working() uint64  { return t.Need.with(t.excess()).Working }

func (t *Tenant) catchUp() {
	if t.LeastRows > t.written.bytes {
		t.written = rows{t.LeastRows, max(t.Settled, t.written.shards)}
	}
}

// Count is for rows that are past refusing.
func (t *Tenant) Count(bytes, shards uint64) {
	t.written = rows{t.written.bytes + bytes, t.written.shards + shards}
}

// Write reports whether a value of some shards with so many bytes of rows may be stored now, and if so counts it.
func (ts *Tenants) Write(t *Tenant, bytes, shards uint64) bool {
	if bytes > 0 && t.lacksRoomFor(bytes) {
		if bytes > t.refused.bytes {
			t.refused = rows{bytes, shards}
		}
		ts.unsettled = true
		return false
	}
	if !t.lacksRoomFor(t.refused.bytes) {
		t.refused = rows{}
	}
	t.Count(bytes, shards)
	return true
}

// MayBeStoppedBy reports whether [Tenants.Write] would refuse so many bytes, and have the job wait for much more room than it does.
func (t *Tenant) MayBeStoppedBy(bytes uint64) bool {
	return bytes > t.refused.bytes+slackBytes && t.lacksRoomFor(bytes)
}

// Uncount is for a value that was counted, and never came.
func (t *Tenant) Uncount(bytes, shards uint64) {
	t.written = rows{less(t.written.bytes, bytes), less(t.written.shards, shards)}
}

func (t *Tenant) lacksRoomFor(bytes uint64) bool { return t.written.bytes+bytes > t.mayWrite }

// forecast returns the bytes of rows that the job will have in the end, if it goes on as it began.
func (t *Tenant) forecast() uint64 {
	bytes, shards := t.written.bytes+t.refused.bytes, t.written.shards+t.refused.shards
	rest := float64(bytes) / float64(max(shards, 1)) * float64(less(t.Shards, shards))
	if rest += rest / slack; !t.Need.Files {
		rest = min(rest, contract.MaxPoolConcatBytes)
	}
	return bytes + uint64(min(rest, Unknown))
}

// shareGrowth sets how much each job may write, and has those wait that cannot store their next value.
func (ts *Tenants) shareGrowth(s *Standing) {
	for _, t := range ts.all {
		t.Grown = Need{}
		if t.catchUp(); t.excess() > 0 {
			t.Grown = t.Need.with(t.excess())
			s.BookGrowth(t.Analyst, t.Need, t.Grown, t.Stored)
		}
	}
	for _, t := range ts.all {
		has := t.Need.Rows + t.excess()
		t.mayWrite = max(has, t.declared())
		if t.Paused || t.forecast() <= t.mayWrite {
			continue
		}
		more, lack := s.roomToGrow(t)
		more = min(more, t.forecast()-has)
		if t.mayWrite = max(t.mayWrite, has+more); t.lacksRoomFor(t.refused.bytes) {
			t.Waits = lack
			continue
		}
		grown := t.Need.with(t.excess() + more)
		s.BookGrowth(t.Analyst, t.Need.with(t.excess()), grown, t.Stored)
		if more == t.forecast()-has { // one that cannot fit anyway keeps no new job out
			t.Grown = grown
		}
	}
	headStarts := map[string]uint64{}
	for _, t := range ts.all {
		if _, known := headStarts[t.Analyst]; !known {
			headStarts[t.Analyst] = ts.headStart(t.Analyst)
		}
		if t.Waits == Nothing {
			t.mayWrite += headStarts[t.Analyst]
		}
	}
}

// BookGrowth adds what a job that stores so many bytes needs beyond what it had booked.
func (s *Standing) BookGrowth(analyst string, had, has Need, stored uint64) {
	s.Book(analyst, Use{Booked: less(has.Result, max(had.Result, stored))}, has.Working)
}

func (ts *Tenants) headStart(analyst string) uint64 {
	spare, _ := ts.standing.roomToGrow(&Tenant{Analyst: analyst})
	return spare / headStart / uint64(len(ts.all))
}

// roomToGrow returns how many more bytes of rows a job could book, and what sets that limit.
func (s *Standing) roomToGrow(t *Tenant) (uint64, Lack) {
	kept, passing := t.Need.copies()
	// What it stores beyond its result is gone when it ends.
	own, interim := s.Accounts[t.Analyst], less(t.Stored, t.result())
	quota := cmp.Or(own.Quota, Unknown) // an account may be newer than the standing
	byQuota := less(min(quota, Unknown)+interim, own.Stored+own.Booked) / kept

	forJobs, forOthers := s.kept(t.Analyst, own.Jobs)
	left := less(s.forResults()+interim, forJobs+forOthers)
	byDisks := min(left/kept, (left+less(s.Working, t.working()))/(kept+passing))
	if byQuota < byDisks {
		return byQuota, Quota
	}
	return byDisks, Disk
}
