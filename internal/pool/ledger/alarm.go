package ledger

import "slices"

// A quorum is safe only while a liar's friend is seldom drawn to confirm it. A lie that was confirmed, and then outvoted, shows
// that this is not so in its job, and that another may have won. The job is then *alarmed*: it needs one backer more than a full quorum
// on every block, even on those that were settled before. No machine can cause that alone. See journal/bugs/budget-helps-colluders.md.

// Alarmed reports whether each of the job's blocks needs four votes. A recheck does not, since fewer owners may be left by then.
func (j *Job) Alarmed() bool { return j.record.Alarmed && !j.Screening() && !j.Sealed() }

// alarmIfConfirmed is for a vote that has been outvoted.
func (book *voteBook) alarmIfConfirmed(j *Job, b *block, wrong vote) {
	isConfirmed := func(first vote) bool {
		isBacked := first.Index <= wrong.Drawn || first.Panel > 0 && wrong.Panel > 0
		return first.Answer == wrong.Answer && isBacked && book.voter(first).Owner() != book.voter(wrong).Owner()
	}
	if j.record.Alarmed || j.Sealed() || j.Distrusts(wrong.Engine) || book.RulesVersion() < 6 || !slices.ContainsFunc(b.Votes, isConfirmed) {
		return
	}
	if votersOf(book.pool.Period) <= fewVoters || !book.hasManyOwners(j) { // among so few, each block would wait for all who are left
		return
	}
	j.record.Alarmed = true
	book.saveJob(j)
	book.recountSince(j, 0)
}

// hasManyOwners reports whether more than fewVoters have machines that may run the job.
func (book *voteBook) hasManyOwners(j *Job) bool {
	owners := map[uint32]bool{}
	isNew, anyID := func(owner uint32) bool { return !owners[owner] }, func(WorkerID) bool { return true }
	return book.HasWorker(book.groupInForce(j), isNew, anyID, func(w *Worker) bool {
		if !w.Banned() {
			owners[w.Owner()] = true
		}
		return len(owners) > fewVoters
	})
}
