package poolsim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// mergePatches leaves one record for each of the ledger's pages. How a page is
// split into patches depends on when each coordinator took its checkpoints.
func (r records) mergePatches() {
	const pageKind, pageKeyBytes = 'p', 1 + 8 + 8
	pages := map[string]*schema.Page{}
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if key[0] != pageKind {
			continue
		}
		patch := new(schema.Page)
		if err := patch.UnmarshalVT(r[key]); err != nil {
			panic(err)
		}
		// The sort is stable, so the newest version of each block is the one that stays.
		patch.Blocks = append(patch.Blocks, pages[key[:pageKeyBytes]].GetBlocks()...)
		slices.SortStableFunc(patch.Blocks, func(a, b *schema.PageBlock) int { return cmp.Compare(a.Start, b.Start) })
		patch.Blocks = slices.CompactFunc(patch.Blocks, func(a, b *schema.PageBlock) bool { return a.Start == b.Start })
		pages[key[:pageKeyBytes]] = patch
		delete(r, key)
	}
	for key, page := range pages {
		r[key], _ = page.MarshalVT() // it cannot fail
	}
}
