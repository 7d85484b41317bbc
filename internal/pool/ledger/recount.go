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

// Recounting reports whether any job has recounts left, so that the leader should log a Recount command.
func (l *Ledger) Recounting() bool { return len(l.recounting) > 0 }

func (j *Job) recounting() bool { return len(j.record.Recounts) > 0 }

func (l *Ledger) fullRecountBudget() int {
	if l.RulesVersion() < 2 {
		return math.MaxInt
	}
	return cmp.Or(l.rules.RecountBudget, defaultRecountBudget)
}

// recount does as much of a new recount as the command can afford, and keeps the rest.
func (l *Ledger) recount(j *Job, r *schema.Recount) {
	if !l.advanceRecount(j, r) {
		j.record.Recounts = append(j.record.Recounts, r)
		l.recounting = enlist(l.recounting, j)
		l.saveJob(j)
	}
}

// recountSince has the pages with votes from a log index on counted again. If an earlier such pass is not over, one new pass
// serves for both. A large fleet loses dozens of gambles in a job, and a pass for each would take far longer than the job.
func (l *Ledger) recountSince(j *Job, index uint64) {
	at := slices.IndexFunc(j.record.Recounts, func(r *schema.Recount) bool { return r.Worker == 0 && !r.Raised })
	if at < 0 {
		l.recount(j, &schema.Recount{Since: index})
		return
	}
	both := &schema.Recount{Since: min(index, j.record.Recounts[at].Since)}
	j.record.Recounts = append(slices.Delete(j.record.Recounts, at, at+1), both)
	l.saveJob(j)
}

// goOnRecounting serves running jobs first, since they wait for it.
func (l *Ledger) goOnRecounting() {
	for l.recountBudget > 0 && l.Recounting() {
		j := l.recounting[len(l.recounting)-1]
		if at := slices.IndexFunc(l.open, func(j *Job) bool { return j.Running() && j.recounting() }); at >= 0 {
			j = l.open[at]
		}
		l.saveJob(j)
		if l.advanceRecount(j, j.record.Recounts[0]) {
			j.record.Recounts = j.record.Recounts[1:]
		}
		if !j.recounting() {
			l.recounting = unlist(l.recounting, j)
			l.finishReviews()
			l.failIfDecided(j)
		}
	}
}

func (l *Ledger) advanceRecount(j *Job, r *schema.Recount) (done bool) {
	if l.evictable(j) {
		if l.recountBudget <= 0 {
			return false
		}
		defer func() { l.recountBudget -= j.recheckBlocks }() // for reading it back. That comes last, so that the recount gets on.
	}
	for ; int(r.Page) < j.Pages(); r.Page++ {
		p := j.pages[r.Page]
		if !l.concerns(r, p) {
			continue
		}
		if l.recountBudget <= 0 {
			return false
		}
		changed := len(l.toReview) + len(l.outcome.Reopened)
		looked := l.recountPage(r, p)
		l.recountBudget -= 1 + looked + changeCost*(len(l.toReview)+len(l.outcome.Reopened)-changed)
	}
	return true
}

func (l *Ledger) concerns(r *schema.Recount, p *page) bool {
	if r.Worker == 0 {
		return p.lastVote >= r.Since
	}
	w := l.Worker(WorkerID(r.Worker))
	if l.evictable(p.job) {
		return slices.ContainsFunc(p.blocks(), func(b *block) bool { return voteBy(b, w) != nil })
	}
	_, voted := slices.BinarySearch(w.sortedPages(), refOf(p))
	return voted
}

// recountPage returns how many blocks it looked at.
func (l *Ledger) recountPage(r *schema.Recount, p *page) int {
	l.thaw(p)
	switch {
	case r.Raised:
		l.unsettleScreened(p)
	case r.Worker != 0:
		w := l.Worker(WorkerID(r.Worker))
		l.reviewInPage(p, prefetchBlocks, func(b *block) bool { return voteBy(b, w) != nil })
	default:
		l.reviewInPage(p, l.prefetchCounts, func(b *block) bool { return !b.Settled || !l.tally(p.job, b).settled })
	}
	return len(p.blocks())
}

// reviewVotesOf has every remembered block that the worker voted on counted again.
func (l *Ledger) reviewVotesOf(w *Worker) {
	for _, j := range l.remembered {
		if page, voted := w.firstPageIn(j); voted {
			l.recount(j, &schema.Recount{Worker: uint32(w.id), Page: uint32(page)})
		}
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
func (l *Ledger) unsettleScreened(p *page) {
	for _, b := range p.blocks() {
		neverHadQuorum := hasValue(b) && !b.Accepted
		if b.Settled && !b.Inherited && (neverHadQuorum || !l.tally(p.job, b).settled) {
			p.count(b, -1)
			b.Settled = false
			p.count(b, +1)
			l.saveBlock(p, b)
			l.outcome.Reopened = append(l.outcome.Reopened, BlockRef{p.job, spanOf(b)})
		}
	}
}
