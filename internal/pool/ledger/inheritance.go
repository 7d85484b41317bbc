package ledger

import (
	"iter"

	"github.com/tidepool-compute/tidepool/reduce"
)

// An extension starts with its base's kept subtrees as settled blocks, which may be two thousand. They follow from
// the base's length. So its record has only that, and each page gets those blocks as it is made.

// inheritShards is for a job without pages.
func (j *Job) inheritShards(base *Job) {
	shards := base.contract.Shards
	j.setLeastLevel(max(j.LeastLevel(), base.LeastLevel())) // or its base's pages might not fit those that a stop gives it
	j.record.InheritedLeastLevel = base.record.LeastLevel
	j.record.InheritedShards, j.record.Accepted, j.record.Screened = shards, shards, shards
	j.countInherited()
}

func (j *Job) countInherited() {
	j.blocks, j.settled = j.inheritedBlocks(), j.record.InheritedShards
}

func (j *Job) inheritedBlocks() int {
	shards := j.record.InheritedShards
	if shards == 0 {
		return 0
	}
	return countKept(shards, j.inheritedLevel())
}

// inheritedLevel returns that of its base's pages.
func (j *Job) inheritedLevel() uint8 {
	return reduce.LeastLevel(j.record.InheritedLeastLevel).KeptLevel(j.contract, j.record.InheritedShards)
}

// addInherited gives a new page its inherited blocks, which its job's totals have already.
func (p *page) addInherited() {
	shards := p.job.record.InheritedShards
	for start := p.span.Start; start < min(shards, p.span.End()); {
		b := newBlock(reduce.Largest(start, shards, p.job.inheritedLevel()))
		b.markInherited()
		p.add(b)
		start = spanOf(b).End()
		p.settled, p.valued = start-p.span.Start, start-p.span.Start
	}
}

func (b *block) markInherited() {
	b.Inherited, b.Settled, b.Accepted, b.Screened = true, true, true, true
}

// takeInherited empties a page that has just been made, so that its blocks can be restored with the stored ones.
func (p *page) takeInherited() []*block {
	blocks := p.blocks()
	for _, b := range blocks {
		p.count(b, -1)
	}
	p.job.blocks, p.listed = p.job.blocks-len(blocks), blockList{}
	return blocks
}

// usedPages yields the job's pages from a number on, as far as any has a block. It makes none.
func (j *Job) usedPages(from int) iter.Seq[*page] {
	return func(yield func(*page) bool) {
		end := len(j.pages)
		if shards := j.record.InheritedShards; shards > 0 && j.Open() {
			end = max(end, j.pageNumber(shards-1)+1)
		}
		for number := from; number < end && yield(j.peek(number)); {
			number++
		}
	}
}
