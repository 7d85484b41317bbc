package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A study's jobs come one after another, and the shards of two may differ a thousandfold in their work. So neither
// its jobs nor its shards alone tell how far it is: its first five jobs may have 96 shards, and its sixth 40,000.
// Its progress is the mean of both measures. A new job can lower them, so the set remembers what it has shown.

// allDone is the progress of a set that has no work left. A whole number is the same on every coordinator.
const allDone = 1 << 40

// Progress returns that of a set's latest run, from 0 to 1, by the jobs that an analyst may read. It never falls until those
// are all done, or the run has ended. If it is then extended or sealed, it starts again: see [jobBook.noteWork].
func (c *clerk) Progress(s *Set, analyst string) float64 {
	if c.RulesVersion() < termsRules { // so that leaders of both releases show the same
		current, _ := s.CurrentFor(analyst)
		return s.earlierDoneOf(current)
	}
	own, whole := s.TotalsFor(analyst), s.wholeTotals()
	done := s.doneBy(own.work, whole.work.jobs)
	if own.newWork.jobs > 0 {
		done = s.doneBy(own.newWork, whole.newWork.jobs)
	}
	if !own.Partial {
		done = max(done, s.stillHeld(s.record.LeastDone))
	}
	for _, held := range s.record.ReadersProgress {
		if held.Analyst == analyst {
			done = max(done, s.stillHeld(held.LeastDone))
		}
	}
	return float64(done) / allDone
}

// stillHeld forgets that a set was all done, since it may have had more work since. One that was cut short could be so only under version 5.
func (s *Set) stillHeld(leastDone uint64) uint64 {
	if s.record.CutShort {
		return leastDone
	}
	return leastDone % allDone
}

// earlierDoneOf is the figure of version 5, which counts only jobs.
func (s *Set) earlierDoneOf(current []*Job) (done float64) {
	for _, j := range current {
		done += float64(j.Done()) / float64(j.contract.Shards)
	}
	expected := len(current)
	if s.record.MoreToCome {
		expected = max(expected+1, int(s.record.Places))
	}
	return done / float64(max(expected, 1))
}

// doneOf returns how much of a whole set some of its jobs show to be done. Of the others it tells only their number: they count as not
// begun, so that a reader who is given more of them never has a figure to take back. But one whose own jobs are all done waits for nothing.
func (s *Set) doneOf(current, whole []*Job) uint64 {
	if slices.ContainsFunc(current, s.isNewWork) {
		isOld := func(j *Job) bool { return !s.isNewWork(j) }
		current, whole = slices.DeleteFunc(slices.Clone(current), isOld), slices.DeleteFunc(slices.Clone(whole), isOld)
	}
	var sum work
	for _, j := range current {
		sum = sum.plus(workOf(j), 1)
	}
	return s.doneBy(sum, uint64(len(whole)))
}

// doneBy is [Set.doneOf] for jobs that have been added up.
func (s *Set) doneBy(w work, allJobs uint64) uint64 {
	r, expected, declared := s.record, max(w.jobs, allJobs), uint64(0)
	switch {
	case w.jobs == 0:
		return 0
	case r.MoreToCome || r.CutShort:
		expected, declared = max(expected+1, uint64(r.Places)), r.Shards
	case w.shardsDone == w.shards:
		return allDone
	}
	if declared == 0 { // so each other job is taken to be like these
		w.shards += (expected - w.jobs) * (w.shards / w.jobs)
	}
	return (w.jobsDone/expected + partDone(w.shardsDone, max(w.shards, declared))) / 2
}

// work adds up some jobs. Each counts [allDone] in jobsDone once it is done.
type work struct{ jobs, jobsDone, shards, shardsDone uint64 }

func workOf(j *Job) work {
	return work{1, partDone(j.Done(), j.contract.Shards), j.contract.Shards, j.Done()}
}

