package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMapsNeedRoomOnlyForTheWorkInFlight(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, disk, mapBytes = 60, 256 << 20, 480_000
	day := fleet.Full()
	day.Fleet.Agents, day.Shards, day.Jobs = agents, 50*agents, 1
	laps, err := Race{Run: RunOf(day), Policy: Standard, Tuning: dispatch.DefaultTuning(), MapDiskBytes: disk}.Repeat(t.Context(), 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	if lap := laps[0]; lap.Wrong > 0 || lap.DiskBytes.Worst < agents*mapBytes || lap.DiskBytes.Worst > disk {
		t.Errorf("%d results are wrong, and the objects took %.0f bytes", lap.Wrong, lap.DiskBytes.Worst)
	}
}
