package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// delete removes a job that has ended.
//
// An extension holds the values of its base, but not the votes behind them. If those
// went with the base, a voter who is caught later would no longer get the blocks run
// again, and the extension could never be disputed. So a base loses its result and
// settings at once, and counts as deleted for everyone outside, but stays sealed
// inside the ledger until no job rests on it.
func (l *Ledger) delete(j *Job) error {
	if j.Running() {
		return refuse("job %s is running: cancel it first", JobName(j.ID()))
	}
	if err := l.checkDeletion(j, func(*Job) bool { return false }); err != nil {
		return err
	}
	if l.RulesVersion() < 2 {
		l.disputed = unlist(l.disputed, j)
		j.record.Result, j.record.Dispute = nil, nil
		l.end(j, schema.State_STATE_DELETED)
		l.bury(j)
		return nil
	}
	l.deleteAll([]*Job{j})
	return nil
}

// checkDeletion refuses to take a job from one that still needs it, unless that goes too.
func (book *jobBook) checkDeletion(j *Job, goesToo func(*Job) bool) error {
	for _, reader := range book.readersOf(j) {
		switch {
		case !reader.keepsItsBlocks() || goesToo(reader):
		case reader.FirstShardsKept() && book.RulesVersion() < 6, reader.Deleted() && book.RulesVersion() >= 6:
		case reader.record.Order.Extends == j.ID() && reader.FirstShardsKept():
			return refuse("job %s extends job %s, and has kept its first shards: stop or delete it first", JobName(reader.ID()), JobName(j.ID()))
		case reader.record.Order.Extends == j.ID():
			return refuse("job %s extends job %s, and is not sealed yet", JobName(reader.ID()), JobName(j.ID()))
		case book.RulesVersion() >= 6: // which look further than its own readers
		case j.isScreened() && reader.Unfinished() && !reader.Screening() && reader.record.Order.Analyst == j.record.Order.Analyst:
			return refuse("job %s waits for job %s to be sealed: cancel it first", JobName(reader.ID()), JobName(j.ID()))
		}
	}
	return cmp.Or(book.checkWaiters(j, goesToo), book.checkUpholdsNone(j, goesToo))
}

func (l *Ledger) deleteAll(jobs []*Job) {
	var freed files
	for _, j := range jobs {
		for _, reader := range l.readersOf(j) {
			if reader.FirstShardsKept() && reader.record.Order.Extends == j.ID() { // it goes too, or the rules are older than 6
				l.dropKeptWork(reader)
			}
		}
		freed.add(filesOf(j))
		if l.RulesVersion() >= 4 {
			freed.blobs = append(freed.blobs, j.reports()...)
		}
		l.removeMember(j)
		l.noteEndedShares(j)
		j.record.Deleted, j.record.FormerReport, j.record.Settings = true, j.record.Settings.Report, &schema.Settings{}
		if !j.contract.KeepsFiles() { // or it is dropped below, unless a reader needs it
			l.dropResult(j)
		}
		l.announce(j)
	}
	l.buryNeedless(slices.Concat(jobs, l.sourcesOf(jobs...)))
	if l.RulesVersion() >= 3 {
		l.unused.add(freed)
	}
}

// buryNeedless buries those of the jobs that are deleted, and that no other needs.
func (l *Ledger) buryNeedless(jobs []*Job) {
	deleted := slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return !j.record.Deleted })
	finder := l.newNeedFinder()
	for _, j := range deleted {
		if j.canBeRechecked() {
			finder.upholdsAResult(j) // before any burial, which may end a mender
		}
	}
	for _, j := range deleted {
		if !j.record.Deleted {
			continue // it was listed twice
		}
		needs := finder.needsOf(j)
		if needs.Outputs {
			l.noteEnded(j)
			continue
		}
		if j.contract.KeepsFiles() {
			l.dropResult(j)
			l.saveJob(j)
		}
		if !needs.Votes {
			l.end(j, schema.State_STATE_DELETED)
			l.bury(j)
		}
	}
}

