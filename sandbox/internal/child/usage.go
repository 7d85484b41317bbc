package child

import (
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// Usage is what a child has taken, as the operating system sees it.
type Usage struct {
	ResidentBytes uint64
	Processor     time.Duration
}

// Usage is zero once the child has died.
func (p *Process) Usage() Usage { return p.meter.read() }

// ProcessorTime returns what all children have used, the living and the dead.
func ProcessorTime() time.Duration {
	family.Lock()
	defer family.Unlock()
	total := family.dead
	for m := range family.living {
		m.last = max(m.last, m.read().Processor)
		total += m.last
	}
	return total
}

var family = struct {
	sync.Mutex
	living map[*meter]bool
	dead   time.Duration
}{living: map[*meter]bool{}}

type meter struct {
	pid  int32
	last time.Duration // stands in between its death and close
}

func newMeter(pid int) *meter {
	m := &meter{pid: int32(pid)}
	family.Lock()
	defer family.Unlock()
	family.living[m] = true
	return m
}

func (m *meter) close(used time.Duration) {
	family.Lock()
	defer family.Unlock()
	delete(family.living, m)
	family.dead += used
}

func (m *meter) read() (usage Usage) {
	p := process.Process{Pid: m.pid}
	if memory, err := p.MemoryInfo(); err == nil {
		usage.ResidentBytes = memory.RSS
	}
	if times, err := p.Times(); err == nil {
		usage.Processor = time.Duration((times.User + times.System) * float64(time.Second))
	}
	return usage
}
