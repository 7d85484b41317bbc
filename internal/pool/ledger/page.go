package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

type (
	// A block is a range of shards that has had a vote. Its first vote logs the
	// cut: from then on, a vote on an overlapping range of another size is void.
	block = schema.PageBlock
	vote  = schema.PageVote
)

func spanOf(b *block) reduce.Block { return reduce.Block{Start: b.Start, Level: uint8(b.Level)} }

// winnerOf returns the answer that last settled the block, or nil.
func winnerOf(b *block) *schema.PageAnswer {
	if b.Winner == 0 {
		return nil
	}
	return b.Answers[b.Winner-1]
}

func hasValue(b *block) bool { return b.Inherited || b.Winner != 0 && winnerOf(b).Failure == nil }

// A page is one of a job's kept subtrees, with the blocks that it was cut into.
// It is the unit of storage and of folding.
type page struct {
	job    *Job
	number int
	span   reduce.Block

	// A page that is done keeps only its encoding, which is a fifth of the size
	// and holds no pointers. Exactly one of these two is set.
	record *schema.Page
	frozen []byte
	spans  []packedSpan // of record's blocks
	// late has the blocks that are yet to join the record's. See [page.add].
	late blockList

	// Shards in blocks that are settled, and in blocks whose winner is a value.
	settled, valued uint64
	lastVote        uint64 // its log index
	version         uint64
	folded          bool
	hash            contract.Hash // of its value in the store, if that is known

	unsaved bool
	changed []packedSpan // blocks, since the last checkpoint
	patches uint64       // in the store
}

func (j *Job) pageOf(shard uint64) *page {
	j.makePages()
	// Pages are of one size, but for a few smaller ones at the end.
	at := int(shard >> j.pages[0].span.Level)
	for j.pages[at].span.End() <= shard {
		at++
	}
	return j.pages[at]
}

// blocks returns the page's blocks in order, for reading.
func (p *page) blocks() []*block {
	if p.record != nil {
		return p.listed().join(p.late).blocks
	}
	return p.decode().Blocks
}

func (p *page) decode() *schema.Page {
	r := &schema.Page{}
	if err := r.UnmarshalVT(p.frozen); err != nil {
		panic(err) // we encoded it
	}
	return r
}

// thaw makes the page's blocks ready to be changed, and saved at the next checkpoint.
func (l *Ledger) thaw(p *page) {
	if p.record == nil {
		p.record, p.frozen = p.decode(), nil
		p.spans = listOf(p.record.Blocks).spans
	}
	l.savePage(p)
}

func (p *page) done() bool { return p.folded && p.settled == p.span.Size() }

// encode returns the page's record as it is stored.
func (p *page) encode() []byte {
	if p.record == nil {
		return p.frozen
	}
	blocks := p.blocks()
	prefetchBlocks(blocks)
	return marshal(&schema.Page{Folded: p.record.Folded, Version: p.record.Version, Hash: p.record.Hash, Blocks: blocks})
}

// freeze has a page that is done keep only its encoding.
func (p *page) freeze(encoded []byte) {
	p.record, p.spans, p.late, p.frozen = nil, nil, blockList{}, encoded
}

// search returns the block that is span, or else whether it can be cut without overlapping another.
func (p *page) search(span reduce.Block) (b *block, free bool) {
	if p.record == nil {
		b, _, free = listOf(p.blocks()).search(p.span, span)
	} else if b, _, free = p.listed().search(p.span, span); free {
		b, _, free = p.late.search(p.span, span)
	}
	return b, free
}

func (p *page) listed() blockList { return blockList{p.record.Blocks, p.spans} }

// lookup returns the job's block at span for reading. If there is none, free
// says whether a vote could still make it.
func (j *Job) lookup(span reduce.Block) (b *block, free bool) {
	if j.record.VotesDropped || span.Validate(j.contract) != nil {
		return nil, false
	}
	p := j.pageOf(span.Start)
	b, free = p.search(span)
	return b, free && span.Level <= p.span.Level
}

// A roomyBlock has the usual block's answer and votes beside it. Counting votes
// is bound by cache misses and by the collector, and this is one object in place of seven.
type roomyBlock struct {
	block
	answer      schema.PageAnswer
	hash        contract.Hash
	votes       [quorum.Trusted]vote
	answerSpace [1]*schema.PageAnswer
	voteSpace   [quorum.Trusted]*vote
}

// cut adds a block at a free span of a thawed page.
func (p *page) cut(span reduce.Block) *block {
	r := &roomyBlock{}
	r.answer.Hash = r.hash[:0]
	r.answerSpace[0], r.voteSpace[0], r.voteSpace[1] = &r.answer, &r.votes[0], &r.votes[1]
	r.Start, r.Level, r.Answers, r.Votes = span.Start, uint32(span.Level), r.answerSpace[:0], r.voteSpace[:0]
	p.add(&r.block)
	p.job.blocks++
	return &r.block
}

