package ledger

import (
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

// Nothing in this file changes anything but the time. Package prefetch explains it.

// Prefetch asks for the worker's record and its owner's.
func (w *Worker) Prefetch() {
	prefetch.Of(w.record)
	prefetch.Of(w.owner)
}

func prefetchWorkers(workers []*Worker) {
	for _, w := range workers {
		prefetch.Of(w)
	}
	for _, w := range workers {
		w.Prefetch()
	}
}

// prefetchVotes asks for what counting some votes will read.
func (counter *voteCounter) prefetchVotes(votes []*schema.Vote) {
	refs, workers := make([]BlockRef, 0, prefetch.Batch), make([]*Worker, 0, prefetch.Batch)
	for _, v := range votes {
		if j, w := counter.Job(v.Job), counter.Worker(WorkerID(v.Worker)); j != nil && w != nil {
			refs, workers = append(refs, BlockRef{j, SpanOf(v)}), append(workers, w)
		}
	}
	prefetchWorkers(workers)
	for _, w := range workers {
		prefetch.Items(w.votedIn[max(len(w.votedIn)-1, 0):])
	}
	counter.PrefetchBlocks(refs)
}

// PrefetchBlocks asks for some blocks, their votes and their voters. The blocks need not exist.
func (counter *voteCounter) PrefetchBlocks(refs []BlockRef) {
	for _, ref := range refs {
		prefetch.Of(ref.page())
	}
	for _, ref := range refs {
		if p := ref.page(); p != nil {
			from, to := p.listed.likelyPlaces(p.span, ref.Span)
			prefetch.Items(p.listed.spans[from:to])
			prefetch.Items(p.listed.blocks[from:to])
		}
	}
	blocks := make([]*block, 0, prefetch.Batch)
	for _, ref := range refs {
		if p := ref.page(); p != nil && p.frozen == nil {
			if b, _ := p.search(ref.Span); b != nil {
				blocks = append(blocks, b)
			}
		}
	}
	counter.prefetchCounts(blocks)
}

// prefetchCounts asks for what counting some blocks' votes will read.
func (counter *voteCounter) prefetchCounts(blocks []*block) {
	prefetchBlocks(blocks)
	for _, b := range blocks {
		for _, v := range b.Votes {
			prefetch.Of(counter.voter(v))
		}
	}
	for _, b := range blocks {
		for _, v := range b.Votes {
			counter.voter(v).Prefetch()
		}
	}
}

// page returns nil if the job has no such page.
func (r BlockRef) page() *page {
	if len(r.Job.pages) == 0 || r.Span.Start >= r.Job.contract.Shards || r.Job.pageNumber(r.Span.Start) >= len(r.Job.pages) {
		return nil
	}
	return r.Job.pageOf(r.Span.Start)
}

func prefetchBlocks(blocks []*block) {
	for _, b := range blocks {
		prefetch.Of(b)
	}
}
