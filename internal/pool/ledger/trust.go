package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Standing is how far a worker's votes are believed.
type Standing string

// The standings.
const (
	Novice  Standing = "novice"
	Trusted Standing = "trusted"
	Caught  Standing = "caught"
	Banned  Standing = "banned"
)

// Standing returns the worker's standing now.
func (book *workerBook) Standing(w *Worker) Standing {
	switch {
	case w.record.Banned:
		return Banned
	case w.record.Probation > 0:
		return Caught
	case w.CurrentStreak() >= book.StreakNeeded(w):
		return Trusted
	}
	return Novice
}

// StreakNeeded returns how many confirmed blocks in a row make the worker trusted.
func (book *workerBook) StreakNeeded(w *Worker) int64 {
	return book.rules.TrustStreak * (1 + book.OwnerPenalty(w))
}

// CurrentStreak returns its confirmed blocks in a row since a catch last left its owner in debt.
func (w *Worker) CurrentStreak() int64 {
	if w.record.LastConfirmed <= w.owner.LastCatch {
		return 0
	}
	return w.record.Streak
}

// MayVote reports whether the worker is neither banned nor on probation.
func (w *Worker) MayVote() bool { return !w.record.Banned && w.record.Probation == 0 }

// voidThrough returns the last log index at which the worker's votes are void.
func (w *Worker) voidThrough() uint64 {
	if len(w.record.Verdicts) == 0 {
		return w.record.BannedAt
	}
	return max(w.record.BannedAt, w.record.Verdicts[len(w.record.Verdicts)-1].Index)
}

// judge rewards and convicts the voters of a block that has a quorum.
func (book *voteBook) judge(j *Job, b *block) {
	span := spanOf(b)
	book.chargeGambles(j, b) // first, since a verdict must not turn the next vote into a gamble
	for place, v := range b.Votes {
		switch w, right := book.voter(v), isRight(b, v); {
		case right && j.hasUpheldALie(w, b):
		case right && !book.stands(v):
			book.acquit(w, j, span)
		case right && !v.Judged:
			b.Votes[place].Judged = true
			book.credit(w, span)
		case right || j.discounts(b, v):
		case book.stands(v) && book.isObjection(j, b, w, v.Answer, v.Index):
			book.object(j, b, v.Answer)
		default:
			book.alarmIfConfirmed(j, b, v)
			book.noteGamble(j, w)
			if v.Index > w.voidThrough() {
				book.judgeWrong(j, b, place)
			}
		}
	}
	book.judgeRuns(j, b)
	if j.Sealed() && !j.isDisputedForGood() {
		book.judgeUpholders(j, b)
	}
}

func isRight(b *block, v vote) bool { return v.Answer == b.Winner-1 }

func (book *voteBook) credit(w *Worker, span reduce.Block) {
	book.countRight(w, span.Size())
	w.record.Streak, w.record.LastConfirmed = w.CurrentStreak()+1, book.index
	w.record.ConfirmedShards += span.Size()
	book.creditOwner(w, 1)
	book.saveWorker(w)
}

// noteDrop counts a lease that came back without an answer. That costs no standing: nobody can
// leaf through leases for a friend's block, since an agent's chance in a draw does not depend on it.
func (book *workerBook) noteDrop(w *Worker) {
	if book.RulesVersion() < 2 {
		w.record.Streak = max(0, min(w.record.Streak, book.StreakNeeded(w))-1)
	}
	w.record.DroppedLeases++
	book.saveWorker(w)
}

// convict is for a wrong vote, or for a trial's wrong run on an engine.
func (book *voteBook) convict(w *Worker, j *Job, span reduce.Block, e quorum.Engine) {
	verdict := &schema.Verdict{Job: j.ID(), Start: span.Start, Level: uint32(span.Level), Index: book.index, Time: book.time, Engine: uint32(e)}
	b, _ := j.lookup(span)
	verdict.Arbiters, verdict.OutlastsArbiters = book.decisiveArbiters(j, b)
	w.record.Verdicts = append(w.record.Verdicts, verdict)
	book.listConvict(w)
	book.stopAwaiting(w)
	w.record.Streak, w.record.Probation = 0, book.fullProbation(w)
	book.chargeOwner(w)
	book.saveWorker(w)
	book.reviewVotesOf(w)
	book.outcome.Caught = append(book.outcome.Caught, Catch{w, BlockRef{j, span}, verdict})
}

