package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// recallRetry is how many seconds a proposed recall may take to be applied.
const recallRetry = 5

// recalling is the leader's search of old sealed jobs for the blocks that a caught or banned worker backed.
type recalling struct {
	// The search goes on from afterRecall once the recall that was proposed is applied.
	search, afterRecall ledger.ArchiveSearch
	proposed            *schema.Recall
	searchAgainAt       float64
}

func (d *Dispatcher) searchArchives() {
	r := &d.recalling
	if d.now < r.searchAgainAt {
		return
	}
	if r.afterRecall, r.proposed = d.ledger.SearchArchives(r.search); r.proposed == nil {
		r.search = r.afterRecall
		return
	}
	r.searchAgainAt = d.now + recallRetry
	d.out.Propose(&schema.Command{Op: &schema.Command_Recall{Recall: r.proposed}})
}

// PostponedRechecks returns how many old jobs are owed a recheck that must wait for others to end.
func (d *Dispatcher) PostponedRechecks() int { return d.recalling.search.Postponed() }

func (r *recalling) observe(recall *schema.Recall, err error) {
	isProposed := recall != nil && recall.Job == r.proposed.GetJob() && recall.SearchedThrough == r.proposed.GetSearchedThrough() && slices.Equal(recall.Spans, r.proposed.GetSpans())
	if isProposed && err == nil {
		r.search, r.proposed, r.searchAgainAt = r.afterRecall, nil, 0
	}
}
