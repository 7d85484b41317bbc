package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// Colluders win a quorum of three by gambling until two friends are drawn, and nearly every gamble is lost and caught.
// So in a job where a machine that had been right is outvoted, each block on three votes is owed a check too. Other jobs pay nothing.

const fourthVote = schema.CheckKind_CHECK_KIND_FOURTH_VOTE

// noteGamble is for a vote that has been outvoted. A few owners may have no fourth to spare.
func (book *voteBook) noteGamble(j *Job, w *Worker) {
	if j.record.Gambled || j.Sealed() || w.ConfirmedShards() == 0 || book.RulesVersion() < 6 {
		return
	}
	if votersOf(book.pool.Period) > fewVoters && book.hasManyOwners(j) {
		j.record.Gambled = true
		book.saveJob(j)
	}
}

// oweFourthVotes is for a job that has just been sealed. An alarmed one has four already, and so gets a fifth.
func (book *jobBook) oweFourthVotes(j *Job) {
	if !j.record.Gambled || j.record.Order.Vouched {
		return
	}
	if own := j.contract.Shards - book.firstOwnShard(j); own > j.onTwo {
		j.record.Checks = append(j.record.Checks, &schema.Checks{Kind: fourthVote, Shards: own - j.onTwo})
	}
}
