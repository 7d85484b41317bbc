package bench

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

// Votes has agents answer flat out, one shard to a block, so that the pool is what limits the rate.
func Votes() Scenario {
	return Scenario{
		Name:     "votes",
		Fleet:    fleet.Profile{Agents: 64, Slots: []int{16}, Seed: 1},
		Job:      kernels.Job{Shards: 1_500_000, Sums: kernels.SmallValue},
		MaxBlock: 1,
		Steps:    []Step{{Name: "cold"}},
	}
}

// Steady offers 22,000 single-shard blocks a second for five minutes, and then
// for a while longer, during which it loses the leader.
func Steady() Scenario {
	const blocksPerSecond, agents = 22_000, 4_400
	return Scenario{
		Name:     "steady",
		Fleet:    fleet.Profile{Agents: agents, Seed: 1, ShardTime: fleet.Duration{Duration: time.Second * agents / (2 * blocksPerSecond)}, CostSigma: 0.1},
		Job:      kernels.Job{Shards: 300 * blocksPerSecond, Sums: kernels.SmallValue},
		MaxBlock: 1,
		Steps:    []Step{{Name: "calm"}, {Name: "leader killed", JobShare: 0.1, During: atShare(0.4, (*Rig).KillLeader)}},
	}
}

// Empty runs shards that cost next to nothing, on an agent for each of 32 cores.
func Empty() Scenario {
	return Scenario{
		Name:  "empty",
		Fleet: fleet.Profile{Agents: 32, Seed: 1},
		Job:   kernels.Job{Shards: 2_000_000, Sums: 1},
		Steps: []Step{{Name: "cold"}, {Name: "warm"}},
	}
}

// Wide has each shard read a 200 MB input, and write a map of 250,000 cells.
func Wide() Scenario {
	const inputBytes = 200e6
	return Scenario{
		Name:       "wide",
		Fleet:      fleet.Profile{Agents: 200, Seed: 1},
		Job:        kernels.Job{Shards: 2_000, Sums: kernels.Map},
		InputBytes: inputBytes,
		Steps:      []Step{{Name: "cold"}, {Name: "warm"}},
	}
}
