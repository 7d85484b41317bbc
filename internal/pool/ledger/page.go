package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A page is one of a job's kept subtrees, with the blocks that it was cut into.
// It is the unit of storage and of folding.
type page struct {
	job    *Job
	number int
	span   reduce.Block

	// listed has the blocks, but for those that are yet to join it: see [page.add].
	listed, late blockList
	// frozen is set in their place once the page is done. It is the page's encoding, which has half the size and no pointers.
	frozen []byte

	// Shards in blocks that are settled, and in blocks whose winner is a value.
	settled, valued uint64
	lastVote        uint64 // its log index
	version         uint64
	folded          bool
	hash            contract.Hash // of its value in the store, if that is known

	unsaved bool
	changed []packedSpan // blocks, since the last checkpoint
	// The store has so many patches, whose blocks have so many shards in all.
	patches, patched uint64
}

// blocks returns the page's blocks in order, for reading.
func (p *page) blocks() []*block {
	if p.frozen == nil {
		return p.listed.join(p.late).blocks
	}
	r := &schema.Page{}
	if err := r.UnmarshalVT(p.frozen); err != nil {
		panic(err) // we encoded it
	}
	return blocksOf(r)
}

// thaw makes the page's blocks ready to be changed, and saved at the next checkpoint.
func (c *clerk) thaw(p *page) {
	if p.frozen != nil {
		p.listed, p.frozen = listOf(p.blocks()), nil
	}
	p.job.idle = false // or it could be evicted before the change is in the store
	c.savePage(p)
}

func (p *page) done() bool { return p.folded && p.settled == p.span.Size() }

// freeze has a page that is done keep only its encoding.
func (p *page) freeze(encoded []byte) {
	p.listed, p.late, p.frozen = blockList{}, blockList{}, bytes.Clone(encoded) // without its spare room
}

// search returns the block that is span, or else whether it can be cut without overlapping another.
func (p *page) search(span reduce.Block) (b *block, free bool) {
	if p.frozen != nil {
		b, _, free = listOf(p.blocks()).search(p.span, span)
	} else if b, _, free = p.listed.search(p.span, span); free {
		b, _, free = p.late.search(p.span, span)
	}
	return b, free
}

// lookup returns the job's block at span for reading. If there is none, free
// says whether a vote could still make it.
func (j *Job) lookup(span reduce.Block) (b *block, free bool) {
	if j.record.VotesDropped || span.Validate(j.contract) != nil {
		return nil, false
	}
	p := j.peek(j.pageNumber(span.Start))
	b, free = p.search(span)
	return b, free && span.Level <= p.span.Level && !j.record.Archived
}

// cut adds a block at a free span of a thawed page.
func (p *page) cut(span reduce.Block) *block {
	b := newBlock(span)
	p.add(b)
	p.job.blocks++
	return b
}

// add puts a block in its place. First votes come in no order, and a large job's page has thousands of blocks. So
// one that would move over mostMoved of them waits with others that are late, until mostLate can all join at once.
func (p *page) add(b *block) {
	const mostMoved, mostLate = 512, 128
	if _, at, _ := p.listed.search(p.span, spanOf(b)); len(p.listed.blocks)-at <= mostMoved {
		p.listed.insert(at, b)
	} else {
		_, at, _ = p.late.search(p.span, spanOf(b))
		p.late.insert(at, b)
	}
	if len(p.late.blocks) == mostLate {
		p.listed, p.late = p.listed.join(p.late), blockList{}
	}
}

// count adds a block to the totals, or with a sign of -1 takes it out of them.
func (p *page) count(b *block, sign int64) {
	shards := uint64(sign * int64(spanOf(b).Size()))
	if b.Settled {
		p.settled += shards
		p.job.settled += shards
	}
	if b.Closing.GetWaiver() {
		p.job.waived += shards
		if p.job.Strict() && b.Closing.Backers < quorum.Full {
			p.job.unfit += shards
		}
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
	p.folded, p.hash = folded, contract.Hash{}
	p.markFoldable()
}

// outdate notes that an answer beneath the page has changed.
func (p *page) outdate() {
	p.setFolded(false)
	p.version++
}

// A pageRef names a page without a pointer for the collector to follow: its job's serial, and its number.
type pageRef uint64

func refOf(p *page) pageRef { return pageRef(p.job.record.Serial*reduce.MaxKept + uint64(p.number)) }

func (r pageRef) serial() uint64 { return uint64(r) / reduce.MaxKept }
func (r pageRef) number() int    { return int(r % reduce.MaxKept) }

// noteVote lists the page under the vote's worker, so that a catch need not search all pages.
func (book *voteBook) noteVote(p *page, v vote) {
	p.lastVote = max(p.lastVote, v.Index)
	if p.job.small() {
		p.job.noteVoter(WorkerID(v.Worker), p.number)
	}
	if book.evictable(p.job) {
		return
	}
	w, ref := book.voter(v), refOf(p)
	if len(w.votedIn) > 0 && w.votedIn[len(w.votedIn)-1] == ref {
		return
	}
	if len(w.votedIn) == cap(w.votedIn) {
		slices.Sort(w.votedIn)
		// The page's own job is not listed yet while it takes over from one that is stopped.
		forgotten := func(r pageRef) bool { return r.serial() != ref.serial() && !book.isUnderItsVoters(r) }
		w.votedIn = slices.DeleteFunc(slices.Compact(w.votedIn), forgotten)
		w.votedIn = slices.Grow(w.votedIn, max(len(w.votedIn), minVotedIn))
	}
	w.votedIn, w.votedInOrder = append(w.votedIn, ref), false
}

// isUnderItsVoters reports whether a catch still finds a page by their lists.
func (book *jobBook) isUnderItsVoters(r pageRef) bool {
	if j := book.jobsBySerial[r.serial()]; j != nil && j.Open() { // which spares a search through thousands of variants
		return true
	}
	j := book.rememberedJob(r.serial())
	return j != nil && !book.evictable(j)
}

const minVotedIn = 8

// restore gives an empty page its blocks, and adds them to its job's totals.
func (l *Ledger) restore(p *page, blocks []*block) {
	p.listed = listOf(blocks)
	p.job.blocks += len(blocks)
	for _, b := range blocks {
		if p.job.record.Archived {
			p.takeFromArchive(b)
		}
		p.count(b, +1)
		p.job.onTwo += bit(b.OnTwo) * spanOf(b).Size()
		l.noteRuns(p, b)
	}
}

// noteRuns is [voteBook.noteVote] for all who have run a block.
func (book *voteBook) noteRuns(p *page, b *block) {
	for _, v := range b.Votes {
		book.noteVote(p, v)
	}
	for _, run := range b.Trial.GetRuns() {
		book.noteVote(p, vote{Worker: run.Worker, Index: run.Index})
	}
	for _, id := range b.Trial.GetFormerCheckers() {
		book.noteVote(p, vote{Worker: id})
	}
	for _, id := range [...]uint32{b.Checker, b.Trial.GetSampler()} {
		if id != 0 {
			book.noteVote(p, vote{Worker: id})
		}
	}
}

// holdValues holds the objects of a block that is new to the job.
func (book *valueBook) holdValues(j *Job, b *block) {
	for _, answer := range b.Answers {
		if answer.Object != nil && j.Open() {
			book.holdValue(j, answer.Object)
		}
	}
}
