package fleetsim

import (
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// A Run is a fleet and its jobs.
type Run struct {
	Fleet      fleet.Profile
	Shards     uint64
	InputBytes uint64
	// Jobs are the names of those that a [Race] runs.
	Jobs []string
}

// RunOf speeds a day up as a real benchmark would.
func RunOf(day fleet.Run) Run {
	return Run{Fleet: day.Fleet.SpedUp(day.SpeedUp), Shards: day.Shards, InputBytes: day.InputBytes, Jobs: day.JobNames()}
}

// Quick returns the run of [fleet.Quick].
func Quick() Run { return RunOf(fleet.Quick()) }

// Validate returns an error if the run cannot be simulated.
func (r Run) Validate() error {
	if r.Shards < 1 || r.Shards > contract.MaxShards || r.Fleet.ShardTime.Duration <= 0 {
		return fmt.Errorf("a simulation needs a shard_time, and from 1 to %d shards", contract.MaxShards)
	}
	return r.Fleet.Validate()
}

var errNothingToDo = errors.New("a simulation needs at least one seed, job, analyst and shard")
