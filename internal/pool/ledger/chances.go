package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// This file keeps the account of a job's chances at a quorum of two. [draw.Allowance] explains them.

// firstRulesChances is what version 1 of the rules gave every job, in whole looks.
const firstRulesChances = 9

// noteAllowance takes the job's allowance from its first vote, since only the leader knows the fleet.
func (l *Ledger) noteAllowance(j *Job, v *schema.Vote) {
	if v.Allowance != nil && j.record.Runs == 0 && l.rules.GambleLimit == 0 {
		j.record.Allowance = new(cmp.Or(l.rules.Allowance, *v.Allowance))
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
func (l *Ledger) chancesLeft(j *Job, first *vote) int { return l.chancesAfter(j, first, first.Index) }

// chancesAfter counts only the gambles that were made up to a log index.
func (l *Ledger) chancesAfter(j *Job, first *vote, index uint64) int {
	if !l.mayStandAlone(first) || j.Strict() {
		return 0
	}
	spent, _ := slices.BinarySearch(j.record.LostGambles, index+1)
	if left := j.withinStake(first, l.chancesOf(j)-spent); left >= j.leastLook() {
		return left
	}
	return 0
}

// withinStake limits some chances to those that the leader staked on a vote. Looks beyond
// its stake cannot make a quorum of two, so they cannot help a gambler, and are not charged.
func (j *Job) withinStake(v *vote, chances int) int {
	if _, priced := j.Allowance(); priced {
		return min(chances, int(v.Stake))
	}
	return chances
}

// ChancesHad returns the chances that a worker's first vote on a block would have had, if it had not been caught.
func (l *Ledger) ChancesHad(b Block, w *Worker) int {
	v := voteBy(b.record, w)
	if v == nil {
		return 0
	}
	return l.chancesAfter(b.job, v, v.Index-1)
}

// ChancesLeft returns what the job can spend on the looks for a block that gets its first vote now.
func (l *Ledger) ChancesLeft(j *Job) int { return l.chancesOf(j) - len(j.record.LostGambles) }

// QuorumRaised reports whether the job's new blocks take a full quorum, because the fleet is noisy or the job has no chances left.
func (l *Ledger) QuorumRaised(j *Job) bool { return l.Noisy() || l.ChancesLeft(j) < j.leastLook() }

// chargeGambles uses up a job's chances for each trusted worker's wrong vote that
// no standing vote came before. A void one counts too, or a gambler who sees
// that it has lost could get itself caught elsewhere first, and lose for free.
func (l *Ledger) chargeGambles(j *Job, b *block) {
	for _, v := range b.Votes {
		if !isRight(b, v) && l.mayStandAlone(v) && !v.Judged && !j.Sealed() && !j.Strict() {
			v.Judged = true
			honest := b.Votes[slices.IndexFunc(b.Votes, func(v *vote) bool { return isRight(b, v) })]
			if !l.wasDoomed(j, v) {
				l.spendChances(j, v.Index, j.withinStake(v, j.looksOf(honest)))
			}
		}
		if l.stands(v) {
			return
		}
	}
}

// wasDoomed reports whether a vote is void for a lie that its worker had already told in the same job.
// It could then have won only if that one had, so it gave plotters no chance of its own. A machine
// that goes bad gives many wrong answers before the first is found out, and this charges it for one.
func (l *Ledger) wasDoomed(j *Job, v *vote) bool {
	w := l.voter(v)
	return l.RulesVersion() >= 2 && slices.ContainsFunc(w.Verdicts(), func(verdict *schema.Verdict) bool {
		if verdict.Job != j.ID() || verdict.Index < v.Index {
			return false
		}
		b, _ := j.lookup(reduce.Block{Start: verdict.Start, Level: uint8(verdict.Level)})
		lie := voteBy(b, w)
		return lie != nil && lie.Index <= v.Index
	})
}

func (l *Ledger) spendChances(j *Job, index uint64, chances int) {
	limit := l.chancesOf(j)
	at, _ := slices.BinarySearch(j.record.LostGambles, index+1)
	if at >= limit || chances == 0 {
		return
	}
	j.record.LostGambles = slices.Insert(j.record.LostGambles, at, slices.Repeat([]uint64{index}, min(chances, limit))...)
	j.record.LostGambles = j.record.LostGambles[:min(len(j.record.LostGambles), limit)]
	l.saveJob(j)
	l.recountSince(j, index)
}
