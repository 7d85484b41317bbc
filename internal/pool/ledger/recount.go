package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// One command can call for millions of blocks to be counted again: a ban voids all
// that a large machine ever voted on, and sealing reopens a whole screened job. Done
// at once, that would stop the pool for a second or more.
//
// So a command counts only as far as its budget goes, and leaves the rest in the job's
// record. The leader then logs Recount commands until nothing is left. What made the
// recount necessary holds at once: a void vote counts for nothing in any block that is
// looked at. Only the mark of a settled block may be out of date, and so a job that
// has recounts left can neither be sealed nor fail.

const (
	// defaultRecountBudget is a few milliseconds of work. Looking at a block costs 1.
	defaultRecountBudget = 8192
	// changeCost is added for a block that is counted again, which the dispatcher must then look at too.
	changeCost = 7
)

// Recounting reports whether any job has recounts left, or has yet to hear of a faulty engine, so that the leader should log a Recount command.
func (book *jobBook) Recounting() bool { return len(book.recounting) > 0 || book.pool.NextToWarn > 0 }

func (j *Job) recounting() bool { return len(j.record.Recounts) > 0 }

func (book *voteBook) fullRecountBudget() int {
	if book.RulesVersion() < 2 {
		return math.MaxInt
	}
	return cmp.Or(book.rules.RecountBudget, defaultRecountBudget)
}

// recount does as much of a new recount as the command can afford, and keeps the rest.
func (book *voteBook) recount(j *Job, r *schema.Recount) {
	if book.RulesVersion() >= 5 && j.Running() && j.Blank() {
		return // it has no votes, and a recount would make all its pages
	}
	if !book.advanceRecount(j, r) {
		j.record.Recounts = append(j.record.Recounts, r)
		book.recounting = enlist(book.recounting, j)
		book.saveJob(j)
	}
}

// recountSince has the pages with votes from a log index on counted again. If an earlier such pass is not over, one new pass
// serves for both. A large fleet loses dozens of gambles in a job, and a pass for each would take far longer than the job.
func (book *voteBook) recountSince(j *Job, index uint64) {
	at := slices.IndexFunc(j.record.Recounts, func(r *schema.Recount) bool { return r.Worker == 0 && !r.Raised && !r.Archive && !r.Pairs })
	if at < 0 {
		book.recount(j, &schema.Recount{Since: index})
		return
	}
	both := &schema.Recount{Since: min(index, j.record.Recounts[at].Since)}
	j.record.Recounts = append(slices.Delete(j.record.Recounts, at, at+1), both)
	book.saveJob(j)
}

// goOnRecounting serves running jobs first, since they wait for it.
func (book *voteBook) goOnRecounting() {
	for book.recountBudget > 0 && len(book.recounting) > 0 {
		j, shorter := book.recounting[len(book.recounting)-1], book.open
		if len(book.recounting) < len(shorter) {
			shorter = book.recounting
		}
		if at := slices.IndexFunc(shorter, func(j *Job) bool { return j.Running() && j.recounting() }); at >= 0 {
			j = shorter[at]
		}
		book.saveJob(j)
		if j.archiving() {
			book.advanceArchive(j, j.record.Recounts[0])
			continue
		}
		if book.advanceRecount(j, j.record.Recounts[0]) {
			j.record.Recounts = j.record.Recounts[1:]
			book.offerChecks(j)
		}
		if !j.recounting() {
			book.recounting = unlist(book.recounting, j)
			book.finishReviews()
			book.failIfDecided(j)
		}
	}
}

func (book *voteBook) advanceRecount(j *Job, r *schema.Recount) (done bool) {
	if book.evictable(j) {
		if book.recountBudget <= 0 {
			return false
		}
		defer func() { book.recountBudget -= j.recheckBlocks }() // for reading it back. That comes last, so that the recount gets on.
	}
	for ; int(r.Page) < j.Pages(); r.Page++ {
		if !book.concerns(r, j.peek(int(r.Page))) {
			continue
		}
		if book.recountBudget <= 0 {
			return false
		}
		changed := len(book.toReview) + len(book.outcome.Reopened)
		looked := book.recountPage(r, j.page(int(r.Page)))
		book.recountBudget -= 1 + looked + changeCost*(len(book.toReview)+len(book.outcome.Reopened)-changed)
	}
	return true
}

func (book *voteBook) concerns(r *schema.Recount, p *page) bool {
	if r.Worker == 0 {
		return p.lastVote >= r.Since
	}
	w := book.Worker(WorkerID(r.Worker))
	if book.evictable(p.job) {
		return slices.ContainsFunc(p.blocks(), func(b *block) bool { return hasRun(w, b) })
	}
	_, voted := slices.BinarySearch(w.sortedPages(), refOf(p))
	return voted
}

// recountPage returns how many blocks it looked at.
func (book *voteBook) recountPage(r *schema.Recount, p *page) int {
	book.thaw(p)
	switch {
	case r.Raised:
		book.unsettleScreened(p)
	case r.Pairs:
		book.findPairs(p)
	case r.Worker != 0:
		w := book.Worker(WorkerID(r.Worker))
		book.dropChecksBy(w, p)
		book.reviewInPage(p, prefetchBlocks, func(b *block) bool { return hasRun(w, b) })
	default:
		book.reviewInPage(p, book.prefetchCounts, func(b *block) bool { return !b.Settled || !book.tally(p.job, b).settled })
	}
	return len(p.blocks())
}

// reviewVotesOf has every remembered block that the worker voted on counted again. The leader looks for those in archives.
func (book *voteBook) reviewVotesOf(w *Worker) {
	if book.RulesVersion() >= 4 {
		book.pool.LastVoid = max(book.pool.LastVoid, w.voidThrough())
	}
	for _, in := range book.participationsOf(w) {
		book.recount(in.job, &schema.Recount{Worker: uint32(w.id), Page: uint32(in.firstPage)})
	}
}

func (w *Worker) firstPageIn(j *Job) (number int, voted bool) {
	if j.small() {
		first, voted := j.firstPages[w.id]
		return int(first), voted
	}
	pages := w.sortedPages()
	at, _ := slices.BinarySearchFunc(pages, j.Serial(), func(r pageRef, serial uint64) int { return cmp.Compare(r.serial(), serial) })
	if at == len(pages) || pages[at].serial() != j.Serial() {
		return 0, false
	}
	return pages[at].number(), true
}

// sortedPages returns the pages that the worker has voted in.
func (w *Worker) sortedPages() []pageRef {
	if !w.votedInOrder {
		slices.Sort(w.votedIn)
		w.votedIn, w.votedInOrder = slices.Compact(w.votedIn), true
	}
	return w.votedIn
}

// unsettleScreened is a review cut short: raising the assurance can change nothing else.
func (book *voteBook) unsettleScreened(p *page) {
	for _, b := range p.blocks() {
		neverHadQuorum := hasValue(b) && !b.Accepted
		switch {
		case !b.Settled || b.Inherited:
		case neverHadQuorum && len(b.Votes) > 1 && book.RulesVersion() >= 6 && book.tally(p.job, b).settled:
			book.toReview = append(book.toReview, BlockRef{p.job, spanOf(b)}) // a voter was vouched for while the job was parked
		case neverHadQuorum || !book.tally(p.job, b).settled:
			p.count(b, -1)
			b.Settled = false
			p.count(b, +1)
			book.saveBlock(p, b)
			book.outcome.Reopened = append(book.outcome.Reopened, BlockRef{p.job, spanOf(b)})
		}
	}
}
