package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A slip leaves its worker no verdict. So a running job lists each until a leader logs that it has searched, and a new leader takes up the rest.

func (book *voteBook) listSlip(j *Job, w *Worker, span reduce.Block) {
	slip := &schema.Slip{Worker: uint32(w.id), Verdict: &schema.Verdict{Start: span.Start, Level: uint32(span.Level), Index: book.index, Time: book.time}}
	book.saveJob(j)
	j.record.Slips = append(j.record.Slips, slip)
	book.outcome.Slipped = append(book.outcome.Slipped, book.catchOf(j, slip))
}

func (book *workerBook) catchOf(j *Job, slip *schema.Slip) Catch {
	return Catch{book.Worker(WorkerID(slip.Worker)), BlockRef{j, spanOfVerdict(slip.Verdict)}, slip.Verdict}
}

// SlipsIn returns those of a job whose fault searches may not be over, oldest first.
func (book *workerBook) SlipsIn(j *Job) (slips []Catch) {
	for _, slip := range j.record.Slips {
		slips = append(slips, book.catchOf(j, slip))
	}
	return slips
}

// CatchesSearchedThrough returns a log index up to which a leader has finished the fault searches of a running job's catches.
func (j *Job) CatchesSearchedThrough() uint64 { return j.record.CatchesSearchedThrough }

func (book *workerBook) noteSearched(j *Job, searchedThrough uint64) {
	if book.RulesVersion() >= 7 && j.Running() && searchedThrough > j.record.CatchesSearchedThrough {
		book.saveJob(j)
		j.record.CatchesSearchedThrough = searchedThrough
	}
	if len(j.record.Slips) == 0 {
		return
	}
	book.saveJob(j)
	j.record.Slips = slices.DeleteFunc(j.record.Slips, func(slip *schema.Slip) bool { return slip.Verdict.Index <= searchedThrough })
}