func (w work) plus(other work, times uint64) work {
	return work{w.jobs + times*other.jobs, w.jobsDone + times*other.jobsDone, w.shards + times*other.shards, w.shardsDone + times*other.shardsDone}
}

func partDone(done, all uint64) uint64 { return uint64(float64(done) / float64(all) * allDone) }

// holdProgress comes before whatever may lower the progress of a job's set. Nobody sees the middle of a command.
func (book *jobBook) holdProgress(j *Job) {
	s := book.SetOf(j)
	if s == nil || s.heldAt == book.index || book.RulesVersion() < termsRules {
		return
	}
	s.heldAt = book.index
	s.hold(s.doneOf)
	book.saveSet(s)
}

// noteWork is [jobBook.holdProgress] for a job that is about to take its place, or to be sealed.
//
// If that sets an ended set running again, its progress leaves out the jobs that were done. A sweep is extended one variant
// at a time, and would otherwise read 98% after the first. It would then have to fall, or to stand there for all of the new work.
func (book *jobBook) noteWork(j *Job, runs bool) {
	s := book.SetOf(j)
	if s == nil || book.RulesVersion() < termsRules {
		return
	}
	book.holdProgress(j)
	r, wasRunning := s.record, func(other *Job) bool { return other.Running() && (other != j || j.LogIndex() < book.index) }
	isKnownIdle := !runs && s.idleAt == book.index && book.RulesVersion() >= largeSweepRules // or each of a sweep's jobs would look at all
	hadEnded := !r.MoreToCome && s.ranAt != book.index && (isKnownIdle || !slices.ContainsFunc(s.jobs, wasRunning))
	if !hadEnded {
		s.ranAt = book.index
	} else if !runs {
		s.idleAt = book.index
	}
	switch {
	case runs && (hadEnded || r.LeastDone == allDone && !r.CutShort):
		r.LeastDone, r.NewWork = 0, []uint64{j.ID()}
		if hadEnded {
			r.ReadersProgress = nil
		}
		for _, other := range s.Current() {
			if other != j && other.Done() < other.contract.Shards {
				r.NewWork = append(r.NewWork, other.ID())
			}
		}
		slices.Sort(r.NewWork)
	case len(r.NewWork) > 0 && !s.isNewWork(j):
		at, _ := slices.BinarySearch(r.NewWork, j.ID())
		r.NewWork = slices.Insert(r.NewWork, at, j.ID())
	}
}

// noteReaders is for a job that is about to have some readers.
func (book *jobBook) noteReaders(j *Job, readers []string) {
	if !slices.Equal(readers, j.record.Settings.SharedWith) {
		book.holdProgress(j)
	}
}

func (s *Set) isNewWork(j *Job) bool {
	_, found := slices.BinarySearch(s.record.NewWork, j.ID())
	return found
}

// holdEarlierProgress comes as the rules rise from version 5.
func (s *Set) holdEarlierProgress() {
	s.hold(func(current, _ []*Job) uint64 { return uint64(math.Ceil(s.earlierDoneOf(current) * allDone)) })
}

// hold notes what the set shows now, to its analyst and to each reader of any of its jobs.
func (s *Set) hold(doneOf func(current, whole []*Job) uint64) {
	r, whole, held := s.record, s.Current(), map[string]uint64{}
	r.LeastDone = max(s.stillHeld(r.LeastDone), doneOf(whole, whole))
	for _, j := range s.jobs {
		for _, reader := range j.record.Settings.SharedWith {
			held[reader] = 0
		}
	}
	for _, earlier := range r.ReadersProgress {
		held[earlier.Analyst] = s.stillHeld(earlier.LeastDone)
	}
	r.ReadersProgress = nil
	for _, reader := range slices.Sorted(maps.Keys(held)) {
		done := r.LeastDone
		if current, partial := s.narrowed(whole, reader); partial {
			done = doneOf(current, whole)
		}
		r.ReadersProgress = append(r.ReadersProgress, &schema.ReadersProgress{Analyst: reader, LeastDone: max(held[reader], done)})
	}
}