// tidy ends a command. It fails the jobs whose sources have let them down, and lets go of the deleted jobs and the files whose last user the command has taken away.
func (l *Ledger) tidy() {
	l.forgetOldVoters()
	l.failMisled()
	for i := 0; i < len(l.needingLess); i++ {
		j := l.needingLess[i]
		if l.RulesVersion() >= 6 {
			l.buryNeedless([]*Job{j})
		}
		l.buryNeedless(l.sourcesOf(j))
	}
	if len(l.unused.blobs) > 0 {
		l.free(l.unused)
	}
	l.needingLess, l.endedSources, l.unused = nil, nil, files{}
}

// migrateDeletions lets go of the deleted sources that version 3 kept for jobs which had ended, and of the
// deleted files in packs that others need. It lets reports go with their jobs.
func (l *Ledger) migrateDeletions() {
	for _, j := range l.jobs {
		l.noteArrived(j.record.Order.Analyst, j.reports())
	}
	l.buryNeedless(l.jobs)
	l.loosenListed()
}

// migrateBurials frees the files of the disputed jobs that version 5 buried with them, and buries those that it kept in vain.
func (l *Ledger) migrateBurials() {
	for _, j := range slices.Clone(l.open) {
		if l.mendsABuriedJob(j) {
			l.end(j, schema.State_STATE_CANCELLED)
		}
	}
	for _, j := range l.disputed {
		if j.contract == nil {
			l.dropResult(j)
			j.record.CrateBytes, j.record.CratedShards = 0, 0 // as its burial had left them
			l.saveJob(j)
		}
	}
	l.buryNeedless(slices.Concat(l.disputed, l.sourcesOf(l.disputed...)))
}

// bury leaves of a job what receipts and retries need, and what tells the holder of an export or a report of a dispute.
func (book *jobBook) bury(j *Job) {
	if book.RulesVersion() >= 4 && j.contract != nil {
		book.unused.add(filesOf(j))
	}
	if j.record.ArchiveParts > 0 {
		book.store.DeletePrefix(numberKey(archiveKind, j.Serial()))
	}
	was := j.record
	book.keepDateOfSeal(was.Result.GetSeal())
	j.contract = nil
	j.record = &schema.Job{
		Order:    &schema.Order{Id: j.ID(), Analyst: was.Order.Analyst, Key: was.Order.Key, Extends: was.Order.Extends, RestsOn: was.Order.RestsOn},
		Settings: &schema.Settings{},
		Serial:   was.Serial, State: schema.State_STATE_DELETED, Ended: was.Ended, VotesDropped: true,
		Dispute: was.Dispute, UpheldBy: was.UpheldBy, FormerReport: was.FormerReport, GroupOfSet: was.GroupOfSet, FormerSet: was.FormerSet,
	}
	if book.RulesVersion() >= 5 {
		j.record.Order.Group = was.Order.Group // which a later reader of its export must keep to
	}
	if hash := was.Result.GetHash(); len(hash) > 0 {
		j.record.Result = &schema.Result{Hash: hash}
		if book.RulesVersion() >= 5 {
			j.record.LogIndex, j.record.Result.Root = was.LogIndex, was.Result.Root
		}
	}
}

// noteEndedShares is for a job that is about to be deleted, and so to forget who may read it.
func (book *jobBook) noteEndedShares(j *Job) {
	if book.RulesVersion() < 6 || !j.contract.KeepsFiles() {
		return
	}
	for _, reader := range book.readersOf(j) {
		if analyst := reader.record.Order.Analyst; !j.knownTo(analyst) {
			j.record.TakenBackFrom = edited(j.record.TakenBackFrom, []string{analyst}, nil)
		}
	}
}

// WasTakenBackFrom reports whether a deleted job was by then no longer shared with an analyst whose job reads it.
func (j *Job) WasTakenBackFrom(analyst string) bool {
	return slices.Contains(j.record.TakenBackFrom, analyst)
}
