package volunteer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// defaultDiskBytes holds the largest job's kernel and inputs.
	defaultDiskBytes = 5 << 30
	// defaultTrafficBytes fills the default cache four times a day.
	defaultTrafficBytes = 20 << 30
	// The cache leaves free spareDiskBytes, or an eighth of a smaller disk. It follows what is free in steps of diskStepBytes.
	spareDiskBytes, diskStepBytes = 1 << 30, 16 << 20
	// Shards leave spareMemorySteps free, of the memorySteps into which a machine's memory is divided.
	memorySteps, spareMemorySteps = 32, 2
	// leastCapBytes holds no shard. A cap of zero would let those that have started keep their memory.
	leastCapBytes = 1
	// The offer of memory falls at once, but rises only to what roomyReadings in a row have had. So it changes seldom.
	roomyReadings = 12
	// calmReadings in a row end a busy spell, so that work does not start in every lull.
	calmReadings = 3
)

// reading is the state of a machine. An error means that it cannot be told.
type reading struct {
	cores int
	// mostShards, unless it is zero, is all that its limit on addresses holds.
	mostShards  int
	memoryBytes uint64
	memory      memoryReading
	disk        diskReading
	power       powerReading
	powerErr    error
	// idle is the time since anybody used the machine, or zero if that was not asked.
	idle    time.Duration
	idleErr error
	// othersPercent is the share of all cores that other programs used since the last reading.
	othersPercent float64
	loadErr       error
}

// A memoryReading is of the whole machine, and is zero if it cannot be told. Its free bytes include the shards' own.
type memoryReading struct{ totalBytes, freeBytes uint64 }

// room is the most that shards may hold.
func (m memoryReading) room() uint64 {
	step := m.totalBytes / memorySteps
	if step == 0 {
		return math.MaxUint64
	}
	return (max(m.freeBytes/step, spareMemorySteps) - spareMemorySteps) * step
}

// A diskReading is zero if it cannot be told. Its free bytes include the cache's own.
type diskReading struct{ totalBytes, freeBytes uint64 }

// room is the most that the cache may hold.
func (d diskReading) room() uint64 {
	if d.totalBytes == 0 {
		return math.MaxUint64
	}
	spare := min(spareDiskBytes, d.totalBytes/8, d.freeBytes)
	return (d.freeBytes - spare) / diskStepBytes * diskStepBytes
}

// decision is what a machine should offer now.
type decision struct {
	capacity agent.Capacity
	// trafficBytes is the cap on a day's traffic, or zero for none.
	trafficBytes uint64
	// rateBytes is the cap on a second's, likewise.
	rateBytes uint64
	// resting says why there are no slots.
	resting string
}

// governor applies a volunteer's terms, and those of their office, to the readings of their machine.
type governor struct {
	office  officeTerms
	machine reading
	traffic trafficMeter
	battery batteryGuard
	recent  [calmReadings]float64 // of othersPercent
	// recentMemory has the latest reading first.
	recentMemory [roomyReadings]memoryReading
}

func (g *governor) observe(machine reading) {
	g.machine = machine
	g.battery.observe(machine.power)
	copy(g.recent[1:], g.recent[:])
	g.recent[0] = machine.othersPercent
	copy(g.recentMemory[1:], g.recentMemory[:])
	g.recentMemory[0] = machine.memory
}

func (g *governor) roomInMemory() uint64 {
	least := uint64(math.MaxUint64)
	for _, memory := range g.recentMemory {
		least = min(least, memory.room())
	}
	return least
}

func (g *governor) trafficBytes(s Settings) uint64 {
	return stricter(s.trafficBytes(), g.office.Traffic.Bytes)
}

