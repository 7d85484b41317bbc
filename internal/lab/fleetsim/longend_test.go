package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

func TestALongJobKeepsSlowMachinesBusyWhileShardsAreLeft(t *testing.T) {
	t.Parallel()
	config := warmConfig(fleet.Field(), 200, 1, func(*fleet.Profile) {})
	config.Overseen = true
	s := New(config)
	j := s.Submit(Order{Shards: 12_000})
	s.RunUntil(3*j.Ideal, func() bool { return j.frontier > j.Shards*85/100 })
	running, slots := 0, 0
	for _, seat := range s.seats {
		if m := seat.occupant; m != nil && !m.paused && m.Speed < 1 {
			running, slots = running+m.running, slots+m.Slots
		}
	}
	if running < slots*96/100 {
		t.Errorf("the slower half of the machines use %d of %d slots", running, slots)
	}
	finish(t, s, j)
}
