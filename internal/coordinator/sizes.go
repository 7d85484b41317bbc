package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// No vote is on a value's size, so one holder's word must not have a job wait for room.

// mostSizeDoubts bounds the runs of a block that only ask for its size.
const mostSizeDoubts = 32

// doubtSize has another agent run the block, and state its size.
func (r *valueFetcher) doubtSize(v *heldValue) {
	if v.promised {
		v.promised, v.sizeDoubts = false, v.sizeDoubts+1
		r.withdrawPromise(v.job, v.span())
	}
}

// isSizeConfirmed reports whether so many owners say that the value is as large that they could have forged the value itself.
// Fewer must do if there are no more, or if those never answer.
func (r *valueFetcher) isSizeConfirmed(v *heldValue) bool {
	owners, doubts := map[uint32]bool{}, 0
	for _, other := range r.held.copies[v.place()] {
		if other.vote.ValueBytes >= v.vote.ValueBytes {
			owners[r.ledger.Worker(other.holder.worker).Owner()], doubts = true, doubts+other.sizeDoubts
		}
	}
	return doubts >= mostSizeDoubts || len(owners) >= r.dispatcher.OwnersAtWork(v.vote.Job, quorum.Full)
}
