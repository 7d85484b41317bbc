package ledger

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// PoolActor stands in the audit log for what the pool does by itself.
const PoolActor = "pool"

// DisputedJobs returns the jobs that have a dispute, deleted ones too, in order of submission.
func (book *jobBook) DisputedJobs() []*Job { return book.disputed }

// disputeIfContradicted marks a sealed job once a quorum gives another answer for a block, with a [quorum.DisputeLead] or nobody left to ask.
//
// To overturn the block, that answer must also outvote the sealed one's remaining
// backers, and a small pool may not have the owners for that. Whoever relies on the
// result must hear of it all the same. So here the sealed answer's votes are left out
// of the count, but for vouched ones. A full quorum of owners counts even if they were drawn side by side.
func (book *voteBook) disputeIfContradicted(j *Job, b *block) {
	if !j.Sealed() || len(b.Answers) < 2 || book.RulesVersion() < 2 {
		return
	}
	if j.record.Dispute != nil && !book.mayListContradiction(j, b) || book.findingOf(j, b).Next != quorum.NoEngine {
		return
	}
	for answer := range uint32(len(b.Answers)) {
		if answer == b.Winner-1 || !quorum.Contradicts(book.appendVotes(nil, j, b), answer, termsOf(j, b)) {
			continue
		}
		standing := slices.DeleteFunc(book.appendVotes(nil, j, b), func(v quorum.Vote) bool { return v.Void })
		votes := slices.DeleteFunc(slices.Clone(standing), func(v quorum.Vote) bool { return v.Answer != answer })
		owners := map[uint32]bool{}
		for _, v := range votes {
			owners[v.Owner] = true
		}
		if book.RulesVersion() >= 4 && len(owners) > 0 && j.record.Order.Vouched && book.isOverruled(j, b, standing, answer) {
			continue
		}
		if len(owners) >= quorum.Full || quorum.Count(votes, quorum.Terms{Strict: j.Strict()}).Reached() {
			book.disputeBlock(j, b)
		}
	}
}

// isOverruled reports whether the vouched machines keep an answer from disputing the seal of a job that asked for their votes.
// If its own such votes are void, it waits for another, unless no vouched machine is there to give it.
// Only the leader knows whether one has been seen lately. It says so in each vote, but one from before the loss is out of date.
func (counter *voteCounter) isOverruled(j *Job, b *block, standing []quorum.Vote, answer uint32) bool {
	vouched := map[uint32]int{b.Winner - 1: counter.archivedArbiters(b)}
	for _, v := range standing {
		if v.Vouched {
			vouched[v.Answer]++
		}
	}
	group := counter.groupInForce(j)
	couldVote := func(w *Worker) bool {
		v := voteBy(b, w)
		return w.MayVote() && !w.Left() && (group == "" || group == w.Group()) && (v == nil || counter.lapsed(j, b, *v))
	}
	awaitsArbiter := (standing[len(standing)-1].ArbiterAtHand || counter.witnesses(b) == 0) && slices.ContainsFunc(counter.vouched, couldVote)
	return vouched[b.Winner-1] > vouched[answer] || vouched[answer] == 0 && awaitsArbiter
}

// stopAwaiting is for a worker that loses its vote or its vouching by this command. Disputes may have waited for it.
func (book *voteBook) stopAwaiting(w *Worker) {
	if !w.Vouched() || book.RulesVersion() < 4 {
		return
	}
	for _, j := range book.remembered {
		if j.record.Order.Vouched && j.inDoubt() {
			book.recountSince(j, 0)
		}
	}
}

// witnesses counts the standing votes that were cast since the block last lost a vouched one.
func (book *workerBook) witnesses(b *block) (count int) {
	var lostAt uint64
	for _, v := range b.Votes {
		if w := book.voter(v); (v.Vouched || w.Vouched()) && !book.stands(v) {
			lostAt = max(lostAt, w.voidThrough())
		}
	}
	for _, v := range b.Votes {
		if v.Index > lostAt && book.stands(v) {
			count++
		}
	}
	return count
}

// disputeBlock marks a sealed job, and those built on it. Their results stay as they were.
func (book *jobBook) disputeBlock(j *Job, b *block) {
	verdict := &schema.Verdict{Job: j.ID(), Start: b.Start, Level: uint32(b.Level), Index: book.index, Time: book.time}
	book.listContradiction(j, b, verdict)
	if j.record.Dispute == nil {
		book.spreadDispute(j, verdict)
	}
}

func spanOfVerdict(v *schema.Verdict) reduce.Block {
	return reduce.Block{Start: v.Start, Level: uint8(v.Level)}
}

func (book *jobBook) spreadDispute(j *Job, verdict *schema.Verdict) {
	var spreadTo []*Job
	for _, marked := range append(book.dependantsOf(j), j) {
		if marked.record.Dispute != nil || marked.record.State == schema.State_STATE_DELETED && marked.record.Result == nil {
			continue
		}
		marked.record.Dispute, spreadTo = verdict, append(spreadTo, marked)
		book.disputed, book.newDispute = enlist(book.disputed, marked), true
		book.announce(marked)
		book.endChallenges(marked)
		if marked.record.Deleted && book.RulesVersion() >= 6 { // its archive is of no more use
			book.needingLess = append(book.needingLess, marked)
		}
		if book.RulesVersion() >= 2 {
			book.auditDispute(marked)
		}
	}
	for _, marked := range spreadTo {
		book.disputeUpheld(marked)
	}
}

// endChallenges is for a job that has just been disputed. Its other blocks no longer wait for the other compiler, and so may have their quorums.
func (book *jobBook) endChallenges(j *Job) {
	if j.Sealed() && j.Unsettled() > 0 && !j.archiving() && book.RulesVersion() >= 6 {
		j.record.Recounts, book.recounting = append(j.record.Recounts, &schema.Recount{}), enlist(book.recounting, j)
	}
}

func (book *jobBook) auditDispute(j *Job) {
	verdict := j.record.Dispute
	action := fmt.Sprintf("disputed job %s of %s: shards %d to %d gave another answer when run again",
		JobName(j.ID()), j.record.Order.Analyst, verdict.Start, verdict.Start+1<<verdict.Level-1)
	book.auditJob(j, verdict.Time, action)
}

func (book *jobBook) auditJob(j *Job, time int64, action string) {
	// One command may dispute several jobs, and have a line of its own too.
	book.store.Set(numberKey(auditKind, book.index, j.Serial()), marshal(&schema.AuditEntry{Time: time, Actor: PoolActor, Action: action}))
}

// migrateDisputes logs the disputes that version 1 found, and finds those that it missed.
func (l *Ledger) migrateDisputes() {
	for _, j := range l.disputed {
		l.auditDispute(j)
	}
	for _, j := range l.remembered {
		for _, p := range j.pages {
			if j.Sealed() && p.settled < p.span.Size() {
				for _, b := range p.blocks() {
					l.disputeIfContradicted(j, b)
				}
			}
		}
	}
}
