package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

// Nothing in this file changes anything but the time. A few agents stay in the caches, but if their
// votes come in whole batches, the thousands of blocks and tasks that they have on the way do not.

// dueBlocks is [due] for lists of blocks.
func dueBlocks[T any](d *Dispatcher, list []T, at int) []T {
	if at%prefetch.Batch == 0 && at+prefetch.Batch <= len(list) {
		return list[at : at+prefetch.Batch]
	}
	return due(d, list, at)
}

// PrefetchBlocks asks for some blocks and their tasks.
func (d *Dispatcher) PrefetchBlocks(refs []ledger.BlockRef) {
	if len(refs) == 0 {
		return
	}
	if w := d.workByID[refs[0].Job.ID()]; w != nil {
		for _, ref := range refs {
			prefetch.Of(w.byStart.at(ref.Span.Start))
		}
	}
	d.ledger.PrefetchBlocks(refs)
}

// prefetchVoted asks for the leases that some votes end. In a small fleet it finds them by their tasks, since each agent has many.
func (d *Dispatcher) prefetchVoted(votes []*schema.Vote) {
	if len(votes) == 0 {
		return
	}
	if d.Prefetches() {
		d.prefetchVoters(votes)
	} else if w := d.workByID[votes[0].Job]; w != nil {
		for _, v := range votes {
			prefetch.Of(w.byStart.at(v.Start))
		}
	}
}
