package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// The fleet is a fortieth of field's, so its leader stands for one that takes 60 µs over a vote.
// Even with no patrols, that could count only four fifths of the votes on single shards.
func TestASlowLeaderKeepsUpWithItsFleet(t *testing.T) {
	t.Parallel()
	const shards = 50_000
	s := warmPool(fleet.Field(), 1000, 1, func(*fleet.Profile) {})
	s.config.Delays.Vote = 40 * 60 * time.Microsecond
	j := finish(t, s, s.Submit(Order{Shards: shards}))
	if j.Stretch() > 3.5 || s.answerCount > 1.5*shards {
		t.Errorf("the stretch is %.2f, with %d votes", j.Stretch(), s.answerCount)
	}
}
