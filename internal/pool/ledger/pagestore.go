package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A page is stored as a record of all its blocks, and then patches that each
// hold the blocks changed between two checkpoints. A few slow blocks keep
// hundreds of pages open, and those must not be written whole every second.

// maxPatches bounds what a load has to merge for one page.
const maxPatches = 64

// key names the page's whole record if patch is zero.
func (p *page) key(patch uint64) []byte {
	return numberKey(pageKind, p.job.record.Serial, uint64(p.number), patch)
}

func (c *clerk) saveBlock(p *page, b *block) {
	p.changed = append(p.changed, pack(spanOf(b)))
	c.savePage(p)
}

// checkpoint returns the page's encoding if it has written it whole.
func (p *page) checkpoint(store Writer) (whole []byte) {
	changed := slices.Compact(slices.Sorted(slices.Values(p.changed)))
	p.changed = nil
	if p.done() || p.patches == maxPatches {
		whole = p.encode()
		store.Set(p.key(0), whole)
		for ; p.patches > 0; p.patches-- {
			store.Delete(p.key(p.patches))
		}
		return whole
	}
	blocks := make([]*block, len(changed))
	for i, span := range changed {
		blocks[i], _ = p.search(span.unpack())
	}
	p.patches++
	store.Set(p.key(p.patches), p.encodeWith(blocks))
	return nil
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
			l.restore(p, blocks)
			for _, b := range blocks {
				l.holdValues(p.job, b)
			}
			if p.done() {
				p.freeze(p.encode())
			}
		}
	}
	err := loader(pageKind, func(key []byte, r *schema.Page) error {
		j, number := l.rememberedJob(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:])
		if j == nil || number >= uint64(j.Pages()) {
			return fmt.Errorf("no job has page %d", number)
		}
		next := j.pages[number]
		if next == p {
			blocks = mergeBlocks(blocks, blocksOf(r))
		} else {
			finish()
			blocks = blocksOf(r)
		}
		p, last, next.patches = next, r, binary.BigEndian.Uint64(key[17:])
		return nil
	}, serial...)(store)
	if err == nil {
		finish()
	}
	return err
}

// mergeBlocks joins two lists that are in order. Of two with one start, it keeps the newer.
func mergeBlocks(older, newer []*block) []*block {
	merged := make([]*block, 0, len(older)+len(newer))
	for _, b := range newer {
		for ; len(older) > 0 && older[0].Start <= b.Start; older = older[1:] {
			if older[0].Start < b.Start {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, b)
	}
	return append(merged, older...)
}
