package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// This file keeps the account of a job's risk budget. [draw.Budget] explains it.

// firstRulesBudget is what version 1 of the rules gave every job, in whole candidates.
const firstRulesBudget = 9

// noteBudget takes the job's budget from its first vote, since only the leader knows the fleet.
func (book *voteBook) noteBudget(j *Job, v *schema.Vote) {
	if v.Budget != nil && j.record.Runs == 0 && book.rules.GambleLimit == 0 {
		j.record.Budget = new(cmp.Or(book.rules.Budget, *v.Budget))
		book.saveJob(j)
	}
}

// limitBudget gives a job that was stopped early no more budget than if it had been submitted so short.
// The blocks that two votes had settled beyond that get a third.
func (book *voteBook) limitBudget(j *Job, shards uint64, slots int) {
	budget, priced := j.Budget()
	if most := draw.MostBudget(shards, slots); priced && most < budget && book.RulesVersion() >= 4 {
		j.record.Budget = new(uint32(most))
		j.record.LostGambles = j.record.LostGambles[:min(len(j.record.LostGambles), most)]
		book.saveJob(j)
		book.recountSince(j, 0)
	}
}

// Budget returns the job's whole budget, if it pays for candidates at their price. If not, each counts as one.
func (j *Job) Budget() (budget int, priced bool) {
	return int(j.record.GetBudget()), j.record.Budget != nil
}

// MixedPairs reports whether a quorum of two must have two classes of machine. Jobs from before that rule keep theirs.
func (j *Job) MixedPairs() bool { return j.record.MixedPairs }

func (counter *voteCounter) budgetOf(j *Job) int {
	if budget, priced := j.Budget(); priced {
		return budget
	}
	return cmp.Or(counter.rules.GambleLimit, firstRulesBudget)
}

// spentOn returns what it cost to find a vote's worker, which is at least one fair price.
func (j *Job) spentOn(v vote) int { return max(int(v.Spent), j.leastPrice()) }

func (j *Job) leastPrice() int {
	if _, priced := j.Budget(); priced {
		return draw.FairPrice
	}
	return 1
}

// budgetFor returns what may be spent on candidates to confirm a first vote at a
// quorum of two. It goes by when gambles were made, not by when they were
// found out, so gambling all at once gains nothing.
func (counter *voteCounter) budgetFor(j *Job, first vote) int {
	return counter.budgetAfter(j, first, first.Index)
}

// budgetAfter counts only the gambles that were made up to a log index.
func (counter *voteCounter) budgetAfter(j *Job, first vote, index uint64) int {
	// Machines of two classes may have been assigned one engine.
	if !counter.mayStandAlone(first) || j.Strict() || j.castWhilePaired(first) || j.DistrustsAnEngine() {
		return 0
	}
	spent, _ := slices.BinarySearch(j.record.LostGambles, index+1)
	if left := j.withinStake(first, counter.budgetOf(j)-spent); left >= j.leastPrice() {
		return left
	}
	return 0
}

// withinStake limits an amount to what the leader staked on a vote. Candidates beyond
// its stake cannot make a quorum of two, so they cannot help a gambler, and are not charged.
func (j *Job) withinStake(v vote, amount int) int {
	if _, priced := j.Budget(); priced {
		return min(amount, int(v.Stake))
	}
	return amount
}

// BudgetHad returns the budget that a worker's first vote on a block would have had, if it had not been caught.
func (counter *voteCounter) BudgetHad(b Block, w *Worker) int {
	v := voteBy(b.record, w)
	if v == nil {
		return 0
	}
	return counter.budgetAfter(b.job, *v, v.Index-1)
}

// BudgetLeft returns what the job can spend on the candidates for a block that gets its first vote now.
func (counter *voteCounter) BudgetLeft(j *Job) int {
	return counter.budgetOf(j) - len(j.record.LostGambles)
}

// QuorumRaised reports whether the job's new blocks take a full quorum, because the fleet is noisy, an engine is faulty or the job has no budget left.
func (counter *voteCounter) QuorumRaised(j *Job) bool {
	return counter.Noisy() || j.DistrustsAnEngine() || counter.BudgetLeft(j) < j.leastPrice()
}

// chargeGambles uses up a job's budget for each trusted worker's wrong vote that
// no standing vote came before. A void one counts too, or a gambler who sees
// that it has lost could get itself caught elsewhere first, and lose for free.
func (book *voteBook) chargeGambles(j *Job, b *block) {
	for place, v := range b.Votes {
		if !isRight(b, v) && book.mayStandAlone(v) && !v.Judged && !j.Sealed() && !j.Strict() && !j.castWhilePaired(v) {
			b.Votes[place].Judged = true
			honest := b.Votes[slices.IndexFunc(b.Votes, func(v vote) bool { return isRight(b, v) })]
			if !book.wasDoomed(j, v) {
				book.spendBudget(j, v.Index, j.withinStake(v, j.spentOn(honest)))
			}
		}
		if book.stands(v) {
			return
		}
	}
}

// wasDoomed reports whether a vote is void for a lie that its worker had already told in the same job.
// It could then have won only if that one had, so it gave colluders no chance of its own. A machine
// that goes bad gives many wrong answers before the first is found out, and this charges it for one.
func (counter *voteCounter) wasDoomed(j *Job, v vote) bool {
	w := counter.voter(v)
	return counter.RulesVersion() >= 2 && slices.ContainsFunc(w.Verdicts(), func(verdict *schema.Verdict) bool {
		if verdict.Job != j.ID() || verdict.Index < v.Index {
			return false
		}
		b, _ := j.lookup(reduce.Block{Start: verdict.Start, Level: uint8(verdict.Level)})
		lie := voteBy(b, w)
		return lie != nil && lie.Index <= v.Index
	})
}

func (book *voteBook) spendBudget(j *Job, index uint64, amount int) {
	limit := book.budgetOf(j)
	at, _ := slices.BinarySearch(j.record.LostGambles, index+1)
	if at >= limit || amount == 0 {
		return
	}
	j.record.LostGambles = slices.Insert(j.record.LostGambles, at, slices.Repeat([]uint64{index}, min(amount, limit))...)
	j.record.LostGambles = j.record.LostGambles[:min(len(j.record.LostGambles), limit)]
	book.saveJob(j)
	book.recountSince(j, index)
}
