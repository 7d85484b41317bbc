package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// This file keeps each block's runs on assigned engines, and acts on what they show. [quorum.Trial] has the rules.
// They are no votes: they bring no value, so only the start of each hash is kept, and a worker that has voted may add one.

// markOf stands for an answer among the runs of a trial. Of a failure only the shard is voted on.
func markOf(hash []byte, failure *schema.Failure) uint64 {
	switch {
	case failure == nil:
		return binary.BigEndian.Uint64(hash)
	case failure.Shard == nil:
		return 0
	}
	return 1 + *failure.Shard
}

func (a *Answer) mark() uint64 { return markOf(a.Hash[:], a.Failure) }

// numberOf returns the place of the block's answer with a mark. One that only runs have given gets a number past those.
func (b *block) numberOf(mark uint64) uint32 {
	if at := slices.IndexFunc(b.Answers, func(a Answer) bool { return a.mark() == mark }); at >= 0 {
		return uint32(at)
	}
	return uint32(len(b.Answers) + slices.IndexFunc(b.Trial.Runs, func(r *schema.TrialRun) bool { return r.Mark == mark }))
}

func (book *workerBook) runStands(j *Job, r *schema.TrialRun) bool {
	return book.stands(vote{Worker: r.Worker, Index: r.Index, Slipped: r.Slipped}) && !j.Distrusts(quorum.Engine(r.Engine))
}

// hasRun reports whether the worker has a vote on the block, one of its checks, or a run in its trial. A catch voids each.
func hasRun(w *Worker, b *block) bool {
	return voteBy(b, w) != nil || WorkerID(b.Checker) == w.id || WorkerID(b.Trial.GetSampler()) == w.id ||
		slices.ContainsFunc(b.Trial.GetRuns(), func(r *schema.TrialRun) bool { return WorkerID(r.Worker) == w.id })
}

// recordRun adds a run to its block's trial, unless it is there. The one ticket of a draw gives one run.
func (book *voteBook) recordRun(j *Job, b *block, w *Worker, v *schema.Vote) (isNew bool) {
	isRepeat := func(r *schema.TrialRun) bool {
		return r.Worker == v.Worker && r.Engine == v.Engine && r.Drawn >= v.Drawn
	}
	if b == nil || !w.MayVote() || slices.ContainsFunc(b.Trial.GetRuns(), isRepeat) {
		return false
	}
	if b.Trial == nil {
		b.Trial = &schema.Trial{}
	}
	run := &schema.TrialRun{Worker: v.Worker, Engine: v.Engine, Mark: markOf(v.Hash, v.Failure), Index: book.index, Drawn: v.Drawn}
	if j.Open() && len(b.Trial.Runs) == 0 && b.Settled && run.Mark == winnerOf(b).mark() {
		j.record.EarlySampleShards += spanOf(b).Size()
		if book.RulesVersion() >= 6 {
			b.Trial.EarlySampler = v.Worker
		}
	}
	b.Trial.Runs = append(b.Trial.Runs, run)
	book.noteVote(j.pageOf(b.Start), vote{Worker: run.Worker, Index: run.Index})
	return true
}

// try holds the block's trial, given its votes and their ordinary count. A lone vote that is contradicted needs none yet.
func (counter *voteCounter) try(j *Job, b *block, votes []quorum.Vote, t quorum.Tally) quorum.Finding {
	isChallenged := j.Sealed() && len(b.Answers) > 1 && j.Dispute() == nil && j.AvoidedEngines() == 0 && counter.RulesVersion() >= 6
	if b.Trial == nil && !t.Contested() && !isChallenged || counter.RulesVersion() < 5 {
		return quorum.Finding{}
	}
	leading, found := counter.answerToTry(votes, t)
	if !found {
		return quorum.Finding{}
	}
	trial := quorum.Trial{Votes: slices.Clone(votes), Dismissed: b.Trial.GetDismissed(), SlowToBlame: counter.RulesVersion() >= 6}
	trial.TriesLoneDissent = counter.RulesVersion() >= 6
	if j.AvoidedEngines() == 0 {
		trial.DifferedAt = b.Trial.GetDifferedAt()
	}
	if j.Sealed() && counter.RulesVersion() >= 6 {
		isUpheldByArbiter := t.Vouched && isRight(b, b.Votes[t.First])
		trial.Sealed, trial.TriesChallenges = cmp.Or(b.Trial.GetContradiction().GetSealed(), b.Winner), isChallenged && !isUpheldByArbiter
	} else if counter.RulesVersion() >= 7 && len(b.Answers) > 1 && j.AvoidedEngines() == 0 && !t.Vouched && restsOnAPair(b, votes) {
		trial.Sealed, trial.TriesChallenges = b.Winner, true
	}
	for i, v := range b.Votes {
		trial.Votes[i].Worker, trial.Votes[i].Engine = v.Worker, v.Engine
		if v.Answer == leading { // an archive does not say what its backers ran
			trial.Votes[i].Engine = cmp.Or(v.Engine, j.UsualEngine())
		}
	}
	for _, r := range b.Trial.GetRuns() {
		w := counter.Worker(WorkerID(r.Worker))
		trial.Runs = append(trial.Runs, quorum.Vote{
			Answer: b.numberOf(r.Mark), Owner: w.Owner(), Worker: r.Worker, Engine: quorum.Engine(r.Engine), Void: !counter.runStands(j, r),
			Index: r.Index, Drawn: r.Drawn, Dominant: true, Vouched: w.Vouched(),
		})
	}
	// Volunteers alone must not void a vouched vote.
	trial.Terms = quorum.Terms{Strict: j.Strict(), Vouched: t.Vouched}
	for _, c := range b.Trial.GetClosings() {
		if trial.Closed[c.Engine] = c.Index; quorum.Engine(c.Engine) == quorum.Interpreter {
			trial.Terms.Closing = quorum.Closing{Answer: b.numberOf(c.Mark), Backers: int(c.Backers), Index: c.Index}
		}
	}
	return trial.Try(leading)
}