// add puts a block in its place. First votes come in no order, and a large job's page has thousands of blocks. So
// one that would move over mostMoved of them waits with others that are late, until mostLate can all join at once.
func (p *page) add(b *block) {
	const mostMoved, mostLate = 512, 128
	listed := p.listed()
	if _, at, _ := listed.search(p.span, spanOf(b)); len(listed.blocks)-at <= mostMoved {
		listed.insert(at, b)
	} else {
		_, at, _ = p.late.search(p.span, spanOf(b))
		p.late.insert(at, b)
	}
	if len(p.late.blocks) == mostLate {
		listed, p.late = listed.join(p.late), blockList{}
	}
	p.record.Blocks, p.spans = listed.blocks, listed.spans
}

// extend adds an empty item to a list, and returns it. It uses one that [page.cut] left ready, if it can.
func extend[T any](list *[]*T) *T {
	at := len(*list)
	if *list = slices.Grow(*list, 1)[:at+1]; (*list)[at] == nil {
		(*list)[at] = new(T)
	}
	return (*list)[at]
}

// count adds a block to the totals, or with a sign of -1 takes it out of them.
func (p *page) count(b *block, sign int64) {
	shards := uint64(sign * int64(spanOf(b).Size()))
	if b.Settled {
		p.settled += shards
		p.job.settled += shards
	}
	if hasValue(b) {
		p.valued += shards
		p.markFoldable()
	}
}

func (p *page) markFoldable() { p.job.foldable[p.number] = !p.folded && p.valued == p.span.Size() }

func (p *page) setFolded(folded bool) {
	switch {
	case folded && !p.folded:
		p.job.folded++
	case !folded && p.folded:
		p.job.folded--
	}
	p.folded, p.record.Folded = folded, folded
	p.setHash(nil)
	p.markFoldable()
}

func (p *page) setHash(hash []byte) {
	p.hash, p.record.Hash = contract.Hash{}, bytes.Clone(hash)
	copy(p.hash[:], hash)
}

// outdate notes that an answer beneath the page has changed.
func (p *page) outdate() {
	p.setFolded(false)
	p.version++
	p.record.Version = p.version
}

// A pageRef names a page without a pointer for the collector to follow: its job's serial, and its number.
type pageRef uint64

func refOf(p *page) pageRef { return pageRef(p.job.record.Serial*reduce.MaxKept + uint64(p.number)) }

func (r pageRef) serial() uint64 { return uint64(r) / reduce.MaxKept }
func (r pageRef) number() int    { return int(r % reduce.MaxKept) }

// noteVote lists the page under the vote's worker, so that a catch need not search all pages.
func (l *Ledger) noteVote(p *page, v *vote) {
	p.lastVote = max(p.lastVote, v.Index)
	w, ref := l.voter(v), refOf(p)
	if len(w.votedIn) > 0 && w.votedIn[len(w.votedIn)-1] == ref {
		return
	}
	if len(w.votedIn) == cap(w.votedIn) {
		slices.Sort(w.votedIn)
		// The page's own job is not listed yet while it takes over from one that is stopped.
		forgotten := func(r pageRef) bool { return r.serial() != ref.serial() && l.page(r) == nil }
		w.votedIn = slices.DeleteFunc(slices.Compact(w.votedIn), forgotten)
		w.votedIn = slices.Grow(w.votedIn, max(len(w.votedIn), minVotedIn))
	}
	w.votedIn, w.votedInOrder = append(w.votedIn, ref), false
}

const minVotedIn = 8

// page returns nil if the job's votes have been dropped.
func (l *Ledger) page(r pageRef) *page {
	at, found := slices.BinarySearchFunc(l.remembered, r.serial(), compareSerial)
	if !found || r.number() >= l.remembered[at].Pages() {
		return nil
	}
	return l.remembered[at].pages[r.number()]
}

// restore fills an empty page, and its job's totals, from a stored record.
func (l *Ledger) restore(p *page, r *schema.Page) {
	p.record, p.spans, p.version = r, listOf(r.Blocks).spans, r.Version
	hash := r.Hash
	p.setFolded(r.Folded)
	p.setHash(hash)
	p.job.blocks += len(r.Blocks)
	for _, b := range r.Blocks {
		p.count(b, +1)
		for _, v := range b.Votes {
			l.noteVote(p, v)
		}
	}
}

// holdValues holds the objects of a block that is new to the job.
func (l *Ledger) holdValues(j *Job, b *block) {
	for _, answer := range b.Answers {
		if answer.Object != nil && j.Open() {
			l.holdValue(j, answer.Object)
		}
	}
}