func (book *workerBook) listConvict(w *Worker) {
	at, listed := slices.BinarySearchFunc(book.convicts, w.id, func(other *Worker, id WorkerID) int { return cmp.Compare(other.id, id) })
	if !listed {
		book.convicts = slices.Insert(book.convicts, at, w)
	}
}

// CatchesIn returns the catches on a job's blocks that still stand, newest first.
func (book *workerBook) CatchesIn(j *Job) (catches []Catch) {
	for _, w := range book.convicts {
		for _, v := range w.record.Verdicts {
			if v.Job == j.ID() {
				catches = append(catches, Catch{w, BlockRef{j, spanOfVerdict(v)}, v})
			}
		}
	}
	slices.SortStableFunc(catches, func(a, b Catch) int { return cmp.Compare(b.Verdict.Index, a.Verdict.Index) })
	return catches
}

// verdictOn returns the place of the worker's verdict for its vote on a block, or -1.
func (w *Worker) verdictOn(j *Job, span reduce.Block) int {
	return slices.IndexFunc(w.record.Verdicts, func(v *schema.Verdict) bool { return v.Job == j.ID() && v.Start == span.Start && v.Engine == 0 })
}

// acquit lifts the verdict, if any, that a worker got on a block where it has proved right.
func (book *voteBook) acquit(w *Worker, j *Job, span reduce.Block) {
	if at := w.verdictOn(j, span); at >= 0 {
		book.liftVerdict(w, at)
	}
}

// acquitIfArbiterBanned is for a block with no quorum. A faulty vouched machine can have every sound one caught,
// and then nobody would be left to give the quorum that clears them. If the same answer wins again, they are caught again.
func (book *voteBook) acquitIfArbiterBanned(j *Job, b *block) {
	isBannedArbiter := func(v vote) bool {
		w := book.voter(v)
		return isRight(b, v) && (v.Vouched || w.Vouched()) && v.Index <= w.record.BannedAt
	}
	if len(b.Answers) < 2 || book.RulesVersion() < 5 || !slices.ContainsFunc(b.Votes, isBannedArbiter) {
		return
	}
	for _, v := range b.Votes {
		if !isRight(b, v) {
			book.acquit(book.voter(v), j, spanOf(b))
		}
	}
}

func (book *voteBook) liftVerdict(w *Worker, at int) {
	if at == len(w.record.Verdicts)-1 {
		w.record.Probation = 0
	}
	w.record.Verdicts = slices.Delete(w.record.Verdicts, at, at+1)
	book.refundOwner(w)
	book.saveWorker(w)
	book.reviewVotesOf(w)
}

func (book *workerBook) fullProbation(w *Worker) uint64 {
	return book.rules.ProbationShards << min(len(w.record.Verdicts)-1, maxProbationDoublings)
}

// serveProbation counts a caught worker's answer on a block whose answer is known.
func (book *workerBook) serveProbation(w *Worker, span reduce.Block, right bool) {
	if right {
		w.record.Probation -= min(w.record.Probation, span.Size())
	} else {
		w.record.Probation = book.fullProbation(w)
	}
	book.saveWorker(w)
}

// knownAnswer returns the place of the answer by which a worker's probation on the block is judged, or -1. A strict job
// among three accepts nothing while one of them is caught, so there the word of the other two must do.
func (counter *voteCounter) knownAnswer(j *Job, b *block, w *Worker) int {
	if b.Settled && (Block{j, b}).Proven() && voteBy(b, w) == nil {
		return int(b.Winner) - 1
	}
	if t := counter.tally(j, b); j.Strict() && !t.Reached() && t.Backers >= quorum.Trusted && !t.Contested() && counter.RulesVersion() >= 4 {
		return int(b.Votes[t.First].Answer)
	}
	return -1
}

// CanProve reports whether a worker can serve its probation on the block.
func (counter *voteCounter) CanProve(b Block, w *Worker) bool {
	return counter.knownAnswer(b.job, b.record, w) >= 0
}
