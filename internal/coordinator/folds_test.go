package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func TestNoEntryFoldsManyBlocksAtOnce(t *testing.T) {
	const pages, blocksPerPage = 96, 512
	r, plans := newRig(t, pages, 1), make([]ledger.Plan, pages)
	for page := range plans {
		plans[page].Span.Start, plans[page].Pieces = uint64(page), make([]ledger.Piece, blocksPerPage)
	}
	for _, task := range shareOut(plans) {
		r.core.reign.proposeFolds(r.core.reign.sealerOf[testJob], task, make([]keeper.Agreed, len(task)))
	}
	folded := 0
	for _, proposal := range r.proposals {
		command, _ := decodeCommand(proposal.entry)
		count := len(command.GetFolds().GetPages())
		if folded += count; count*blocksPerPage > 16<<10 {
			t.Errorf("one entry folds %d pages", count)
		}
	}
	if folded != pages {
		t.Errorf("%d of %d pages were folded", folded, pages)
	}
}
