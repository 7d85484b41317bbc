package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// uphold lifts a dispute on new evidence, so it needs none of the job's votes: the operator's own machines have run
// every shard again since, and given the sealed result. It is the operator who asks, since those could share a bug that the dissenters lack.
func (l *Ledger) uphold(id uint64) error {
	j := l.Job(id)
	switch {
	case j == nil:
		return ErrNoSuchJob
	case j.Dispute() == nil:
		return refuse("job %s has no dispute", JobName(id))
	case !j.hasBeenSealed():
		return refuse("job %s has no seal to uphold", JobName(id))
	}
	for _, source := range j.directSources() {
		if l.Job(source).Dispute() != nil {
			return refuse("job %s rests on job %s, which is disputed: uphold that first", JobName(id), JobName(source))
		}
	}
	twin := l.vouchedTwin(j)
	if twin == nil {
		return refuse("no job with vouched = true has sealed the result of job %s since its dispute: have its analyst submit the same job file with that line", JobName(id))
	}
	l.saveJob(j)
	l.dropVotes(j) // or the dissenters' would dispute it again
	l.needingLess = append(l.needingLess, j)
	origin, reason := j.Dispute().Job, "a vouched job has sealed the result of job "+JobName(id)+" again"
	j.record.Contradictions, j.record.UpheldBy = nil, twin.ID()
	l.liftDispute(j, reason)
	l.vindicate(l.dependantsOf(j), origin, reason)
	return nil
}

// vouchedTwin returns nil if there is none. It passes over extensions, which have not run their first shards.
func (book *jobBook) vouchedTwin(j *Job) *Job {
	for _, twin := range book.twinsOf(contract.Hash(j.Result().Hash)) {
		order := twin.record.Order
		if twin.Sealed() && !twin.Deleted() && order.Vouched && order.Extends == 0 && twin.LogIndex() > j.Dispute().Index && twin.Dispute() == nil && !twin.inDoubt() {
			return twin
		}
	}
	return nil
}

// jobsUpheldBy returns those whose seals rest on a twin's votes, since they have dropped their own.
func (book *jobBook) jobsUpheldBy(twin *Job) []*Job {
	if book.RulesVersion() < 7 || !twin.hasBeenSealed() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(book.twinsOf(contract.Hash(twin.Result().Hash))), func(j *Job) bool { return j.record.UpheldBy != twin.ID() })
}

// disputeUpheld is for a twin that has just been disputed. Each job that it has upheld gets a dispute of its own, which only another twin can lift.
func (book *jobBook) disputeUpheld(twin *Job) {
	for _, j := range book.jobsUpheldBy(twin) {
		verdict := twin.Dispute().CloneVT()
		verdict.Job, j.record.UpheldBy = j.ID(), 0
		book.saveJob(j)
		if j.Dispute() == nil {
			book.spreadDispute(j, verdict)
		} else if !j.isContradicted() {
			j.record.Dispute = verdict
		}
	}
}

// checkUpholdsNone keeps the evidence for an upheld seal, or no catch would ever recheck that. As in [jobBook.checkWaiters], a colleague's job holds nobody up.
func (book *jobBook) checkUpholdsNone(twin *Job, goesToo func(*Job) bool) error {
	for _, j := range book.jobsUpheldBy(twin) {
		if j.Sealed() && !goesToo(j) && j.record.Order.Analyst == twin.record.Order.Analyst { // a deleted job is sealed while others rest on it
			return refuse("job %s upholds the seal of job %s: first delete that, and the jobs that rest on it", JobName(twin.ID()), JobName(j.ID()))
		}
	}
	return nil
}
