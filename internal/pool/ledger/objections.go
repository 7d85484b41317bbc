package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A vouched vote settles a block against any number of volunteers. If it is wrong and its job is sealed, every idle machine
// comes to contradict it, and to catch them would stop the pool. So a dissent that only a vouched machine has overruled is
// an objection there. It catches nobody, stays among the block's votes, and is shown to the operator.

// A machine keeps one objection for each of its last mostObjections jobs that had any.
const mostObjections = 8

// Objections returns sealed blocks on which several owners have given one answer against this vouched machine's, oldest first.
func (w *Worker) Objections() []*schema.Verdict { return w.record.Objections }

// isObjection is for a dissent at a log index, on a block that has a quorum.
func (book *workerBook) isObjection(j *Job, b *block, w *Worker, answer uint32, index uint64) bool {
	if !j.Sealed() || j.isContradicted() || w.Vouched() || book.RulesVersion() < 6 || len(book.arbitersOf(b)) == 0 {
		return false
	}
	return book.volunteersFor(b, b.Winner-1, index) <= book.volunteersFor(b, answer, 0)
}

// object tells the operator of an objection, if several owners share it.
func (book *workerBook) object(j *Job, b *block, answer uint32) {
	if book.volunteersFor(b, answer, 0) >= quorum.Trusted {
		book.noteObjections(j, b)
	}
}

// arbitersOf returns the machines whose vouched votes stand for the block's answer. Such a vote outlasts its machine's vouching.
func (book *workerBook) arbitersOf(b *block) (arbiters []*Worker) {
	for _, v := range b.Votes {
		if isRight(b, v) && book.stands(v) && (v.Vouched || book.voter(v).Vouched()) {
			arbiters = append(arbiters, book.voter(v))
		}
	}
	return arbiters
}

// volunteersFor counts the owners who gave an answer after a log index, in a vote or in a trial. Void ones count, so that no acquittal changes it.
func (book *workerBook) volunteersFor(b *block, answer uint32, after uint64) int {
	owners := map[uint32]bool{}
	count := func(id, given uint32, index uint64) {
		if given == answer && index > after {
			w := book.Worker(WorkerID(id))
			if cast := voteBy(b, w); !w.Vouched() && (cast == nil || !cast.Vouched) {
				owners[w.Owner()] = true
			}
		}
	}
	for _, v := range b.Votes {
		count(v.Worker, v.Answer, v.Index)
	}
	for _, r := range b.Trial.GetRuns() {
		count(r.Worker, b.numberOf(r.Mark), r.Index)
	}
	return len(owners)
}

func (book *workerBook) noteObjections(j *Job, b *block) {
	for _, arbiter := range book.arbitersOf(b) {
		book.noteObjection(arbiter, j, b)
	}
}

func (book *workerBook) noteObjection(arbiter *Worker, j *Job, b *block) {
	if slices.ContainsFunc(arbiter.Objections(), func(o *schema.Verdict) bool { return o.Job == j.ID() }) {
		return
	}
	objection := &schema.Verdict{Job: j.ID(), Start: b.Start, Level: uint32(spanOf(b).Level), Index: book.index, Time: book.time}
	if len(arbiter.Objections()) == 0 {
		book.pool.ObjectedTo = append(book.pool.ObjectedTo, uint32(arbiter.id))
	}
	dropped := max(len(arbiter.Objections())+1-mostObjections, 0)
	arbiter.record.Objections = append(arbiter.record.Objections[dropped:], objection)
	book.saveWorker(arbiter)
}

// clearObjections is for a worker that the operator has dealt with.
func (book *workerBook) clearObjections(w *Worker) {
	if len(w.record.Objections) > 0 {
		w.record.Objections = nil
		book.pool.ObjectedTo = slices.DeleteFunc(book.pool.ObjectedTo, func(id uint32) bool { return WorkerID(id) == w.id })
		book.saveWorker(w)
	}
}
