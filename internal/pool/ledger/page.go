package ledger

import (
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
	// spans has that of each of record's blocks, so that a search follows no pointers.
	spans []packedSpan

	// Shards in blocks that are settled, and in blocks whose winner is a value.
	settled, valued uint64
	lastVote        uint64 // its log index
	version         uint64
	folded          bool

	unsaved bool
	changed []packedSpan // blocks, since the last checkpoint
	patches uint64       // in the store
}

func (j *Job) pageOf(shard uint64) *page {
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
		return p.record.Blocks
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
		p.spans = spansOf(p.record.Blocks)
	}
	l.savePage(p)
}

func (p *page) done() bool { return p.folded && p.settled == p.span.Size() }

// encode returns the page's record as it is stored.
func (p *page) encode() []byte {
	if p.record == nil {
		return p.frozen
	}
	prefetchBlocks(p.record.Blocks)
	return marshal(p.record)
}

// freeze has a page that is done keep only its encoding.
func (p *page) freeze(encoded []byte) { p.record, p.spans, p.frozen = nil, nil, encoded }

// search returns the block that is span, or else where it would go, and
// whether it can go there without overlapping another.
func (p *page) search(span reduce.Block) (b *block, at int, free bool) {
	blocks, spans := p.blocks(), p.spans
	if p.record == nil {
		spans = spansOf(blocks)
	}
	from, to := p.likelyPlaces(span, len(spans))
	if from == to || pack(span) < spans[from] || pack(span) > spans[to-1] {
		from, to = 0, len(spans)
	}
	at, found := slices.BinarySearch(spans[from:to], pack(span))
	if at += from; found {
		return blocks[at], at, false
	}
	clearBefore := at == 0 || spans[at-1].unpack().End() <= span.Start
	clearAfter := at == len(spans) || span.End() <= spans[at].unpack().Start
	return nil, at, clearBefore && clearAfter
}

// likelyPlaces returns about where a span would lie among so many that are spread evenly over the page.
func (p *page) likelyPlaces(span reduce.Block, count int) (from, to int) {
	const margin = 16
	at := int(float64(span.Start-p.span.Start) / float64(p.span.Size()) * float64(count))
	return min(max(at-margin, 0), count), min(at+margin, count)
}

// A packedSpan is a span's start above its level, and so sorts by start.
type packedSpan uint64

func pack(span reduce.Block) packedSpan { return packedSpan(span.Start<<8 | uint64(span.Level)) }

func (s packedSpan) unpack() reduce.Block {
	return reduce.Block{Start: uint64(s >> 8), Level: uint8(s)}
}

func spansOf(blocks []*block) []packedSpan {
	spans := make([]packedSpan, len(blocks))
	for i, b := range blocks {
		spans[i] = pack(spanOf(b))
	}
	return spans
}

// lookup returns the job's block at span for reading. If there is none, free
// says whether a vote could still make it.
func (j *Job) lookup(span reduce.Block) (b *block, free bool) {
	if j.record.VotesDropped || span.Validate(j.contract) != nil {
		return nil, false
	}
	p := j.pageOf(span.Start)
	b, _, free = p.search(span)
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
	_, at, _ := p.search(span)
	r := &roomyBlock{}
	r.answer.Hash = r.hash[:0]
	r.answerSpace[0], r.voteSpace[0], r.voteSpace[1] = &r.answer, &r.votes[0], &r.votes[1]
	r.Start, r.Level, r.Answers, r.Votes = span.Start, uint32(span.Level), r.answerSpace[:0], r.voteSpace[:0]
	p.record.Blocks = slices.Insert(p.record.Blocks, at, &r.block)
	p.spans = slices.Insert(p.spans, at, pack(span))
	p.job.blocks++
	return &r.block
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
	p.markFoldable()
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
	if !found || r.number() >= len(l.remembered[at].pages) {
		return nil
	}
	return l.remembered[at].pages[r.number()]
}

// restore fills an empty page, and its job's totals, from a stored record.
func (l *Ledger) restore(p *page, r *schema.Page) {
	p.record, p.spans, p.version = r, spansOf(r.Blocks), r.Version
	p.setFolded(r.Folded)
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