// decide keeps the machine's terms and its office's, so neither can loosen the other.
func (g *governor) decide(s Settings, now time.Time) decision {
	office := g.office
	d := decision{trafficBytes: g.trafficBytes(s), rateBytes: stricter(s.Rate.Bytes, office.Rate.Bytes), capacity: agent.Capacity{
		Slots:       min(stricter(cmp.Or(s.Cores, g.machine.cores), office.Cores), cmp.Or(g.machine.mostShards, wire.MaxSlots), wire.MaxSlots),
		MemoryBytes: min(stricter(cmp.Or(s.Memory.Bytes, g.machine.memoryBytes/2), office.Memory.Bytes), g.machine.memoryBytes, max(g.roomInMemory(), leastCapBytes)),
		DiskBytes:   min(stricter(cmp.Or(s.Disk.Bytes, defaultDiskBytes), office.Disk.Bytes), g.machine.disk.room()),
		TrafficUsed: g.traffic.reaches(g.trafficBytes(s)),
		TermsDigest: terms.Digest(office.sent.OfficeTerms),
	}}
	s.Traffic.Bytes = s.trafficBytes()
	switch byForgotten, byOffice, byUser := g.causeIn(office.forgotten, now), g.causeIn(office.Terms, now), g.causeIn(s.Terms, now); {
	case office.err != nil:
		g.rest(&d, cause{why: office.err.Error()})
	case byForgotten.why != "":
		g.rest(&d, cause{why: "by its office's terms from before a restore, " + byForgotten.why})
	case byOffice.why != "":
		g.rest(&d, cause{why: "by its office's terms, " + byOffice.why})
	case byUser.why != "":
		g.rest(&d, byUser)
	case d.capacity.DiskBytes == 0:
		g.rest(&d, cause{why: "the disk is nearly full"})
	case g.roomInMemory() == 0:
		g.rest(&d, cause{why: "other programs are using nearly all the memory"})
	case g.battery.isLow:
		g.rest(&d, cause{why: fmt.Sprintf("the battery is low, and must charge to %d%%", chargedPercent)})
	}
	return d
}

// A cause is why a machine rests. Its remedy follows that, and is only for the machine's user.
type cause struct{ why, remedy string }

// rest tells the pool why only for an office, since that says something of the machine's user.
func (g *governor) rest(d *decision, c cause) {
	d.capacity.Slots, d.resting = 0, c.why+c.remedy
	if g.office.sent != (sentTerms{}) {
		d.capacity.Resting = c.why
	}
}

// causeIn never guesses in the pool's favour: what cannot be told counts as a reason to rest.
func (g *governor) causeIn(t terms.Terms, now time.Time) cause {
	const anyway = "; to work anyway, run tidepool agent set "
	switch machine := g.machine; {
	case t.Paused:
		return cause{"paused", " until you run tidepool agent resume"}
	case t.PauseEnd(now) != "":
		return cause{why: "paused until " + t.PauseEnd(now)}
	case !t.Hours.Include(now):
		return cause{why: "outside the hours " + t.Hours.String()}
	case g.traffic.reaches(t.Traffic.Bytes):
		return cause{fmt.Sprintf("it has used today's %s of traffic", humanize.IBytes(t.Traffic.Bytes)), "; to go on before midnight, raise it with tidepool agent set --traffic"}
	case t.MainsOnly && machine.powerErr != nil:
		return cause{fmt.Sprintf("cannot tell whether this machine is on battery (%v)", machine.powerErr), anyway + "--mains-only=false"}
	case t.MainsOnly && machine.power.onBattery:
		return cause{why: "on battery"}
	case t.IdleMinutes > 0 && machine.idleErr != nil:
		return cause{fmt.Sprintf("cannot tell whether this machine is in use (%v)", machine.idleErr), anyway + "--idle-minutes 0"}
	case machine.idle < time.Duration(t.IdleMinutes)*time.Minute:
		return cause{why: fmt.Sprintf("somebody has used this machine in the last %d min", t.IdleMinutes)}
	case t.BusyPercent > 0 && machine.loadErr != nil:
		return cause{fmt.Sprintf("cannot tell whether this machine is busy (%v)", machine.loadErr), anyway + "--busy-percent 0"}
	case t.BusyPercent > 0 && slices.Max(g.recent[:]) > float64(t.BusyPercent):
		return cause{why: fmt.Sprintf("other programs are using over %d%% of the processor", t.BusyPercent)}
	}
	return cause{}
}

// Traffic counts the bytes that the agent has sent and received, in whole MiB,
// so that its heartbeats do not have a resting laptop write to its disk.
type Traffic struct {
	// Bytes counts since the machine joined, and DayBytes on Day, a local date.
	Bytes    uint64 `json:"bytes"`
	DayBytes uint64 `json:"day_bytes"`
	Day      string `json:"day"`
}

// reaches takes a day's cap, or zero for none.
func (t Traffic) reaches(capBytes uint64) bool { return capBytes > 0 && t.DayBytes >= capBytes }

// A trafficMeter goes on from the last run's count.
type trafficMeter struct {
	Traffic
	counted uint64 // of this run's bytes
}

// update takes all the bytes that this run has moved.
func (m *trafficMeter) update(movedBytes uint64, now time.Time) {
	if day := now.Format(time.DateOnly); day != m.Day {
		m.Day, m.DayBytes = day, 0
	}
	fresh := (movedBytes - m.counted) >> 20 << 20
	m.counted, m.Bytes, m.DayBytes = m.counted+fresh, m.Bytes+fresh, m.DayBytes+fresh
}