// restsOnAPair reports that the block has been settled, on an answer for which the votes of two owners still stand. Such an answer is
// defended as a seal is: an engine can begin to miscompile before a screened job gets its last votes, and would outvote its own earlier ones.
func restsOnAPair(b *block, votes []quorum.Vote) bool {
	backs := func(v quorum.Vote) bool { return !v.Void && v.Answer+1 == b.Winner }
	first := slices.IndexFunc(votes, backs)
	return first >= 0 && slices.ContainsFunc(votes, func(v quorum.Vote) bool { return backs(v) && v.Owner != votes[first].Owner })
}

// answerToTry returns one that at least two owners have given. A lone vouched vote leads however many volunteers agree on another.
func (c *clerk) answerToTry(votes []quorum.Vote, t quorum.Tally) (answer uint32, found bool) {
	if t.Backers < quorum.Trusted && t.Vouched && c.RulesVersion() >= 6 {
		votes = slices.DeleteFunc(slices.Clone(votes), func(v quorum.Vote) bool { return v.Vouched })
		t = quorum.Count(votes, quorum.Terms{})
	}
	if t.Backers < quorum.Trusted {
		return 0, false
	}
	return votes[t.First].Answer, true
}

func (counter *voteCounter) findingOf(j *Job, b *block) quorum.Finding {
	if b.Trial == nil && len(b.Answers) < 2 {
		return quorum.Finding{}
	}
	votes := counter.appendVotes(nil, j, b)
	return counter.try(j, b, votes, counter.countVotesAlone(votes, j, b))
}

// countTrial returns what a block on trial needs next. Its votes wait meanwhile.
func (counter *voteCounter) countTrial(b Block, space []Voter) (c Count, onTrial bool) {
	f := counter.findingOf(b.job, b.record)
	if f.Next == quorum.NoEngine {
		return c, false
	}
	c = Count{Tally: f.Tally, Engine: f.Next, Voters: space[:0]}
	for place, v := range f.Heard {
		c.Voters = append(c.Voters, Voter{Worker: counter.Worker(WorkerID(v.Worker)), Role: f.RoleOf(place), Index: v.Index})
	}
	if c.First >= 0 {
		c.FirstIndex = f.Heard[c.First].Index
	}
	return c, true
}

// carryOutFinding takes away the votes that a finished trial has shown to be wrong. It catches
// nobody: that is left to the quorum which then settles the block, and spares the votes of a faulty engine.
func (book *voteBook) carryOutFinding(j *Job, b *block) {
	f := book.findingOf(j, b)
	if f.Objected && j.Sealed() && j.Dispute() == nil && book.RulesVersion() >= 6 { // the trial's end needs a vouched machine, and this one may be away
		book.noteObjections(j, b)
	}
	if !f.Decided || f.Next != quorum.NoEngine {
		return
	}
	for place, v := range b.Votes {
		// Later votes stand, or those who have won a trial by lying would leave the block no answer but theirs.
		wasTried := slices.ContainsFunc(b.Trial.GetRuns(), func(r *schema.TrialRun) bool { return r.Index >= v.Index })
		// A volunteer's lone vote is outvoted anyway. If it were taken away its worker would not be caught, and could start one trial after another.
		isLone := book.RulesVersion() >= 6 && !isShared(b, &v) && !v.Vouched && !book.voter(v).Vouched()
		if wasTried && !isLone && v.Answer != f.Answer && !f.Faulty.Has(cmp.Or(v.Engine, j.UsualEngine())) {
			book.takeBack(j, b, &b.Votes[place], f.Answer)
		}
	}
	if f.Objected && book.RulesVersion() >= 6 {
		return // two compilers are likelier to be right than one vouched machine
	}
	for _, e := range quorum.Engines() {
		if f.Faulty.Has(e) {
			book.blameEngine(e, j, spanOf(b))
		}
	}
}

