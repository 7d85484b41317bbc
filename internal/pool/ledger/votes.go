package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A voteBook puts votes in their blocks, and acts on each count: it settles blocks, and credits or catches their voters.
type voteBook struct {
	*clerk
	*jobBook
	*workerBook
	*valueBook
	*voteCounter
	// recountBudget is what the command being applied may still spend on recounts.
	recountBudget int
}

func (book *voteBook) countVotes(votes *schema.Votes) {
	book.endPeriodIfDue()
	for _, id := range votes.DroppedBy {
		book.noteDrop(book.Worker(WorkerID(id)))
	}
	book.noteAbsences(votes.Absences)
	book.outcome.Reviewed = make([]BlockRef, 0, len(votes.Votes))
	for i, v := range prefetch.Ahead(votes.Votes, book.prefetchVotes) {
		if book.lacksValue(v) {
			book.outcome.NeedValue = append(book.outcome.NeedValue, i)
			continue
		}
		newRun := book.countVote(v)
		book.finishReviews()
		if newRun && v.ValueLater {
			book.notePromise(v)
		}
	}
}

// SpanOf returns the shards that a vote is on.
func SpanOf(v *schema.Vote) reduce.Block {
	return reduce.Block{Start: v.Start, Level: uint8(v.Level)}
}

// placeOf returns where the vote's answer is among the block's, or -1.
func placeOf(b *block, v *schema.Vote) int {
	return slices.IndexFunc(orUncut(b).Answers, func(a Answer) bool {
		if a.Abridged {
			return v.Failure == nil && bytes.HasPrefix(v.Hash, a.Hash[:fingerprintBytes])
		}
		if a.Failure == nil || v.Failure == nil {
			return a.Failure == v.Failure && bytes.Equal(a.Hash[:], v.Hash)
		}
		// Engines word a failure differently, so only the shard is voted on.
		return (a.Failure.Shard == nil) == (v.Failure.Shard == nil) && a.Failure.GetShard() == v.Failure.GetShard()
	})
}

func voteBy(b *block, w *Worker) *vote {
	if at := slices.IndexFunc(orUncut(b).Votes, func(v vote) bool { return WorkerID(v.Worker) == w.id }); at >= 0 {
		return &b.Votes[at]
	}
	return nil
}

// lapsed reports whether a void vote gives way to a new one by its worker. Blocks that only that worker can complete
// would otherwise wait for ever, once its ban is lifted, or it has served its probation and is vouched for or asked to rerun.
// The vote that it was caught on stays, as the evidence.
func (book *workerBook) lapsed(j *Job, b *block, v vote) bool {
	w := book.voter(v)
	if j.discounts(b, v) && book.stands(v) {
		return true // it votes again on another engine
	}
	pardoned := v.Index <= w.voidThrough() && (v.Index <= w.record.BannedAt || w.Vouched())
	return (pardoned || mayRecast(b, v) && !book.stands(v)) && w.MayVote() && book.RulesVersion() >= 4 && w.verdictOn(j, spanOf(b)) < 0
}

// bindingVote returns the earlier vote that keeps a new one from counting, or nil. No ticket from before a vote was voided confirms it again.
func (book *workerBook) bindingVote(j *Job, b *block, v *schema.Vote) *vote {
	w := book.Worker(WorkerID(v.Worker))
	earlier := voteBy(b, w)
	switch {
	case earlier == nil || !v.Awaited:
	case book.lapsed(j, b, *earlier) && (v.Drawn == 0 || v.Drawn >= w.voidThrough()):
		return nil
	case mayRecast(b, *earlier) && book.stands(*earlier) && v.Drawn >= b.Closing.RerunAt && placeOf(b, v) != int(earlier.Answer):
		return nil
	}
	return earlier
}

