package fleetsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Too few of a small job's shards come back for its cost to be known, and no machine that is left has a free slot.
func TestSmallJobsEndOnABusyPoolThatMostMachinesHaveLeft(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, leaving, patience = 100, 70, 90 * time.Second
	day := fleet.Field()
	day.SpeedUp = 60 // so that a shard takes a second
	for seed := range int64(3) {
		s := warmPool(day, agents, seed, func(*fleet.Profile) {})
		s.Submit(Order{Analyst: "large", Shards: 200_000})
		var small []*Job
		for second := range 40 {
			if s.Run(time.Second); second == 10 {
				for _, number := range s.random.Perm(agents)[:leaving] {
					s.vacate(&s.seats[number])
				}
			}
			small = append(small, s.Submit(Order{Analyst: fmt.Sprint("small", second), Shards: 10}))
		}
		s.Run(patience)
		for _, j := range small {
			if !j.Done() || j.Took() > patience {
				t.Errorf("seed %d: a job from %v has %d shards accepted, and ended at %v", seed, j.Submitted, j.Accepted, j.Ended)
			}
		}
	}
}
