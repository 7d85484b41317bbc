package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Enough wrong machines can dispute a right seal. No vote alone may lift a dispute, or the liars behind a wrong seal would lift theirs.
// It takes the operator, who can replay the job. Each contradicted block must have all its dissenters banned, and
// then a quorum for the sealed answer that is more than the old one: a vouched one, or one that overturns the block again.
// Where the votes are gone, uphold.go has another way.

// A job names up to mostDissenters at a time.
const mostDissenters = 256

// isDisputedForGood is true of a dispute that no votes can lift: one from before version 6, or by a mender, since nothing marks its blocks.
func (j *Job) isDisputedForGood() bool {
	return j.Dispute() != nil && j.Dispute().Job == j.ID() && j.record.Contradictions == nil
}

// isContradicted reports whether the job has a dispute of its own, and not only a source's.
func (j *Job) isContradicted() bool { return j.record.Contradictions != nil || j.isDisputedForGood() }

// mayListContradiction reports whether one of the block would be news to its sealed job.
func (c *clerk) mayListContradiction(j *Job, b *block) bool {
	return c.RulesVersion() >= 6 && !j.isDisputedForGood() && b.Trial.GetContradiction() == nil
}

// listContradiction comes while the block's winner is still its sealed answer. A mender's block has none.
func (book *jobBook) listContradiction(j *Job, b *block, verdict *schema.Verdict) {
	if !book.mayListContradiction(j, b) {
		return
	}
	r := j.record
	book.saveJob(j)
	if b.Winner == 0 {
		if r.Contradictions = nil; r.Dispute != nil && r.Dispute.Job != j.ID() {
			r.Dispute = verdict
		}
		return
	}
	r.Contradictions, b.Trial = cmp.Or(r.Contradictions, &schema.Contradictions{First: verdict}), cmp.Or(b.Trial, &schema.Trial{})
	r.Contradictions.Blocks++
	b.Trial.Contradiction = &schema.Contradiction{Sealed: b.Winner}
}

// vindicateIfUpheld follows each count of a block.
func (book *voteBook) vindicateIfUpheld(j *Job, b *block, t tally) {
	c, all := b.Trial.GetContradiction(), j.record.Contradictions
	if c == nil || all == nil {
		return
	}
	book.saveJob(j)
	c.Overturned = c.Overturned || b.Winner != c.Sealed
	isUpheld := t.Reached() && b.Winner == c.Sealed && (t.Vouched || c.Overturned)
	for _, v := range b.Votes {
		if v.Answer+1 != c.Sealed && v.Index > book.voter(v).record.BannedAt {
			isUpheld = false
			book.nameDissenter(all, v.Worker)
		}
	}
	if !isUpheld {
		return
	}
	if b.Trial.Contradiction, all.Blocks = nil, all.Blocks-1; all.Blocks > 0 {
		return
	}
	j.record.Contradictions = nil
	book.vindicate(append([]*Job{j}, book.dependantsOf(j)...), j.ID(), "all who gave another answer are banned")
}

// vindicate lifts the disputes that some jobs have from one.
func (book *jobBook) vindicate(jobs []*Job, origin uint64, reason string) {
	for _, marked := range jobs {
		// A seal that has lost its votes meanwhile can no longer be rechecked, so it must be upheld itself.
		if marked.Dispute() != nil && marked.Dispute().Job == origin && (marked.hasVotes() || !marked.hasBeenSealed()) {
			book.liftDispute(marked, reason)
		}
	}
}

func (book *workerBook) nameDissenter(all *schema.Contradictions, id uint32) {
	if slices.Contains(all.Dissenters, id) {
		return
	}
	all.Dissenters = slices.DeleteFunc(all.Dissenters, func(other uint32) bool { return book.Worker(WorkerID(other)).Banned() })
	if len(all.Dissenters) < mostDissenters {
		all.Dissenters = append(all.Dissenters, id)
	}
}

// liftDispute leaves the job any other that it has, of its own or from a source.
func (book *jobBook) liftDispute(j *Job, reason string) {
	j.record.Dispute = nil
	for _, id := range j.directSources() {
		if other := book.Job(id).Dispute(); other != nil {
			j.record.Dispute = other
		}
	}
	if j.record.Contradictions != nil {
		j.record.Dispute = j.record.Contradictions.First
	}
	if book.announce(j); j.Dispute() != nil {
		return
	}
	book.disputed = unlist(book.disputed, j)
	book.pool.LastVoid = book.index // the searches of archives have passed it over
	book.auditJob(j, book.time, fmt.Sprintf("lifted the dispute of job %s of %s: %s", JobName(j.ID()), j.record.Order.Analyst, reason))
}

// Dissenters returns workers whose bans it would take to lift a dispute of the job's own.
func (book *workerBook) Dissenters(j *Job) (ids []WorkerID) {
	for _, id := range slices.Sorted(slices.Values(j.record.Contradictions.GetDissenters())) {
		if !book.Worker(WorkerID(id)).Banned() {
			ids = append(ids, WorkerID(id))
		}
	}
	return ids
}

// AwaitsVindication reports whether the operator has banned all of those, so that a recheck could lift the dispute.
func (book *workerBook) AwaitsVindication(j *Job) bool {
	return j.record.Contradictions != nil && len(book.Dissenters(j)) == 0
}
