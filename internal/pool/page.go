package pool

import (
	"cmp"
	"slices"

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

	// Shards in blocks that are settled, and in blocks whose winner is a value.
	settled, valued uint64
	lastVote        uint64 // its log index
	version         uint64
	folded          bool
	unsaved         bool
}

// A blockRef names a block without keeping its page thawed.
type blockRef struct {
	job  *Job
	span reduce.Block
}

func (j *Job) pageOf(shard uint64) *page {
	at, found := slices.BinarySearchFunc(j.pages, shard, func(p *page, shard uint64) int {
		return cmp.Compare(p.span.Start, shard)
	})
	if !found {
		at--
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
	}
	l.savePage(p)
}

func (p *page) freezeIfDone(encoded []byte) {
	if p.folded && p.settled == p.span.Size() {
		p.record, p.frozen = nil, encoded
	}
}

// search returns the block that is span, or else where it would go, and
// whether it can go there without overlapping another.
func search(blocks []*block, span reduce.Block) (b *block, at int, free bool) {
	at, found := slices.BinarySearchFunc(blocks, span.Start, func(b *block, start uint64) int {
		return cmp.Compare(b.Start, start)
	})
	if found && spanOf(blocks[at]) == span {
		return blocks[at], at, false
	}
	clearBefore := at == 0 || spanOf(blocks[at-1]).End() <= span.Start
	clearAfter := at == len(blocks) || span.End() <= blocks[at].Start
	return nil, at, clearBefore && clearAfter
}

// lookup returns the job's block at span for reading. If there is none, free
// says whether a vote could still make it.
func (j *Job) lookup(span reduce.Block) (b *block, free bool) {
	if j.VotesDropped || span.Validate(j.Contract) != nil {
		return nil, false
	}
	p := j.pageOf(span.Start)
	b, _, free = search(p.blocks(), span)
	return b, free && span.Level <= p.span.Level
}

// cut adds a block at a free span of a thawed page.
func (p *page) cut(span reduce.Block) *block {
	_, at, _ := search(p.record.Blocks, span)
	b := &block{Start: span.Start, Level: uint32(span.Level)}
	p.record.Blocks = slices.Insert(p.record.Blocks, at, b)
	p.job.blocks++
	return b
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
	}
}

func (p *page) setFolded(folded bool) {
	switch {
	case folded && !p.folded:
		p.job.folded++
	case !folded && p.folded:
		p.job.folded--
	}
	p.folded, p.record.Folded = folded, folded
}

// outdate notes that an answer beneath the page has changed.
func (p *page) outdate() {
	p.setFolded(false)
	p.version++
	p.record.Version = p.version
}

func (p *page) noteVote(v *vote) {
	p.lastVote = max(p.lastVote, v.Index)
	pages := p.job.votedIn[WorkerID(v.Worker)]
	if len(pages) == 0 || pages[len(pages)-1] != uint16(p.number) {
		p.job.votedIn[WorkerID(v.Worker)] = append(pages, uint16(p.number))
	}
}

// restore fills an empty page, and its job's totals, from a stored record.
func (p *page) restore(r *schema.Page) {
	p.record, p.version = r, r.Version
	p.setFolded(r.Folded)
	p.job.blocks += len(r.Blocks)
	for _, b := range r.Blocks {
		p.count(b, +1)
		for _, v := range b.Votes {
			p.noteVote(v)
		}
	}
}
