package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// delete removes a job that has ended.
//
// An extension holds the values of its base, but not the votes behind them. If those
// went with the base, a voter who is caught later would no longer get the blocks run
// again, and the extension could never be disputed. So a base loses its result and
// settings at once, and counts as deleted for everyone outside, but stays sealed
// inside the ledger until no job rests on it or its votes are dropped for their age.
func (l *Ledger) delete(j *Job) error {
	if j.Running() {
		return refuse("job %s is running: cancel it first", JobName(j.ID()))
	}
	for _, other := range l.open {
		if other.record.Order.Extends == j.ID() {
			return refuse("job %s extends job %s, and is not sealed yet", JobName(other.ID()), JobName(j.ID()))
		}
	}
	if l.RulesVersion() < 2 {
		l.disputed = unlist(l.disputed, j)
		j.record.Result, j.record.Dispute = nil, nil
		l.end(j, schema.State_STATE_DELETED)
		j.bury()
		return nil
	}

	freed := filesOf(j)
	j.record.Deleted, j.record.FormerReport, j.record.Settings = true, j.record.Settings.Report, &schema.Settings{}
	l.dropResult(j)
	l.announce(j)
	for _, j := range append([]*Job{j}, l.sourcesOf(j)...) {
		if j.record.Deleted && !l.upholdsOthers(j) {
			l.end(j, schema.State_STATE_DELETED)
			j.bury()
		}
	}
	if l.RulesVersion() >= 3 {
		l.free(freed)
	}
	return nil
}

func (book *jobBook) upholdsOthers(j *Job) bool {
	return j.Sealed() && !j.record.VotesDropped &&
		slices.ContainsFunc(book.dependantsOf(j), func(other *Job) bool { return !other.Deleted() && other.mayHaveResult() })
}

// bury leaves of a job what receipts and retries need, and what tells the holder of an export or a report of a dispute.
func (j *Job) bury() {
	was := j.record
	j.contract = nil
	j.record = &schema.Job{
		Order:    &schema.Order{Id: j.ID(), Analyst: was.Order.Analyst, Key: was.Order.Key, Extends: was.Order.Extends, RestsOn: was.Order.RestsOn},
		Settings: &schema.Settings{},
		Serial:   was.Serial, State: schema.State_STATE_DELETED, Ended: was.Ended, VotesDropped: true,
		Dispute: was.Dispute, FormerReport: was.FormerReport,
	}
	if hash := was.Result.GetHash(); len(hash) > 0 {
		j.record.Result = &schema.Result{Hash: hash}
	}
}
