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

// ProcessorTime returns what all children have used, the living and the dead.
func ProcessorTime() time.Duration {
	family.Lock()
	defer family.Unlock()
	total := family.dead
	for p, last := range family.living {
		family.living[p] = max(last, p.Usage().Processor)
		total += family.living[p]
	}
	return total
}

// ResidentBytes returns the memory that all living children hold.
func ResidentBytes() (total uint64) {
	family.Lock()
	defer family.Unlock()
	for p := range family.living {
		total += p.Usage().ResidentBytes
	}
	return total
}

var family = struct {
	sync.Mutex
	// living has each child's last reading, which stands in between its death and End.
	living map[*Process]time.Duration
	dead   time.Duration
}{living: map[*Process]time.Duration{}}

// Usage is zero once the child has died.
func (p *Process) Usage() (usage Usage) {
	child := process.Process{Pid: int32(p.cmd.Process.Pid)}
	if memory, err := child.MemoryInfo(); err == nil {
		usage.ResidentBytes = memory.RSS
	}
	if times, err := child.Times(); err == nil {
		usage.Processor = time.Duration((times.User + times.System) * float64(time.Second))
	}
	return usage
}
