package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestALargePageKeepsBlocksThatAreCutInAnyOrder(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := &page{job: &Job{}, span: reduce.Block{Start: 1 << 12, Level: 12}, record: &schema.Page{Version: 7}}
		covering, hadLate := make([]*block, p.span.Size()), false // by shard
		for try := range 3 * len(covering) {
			level := uint8(random.IntN(8) / 6 * random.IntN(4))
			offset := random.Uint64N(p.span.Size()) >> level << level
			span, under := reduce.Block{Start: p.span.Start + offset, Level: level}, covering[offset:offset+1<<level]
			wanted, wantedFree := under[0], !slices.ContainsFunc(under, func(b *block) bool { return b != nil })
			if wanted != nil && spanOf(wanted) != span {
				wanted = nil
			}
			if b, free := p.search(span); b != wanted || free != wantedFree {
				t.Fatalf("seed %d: a search for %v finds %v, and free is %v", seed, span, b, free)
			}
			if wantedFree {
				copy(under, slices.Repeat([]*block{p.cut(span)}, len(under)))
			}
			if hadLate = hadLate || len(p.late.blocks) > 0; try%1000 == 0 {
				all := slices.Compact(slices.DeleteFunc(slices.Clone(covering), func(b *block) bool { return b == nil }))
				if !slices.Equal(p.blocks(), all) || !bytes.Equal(p.encode(), marshal(&schema.Page{Version: 7, Blocks: all})) {
					t.Fatalf("seed %d: after %d tries, the page does not list its %d blocks in order", seed, try, len(all))
				}
			}
		}
		if !hadLate {
			t.Fatalf("seed %d: no block was ever late", seed)
		}
	}
}
