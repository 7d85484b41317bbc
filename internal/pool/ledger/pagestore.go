package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A page is stored as a record of all its blocks, and then patches that each hold the blocks changed between
// two checkpoints. A few slow blocks keep hundreds of pages open, and one catch reopens a block in each of a
// hundred that were done. So a page is written whole only when its patches have come to be much larger than it.

// overgrown reports whether they have. The usual block changes two or three times, so the
// time for that is when nearly all are settled. The last few can take as long as the whole job.
func (p *page) overgrown() bool {
	size := p.span.Size()
	return p.settled > size*7/8 && p.patched > size*3/2 || p.patched > 4*size
}

// key names the page's whole record if patch is zero.
func (p *page) key(patch uint64) []byte {
	return numberKey(pageKind, p.job.record.Serial, uint64(p.number), patch)
}

func (c *clerk) saveBlock(p *page, b *block) {
	p.changed = append(p.changed, pack(spanOf(b)))
	c.savePage(p)
}

// checkpoint writes what has changed, and returns the page's encoding if it has made one, as it does for a page that is done.
func (p *page) checkpoint(store Writer) (whole []byte) {
	if p.patches == 0 && p.span.Start < p.job.record.InheritedShards { // so that its patches add up to the whole page
		for _, b := range p.blocks() {
			if b.Inherited {
				p.changed = append(p.changed, pack(spanOf(b)))
			}
		}
	}
	var changed []*block
	for _, span := range slices.Compact(slices.Sorted(slices.Values(p.changed))) {
		b, _ := p.search(span.unpack())
		changed = append(changed, b)
	}
	p.changed = nil
	p.notePatch(p.patches+1, changed)
	if p.done() || p.overgrown() {
		whole = p.encode()
	}
	if !p.overgrown() {
		store.Set(p.key(p.patches), p.encodeWith(changed))
		return whole
	}
	store.Set(p.key(0), whole)
	for patch := range p.patches - 1 {
		store.Delete(p.key(patch + 1))
	}
	p.patches, p.patched = 0, 0
	return whole
}

// notePatch counts even an empty patch for something, so that a page cannot gather over about a thousand.
func (p *page) notePatch(number uint64, blocks []*block) {
	p.patches, p.patched = number, p.patched+1+p.span.Size()/256
	for _, b := range blocks {
		p.patched += spanOf(b).Size()
	}
}

// encode returns the page's whole record.
func (p *page) encode() []byte {
	if p.frozen != nil {
		return p.frozen
	}
	return p.encodeWith(p.blocks())
}

// encodeWith returns a [schema.Page] with some of the blocks. Protobuf reads records that lie end to end as one.
func (p *page) encodeWith(blocks []*block) []byte {
	const usualBlockBytes = 160
	prefetchBlocks(blocks)
	encoded := appendRecord(make([]byte, 0, len(blocks)*usualBlockBytes), &schema.Page{Folded: p.folded, Version: p.version})
	one := &schema.Page{Blocks: []*schema.PageBlock{{}}}
	for _, b := range blocks {
		b.fill(one.Blocks[0])
		encoded = appendRecord(encoded, one)
	}
	if p.hash == (contract.Hash{}) {
		return encoded
	}
	return appendRecord(encoded, &schema.Page{Hash: p.hash[:]})
}

func blocksOf(r *schema.Page) []*block {
	blocks := make([]*block, len(r.Blocks))
	for i, b := range r.Blocks {
		blocks[i] = blockFrom(b)
	}
	return blocks
}

// loadPages merges each page's records, which come in order. It restores one
// page before it reads the next, so that few are ever thawed at once. Given a serial, it reads only that job's.
func (l *Ledger) loadPages(store Reader, serial ...uint64) error {
	var p *page
	var last *schema.Page
	var blocks []*block
	finish := func() {
		if p != nil {
			p.setFolded(last.Folded)
			p.version, p.hash = last.Version, hashFrom(last.Hash)
			l.restore(p, newestOf(blocks))
			for _, b := range p.blocks() {
				l.holdValues(p.job, b)
			}
			if p.done() {
				p.freeze(p.encode())
			}
		}
	}
	err := loader(pageKind, func(key []byte, r *schema.Page) error {
		j, number := l.jobsBySerial[binary.BigEndian.Uint64(key[1:])], binary.BigEndian.Uint64(key[9:])
		if j != nil && j.record.Parked {
			return nil
		}
		if j == nil || number >= uint64(j.Pages()) {
			return fmt.Errorf("no job has page %d", number)
		}
		if j.page(int(number)) != p {
			finish()
			p, blocks = j.pages[number], j.pages[number].takeInherited()
		}
		last, blocks = r, append(blocks, blocksOf(r)...)
		if patch := binary.BigEndian.Uint64(key[17:]); patch > 0 {
			p.notePatch(patch, blocks[len(blocks)-len(r.Blocks):])
		}
		return nil
	}, serial...)(store)
	if err == nil {
		finish()
	}
	return err
}

// newestOf puts the blocks of a page's records in order. Of those with one start, it keeps the last.
func newestOf(blocks []*block) []*block {
	slices.Reverse(blocks)
	slices.SortStableFunc(blocks, func(a, b *block) int { return cmp.Compare(a.Start, b.Start) })
	return slices.CompactFunc(blocks, func(a, b *block) bool { return a.Start == b.Start })
}
