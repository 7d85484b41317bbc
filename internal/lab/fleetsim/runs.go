package fleetsim

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// A Run is a fleet and the size of its job.
type Run struct {
	Fleet  fleet.Profile
	Shards uint64
}

// Full and Quick return the two runs that stretch is measured on. Both are a real day, sped up.
func Full() Run { return spedUp(40_000, 2*time.Second) }

// Quick is a twentieth of [Full], ten times as fast.
func Quick() Run { return spedUp(2_000, 200*time.Millisecond) }

func spedUp(agents int, shardTime time.Duration) Run {
	const shardsPerAgent = 50
	speedUp := float64(time.Minute) / float64(shardTime)
	return Run{Shards: shardsPerAgent * uint64(agents), Fleet: fleet.Profile{
		Agents: agents, ShardTime: fleet.Duration{Duration: shardTime}, SpeedSigma: 0.5, CostSigma: 0.5,
		LeavePerHour: 0.02 * speedUp, StallPerHour: 0.1 * speedUp, StallFor: fleet.Duration{Duration: 2 * shardTime},
		Liars: []fleet.Liars{
			{Kind: fleet.Flaky, Share: 0.001, Rate: 0.01},
			{Kind: fleet.SameBug, Share: 0.0005, Rate: 0.01},
			{Kind: fleet.Always, Share: 0.0005},
		},
	}}
}

// Validate returns an error if the run cannot be simulated.
func (r Run) Validate() error {
	if r.Shards < 1 || r.Shards > contract.MaxShards || r.Fleet.ShardTime.Duration <= 0 {
		return fmt.Errorf("a simulation needs a shard_time, and from 1 to %d shards", contract.MaxShards)
	}
	return r.Fleet.Validate()
}

var errNothingToDo = errors.New("a simulation needs at least one seed, job, analyst and shard")
