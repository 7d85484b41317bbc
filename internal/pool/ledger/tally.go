package ledger

import (
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A voteCounter works out what the votes on a block come to. It has no state of its own, and changes none.
type voteCounter struct {
	*clerk
	*jobBook
	*workerBook
}

// A tally is the count of a block's votes, and what it means for the block's job.
type tally struct {
	quorum.Tally
	// decided says that the leading answer meets the job's assurance, and settled that its value is safe too.
	decided, settled bool
}

// stands reports whether a vote counts. Catching or banning a worker voids all that it had cast.
func (book *workerBook) stands(v vote) bool {
	return !v.Slipped && v.Index > book.voter(v).voidThrough()
}

func (book *workerBook) voter(v vote) *Worker { return book.Worker(WorkerID(v.Worker)) }

// appendVotes adds a block's votes to a list, in the form that they are counted in.
func (counter *voteCounter) appendVotes(votes []quorum.Vote, j *Job, b *block) []quorum.Vote {
	for _, v := range b.Votes {
		budget := counter.budgetFor(j, v)
		if b.Answers[v.Answer].Abridged {
			budget = 0 // or two of a recalled block's old backers could uphold it between them
		}
		votes = append(votes, quorum.Vote{
			Answer: v.Answer, Owner: counter.voter(v).Owner(), Void: !counter.stands(v) || j.discounts(b, v), Trusted: v.Trusted, Doubted: v.Doubted || j.Alarmed(),
			Index: v.Index, Drawn: v.Drawn, Panel: int(v.Panel), Spent: j.spentOn(v), Budget: budget,
			Class: v.Class, Dominant: v.Dominant || v.Class == 0, MixedPairs: j.MixedPairs() && v.Class != 0 && !v.SmallPool,
			Vouched: v.Vouched || counter.voter(v).Vouched(), ArbiterAtHand: v.ArbiterAtHand, Owners: int(v.Owners),
		})
	}
	return votes
}

func termsOf(j *Job, b *block) quorum.Terms {
	terms := quorum.Terms{Strict: j.Strict(), Vouched: j.record.Order.Vouched}
	if j.Sealed() {
		terms.Sealed = b.Winner
	}
	if b.Closing != nil && !b.Closing.Waiver {
		terms.Closing = closingOf(b)
	}
	return terms
}

// countBlock lets no answer win while the block is on trial.
func (counter *voteCounter) countBlock(votes []quorum.Vote, j *Job, b *block) quorum.Tally {
	t := counter.countVotesAlone(votes, j, b)
	if counter.try(j, b, votes, t).Next != quorum.NoEngine {
		t.Missing, t.Closable = max(t.Missing, 1), false
	}
	return t
}

func (counter *voteCounter) countVotesAlone(votes []quorum.Vote, j *Job, b *block) quorum.Tally {
	if j.Paired() {
		counter.allowAnyPair(votes, b)
	}
	t := quorum.Count(votes, termsOf(j, b))
	if t.First >= 0 && upholdsSeal(j, b, votes[t.First].Answer) {
		t.Closable = counter.mayWaive(j, b, t)
	}
	return t
}

func (counter *voteCounter) tally(j *Job, b *block) tally {
	var space [quorum.Full]quorum.Vote
	t := counter.countBlock(counter.appendVotes(space[:0], j, b), j, b)
	decided := t.Reached() || counter.runsAlone(j, b, t)
	return tally{t, decided, decided && j.safe(b, int(b.Votes[t.First].Answer))}
}

// HasQuorum reports whether the votes that stand are enough for a vote's answer, whether or not its value is stored.
func (counter *voteCounter) HasQuorum(j *Job, v *schema.Vote) bool {
	b, _ := j.lookup(SpanOf(v))
	if b == nil {
		return false
	}
	t := counter.tally(j, b)
	return t.Reached() && int(b.Votes[t.First].Answer) == placeOf(b, v)
}

// runsAlone reports whether a screening job takes the block's first vote on trust.
func (counter *voteCounter) runsAlone(j *Job, b *block, t quorum.Tally) bool {
	if !j.TakesOneVote() || t.First < 0 || t.Contested() {
		return false
	}
	first := b.Votes[t.First]
	return counter.mayStandAlone(first) && b.Answers[first.Answer].Failure == nil && !counter.spotChecked(j, b)
}

// spotChecked picks blocks by the pool's secret, so no worker can tell which.
func (counter *voteCounter) spotChecked(j *Job, b *block) bool {
	return counter.secretNumber(j, b.Start)%counter.rules.SpotCheckEvery == 0
}
