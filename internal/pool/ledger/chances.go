package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// This file keeps the account of a job's chances at a quorum of two. [draw.Allowance] explains them.

// firstRulesChances is what version 1 of the rules gave every job, in whole looks.
const firstRulesChances = 9

// noteAllowance takes the job's allowance from its first vote, since only the leader knows the fleet.
func (l *Ledger) noteAllowance(j *Job, v *schema.Vote) {
	if v.Allowance != nil && j.record.Runs == 0 && l.rules.GambleLimit == 0 {
		j.record.Allowance = new(*v.Allowance)
		l.saveJob(j)
	}
}

// Allowance returns the job's chances, if it pays for looks at their price. If not, each look counts as one.
func (j *Job) Allowance() (chances int, priced bool) {
	return int(j.record.GetAllowance()), j.record.Allowance != nil
}

func (l *Ledger) chancesOf(j *Job) int {
	if chances, priced := j.Allowance(); priced {
		return chances
	}
	return cmp.Or(l.rules.GambleLimit, firstRulesChances)
}

// looksOf returns what it cost to find a vote's worker, which is at least one fair look.
func (j *Job) looksOf(v *vote) int { return max(int(v.Looks), j.leastLook()) }

func (j *Job) leastLook() int {
	if _, priced := j.Allowance(); priced {
		return draw.FairLook
	}
	return 1
}

// chancesLeft returns what may be spent on looks to confirm a first vote at a
// quorum of two. It goes by when gambles were made, not by when they were
// found out, so gambling all at once gains nothing.
func (l *Ledger) chancesLeft(j *Job, first *vote) int {
	if !first.Trusted || j.Strict() {
		return 0
	}
	spent, _ := slices.BinarySearch(j.record.LostGambles, first.Index+1)
	if left := l.chancesOf(j) - spent; left >= j.leastLook() {
		return left
	}
	return 0
}

// ChancesLeft returns what the job can spend on the looks for a block that gets its first vote now.
func (l *Ledger) ChancesLeft(j *Job) int { return l.chancesOf(j) - len(j.record.LostGambles) }

// QuorumRaised reports whether the job's new blocks take a full quorum, because it has no chances left.
func (l *Ledger) QuorumRaised(j *Job) bool { return l.ChancesLeft(j) < j.leastLook() }

// chargeGambles uses up a job's chances for each trusted worker's wrong vote that
// no standing vote came before. A void one counts too, or a gambler who sees
// that it has lost could get itself caught elsewhere first, and lose for free.
func (l *Ledger) chargeGambles(j *Job, b *block) {
	for _, v := range b.Votes {
		if !isRight(b, v) && v.Trusted && !v.Judged && !j.Sealed() && !j.Strict() {
			v.Judged = true
			honest := b.Votes[slices.IndexFunc(b.Votes, func(v *vote) bool { return isRight(b, v) })]
			l.spendChances(j, v.Index, j.looksOf(honest))
		}
		if l.stands(v) {
			return
		}
	}
}

func (l *Ledger) spendChances(j *Job, index uint64, chances int) {
	limit := l.chancesOf(j)
	at, _ := slices.BinarySearch(j.record.LostGambles, index+1)
	if at >= limit {
		return
	}
	j.record.LostGambles = slices.Insert(j.record.LostGambles, at, slices.Repeat([]uint64{index}, min(chances, limit))...)
	j.record.LostGambles = j.record.LostGambles[:min(len(j.record.LostGambles), limit)]
	l.saveJob(j)
	l.recount(j, &schema.Recount{Since: index})
}
