package ledger

import "slices"

// A screened job may be asked to seal at any time, so it needs its votes and its blocks' values for as long as it is
// kept. Memory has room for those of the newest only. An older job is *parked*: its pages and values stay in the store
// as they are, and every rule takes it for a job without votes, so no catch or ban has to read it. A request to seal
// brings the pages back, and has them all counted again for what has happened meanwhile.

// mostIdleJobs bounds the screened jobs that have their votes in memory, however small they are.
const mostIdleJobs = 3000

// parkedPages are those that the store may not have yet. Coordinators differ in when they let go of them, and no rule may tell.
type parkedPages struct {
	pages    []*page
	foldable []bool
	// since is the count of checkpoints when the job was parked.
	since uint64
}

// Parked reports whether the job is screened, and has its votes only in the store.
func (j *Job) Parked() bool { return j.record.Parked }

// keepsItsBlocks reports whether the job could go on from the votes and values that it has.
func (j *Job) keepsItsBlocks() bool { return j.Open() || j.record.Parked }

// parkOldestIdle never takes the job that has just ended. Before version 6 of the rules, the oldest lose
// their votes and values for good, and failed jobs are in the same queue.
func (book *valueBook) parkOldestIdle(newest *Job) {
	isExempt := func(j *Job) bool { return j.needsItsWork() && book.RulesVersion() >= 6 }
	if isExempt(newest) {
		return
	}
	blocks := newest.blocks
	book.endedOpen = slices.DeleteFunc(book.endedOpen, func(j *Job) bool { return j.Running() || !j.Open() })
	for _, j := range slices.Backward(slices.Clone(book.endedOpen)) {
		if j == newest || isExempt(j) || book.time < j.record.UnparkedUntil {
			continue
		}
		switch blocks += max(j.blocks, book.rules.RecheckBlocks/mostIdleJobs); {
		case blocks <= book.rules.RecheckBlocks:
		case !j.isScreened():
			book.dropKeptWork(j)
		case book.RulesVersion() < 6 || j.Deleted():
			book.closeScreened(j)
		default:
			book.park(j)
		}
	}
}

// closeScreened takes a screened job's votes and values for good. It keeps its outputs, and runs again if it is asked to seal.
func (book *valueBook) closeScreened(j *Job) {
	book.unlistOpen(j)
	book.dropValues(j)
	book.dropVotes(j)
}

func (book *jobBook) unlistOpen(j *Job) {
	book.open, book.building, j.restsOn = unlist(book.open, j), unlist(book.building, j), nil
}

func (book *valueBook) park(j *Job) {
	book.dropUnmergedObjects(j)
	book.unlistOpen(j)
	j.parked, book.justParked = &parkedPages{j.pages, j.foldable, book.checkpoints}, enlist(book.justParked, j)
	book.unloadVotes(j)
	j.record.Parked = true
}

// dropUnmergedObjects lets go of the large values that came after their pages were added up. Only its pages would hold those.
func (book *valueBook) dropUnmergedObjects(j *Job) {
	hasObject := func(b *block) bool {
		return slices.ContainsFunc(b.Answers, func(a Answer) bool { return a.Object != nil })
	}
	for _, p := range j.pages {
		if len(j.values) == 0 || !slices.ContainsFunc(p.blocks(), hasObject) {
			continue
		}
		book.thaw(p)
		for _, b := range p.blocks() {
			for i := range b.Answers {
				if b.Answers[i].Object != nil {
					book.dropValue(j, b, &b.Answers[i])
					book.saveBlock(p, b)
				}
			}
		}
	}
}

// evictParked follows a checkpoint.
func (l *Ledger) evictParked() {
	l.justParked = slices.DeleteFunc(l.justParked, func(j *Job) bool {
		if j.parked != nil && l.stored != nil && l.isStored(j.parked.since) {
			j.parked = nil
		}
		return j.parked == nil
	})
}

// unparkForASeal changes nothing that an analyst sees, so the seal of a set is still one step.
func (l *Ledger) unparkForASeal(j *Job) error {
	const awaitedSeconds = 3600
	if j.record.Parked {
		l.unpark(j)
		j.record.UnparkedUntil, l.endedOpen = l.time+awaitedSeconds, enlist(l.endedOpen, j)
	}
	return nil
}

// unpark makes a parked job an open one again.
func (l *Ledger) unpark(j *Job) {
	l.saveJob(j)
	j.record.VotesDropped, j.record.Parked = false, false
	l.relistOpen(j)
	if j.parked != nil {
		j.pages, j.foldable, j.parked = j.parked.pages, j.parked.foldable, nil
		for _, p := range j.pages {
			for _, b := range p.blocks() {
				l.noteRuns(p, b)
			}
		}
	} else {
		j.clearTotals()
		if err := l.loadPages(l.stored, j.Serial()); err != nil {
			panic(UnreadableError{err})
		}
	}
	j.findLowestFailure()
	l.recountSince(j, 0)
}
