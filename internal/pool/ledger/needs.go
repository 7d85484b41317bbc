package ledger

import "slices"

// This file alone says what a job still needs. Deletion, eviction, backups and restores all ask it.
//
// A job that is not deleted needs what its state does. A deleted one needs what others still ask of it, through
// any chain of extensions and readers. Whatever may run again, if only for a recheck, keeps all that its shards read.
//
// Say that "summary" rests on the result of "losses", which has read the files of "floods", and those two are
// deleted. "losses" needs its votes, since a recheck of it could still dispute "summary". That recheck reads
// the files of "floods", which therefore needs its outputs. Both go once "summary" does.

// Needs are the parts of a job that the pool must keep.
type Needs struct {
	// Inputs are its kernel and uploaded files, which its shards read and its export holds.
	Inputs bool
	// Votes may be in an archive. A screened job can do without its own, since it runs again if it is asked to seal.
	Votes bool
	// Outputs are its sums and kept files, where those are read as they are, and no run that is due would bring them back.
	Outputs bool
	// Work is the values of its blocks, while it has no result.
	Work   bool
	Report bool
}

// NeedsOf returns what a job still needs. It reads other jobs only if this one is deleted.
func (book *jobBook) NeedsOf(j *Job) Needs { return book.newNeedFinder().needsOf(j) }

// A needFinder remembers its answers, since many chains may lead to one job.
type needFinder struct {
	book         *jobBook
	upheld, read map[*Job]bool
}

func (book *jobBook) newNeedFinder() needFinder {
	return needFinder{book, map[*Job]bool{}, map[*Job]bool{}}
}

func (f needFinder) needsOf(j *Job) Needs {
	if j.Deleted() {
		votes, outputs := j.canBeRechecked() && f.upholdsAResult(j), j.KeepsFiles() && f.hasFilesRead(j)
		return Needs{Inputs: votes || outputs, Votes: votes, Outputs: outputs}
	}
	return Needs{
		Inputs: j.mayHaveResult(), Votes: j.needsItsWork() || j.hasVotes(), Outputs: j.mayHaveResult() && !j.Unfinished(),
		Work: j.needsItsWork(), Report: true,
	}
}

// needsItsWork is [Needs.Work], which depends on no other job.
func (j *Job) needsItsWork() bool { return j.Unfinished() || j.FirstShardsKept() }

// canBeRechecked is true too of a job that rests on the votes of the twin which has upheld it.
func (j *Job) canBeRechecked() bool { return j.hasVotes() || j.Sealed() && j.record.UpheldBy != 0 }

func (j *Job) hasVotes() bool {
	return j.Sealed() && (!j.record.VotesDropped || j.record.Archived && j.Dispute() == nil)
}

// upholdsAResult reports whether the job is a source of one that is not deleted, and may have a result.
func (f needFinder) upholdsAResult(j *Job) bool {
	if _, known := f.upheld[j]; !known {
		f.upheld[j] = slices.ContainsFunc(f.book.readersOf(j), func(reader *Job) bool {
			return !reader.Deleted() && reader.mayHaveResult() || f.upholdsAResult(reader)
		})
	}
	return f.upheld[j]
}

// hasFilesRead reports whether the job's kept files are among the inputs that another needs.
func (f needFinder) hasFilesRead(j *Job) bool {
	if _, known := f.read[j]; !known {
		f.read[j] = j.isLive() && (!f.book.hasDroppedItsFiles(j) || j.record.MendedBy != 0) && slices.ContainsFunc(f.book.readersOf(j), func(reader *Job) bool {
			if reader.Deleted() && f.book.RulesVersion() < 6 { // which overlook its rechecks
				return reader.readsFilesOf(j) && f.hasFilesRead(reader)
			}
			return reader.readsFilesOf(j) && f.needsOf(reader).Inputs
		})
	}
	return f.read[j]
}

// hasDroppedItsFiles is true of a deleted job whose files went under earlier rules, though a recheck may read them. See droppedfiles.go.
func (c *clerk) hasDroppedItsFiles(j *Job) bool {
	return j.Deleted() && j.record.CratedShards == 0 && c.RulesVersion() >= 6
}

// checkWaiters refuses to cancel or delete a job while another of its analyst's could then never end, or never be sealed.
// Those that go with it do not count.
//
// A colleague's job does not count either, or anybody who may read a job could keep its analyst from ending it.
// That one fails, and keeps its first shards: see [valueBook.strand].
func (book *jobBook) checkWaiters(j *Job, goesToo func(*Job) bool) error {
	if j.hasBeenSealed() || j.neverSeals() || book.RulesVersion() < 6 {
		return nil
	}
	for _, other := range book.dependantsOf(j) {
		order := other.record.Order
		waits := (!other.Screening() || j.Result() == nil && other.readsFilesOf(j)) && book.NeedsOf(other).Work
		maySeal := other.Screening() && (!other.Spoilt() || other.FirstShardsKept()) && book.checkSealable(order) == nil
		switch {
		case !waits && !maySeal || order.Analyst != j.record.Order.Analyst || order.Mends != 0:
		case goesToo(other) || book.checkStranded(other) != nil:
		case j.Unfinished() && other.Blank(): // it has nothing to lose by a cancellation
		case !waits:
			return refuse("job %s could never be sealed without job %s: seal or delete it first", JobName(other.ID()), JobName(j.ID()))
		case other.Unfinished():
			return refuse("job %s waits for job %s to be sealed: cancel it first", JobName(other.ID()), JobName(j.ID()))
		default:
			return refuse("job %s has kept shards that cannot be sealed without job %s: delete it first", JobName(other.ID()), JobName(j.ID()))
		}
	}
	return nil
}

// checkStranded refuses to let a job go on if one of its sources can no longer give it what it needs.
func (book *jobBook) checkStranded(j *Job) error {
	if book.RulesVersion() < 6 {
		return nil
	}
	for _, id := range j.record.Order.KeptBy {
		if source := book.Job(id); source != nil && source.hasLostItsFiles() {
			return Refusal(book.lacksFiles(j.record.Order, source))
		}
	}
	if j.Screening() {
		return nil
	}
	return book.checkSealable(j.record.Order)
}

// KeptShards returns how many of an open job's first shards a stop keeps, unless it names a number.
// A block counts once it has met the job's assurance. If a ban has reopened it since, the shorter job runs it again.
func (c *clerk) KeptShards(j *Job) uint64 {
	if c.RulesVersion() < 6 {
		return j.SettledPrefix()
	}
	kept := j.prefix(func(b *block) bool { return hasValue(b) && (b.Settled || b.Accepted || b.Screened && j.Screening()) })
	if j.record.Failure.GetOneTooMany() { // whose block has a value, as later ones may
		return min(kept, j.record.Failure.GetShard())
	}
	return kept
}

// JobsKeepingShards counts an analyst's jobs that have failed for good, and stay in memory for the sake of their first shards.
func (book *jobBook) JobsKeepingShards(analyst string) (count int) {
	for _, j := range book.endedOpen {
		if j.FirstShardsKept() && j.record.Order.Analyst == analyst {
			count++
		}
	}
	return count
}
