package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A block is a range of shards that has had a vote. Its first vote logs the
// cut: from then on, a vote on an overlapping range of another size is void.
//
// It is stored as a [schema.PageBlock], which explains the fields. In memory it is one object of 288 bytes with the
// usual answer and votes inside, since a large job has a million open blocks, and counting waits for each read of memory.
type block struct {
	Answers  []Answer
	Votes    []vote
	Closing  *schema.Closing
	Archived *schema.ArchivedVotes
	Trial    *schema.Trial
	Start    uint64
	Winner   uint32
	Checker  uint32
	Level    uint8

	Settled, Accepted, Screened, Inherited, OnTwo bool

	answerSpace [1]Answer
	voteSpace   [quorum.Trusted]vote
}

// An Answer is what some of a block's votes say. [schema.PageAnswer] explains the fields.
type Answer struct {
	Failure *schema.Failure
	Object  *schema.Object
	// Hash is zero for a failure.
	Hash               contract.Hash
	Batch              uint64
	Offset, Length     uint32
	Unlogged, Promised bool
	// Abridged says that only the first fingerprintBytes of Hash are known.
	Abridged bool
	Uncrated bool
}

// GetHash returns nil for a failure, and for no answer.
func (a *Answer) GetHash() []byte {
	if a == nil || a.Failure != nil {
		return nil
	}
	return a.Hash[:]
}

// A vote is stored as a [schema.PageVote], which explains the fields.
type vote struct {
	Index, Drawn                               uint64
	Worker, Answer, Spent, Stake, Class, Maker uint32
	Seconds                                    float32
	Engine                                     quorum.Engine
	Owners, Panel                              uint8

	Trusted, Judged, Dominant, Vouched, ArbiterAtHand, Slipped, Doubted, SmallPool bool
}

func newBlock(span reduce.Block) *block {
	b := &block{Start: span.Start, Level: span.Level}
	b.Answers, b.Votes = b.answerSpace[:0], b.voteSpace[:0]
	return b
}

func spanOf(b *block) reduce.Block { return reduce.Block{Start: b.Start, Level: b.Level} }

// uncut stands for a block that no vote has made. Nothing changes it.
var uncut block

// orUncut lets a caller read a block that may be nil.
func orUncut(b *block) *block {
	if b == nil {
		return &uncut
	}
	return b
}

// winnerOf returns the answer that last settled the block, or nil.
func winnerOf(b *block) *Answer {
	if b.Winner == 0 {
		return nil
	}
	return &b.Answers[b.Winner-1]
}

func hasValue(b *block) bool { return b.Inherited || b.Winner != 0 && winnerOf(b).Failure == nil }

func blockFrom(r *schema.PageBlock) *block {
	b := newBlock(reduce.Block{Start: r.Start, Level: uint8(r.Level)})
	b.Closing, b.Winner, b.Settled, b.Accepted, b.Screened, b.Inherited = r.Closing, r.Winner, r.Settled, r.Accepted, r.Screened, r.Inherited
	b.Archived, b.OnTwo, b.Checker = r.Archived, r.OnTwo, r.Checker
	b.Trial = r.Trial
	for _, a := range r.Answers {
		b.Answers = append(b.Answers, Answer{
			Failure: a.Failure, Object: a.Object, Hash: hashFrom(a.Hash), Batch: a.Batch, Offset: a.Offset, Length: a.Length, Unlogged: a.Unlogged, Promised: a.Promised,
			Abridged: a.Abridged, Uncrated: a.Uncrated,
		})
	}
	for _, v := range r.Votes {
		b.Votes = append(b.Votes, vote{
			Index: v.Index, Drawn: v.Drawn, Worker: v.Worker, Answer: v.Answer, Spent: v.Spent, Stake: v.Stake, Class: v.Class, Maker: v.Maker, Seconds: v.Seconds,
			Trusted: v.Trusted, Judged: v.Judged, Dominant: v.Dominant, Vouched: v.Vouched, ArbiterAtHand: v.ArbiterAtHand, Slipped: v.Slipped, Doubted: v.Doubted, SmallPool: v.SmallPool,
			Engine: quorum.Engine(v.Engine),
			Owners: uint8(v.Owners), Panel: uint8(v.Panel),
		})
	}
	return b
}

// fill makes r the block's record, using again the answers and votes that r had.
func (b *block) fill(r *schema.PageBlock) {
	*r = schema.PageBlock{
		Start: b.Start, Level: uint32(b.Level), Answers: r.Answers[:0], Votes: r.Votes[:0], Closing: b.Closing, Archived: b.Archived, Trial: b.Trial,
		Winner: b.Winner, Settled: b.Settled, Accepted: b.Accepted, Screened: b.Screened, Inherited: b.Inherited, OnTwo: b.OnTwo,
		Checker: b.Checker,
	}
	for i := range b.Answers {
		a := &b.Answers[i]
		*extend(&r.Answers) = schema.PageAnswer{
			Failure: a.Failure, Object: a.Object, Hash: a.GetHash(), Batch: a.Batch, Offset: a.Offset, Length: a.Length, Unlogged: a.Unlogged, Promised: a.Promised,
			Abridged: a.Abridged, Uncrated: a.Uncrated,
		}
	}
	for _, v := range b.Votes {
		*extend(&r.Votes) = schema.PageVote{
			Index: v.Index, Drawn: v.Drawn, Worker: v.Worker, Answer: v.Answer, Spent: v.Spent, Stake: v.Stake, Class: v.Class, Maker: v.Maker, Seconds: v.Seconds,
			Trusted: v.Trusted, Judged: v.Judged, Dominant: v.Dominant, Vouched: v.Vouched, ArbiterAtHand: v.ArbiterAtHand, Slipped: v.Slipped, Doubted: v.Doubted, SmallPool: v.SmallPool,
			Engine: uint32(v.Engine),
			Owners: uint32(v.Owners), Panel: uint32(v.Panel),
		}
	}
}

// extend adds an item to a list, and returns it. It takes one that an earlier use has left past the list's end, if it can.
func extend[T any](list *[]*T) *T {
	at := len(*list)
	*list = slices.Grow(*list, 1)[:at+1]
	if (*list)[at] == nil {
		(*list)[at] = new(T)
	}
	return (*list)[at]
}

// hashFrom returns zero for a record that has no hash.
func hashFrom(stored []byte) (hash contract.Hash) {
	copy(hash[:], stored)
	return hash
}
