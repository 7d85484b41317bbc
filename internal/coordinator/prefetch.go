package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Nothing in this file changes anything but the time. Package prefetch explains it.

// prefetchEvents asks for what handling some events will read.
func (r *reign) prefetchEvents(l *Link, events []*wire.Event) {
	sessions := make([]*session, 0, prefetch.Batch)
	for _, event := range events {
		sessions = append(sessions, l.sessions[event.Session])
		prefetch.Of(sessions[len(sessions)-1])
	}
	workers, blocks := make([]ledger.WorkerID, 0, prefetch.Batch), make([]ledger.BlockRef, 0, 2*prefetch.Batch)
	for i, s := range sessions {
		if s == nil || s.worker == nil {
			continue
		}
		workers = append(workers, s.worker.ID())
		for _, answer := range events[i].Answers {
			block := answer.GetLease().GetBlock()
			if j := r.ledger.Job(block.GetJob()); j != nil {
				blocks = append(blocks, ledger.BlockRef{Job: j, Span: poolSpan(block)})
			}
		}
	}
	r.dispatcher.PrefetchWorkers(workers)
	if len(blocks) > 0 {
		r.dispatcher.PrefetchBlocks(blocks)
	}
}

// prefetchVoters asks for the sessions of some votes.
func (r *ballotBox) prefetchVoters(votes []*schema.Vote) {
	for _, vote := range votes {
		prefetch.Of(r.sessionOf(ledger.WorkerID(vote.Worker)))
	}
}
