package ledger

import (
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Version 5 of the rules dropped a deleted job's files and sums even if a recheck of another could read them. The job
// still has its kernel, its inputs and the hash of its outputs. So once such a recheck or a check is due, a mender runs all of it again.

// SourcesWithDroppedFiles returns those of some readers that have no mender yet.
func (l *Ledger) SourcesWithDroppedFiles(readers []uint64) (losses []*schema.LoseCrates) {
	var sources []*Job
	for _, reader := range readers {
		for _, id := range l.Job(reader).record.Order.KeptBy {
			if id != 0 && l.mayRemakeWhole(l.Job(id)) {
				sources = enlist(sources, l.Job(id))
			}
		}
	}
	for _, source := range sources {
		losses = append(losses, &schema.LoseCrates{Job: source.ID()})
	}
	return losses
}

func (book *valueBook) mayRemakeWhole(j *Job) bool {
	return book.hasDroppedItsFiles(j) && j.KeepsFiles() && j.Sealed() && j.Dispute() == nil && book.MenderOf(j) == nil
}

// handOverSums gives such a job those of its mender. The two swap their places in the store, so that the one which goes deletes none.
func (book *valueBook) handOverSums(mender, j *Job) {
	book.saveJob(j)
	j.record.SumsSerial, mender.record.SumsSerial = mender.sumsSerial(), j.sumsSerial()
	j.record.KeptBytes, j.record.Bulky = mender.record.KeptBytes, mender.Bulky()
	for _, s := range mender.subtrees {
		s = s.CloneVT()
		book.indexSubtree(j, s)
		book.save(j.subtreeKey(s), s)
	}
}
