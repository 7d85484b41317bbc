package ledger

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A job's sources are the jobs that its result rests on: the one that it extends, those whose
// results went into its inputs, and their sources in turn. It is only as right as they are. So it
// is not sealed while a source is unsealed or has blocks to recheck, and it fails if a source is disputed.

// directSources returns the ids that the job's own order names.
func (j *Job) directSources() []uint64 {
	order := j.record.Order
	if order.Extends == 0 {
		return order.RestsOn
	}
	return append(slices.Clip(order.RestsOn), order.Extends)
}

// sourcesOf returns all the sources of some jobs, each once.
func (book *jobBook) sourcesOf(jobs ...*Job) []*Job {
	return reach(jobs, func(j *Job, visit func(*Job)) {
		for _, id := range j.directSources() {
			visit(book.Job(id))
		}
	})
}

// reach returns the jobs that one or more steps lead to from some others, nearest first.
func reach(from []*Job, step func(j *Job, visit func(*Job))) []*Job {
	found, seen := slices.Clone(from), map[*Job]bool{}
	visit := func(j *Job) {
		if !seen[j] {
			seen[j], found = true, append(found, j)
		}
	}
	for i := 0; i < len(found); i++ {
		step(found[i], visit)
	}
	return found[len(from):]
}

func (book *jobBook) indexReader(j *Job) {
	for _, id := range j.directSources() {
		book.readersAtHand[id] = enlist(book.readersAtHand[id], j)
		delete(book.unread, id)
	}
}

// linkSources is for a job that may yet be sealed.
func (book *jobBook) linkSources(j *Job) {
	if book.RulesVersion() >= 3 && len(j.directSources()) > 0 {
		j.restsOn, j.takesAnyTwin = book.sourcesOf(j), book.RulesVersion() >= 4
		book.building = enlist(book.building, j)
	}
}

// dependantsOf returns the jobs that have a job among their sources, in order of submission.
func (book *jobBook) dependantsOf(j *Job) []*Job {
	dependants := reach([]*Job{j}, func(j *Job, visit func(*Job)) {
		for _, reader := range book.readersOf(j) {
			visit(reader)
		}
	})
	slices.SortFunc(dependants, func(a, b *Job) int { return compareSerial(a, b.Serial()) })
	return dependants
}

func (book *jobBook) checkSources(order *schema.Order) error {
	for _, id := range order.RestsOn {
		switch source := book.Job(id); {
		case source == nil || !source.hasBeenSealed() && (len(readingOf(order, id)) == 0 || !source.isLive()):
			return refuse("job %s has no result to rest on", JobName(id))
		case source.Dispute() != nil:
			return refuse("it rests on the result of job %s, which is disputed: submit that job again, and use its new result", book.SourceName(order.Analyst, id))
		case misreads(order, source):
			return refuse("it has read other outputs than job %s has, as after sealing has changed them: read them again", book.SourceName(order.Analyst, id))
		}
	}
	if endsScreened(order.Assurance) || len(order.Readings) == 0 {
		return nil
	}
	return book.checkSealable(order)
}

// inDoubt reports whether a sealed job has blocks to recheck, or may have once its recounts are done.
func (j *Job) inDoubt() bool { return j.Sealed() && (j.Unsettled() > 0 || j.recounting()) }

// holdsUpOthers is like inDoubt, but leaves out the blocks that have a waiver.
func (j *Job) holdsUpOthers() bool {
	return j.Sealed() && (j.Unsettled() > j.waived-j.unfit || j.recounting())
}

// SourceInDoubt returns a source whose recheck the job must wait for, or nil.
func (j *Job) SourceInDoubt() *Job {
	for _, source := range j.restsOn {
		if source.holdsUpOthers() && (!j.takesAnyTwin || !slices.ContainsFunc(j.restsOn, source.isUpheldBy)) {
			return source
		}
	}
	return nil
}

// Awaited reports whether a running job has this one among its sources.
func (book *jobBook) Awaited(source *Job) bool {
	return slices.ContainsFunc(book.building, func(j *Job) bool { return j.Running() && slices.Contains(j.restsOn, source) })
}

// awaitSources is for a job that starts to run. Its sources' open blocks are counted again, since they may now be closed.
func (book *voteBook) awaitSources(j *Job) {
	for _, source := range j.restsOn {
		if source.inDoubt() {
			book.recountSince(source, 0)
		}
		if source.neverSeals() { // which it was not told while it did not run
			book.noteEnded(source)
		}
	}
}

// failDisputed ends the jobs that were marked for a source's dispute before they had a result.
func (book *valueBook) failDisputed() {
	if book.RulesVersion() < 3 {
		return
	}
	for _, j := range slices.Clone(book.open) {
		if verdict := j.record.Dispute; verdict != nil && j.Unfinished() {
			source := JobName(verdict.Job)
			if book.RulesVersion() >= 4 {
				source = book.SourceName(j.record.Order.Analyst, verdict.Job)
			}
			book.failFor(j, fmt.Sprintf("it rests on job %s, which is disputed: submit that job again, and build on its new result", source))
		}
	}
}

// migrateSources holds back, or fails, the running jobs that version 2 would have sealed whatever became of their bases.
func (l *Ledger) migrateSources() {
	for _, j := range l.open {
		l.linkSources(j)
		l.awaitSources(j)
	}
	l.failDisputed()
}