func (book *voteBook) countVote(v *schema.Vote) (newRun bool) {
	j, w, span := book.Job(v.Job), book.Worker(WorkerID(v.Worker)), SpanOf(v)
	if j == nil || j.record.VotesDropped {
		return false
	}
	if book.pool.NextToWarn > 0 { // its turn may not have come
		book.warnSeal(j)
	}
	if span.Validate(j.contract) == nil {
		book.thaw(j.pageOf(span.Start))
	}
	book.noteBudget(j, v)
	b, free := j.lookup(span)
	v = j.unlessHoarded(b, v)
	earlier := book.bindingVote(j, b, v)
	// A new leader awaits every answer that has had no Ack, even one that is in the log.
	newRun = v.Awaited && (v.Probe || earlier == nil)
	switch {
	case v.Probe || w.record.Banned || orUncut(b).Inherited || b == nil && !free:
	case j.record.Archived && !v.Awaited: // it may have been counted before the job's votes were dropped
	case v.Trial:
		newRun = book.recordRun(j, b, w, v)
	case j.Avoids(quorum.Engine(v.Engine)):
	case w.record.Probation > 0:
		if known := book.knownAnswer(j, orUncut(b), w); v.Awaited && known >= 0 {
			book.serveProbation(w, span, placeOf(b, v) == known)
		}
		if w.MayVote() && w.Vouched() && book.RulesVersion() >= 4 {
			book.reviewVotesOf(w) // which have lapsed
		}
	case earlier != nil:
		// A committed vote is final. But one that came too early to confirm
		// does so once its worker has been drawn, and has run the block again.
		if placeOf(b, v) == int(earlier.Answer) && v.Drawn > earlier.Drawn {
			earlier.Drawn, earlier.Spent, newRun = v.Drawn, v.Spent, v.Awaited
			earlier.Dominant, earlier.ArbiterAtHand, earlier.Owners = v.Dominant, v.ArbiterAtHand, uint8(v.Owners)
		}
		if answer := placeOf(b, v); answer >= 0 && !j.stored(b, answer) {
			book.keepValue(j, &b.Answers[answer], v)
		}
	default:
		book.record(j, b, w, v)
		newRun = true
	}
	if newRun {
		j.record.Runs += span.Size()
		book.saveJob(j)
	}
	if !v.Probe {
		book.toReview = append(book.toReview, BlockRef{j, span})
	}
	return newRun
}

// record adds a worker's vote on a block, in place of any that it may replace. b is nil if it is the block's first.
func (book *voteBook) record(j *Job, b *block, w *Worker, v *schema.Vote) {
	p := j.pageOf(v.Start)
	if b == nil {
		b = p.cut(SpanOf(v))
	}
	answer := placeOf(b, v)
	if answer < 0 {
		answer = len(b.Answers)
		b.Answers = append(b.Answers, Answer{Hash: hashFrom(v.Hash), Failure: v.Failure.CloneVT()})
		if v.Failure == nil && j.Open() {
			b.Answers[answer].Uncrated = j.KeepsFiles()
			book.keepValue(j, &b.Answers[answer], v)
		}
	} else if !j.stored(b, answer) {
		book.keepValue(j, &b.Answers[answer], v)
	}
	added := vote{
		Worker: v.Worker, Answer: uint32(answer), Index: book.index, Drawn: v.Drawn,
		Trusted: book.Standing(w) == Trusted, Seconds: v.Seconds, Spent: v.Spent, Stake: v.Stake,
		Class: v.Class, Maker: v.Maker, Dominant: v.Dominant, Vouched: w.Vouched(), ArbiterAtHand: v.ArbiterAtHand, Doubted: w.DoubtedIn(j),
		SmallPool: v.SmallPool, Engine: quorum.Engine(v.Engine), Owners: uint8(v.Owners), Panel: uint8(v.Panel),
	}
	b.Votes = append(slices.DeleteFunc(b.Votes, func(old vote) bool { return old.Worker == v.Worker }), added)
	book.noteVote(p, added)
	j.noteEngine(v)
	j.listIfFirst(b, added)
}

