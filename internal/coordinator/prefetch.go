package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Nothing in this file changes anything but the time. Package prefetch explains it.

// prefetchEvents asks for what handling some events will read.
func (r *reign) prefetchEvents(l *Link, events []*wire.Event) {
	if !r.dispatcher.Prefetches() {
		return
	}
	sessions := make([]*session, 0, prefetch.Batch)
	for _, event := range events {
		sessions = append(sessions, l.sessions[event.Session])
		prefetch.Of(sessions[len(sessions)-1])
	}
	for _, s := range sessions {
		if s != nil {
			prefetch.Of(s.worker)
		}
	}
	hints := make([]dispatch.Hint, 0, prefetch.Batch)
	for i, s := range sessions {
		if s == nil || s.worker == nil {
			continue
		}
		hint := dispatch.Hint{Worker: s.worker.ID()}
		if answers := events[i].Answers; len(answers) > 0 {
			block := answers[0].GetLease().GetBlock()
			hint.Block = ledger.BlockRef{Job: r.ledger.Job(block.GetJob()), Span: poolSpan(block)}
		}
		hints = append(hints, hint)
	}
	r.dispatcher.Prefetch(hints)
}

// prefetchAnswers asks for what taking the first of an agent's answers will read, if it has sent several. Another processor has decoded them.
func (r *reign) prefetchAnswers(answers []*wire.Answer) {
	if len(answers) < 2 {
		return
	}
	answers = answers[:min(len(answers), prefetch.Batch)]
	for _, answer := range answers {
		prefetch.Of(answer)
	}
	for _, answer := range answers {
		prefetch.Of(answer.Lease)
		prefetch.Items(answer.Hash)
		prefetch.Items(answer.Value[:min(len(answer.Value), tinyValueBytes)])
	}
	refs := make([]ledger.BlockRef, 0, prefetch.Batch)
	for _, answer := range answers {
		block := answer.GetLease().GetBlock()
		if j := r.ledger.Job(block.GetJob()); j != nil {
			refs = append(refs, ledger.BlockRef{Job: j, Span: poolSpan(block)})
		}
	}
	r.dispatcher.PrefetchBlocks(refs)
}

// prefetchVoters asks for the sessions of some votes.
func (r *ballotBox) prefetchVoters(votes []*schema.Vote) {
	for _, vote := range votes {
		prefetch.Of(r.sessionOf(ledger.WorkerID(vote.Worker)))
	}
}
