package fleetsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// A twist stands for a block's value: zero for the right one, and the same for liars who agree.
type twist uint64

// lie may twist the shard that a liar is about to run, and returns how long it takes over it.
func (m *machine) lie(r *run, takes time.Duration) time.Duration {
	s, liars := m.sim, m.Liars
	if s.now < liars.After.Duration {
		return takes
	}
	// Each shard has its own twist, so that part of a block shows the same lie as the whole.
	shared := twist(rand.NewPCG(r.Job<<32|r.next, uint64(s.config.Fleet.Seed)).Uint64())
	switch liars.Kind {
	case fleet.Always:
		r.twist += shared
	case fleet.Flaky:
		if s.random.Float64() < liars.Rate {
			r.twist += twist(s.random.Uint64())
		}
	case fleet.SameBug:
		if bad := s.config.BadShards; slices.Contains(bad, r.next) || bad == nil && float64(shared) < liars.Rate*(1<<64) {
			r.twist += shared + 1
		}
	case fleet.Plotter:
		return m.play(r, takes)
	}
	return takes
}