// reviewInPage has the page's blocks that match counted again. ahead asks for what match will read.
func (book *voteBook) reviewInPage(p *page, ahead func([]*block), match func(*block) bool) {
	for _, b := range prefetch.Ahead(p.blocks(), ahead) {
		if match(b) {
			book.toReview = append(book.toReview, BlockRef{p.job, spanOf(b)})
		}
	}
}

// finishReviews counts blocks again until nothing changes. One review can lead
// to others: a verdict voids votes, and a void dissent can settle a block.
func (book *voteBook) finishReviews() {
	for i := 0; i < len(book.toReview); i++ {
		if ref := book.toReview[i]; !ref.Job.record.VotesDropped {
			book.review(ref.Job, ref.Span)
			book.outcome.Reviewed = append(book.outcome.Reviewed, ref)
		}
	}
	for _, ref := range book.toReview {
		book.failIfDecided(ref.Job)
	}
	book.toReview = book.toReview[:0]
}

func (book *voteBook) review(j *Job, span reduce.Block) {
	p := j.pageOf(span.Start)
	book.thaw(p)
	b, _ := j.lookup(span)
	if b == nil || b.Inherited {
		return
	}
	book.saveBlock(p, b)
	book.carryOutFinding(j, b)
	t := book.tally(j, b)
	p.count(b, -1)
	b.Settled = t.settled
	book.dropStaleWaiver(j, b)
	if t.decided && b.Winner != b.Votes[t.First].Answer+1 {
		book.changeWinner(p, b, b.Votes[t.First].Answer)
	}
	p.count(b, +1)
	book.takeValueInPage(p, b)
	j.noteFailure(b)
	book.disputeIfContradicted(j, b)
	book.vindicateIfUpheld(j, b, t)
	book.hashCount(b, t)
	if !j.Sealed() {
		book.notePair(j, b, t)
	}
	if t.settled && hasValue(b) {
		book.reportProgress(j, b, t)
	}
	if t.Reached() {
		book.judge(j, b)
		return
	}
	if t.Contested() {
		book.noteQuarrel(b)
	}
	book.acquitIfArbiterBanned(j, b)
}

func (book *voteBook) changeWinner(p *page, b *block, answer uint32) {
	if b.Winner != 0 && p.job.Open() {
		book.overturn(p, b)
	}
	if p.job.Sealed() {
		book.disputeBlock(p.job, b)
	} else {
		p.outdate()
	}
	b.Winner = answer + 1
}

// reportProgress counts each block once, so progress never falls, not even when a block is reopened.
func (book *voteBook) reportProgress(j *Job, b *block, t tally) {
	wasProven := Block{j, b}.Proven()
	if !b.Screened {
		b.Screened = true
		j.record.Screened = min(j.record.Screened+spanOf(b).Size(), j.contract.Shards) // it may have started again
	}
	if !b.Accepted && t.Reached() && book.suitsASeal(j, b) {
		b.Accepted = true
		j.record.Accepted += spanOf(b).Size()
		book.countClasses(j, b, t)
	}
	if !wasProven && t.Reached() {
		book.measure(j, b)
	}
	book.saveJob(j)
}

// countClasses notes an accepted block whose votes are all from one class.
func (book *voteBook) countClasses(j *Job, b *block, t tally) {
	if !t.OneClass || b.Votes[t.First].Class == 0 {
		return
	}
	j.record.OneClassShards += spanOf(b).Size()
	if book.hasTwoMakers(b, b.Votes[t.First]) {
		j.record.TwoMakerShards += spanOf(b).Size()
	}
}

// hasTwoMakers reports whether a first vote has a backer whose processor is known to have another maker.
func (counter *voteCounter) hasTwoMakers(b *block, first vote) bool {
	return first.Maker != 0 && slices.ContainsFunc(b.Votes, func(v vote) bool {
		return v.Answer == first.Answer && v.Maker != 0 && v.Maker != first.Maker && counter.stands(v)
	})
}
