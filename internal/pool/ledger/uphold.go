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
	if !l.hasVouchedTwin(j) {
		return refuse("no job with vouched = true has sealed the result of job %s since its dispute: have its analyst submit the same job file with that line", JobName(id))
	}
	l.saveJob(j)
	l.dropVotes(j) // or the dissenters' would dispute it again
	l.needingLess = append(l.needingLess, j)
	origin, reason := j.Dispute().Job, "a vouched job has sealed the result of job "+JobName(id)+" again"
	j.record.Contradictions = nil
	l.liftDispute(j, reason)
	l.vindicate(l.dependantsOf(j), origin, reason)
	return nil
}

// hasVouchedTwin passes over extensions, which have not run their first shards.
func (book *jobBook) hasVouchedTwin(j *Job) bool {
	return slices.ContainsFunc(book.twinsOf(contract.Hash(j.Result().Hash)), func(twin *Job) bool {
		order := twin.record.Order
		return twin.Sealed() && order.Vouched && order.Extends == 0 && twin.LogIndex() > j.Dispute().Index && twin.Dispute() == nil && !twin.inDoubt()
	})
}
