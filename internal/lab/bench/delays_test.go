package bench

import (
	"maps"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

func TestDelaysFollowAShardBackToItsFirstLease(t *testing.T) {
	lease := func(from, to float64, l fleet.Lease) span {
		l.HeldSeconds, l.Slots = float32(to-from), 1
		return span{&l, from, to}
	}
	// A shard of 12 s, where the usual takes 10. Its first confirmer leaves, and the second pauses.
	got := delaysOf([]span{
		lease(5, 23, fleet.Lease{RunSeconds: 16, LongestSeconds: 16}),
		lease(26, 27, fleet.Lease{Fate: fleet.Vanished}),
		lease(33, 65, fleet.Lease{RunSeconds: 12, LongestSeconds: 12, PausedSeconds: 20}),
	}, 65, 10, func(span) float64 { return 12 })
	want := Delays{itsTurn: 5, queued: 2, usualRuns: 20, costlyShard: 4, slowMachine: 4, noConfirmer: 3, silent: 7, paused: 20}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
