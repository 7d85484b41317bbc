package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// forecastRatios runs some jobs of one analyst at once, and returns each forecast of the last one's time left over the truth, in order.
func forecastRatios(s *Sim, orders ...Order) (ratios []float64) {
	var j *Job
	for _, order := range orders {
		j = s.Submit(order)
	}
	said := map[time.Duration]time.Duration{}
	for !j.Done() {
		if left, known := s.Dispatcher().TimeLeft(j.ID); known {
			said[s.Now()] = left
		}
		s.Run(j.Ideal / 10)
	}
	for at, left := range said {
		ratios = append(ratios, float64(left)/float64(j.Ended-at))
	}
	slices.Sort(ratios)
	return ratios
}

func TestTheTimeLeftIsNearTheTruth(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		agents int
		change func(*fleet.Profile)
		orders []Order
	}{
		"alone":               {100, func(*fleet.Profile) {}, []Order{{Shards: 5000}}},
		"a few shards":        {5, func(*fleet.Profile) {}, []Order{{Shards: 48}}},
		"a shard an agent":    {100, func(*fleet.Profile) {}, []Order{{Shards: 100}}},
		"behind four":         {20, func(*fleet.Profile) {}, []Order{{Shards: 200}, {Shards: 200}, {Shards: 200}, {Shards: 200}, {Shards: 201}}},
		"ever larger floods":  {5, func(p *fleet.Profile) { p.CostRise = 100 }, []Order{{Shards: 48}}},
		"thirty that rise":    {3, func(p *fleet.Profile) { p.CostRise = 100 }, []Order{{Shards: 30}}},
		"thirty alike":        {3, func(*fleet.Profile) {}, []Order{{Shards: 30}}},
		"fifteen that rise":   {3, func(p *fleet.Profile) { p.CostRise = 100 }, []Order{{Shards: 15}}},
		"hundreds that rise":  {10, func(p *fleet.Profile) { p.CostRise = 100 }, []Order{{Shards: 500}}},
		"thousands that rise": {10, func(p *fleet.Profile) { p.CostRise = 100 }, []Order{{Shards: 2000}}},
		"unequal owners":      {100, func(p *fleet.Profile) { p.Offices = fleet.Offices{Count: 3, Share: 1, Largest: 0.7} }, []Order{{Shards: 5000}}},
	} {
		var ratios []float64
		for seed := range int64(3) {
			ratios = append(ratios, forecastRatios(warmPool(fleet.Full(), c.agents, seed, c.change), c.orders...)...)
		}
		slices.Sort(ratios)
		median := ratios[len(ratios)/2]
		t.Logf("%s: %.2f, %.2f, %.2f of %d", name, ratios[len(ratios)/10], median, ratios[len(ratios)*9/10], len(ratios))
		if median < 0.55 || median > 1.5 {
			t.Errorf("%s: the median forecast is %.2f times the truth", name, median)
		}
	}
}
