package poolsim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// drawFailures lets some jobs have shards that fail. Some of those have more than they allow.
func (j *job) drawFailures() {
	const share, badShare = 0.2, 0.15
	random := j.s.forFailures
	if random == nil || random.Float64() >= share {
		return
	}
	j.s.count("job that lets shards fail")
	for shard := range j.contract.Shards {
		if random.Float64() < badShare {
			j.bad = append(j.bad, shard)
		}
	}
	j.contract.UseShardClocks()
	j.contract.MayFail = uint64(max(1, len(j.bad)+1-random.IntN(3)))
}

// fails is the truth for a skew of zero. A liar hides failures, and invents others.
func (j *job) fails(shard uint64, skew int64) bool {
	if skew != 0 {
		return j.contract.MayFail > 0 && shard%2 == 0 && !slices.Contains(j.bad, shard)
	}
	return slices.Contains(j.bad, shard)
}

func (j *job) mustFail() bool { return uint64(len(j.bad)) > j.contract.MayFail }

// endState is the only one that the job may reach, but for screened.
func (j *job) endState() schema.State {
	if j.mustFail() {
		return schema.State_STATE_FAILED
	}
	return schema.State_STATE_SEALED
}

// checkFailure requires a job that must fail to name the shard that is one too many, and to keep those before it.
func (a *analyst) checkFailure(l *ledger.Ledger, j *ledger.Job) {
	want := a.bad[a.contract.MayFail]
	if j == nil || j.State() != schema.State_STATE_FAILED || j.Failure().GetShard() != want || j.WorkKept() || l.KeptShards(j) != want {
		a.s.violate("promise 1: %s's job should have failed at shard %d", a.name, want)
	}
}
