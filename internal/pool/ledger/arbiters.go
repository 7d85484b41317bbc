package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A faulty vouched machine, or enough faulty volunteers, can have every sound one caught, and their bans must clear them. The block that would
// show whom goes with its job, which the analyst has every reason to cancel. So a verdict names the machines on whose word it was given.

// decisiveArbiters returns the vouched backers of a block's answer, or all its backers if the volunteers' votes would have settled it alone.
func (counter *voteCounter) decisiveArbiters(j *Job, b *block) (ids []uint32, areVolunteers bool) {
	if counter.RulesVersion() < 6 {
		return nil, false
	}
	var all, vouched []uint32
	votes := counter.appendVotes(nil, j, b)
	for i, v := range votes {
		if votes[i].ArbiterAtHand = false; v.Void || !isRight(b, b.Votes[i]) {
			continue
		}
		if all = append(all, b.Votes[i].Worker); v.Vouched {
			vouched, votes[i].Void = append(vouched, b.Votes[i].Worker), true
		}
	}
	if alone := quorum.Count(votes, termsOf(j, b)); vouched == nil || alone.Reached() && isRight(b, b.Votes[alone.First]) {
		return all, true
	}
	return vouched, false
}

// liftVerdictsOfBannedArbiters follows a ban. A true liar is caught again if its block is still there, and gets a quorum.
func (book *voteBook) liftVerdictsOfBannedArbiters() {
	for _, w := range book.convicts {
		for at, verdict := range slices.Backward(w.record.Verdicts) {
			stands := func(id uint32) bool { return book.Worker(WorkerID(id)).record.BannedAt < verdict.Index }
			switch {
			case len(verdict.Arbiters) == 0 || slices.ContainsFunc(verdict.Arbiters, stands):
			case !verdict.OutlastsArbiters:
				book.liftVerdict(w, at)
			case at == len(w.record.Verdicts)-1: // it may be a true liar, so its old votes stay void
				w.record.Probation, verdict.Arbiters = 0, nil
				book.saveWorker(w)
				book.reviewVotesOf(w)
			}
		}
	}
}

// migrateArbiters is for the machines that are on probation. Version 5 did not note on whose word, so unless the block shows that, it may be any vouched one's.
func (l *Ledger) migrateArbiters() {
	for _, w := range l.convicts {
		if w.record.Probation == 0 || len(w.record.Verdicts) == 0 {
			continue
		}
		verdict := w.record.Verdicts[len(w.record.Verdicts)-1]
		l.saveWorker(w)
		verdict.OutlastsArbiters = true
		if verdict.Arbiters = l.volunteersBehind(verdict); verdict.Arbiters != nil {
			continue
		}
		for _, arbiter := range l.vouched {
			if arbiter != w && (!arbiter.Banned() || arbiter.record.BannedAt > verdict.Index) {
				verdict.Arbiters = append(verdict.Arbiters, uint32(arbiter.id))
			}
		}
		slices.Sort(verdict.Arbiters)
	}
	l.liftVerdictsOfBannedArbiters()
}

// volunteersBehind returns those whose votes gave an old verdict. It returns none if its block has gone, or a vouched machine had a part.
func (l *Ledger) volunteersBehind(verdict *schema.Verdict) (ids []uint32) {
	j := l.Job(verdict.Job)
	if j == nil {
		return nil
	}
	b, _ := j.lookup(spanOfVerdict(verdict))
	for _, v := range orUncut(b).Votes {
		switch voidAt := l.voter(v).firstVoidAfter(v.Index); {
		case !isRight(b, v) || v.Index > verdict.Index || voidAt != 0 && voidAt < verdict.Index:
		case v.Vouched || l.voter(v).Vouched():
			return nil
		default:
			ids = append(ids, v.Worker)
		}
	}
	return ids
}
