package volunteer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// defaultDiskBytes holds the largest job's kernel and inputs.
	defaultDiskBytes = 5 << 30
	// calmReadings in a row end a busy spell, so that work does not start in every lull.
	calmReadings = 3
)

// reading is the state of a machine. An error means that it cannot be told.
type reading struct {
	cores       int
	memoryBytes uint64
	onBattery   bool
	batteryErr  error
	// othersPercent is the share of all cores that other programs used since the last reading.
	othersPercent float64
	loadErr       error
}

// decision is what a machine should offer now.
type decision struct {
	capacity agent.Capacity
	// resting says why there are no slots.
	resting string
}

// governor applies a volunteer's terms to the readings of their machine.
type governor struct {
	machine reading
	recent  [calmReadings]float64 // of othersPercent
}

func (g *governor) observe(machine reading) {
	g.machine = machine
	copy(g.recent[1:], g.recent[:])
	g.recent[0] = machine.othersPercent
}

// decide never guesses in the pool's favour: what cannot be told counts as a reason to rest.
func (g *governor) decide(s Settings, now time.Time) decision {
	d := decision{capacity: agent.Capacity{
		MemoryBytes: min(cmp.Or(s.Memory.bytes, g.machine.memoryBytes/2), g.machine.memoryBytes),
		DiskBytes:   cmp.Or(s.Disk.bytes, defaultDiskBytes),
	}}
	switch {
	case s.Paused:
		d.resting = "paused until you run tidepool agent resume"
	case !s.Hours.Include(now):
		d.resting = "outside the hours " + s.Hours.String()
	case s.MainsOnly && g.machine.batteryErr != nil:
		d.resting = fmt.Sprintf("cannot tell whether this machine is on battery (%v); to work anyway, run tidepool agent set --mains-only=false", g.machine.batteryErr)
	case s.MainsOnly && g.machine.onBattery:
		d.resting = "on battery"
	case s.BusyPercent > 0 && g.machine.loadErr != nil:
		d.resting = fmt.Sprintf("cannot tell whether this machine is busy (%v); to work anyway, run tidepool agent set --busy-percent 0", g.machine.loadErr)
	case s.BusyPercent > 0 && slices.Max(g.recent[:]) > float64(s.BusyPercent):
		d.resting = fmt.Sprintf("other programs are using over %d%% of the processor", s.BusyPercent)
	default:
		d.capacity.Slots = min(cmp.Or(s.Cores, g.machine.cores), wire.MaxSlots)
	}
	return d
}
