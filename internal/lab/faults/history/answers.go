package history

import (
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
)

// leastVotes is the smallest quorum.
const leastVotes = 2

// checkAnswers compares each view with the local run. A job is reported once, at its first wrong view.
func (c *checker) checkAnswers(j *job) {
	for _, s := range j.sightings {
		if claim, what := wrongAnswer(j, s); claim != "" {
			c.broken(claim, s.Ended, "%s got job %s (%s) %s", s.Client, j.id, j.order.Kind, what)
			return
		}
	}
}

func wrongAnswer(j *job, s sighting) (Claim, string) {
	want, sealed := j.order, s.State == client.Sealed
	switch {
	case s.Contract != want.Contract:
		return NothingLost, "with another contract than before"
	case max(s.Accepted, s.Screened) > want.Shards:
		return CountedOnce, "with more shards done than it has"
	case sealed && s.Accepted != want.Shards, s.State == client.Screened && s.Screened != want.Shards:
		return CountedOnce, string(s.State) + " without all its shards"
	case sealed && s.Outputs != contract.Hash{} && s.Outputs != want.Outputs:
		return CountedOnce, "with outputs that are not those of each shard once"
	case sealed && (s.Result != want.Result || want.FailedShard != nil):
		return RightResult, "sealed with " + s.Result.String() + ", and a local run gives " + want.Result.String()
	case sealed && s.Op == Wait && s.Outputs == contract.Hash{}:
		return RightResult, "sealed, but without its outputs"
	case sealed && s.Runs < leastVotes*(want.Shards-want.Reused):
		return RightResult, "sealed on fewer than two runs a shard"
	case !sealed && s.Result != contract.Hash{}:
		return RightResult, "with a result hash, though it is " + string(s.State)
	case s.Disputed:
		return RightResult, "marked as disputed"
	case s.State == client.Failed && (want.FailedShard == nil || s.FailedShard == nil || *s.FailedShard != *want.FailedShard):
		return RightResult, "failed, and not as it does in a local run"
	case s.State == client.Cancelled && !j.asked(Cancel, s.Span):
		return NothingLost, "cancelled, though nobody had asked"
	}
	return "", ""
}

// checkExports wants every export to be the same file, and to replay.
func (c *checker) checkExports(j *job) {
	var first *Replay
	for _, call := range j.calls {
		replay := call.Replay
		switch {
		case replay == nil:
		case replay.Error != "":
			c.broken(RightResult, call.Ended, "the export of job %s does not replay: %s", j.id, replay.Error)
		case replay.Sealed != j.order.Result || replay.Result != j.order.Result:
			c.broken(RightResult, call.Ended, "the export of job %s states %s and replays to %s, and a local run gives %s", j.id, replay.Sealed, replay.Result, j.order.Result)
		case first == nil:
			first = replay
		case replay.File != first.File:
			c.broken(NothingLost, call.Ended, "job %s was exported as two different files", j.id)
		}
	}
}