// takeBack voids a vote that a trial has refuted, and whose engine is not blamed, as when no other machine has it.
//
// A vouched machine may have given the right answer in that trial, on another engine. That run then becomes its
// vote: the block may need one of it, and on its own engine it would only give the wrong answer again.
func (book *voteBook) takeBack(j *Job, b *block, v *vote, right uint32) {
	runs := b.Trial.GetRuns()
	at := slices.IndexFunc(runs, func(r *schema.TrialRun) bool {
		return r.Worker == v.Worker && book.runStands(j, r) && b.numberOf(r.Mark) == right
	})
	mayAmend := book.RulesVersion() >= 6 && !j.Sealed() && book.voter(*v).Vouched() && book.stands(*v) && int(right) < len(b.Answers)
	if at >= 0 && mayAmend {
		v.Answer, v.Engine = right, quorum.Engine(runs[at].Engine)
	} else {
		v.Slipped = true
	}
}

// judgeRuns is for a block that has a quorum. A run that differs is a lie, unless its engine is faulty or it was never tried.
func (book *voteBook) judgeRuns(j *Job, b *block) {
	for _, r := range b.Trial.GetRuns() {
		switch w := book.Worker(WorkerID(r.Worker)); {
		case r.Mark == winnerOf(b).mark():
			book.acquitRun(w, j, spanOf(b), r)
		case !book.runStands(j, r) || r.Index <= b.Trial.Dismissed || j.Avoids(quorum.Engine(r.Engine)):
		case book.isObjection(j, b, w, b.numberOf(r.Mark), r.Index):
			book.object(j, b, b.numberOf(r.Mark))
		case book.Noisy() || w.Vouched():
			r.Slipped = true
			if book.RulesVersion() >= 6 { // an objection may be left, whose trial now lacks a run
				book.toReview = append(book.toReview, BlockRef{j, spanOf(b)})
			}
		default:
			book.convict(w, j, spanOf(b), quorum.Engine(r.Engine))
		}
	}
}

func (book *voteBook) acquitRun(w *Worker, j *Job, span reduce.Block, r *schema.TrialRun) {
	at := slices.IndexFunc(w.record.Verdicts, func(v *schema.Verdict) bool { return v.Job == j.ID() && v.Start == span.Start && v.Engine == r.Engine })
	isRivalRun := func(other *schema.TrialRun) bool { return other.Worker == r.Worker && other.Mark != r.Mark }
	if b, _ := j.lookup(span); at >= 0 && !slices.ContainsFunc(b.Trial.Runs, isRivalRun) {
		book.liftVerdict(w, at)
	}
}

// closeTrial ends a step of a trial for which nobody is left, or the whole of one that the fleet cannot hold.
func (book *voteBook) closeTrial(j *Job, span reduce.Block, request *schema.Close) error {
	p := j.pageOf(span.Start)
	book.thaw(p)
	b, _ := j.lookup(span)
	book.toReview = append(book.toReview, BlockRef{j, span}) // even if it is stale, since a catch elsewhere reviews no trial
	f := book.findingOf(j, b)
	isNewer := func(r *schema.TrialRun) bool { return r.Index > request.Seen }
	if uint32(f.Next) != request.Engine || slices.ContainsFunc(b.Trial.GetRuns(), isNewer) {
		return ErrStale
	}
	if b.Trial == nil {
		b.Trial = &schema.Trial{}
	}
	closing := &schema.TrialClosing{Engine: request.Engine, Index: book.index}
	switch {
	case request.Dismiss && !f.Decided: // what the interpreter has decided is never set aside
		book.noteUntried(j, b)
		b.Trial.Dismissed = book.index
		return nil
	case f.Next != quorum.Interpreter:
	case !f.Tally.Closable:
		return ErrStale
	default:
		leading := f.Heard[f.Tally.First].Answer
		at := slices.IndexFunc(b.Trial.Runs, func(r *schema.TrialRun) bool { return b.numberOf(r.Mark) == leading })
		closing.Mark, closing.Backers = b.Trial.Runs[at].Mark, uint32(f.Tally.Backers)
	}
	b.Trial.Closings = append(slices.DeleteFunc(b.Trial.Closings, func(c *schema.TrialClosing) bool { return c.Engine == closing.Engine }), closing)
	return nil
}

// noteUntried keeps a block whose trial is dismissed from counting as confirmed, if the sample has contradicted it.
func (c *clerk) noteUntried(j *Job, b *block) {
	differs := func(r *schema.TrialRun) bool { return r.Mark != winnerOf(b).mark() }
	if c.RulesVersion() >= 6 && j.Sealed() && b.Trial.Dismissed == 0 && slices.ContainsFunc(b.Trial.Runs, differs) {
		j.record.UntriedShards += spanOf(b).Size()
		c.saveJob(j)
	}
}
