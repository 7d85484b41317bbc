package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A bulky job's votes are counted without their values. The voter whose vote decides
// a block becomes its holder: it gets no final Ack, and so keeps the value until it is asked.
//
// That is at once, while the job has room and the leader has time. But a stored block takes
// room until its neighbours are done, and among thousands of volunteers some neighbour is always
// slow: several blocks wait for each agent at work. So when room is short, or values come
// fast, they stay parked with their holders until their neighbours are decided too. The group
// is then fetched and stored as one: see gather.go. No run is lost, and no agent idles.
//
// The ledger notes that the value is promised, and asks for no other run. If the holder
// leaves or is too slow, the leader withdraws the promise, and anybody runs the block again.

const (
	// promisePatience is how long a holder may be away, or take to send its value, before another is asked to run the block.
	promisePatience = 15 * time.Second
	// One review looks at so many parked values, and lets up to unparkedAtOnce be on their way.
	parkedPerReview = 4096
	unparkedAtOnce  = 2048
	// heldBytes is as much as one agent is asked to keep, unless there is no room at all.
	heldBytes = 512 << 20
)

// holdValue makes the worker of a vote that was just counted the holder of its value, if that is wanted.
func (r *reign) holdValue(now time.Duration, vote *schema.Vote) (holds bool) {
	if !vote.ValueLater || !r.ledger.AwaitsValue(vote) {
		return false
	}
	u := r.uploadFor(now, vote)
	vote.ValueLater, vote.Awaited = false, false // for when it is cast again, with the value
	u.vote, u.counted, u.promiseEnds = vote, true, now+promisePatience
	switch u.state {
	case receiving:
		r.askForWindow(now, u)
	case fresh:
		r.uploads.inflow.values++
		// Even the last of a group is parked, so that it comes together with the rest.
		if r.groupOf(u) == u.span() && len(r.uploads.all) < unparkedAtOnce && r.mayFetch(u) {
			r.enqueue(now, u)
		} else {
			r.park(u)
		}
	}
	return true
}

// groupOf returns the subtree that must be decided before a held value is fetched.
func (r *reign) groupOf(u *upload) reduce.Block {
	s, span := r.sealerOf[u.vote.Job], u.span()
	if s == nil || span.End() <= s.decidedTo {
		return span
	}
	level := min(span.Level+s.groupLevels, s.job.PageOf(span.Start).Span().Level)
	if r.uploads.inflow.fast {
		level = max(level, min(leastGatherLevel+r.uploads.inflow.extraLevels, s.job.MergeLevel(span)))
	}
	return reduce.Block{Start: span.Start >> level << level, Level: level}
}

// mayFetch reports whether a held value should be stored now.
func (r *reign) mayFetch(u *upload) bool {
	s := r.sealerOf[u.vote.Job]
	switch {
	case s == nil || u.span().End() <= s.decidedTo:
		return true
	case s.room == used:
		return false
	}
	group := r.groupOf(u)
	return group == u.span() || r.uploads.parkedWith[u.worker()] > heldBytes || s.job.Decided(group)
}

// holdsUpTheEnd reports whether a holder is silent while its job has next to nothing else left.
// Its block is then run again without waiting out the promise, since the job has no other use for the fleet.
func (r *reign) holdsUpTheEnd(now time.Duration, u *upload) bool {
	const lastOneIn = 50
	s := r.sealerOf[u.vote.Job]
	return s != nil && now-max(u.heard, u.began) > rivalPatience && lastOneIn*s.job.Unsettled() <= u.contract.Shards
}

// reviewParked goes round the parked values, some at a time. Each round is in the order of
// the shards, so that neighbours are fetched together, and can be merged at once.
func (r *reign) reviewParked(now time.Duration) {
	all := &r.uploads
	if all.leftInRound == 0 {
		slices.SortFunc(all.parked, compareUploads)
		all.leftInRound = len(all.parked)
	}
	var last *upload // to be unparked
	for seen := 0; all.leftInRound > 0 && (seen < parkedPerReview || r.inOneGroup(last, all.parked[0])); seen++ {
		u := all.parked[0]
		if len(all.all) >= unparkedAtOnce && !r.inOneGroup(last, u) {
			return // the round goes on from here once there is room
		}
		all.parked, all.leftInRound = all.parked[1:], all.leftInRound-1
		if r.sessionOf(u.worker()) != nil {
			u.heard = now
		}
		switch {
		case u.state != parked:
		case !r.ledger.AwaitsValue(u.vote):
			r.dismiss(u)
		case now-u.heard > promisePatience, r.holdsUpTheEnd(now, u):
			r.endUpload(u)
		case r.mayFetch(u):
			last = u
			r.unpark(u)
			u.promiseEnds = now + promisePatience
			r.enqueue(now, u)
		default:
			all.parked = append(all.parked, u)
		}
	}
}

func (r *reign) inOneGroup(a, b *upload) bool {
	return a != nil && a.vote.Job == b.vote.Job && b.vote.Start > a.vote.Start && b.vote.Start < r.groupOf(a).End()
}

// park puts a value in the round that is under way, unless that has passed it. Or else
// the last of a group to be decided would miss its neighbours, and split the group at every level.
func (r *reign) park(u *upload) {
	all := &r.uploads
	if at, _ := slices.BinarySearchFunc(all.parked[:all.leftInRound], u, compareUploads); at > 0 {
		all.parked, all.leftInRound = slices.Insert(all.parked, at, u), all.leftInRound+1
	} else {
		all.parked = append(all.parked, u)
	}
	u.state = parked
	r.uploads.parkedWith[u.worker()] += u.rawBytes()
}

func (r *reign) unpark(u *upload) {
	with := r.uploads.parkedWith
	if with[u.worker()] -= u.rawBytes(); with[u.worker()] == 0 {
		delete(with, u.worker())
	}
}

// withdrawPromise has a block run again, if it counts on this holder or any other.
func (r *reign) withdrawPromise(job uint64, span reduce.Block) {
	if j := r.ledger.Job(job); j.Open() && j.Block(span).Promised() {
		r.uploads.withdrawn[job] = append(r.uploads.withdrawn[job], subtreeOf(span))
	}
}

func (r *reign) proposeWithdrawals() {
	for _, job := range slices.Sorted(maps.Keys(r.uploads.withdrawn)) {
		for pieces := range slices.Chunk(r.uploads.withdrawn[job], lostPerEntry) {
			r.Propose(&schema.Command{Op: &schema.Command_Lose{Lose: &schema.Lose{Job: job, Pieces: pieces}}}, nil)
		}
	}
	clear(r.uploads.withdrawn)
}

// withdrawEmptyPromises ends those that no upload stands for. They may have been made to an earlier
// leader. Or the log may have refused the vote that brought the value, and its holder have left since.
func (r *reign) withdrawEmptyPromises() {
	held := map[wire.BlockKey]bool{}
	for key := range r.uploads.byVoter {
		held[key.block] = true
	}
	for _, j := range r.ledger.OpenJobs() {
		for span := range j.Promises() {
			if !held[wireBlock(j.ID(), span).Key()] {
				r.withdrawPromise(j.ID(), span)
			}
		}
	}
}
