package ledger

import "slices"

// A catch or a ban can reopen the blocks of a job that has ended. A sealed job has them all run again. Two kinds have only some:
//
//   - A job that is disputed for a faulty engine is lost, and to run all the rest again would tell nobody anything.
//     But that engine may have outvoted sound machines, and only a new quorum on those blocks clears them.
//   - A screening job that has failed shows the shards that it has kept, but none on the word of void votes alone.

// RerunsOnlySome reports whether the job is of those kinds.
func (book *workerBook) RerunsOnlySome(j *Job) bool {
	return j.FirstShardsKept() || j.Sealed() && j.Dispute() != nil && j.DistrustsAnEngine() && !book.AwaitsVindication(j)
}

// IsWorthRunning reports whether an unsettled block should get new votes.
func (book *workerBook) IsWorthRunning(b Block) bool {
	if j := b.job; j.FirstShardsKept() {
		failure := j.record.Failure
		return b.record.Screened && (failure == nil || failure.Shard == nil || b.record.Start <= *failure.Shard)
	}
	isCaughtHere := func(v vote) bool { return book.voter(v).verdictOn(b.job, b.Span()) >= 0 }
	return !book.RerunsOnlySome(b.job) || slices.ContainsFunc(b.record.Votes, isCaughtHere)
}

// NeedsRecheck reports whether a job that has ended has such blocks.
func (book *workerBook) NeedsRecheck(j *Job) bool {
	if j.FirstShardsKept() {
		return j.Screening() && j.SettledPrefix() < book.KeptShards(j)
	}
	isOpen := func(c Catch) bool {
		b := j.Block(c.Span)
		return b.Exists() && !b.Settled() && book.IsWorthRunning(b)
	}
	return j.Sealed() && j.Unsettled() > 0 && (!book.RerunsOnlySome(j) || slices.ContainsFunc(book.CatchesIn(j), isOpen))
}
