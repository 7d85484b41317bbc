package ledger

import (
	"iter"
	"math"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Page is a view of one of a job's kept subtrees. No block is larger than its page. It is good until the next command is applied.
type Page struct{ page *page }

// Page returns the job's page with a number.
func (j *Job) Page(number int) Page { return Page{j.peek(number)} }

// PageOf returns the page that holds a shard.
func (j *Job) PageOf(shard uint64) Page { return j.Page(j.pageNumber(shard)) }

// Number returns the page's place among the job's.
func (p Page) Number() int { return p.page.number }

// Span returns the page's shards.
func (p Page) Span() reduce.Block { return p.page.span }

// Settled reports whether every shard of the page is in a settled block.
func (p Page) Settled() bool { return p.page.settled == p.page.span.Size() }

// Blocks returns the page's blocks in order.
func (p Page) Blocks() iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for _, b := range prefetch.Ahead(p.page.blocks(), prefetchBlocks) {
			if !yield(Block{p.page.job, b}) {
				return
			}
		}
	}
}

// FailsAt returns where the first block that is settled on a failure starts, or the largest number if none is.
func (j *Job) FailsAt() uint64 {
	if j.lowestFailure == nil {
		return math.MaxUint64
	}
	return j.lowestFailure.Start
}

// A Block is a view of a range of shards and its votes. It is good until the next command is applied.
type Block struct {
	job    *Job
	record *block
}

// Block returns the job's block at a span. If no vote has made it, it has no votes and is not settled.
func (j *Job) Block(span reduce.Block) Block {
	b, _ := j.lookup(span)
	return Block{j, orUncut(b)}
}

// Exists reports whether the log has cut the block.
func (b Block) Exists() bool { return b.record != &uncut }

// Span returns the shards of a block that exists.
func (b Block) Span() reduce.Block { return spanOf(b.record) }

// Settled reports whether the block needs no more votes, as things stand.
func (b Block) Settled() bool { return b.record.Settled }

// Accepted reports whether the block has ever had a quorum for a value.
func (b Block) Accepted() bool { return b.record.Accepted }

// Screened reports whether the block has ever been settled on a value.
func (b Block) Screened() bool { return b.record.Screened }

// Inherited reports whether the block came from the job that this one extends.
func (b Block) Inherited() bool { return b.record.Inherited }

// HasValue reports whether the answer that last settled the block is a value, and not a failure.
func (b Block) HasValue() bool { return hasValue(b.record) }

// Winner returns the answer that last settled the block, or nil.
func (b Block) Winner() *Answer { return winnerOf(b.record) }

// WonBy reports whether a vote gives the answer that last settled the block.
func (b Block) WonBy(v *schema.Vote) bool { return placeOf(b.record, v) == int(b.record.Winner)-1 }

// AnswerOf returns what a worker voted for, or nil.
func (b Block) AnswerOf(w *Worker) *Answer {
	if v := voteBy(b.record, w); v != nil {
		return &b.record.Answers[v.Answer]
	}
	return nil
}

// Leads reports whether a vote gives the answer that is nearest to a quorum on its block.
func (counter *voteCounter) Leads(b Block, v *schema.Vote) bool {
	t := counter.tally(b.job, b.record)
	return t.First >= 0 && placeOf(b.record, v) == int(b.record.Votes[t.First].Answer)
}

// A Count says what a block still needs, and from whom.
type Count struct {
	quorum.Tally
	// FirstIndex is where the leading answer's first vote is in the log, or zero if no vote stands.
	FirstIndex uint64
	// FirstModel is that of that vote's machine. OneMaker says that no backer is known to be of another class or maker.
	FirstModel draw.Model
	OneMaker   bool
	// Failing says that the leading answer is a failure.
	Failing bool
	// RerunAt is where the block's last rerun is in the log, or zero.
	RerunAt uint64
	// Waived says that its recheck has ended for lack of owners.
	Waived bool
	// Witnesses counts the standing votes that were cast since it last lost a vouched one.
	Witnesses int
	// Engine is the one that the block is being tried on, if any. The rest is then about its runs on that engine.
	Engine quorum.Engine
	// Voters leaves out those who may vote anew, and First is a place among them.
	Voters []Voter
}

// A Voter is a worker who has voted on a block.
type Voter struct {
	Worker *Worker
	Role   quorum.Role
	// Seconds is how long it took, or zero if that is not known.
	Seconds float64
	// Agrees says that it gave the leading answer.
	Agrees bool
	// Answer is the same for voters who agree with each other, and Index is where its vote is in the log.
	Answer uint32
	Index  uint64
}

// Count counts a block's votes. It puts the voters in space, if they fit.
func (counter *voteCounter) Count(b Block, space []Voter) Count {
	if c, onTrial := counter.countTrial(b, space); onTrial {
		return c
	}
	var voteSpace [quorum.Full]quorum.Vote
	votes := counter.appendVotes(voteSpace[:0], b.job, b.record)
	c := Count{Tally: counter.countBlock(votes, b.job, b.record), Voters: space[:0]}
	c.RerunAt, c.Waived = b.record.Closing.GetRerunAt(), b.record.Closing.GetWaiver()
	if b.job.record.Order.Vouched {
		c.Witnesses = counter.witnesses(b.record)
	}
	counted := c.Tally
	for place, v := range b.record.Votes {
		if counter.lapsed(b.job, b.record, v) {
			continue
		}
		role := counted.RoleOf(votes, place)
		if role != quorum.Voided && counted.Contested() && mayRecast(b.record, v) {
			role = quorum.Uncounted
		}
		c.Voters = append(c.Voters, Voter{counter.voter(v), role, float64(v.Seconds), counted.First >= 0 && v.Answer == votes[counted.First].Answer, v.Answer, v.Index})
		if place == counted.First {
			c.First = len(c.Voters) - 1
			c.FirstIndex, c.Failing = v.Index, b.record.Answers[v.Answer].Failure != nil
			c.FirstModel, c.OneMaker = draw.Model{Class: v.Class, Maker: v.Maker}, c.OneClass && !counter.hasTwoMakers(b.record, v)
		}
	}
	counter.wantValue(b, &c)
	return c
}
