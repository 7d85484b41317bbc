package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func TestNoEntryFoldsManyBlocksAtOnce(t *testing.T) {
	const pages, blocksPerPage = 96, 512
	r, f := newRig(t, pages, 1), &folds{values: make([][]byte, pages)}
	for page := range pages {
		f.plans = append(f.plans, ledger.FoldPlan{Page: page, Pieces: make([]ledger.Piece, blocksPerPage)})
	}
	f.propose(r.core.reign, r.job(), nil)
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
