package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// This file marks and counts the blocks that rest on two votes. Once their job is sealed, each is owed a check.

const thirdVote = schema.CheckKind_CHECK_KIND_THIRD_VOTE

// TwoVoteShards returns how many shards of a sealed job still rest on two votes, with those of the jobs that it extends.
func (book *jobBook) TwoVoteShards(j *Job) (shards uint64, known bool) {
	for known = true; j != nil && known; j = book.Job(j.record.Order.Extends) {
		var own uint64
		own, known = j.Unchecked(thirdVote)
		shards += own
	}
	return shards, known
}

// notePair follows each count of a block up to the seal. Any recheck after that includes a vote that was drawn later, as a check is.
func (c *clerk) notePair(j *Job, b *block, t tally) {
	onTwo := t.Reached() && t.Backers < quorum.Full && hasValue(b)
	if onTwo == b.OnTwo || c.RulesVersion() < 5 {
		return
	}
	b.OnTwo = onTwo
	change := (2*bit(onTwo) - 1) * spanOf(b).Size()
	if j.onTwo += change; j.Sealed() {
		j.checksOf(thirdVote).Shards += change
		c.saveJob(j)
	}
}

// oweThirdVotes is for a job that has just been sealed.
func (c *clerk) oweThirdVotes(j *Job) {
	if c.RulesVersion() >= 5 {
		j.record.Checks = append(j.record.Checks, &schema.Checks{Kind: thirdVote, Shards: j.onTwo})
		c.saveJob(j)
	}
}

// migratePairs has the jobs that still have their votes look for the blocks that rest on two.
func (l *Ledger) migratePairs() {
	for _, j := range l.remembered {
		if j.record.Archived || j.archiving() {
			continue
		}
		if j.Sealed() {
			l.oweThirdVotes(j)
		}
		l.recount(j, &schema.Recount{Pairs: true})
		l.offerChecks(j)
	}
}

// oweChecksIfOld is for a job that version 4 may have archived. All its shards count as resting on two votes, until a
// round has found those that three owners backed. A deleted one is left, since nothing may say any more who may see it.
func (book *jobBook) oweChecksIfOld(j *Job) {
	if j.hasVotes() && j.hasArchive() && j.checksOf(thirdVote) == nil && !j.Deleted() {
		j.record.PairsUnknown = true
		j.record.Checks = append(j.record.Checks, &schema.Checks{Kind: thirdVote, Shards: j.contract.Shards - book.firstOwnShard(j)})
		book.saveJob(j)
		book.offerChecks(j)
	}
}

func (j *Job) findingPairs() bool {
	return slices.ContainsFunc(j.record.Recounts, func(r *schema.Recount) bool { return r.Pairs })
}

func (book *voteBook) findPairs(p *page) {
	for _, b := range p.blocks() {
		if b.Inherited || b.OnTwo {
			continue
		}
		book.notePair(p.job, b, book.tally(p.job, b))
		if b.OnTwo {
			book.saveBlock(p, b)
		}
	}
}

// offerChecks tells the leader of a job that has come to need checks in some other way than by its seal.
func (c *clerk) offerChecks(j *Job) {
	if slices.ContainsFunc(CheckKinds[:], j.NeedsChecks) {
		c.outcome.ToCheck = append(c.outcome.ToCheck, j)
	}
}
