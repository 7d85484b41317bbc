package fleetsim

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Like machines run a long job with three votes on each block, and misreport their times.
func TestNoClaimedTimesDriveTheSpeedsAway(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, claim := range map[string]func(random *rand.Rand, seat int, seconds float64) float64{
		"some are far too short": func(random *rand.Rand, _ int, seconds float64) float64 {
			return seconds / []float64{1, 1, 1000}[random.IntN(3)]
		},
		"some are far too long": func(random *rand.Rand, _ int, seconds float64) float64 {
			return seconds / []float64{1, 1000, 1000}[random.IntN(3)]
		},
		"all are noise": func(random *rand.Rand, _ int, seconds float64) float64 {
			return seconds * math.Exp(10*random.NormFloat64())
		},
		"one machine takes no time": func(_ *rand.Rand, seat int, seconds float64) float64 {
			return []float64{math.SmallestNonzeroFloat32, seconds}[min(seat, 1)]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, config := rand.New(rand.NewPCG(1, 2)), NewConfig(fleet.Profile{Agents: 4, Slots: []int{8}, ShardTime: Quick().Fleet.ShardTime})
			config.ClaimedSeconds = func(seat fleet.Seat, seconds float64) float64 { return claim(random, seat.Number, seconds) }
			s := New(config)
			j := s.Submit(Order{Shards: 6000, MaxBlock: 1, Assurance: schema.Assurance_ASSURANCE_STRICT})
			if !s.Finish(j) || j.Stretch() > 6 {
				t.Fatalf("the job has got to %d shards, at a stretch of %.1f", j.Accepted, j.Stretch())
			}
			level := 0.0
			for _, w := range s.Ledger().Workers() {
				level += math.Log2(w.Speed()) / 4
			}
			if math.Abs(level) > 2 {
				t.Errorf("the speeds have drifted by %.1f doublings", level)
			}
		})
	}
}
