package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// AwaySeconds returns how long leaders had seen nothing of the worker, when one last noted that.
func (w *Worker) AwaySeconds() uint32 { return w.record.AwaySeconds }

func (book *workerBook) noteAbsences(absences []*schema.Absence) {
	for _, absence := range absences {
		if w := book.Worker(WorkerID(absence.Worker)); w != nil {
			w.record.AwaySeconds = absence.Seconds
			book.saveWorker(w)
		}
	}
}
