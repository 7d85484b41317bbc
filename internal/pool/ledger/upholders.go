package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// Some workers have given a sealed answer, and have no vote on its block: its checkers, and its backers in an archive.
// Their word settles nothing. But if the answer is overturned they are caught as its voters are, and cleared if it is restored.

// upholdersOf returns those workers, whether or not their word still stands.
func upholdersOf(b *block) []uint32 {
	all := slices.Concat(b.Archived.GetBackers(), b.Trial.GetFormerCheckers(), []uint32{b.Checker, b.Trial.GetSampler()})
	return slices.DeleteFunc(all, func(id uint32) bool { return id == 0 })
}

// wasSealedOnALie leaves out a job with a faulty engine, which its upholders may have run in good faith.
func (j *Job) wasSealedOnALie(b *block) bool {
	c := b.Trial.GetContradiction()
	return c != nil && b.Winner != c.Sealed && j.AvoidedEngines() == 0
}

func (j *Job) hasUpheldALie(w *Worker, b *block) bool {
	return j.wasSealedOnALie(b) && slices.Contains(upholdersOf(b), uint32(w.id))
}

// judgeUpholders is for a sealed job's block that has a quorum.
func (book *voteBook) judgeUpholders(j *Job, b *block) {
	for _, id := range upholdersOf(b) {
		w := book.Worker(WorkerID(id))
		switch v := voteBy(b, w); {
		case v != nil && !isRight(b, *v): // it is judged by that
		case !j.wasSealedOnALie(b):
			book.acquit(w, j, spanOf(b))
		case w.verdictOn(j, spanOf(b)) < 0 && stillUpholds(w, b):
			book.convict(w, j, spanOf(b), quorum.NoEngine)
		}
	}
}

// stillUpholds reports whether no catch or ban has voided the worker's word already.
func stillUpholds(w *Worker, b *block) bool {
	for i, id := range b.Archived.GetBackers() {
		if WorkerID(id) == w.id && w.voidThrough() < b.Archived.BackedAt[i] {
			return true
		}
	}
	return w.MayVote() && (WorkerID(b.Checker) == w.id || WorkerID(b.Trial.GetSampler()) == w.id)
}
