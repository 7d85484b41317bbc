package api

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
)

func TestTheDoctorNamesWhatLimitsThePool(t *testing.T) {
	busy := dispatch.Load{HasJobs: true, HasWorkLeft: true, Slots: 100, BusyShare: 0.97}
	idle, ending, short := busy, busy, busy
	idle.BusyShare, ending.BusyShare, ending.HasWorkLeft, short.ShortOfVotes = 0.1, 0.1, false, true
	hindered := coordinator.Health{Hindrances: map[uint64]string{1: "it waits for room"}}
	for _, c := range []struct {
		load   dispatch.Load
		health coordinator.Health
		thin   []string
		want   string
	}{
		{want: "no work: no job"},
		{load: ending, want: "no work: the running jobs have shards for only 10%"},
		{load: dispatch.Load{HasJobs: true, BusyShare: 1}, want: "machines: none"},
		{load: busy, health: hindered, want: "machines: 97%"},
		{load: idle, want: "machines: 10% of the slots are busy, and the others do not suit"},
		{load: short, want: "the leader's votes:"},
		{load: busy, health: coordinator.Health{KeepersBehind: true}, want: "keepers:"},
		{load: busy, health: coordinator.Health{SealingBehind: true}, want: "coordinators:"},
		{load: busy, thin: []string{"g1"}, want: "links:"},
		{load: idle, health: hindered, want: "disk: 10%"},
		{health: coordinator.Health{Disks: room.Disks{Full: true}}, want: "disk: the coordinators' disks are full"},
	} {
		if got := checkLimit(c.load, &c.health, c.thin); !strings.HasPrefix(got.Message, c.want) || got.Severity != client.Fine {
			t.Errorf("got %+v, want %q", got, c.want)
		}
	}
}
