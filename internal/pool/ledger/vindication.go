package ledger

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Enough wrong machines can dispute a right seal. No vote alone may lift a dispute, or the liars behind a wrong seal would lift theirs.
// It takes the operator, who can replay the job. Each contradicted block must have all its dissenters banned, and
// then a quorum for the sealed answer that is more than the old one: a vouched one, or one that overturns the block again.

// A dispute is for good once more than mostContradictions blocks have given another answer.
const mostContradictions = 1024

// isDisputedForGood is also true of a dispute from before version 6, or by a mender, since nothing lists its blocks.
func (j *Job) isDisputedForGood() bool {
	return j.Dispute() != nil && j.Dispute().Job == j.ID() && len(j.record.Contradictions) == 0
}

func (j *Job) placeOfContradiction(b *block) int {
	return slices.IndexFunc(j.record.Contradictions, func(c *schema.Contradiction) bool { return c.Verdict.Start == b.Start })
}

// mayListContradiction reports whether one of the block would be news to its sealed job.
func (c *clerk) mayListContradiction(j *Job, b *block) bool {
	return c.RulesVersion() >= 6 && !j.isDisputedForGood() && j.placeOfContradiction(b) < 0
}

// listContradiction comes while the block's winner is still its sealed answer. A mender's block has none.
func (book *jobBook) listContradiction(j *Job, b *block, verdict *schema.Verdict) {
	switch r := j.record; {
	case book.RulesVersion() < 6 || j.isDisputedForGood():
	case b.Winner == 0 || len(r.Contradictions) == mostContradictions:
		if r.Contradictions = nil; r.Dispute != nil && r.Dispute.Job != j.ID() {
			r.Dispute = verdict
		}
		book.saveJob(j)
	case book.mayListContradiction(j, b):
		r.Contradictions = append(r.Contradictions, &schema.Contradiction{Verdict: verdict, Sealed: b.Winner})
		book.saveJob(j)
	}
}

// vindicateIfUpheld follows each count of a block.
func (book *voteBook) vindicateIfUpheld(j *Job, b *block, t tally) {
	at := j.placeOfContradiction(b)
	if at < 0 {
		return
	}
	c := j.record.Contradictions[at]
	c.Overturned, c.Dissenters = c.Overturned || b.Winner != c.Sealed, nil
	for _, v := range b.Votes {
		if v.Answer+1 != c.Sealed && v.Index > book.voter(v).record.BannedAt {
			c.Dissenters = append(c.Dissenters, v.Worker)
		}
	}
	book.saveJob(j)
	isUpheld := t.Reached() && b.Winner == c.Sealed && (t.Vouched || c.Overturned)
	if !isUpheld || len(c.Dissenters) > 0 {
		return
	}
	j.record.Contradictions = slices.Delete(j.record.Contradictions, at, at+1)
	if len(j.record.Contradictions) > 0 {
		return
	}
	for _, marked := range append([]*Job{j}, book.dependantsOf(j)...) {
		// One that has lost its votes meanwhile can no longer be rechecked, and one that has failed stays so.
		if marked.Dispute() != nil && marked.Dispute().Job == j.ID() && (marked.hasVotes() || marked.isScreened()) {
			book.liftDispute(marked)
		}
	}
}

// liftDispute leaves the job any other that it has, of its own or from a source.
func (book *jobBook) liftDispute(j *Job) {
	j.record.Dispute = nil
	for _, id := range j.directSources() {
		if other := book.Job(id).Dispute(); other != nil {
			j.record.Dispute = other
		}
	}
	if len(j.record.Contradictions) > 0 {
		j.record.Dispute = j.record.Contradictions[0].Verdict
	}
	if book.announce(j); j.Dispute() != nil {
		return
	}
	book.disputed = unlist(book.disputed, j)
	book.pool.LastVoid = book.index // the searches of archives have passed it over
	book.auditJob(j, book.time, fmt.Sprintf("lifted the dispute of job %s of %s: all who gave another answer are banned", JobName(j.ID()), j.record.Order.Analyst))
}

// Dissenters returns the workers whose bans it would take to lift a dispute of the job's own.
func (j *Job) Dissenters() (ids []WorkerID) {
	for _, c := range j.record.Contradictions {
		for _, id := range c.Dissenters {
			ids = append(ids, WorkerID(id))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
