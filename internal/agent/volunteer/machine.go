package volunteer

import (
	"errors"
	"os"
	"runtime"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/sandbox"
)

// assumedMemoryBytes is a small laptop's, for a machine that does not tell.
const assumedMemoryBytes = 4 << 30

// sensors read this machine.
type sensors struct {
	// usedAt outlasts a session, whose idle time the system forgets when it is locked or ends.
	usedAt   time.Time
	last     cpuSeconds
	yielders yielders
}

// cpuSeconds are totals over all cores.
type cpuSeconds struct {
	all, busy float64
	// yielding went to programs of low priority, such as another pool's agent. It may include our own.
	own, yielding float64
}

// othersPercent is the share of all cores that went, since an earlier reading, to programs that somebody may be waiting for.
func (now cpuSeconds) othersPercent(then cpuSeconds) float64 {
	if then.all == 0 || now.all <= then.all {
		return 0
	}
	return 100 * (now.busy - then.busy - max(now.own-then.own, now.yielding-then.yielding)) / (now.all - then.all)
}

// read asks whether the machine is in use only if watchesUse is set, since that can take a process.
func (s *sensors) read(watchesUse bool) reading {
	r := reading{cores: runtime.GOMAXPROCS(0), mostShards: sandbox.DefaultEngine.MostShards(), memoryBytes: assumedMemoryBytes}
	// A shard may grow or end between two readings, so it counts with the larger: the error is then no reason to give work back.
	held := sandbox.ChildResidentBytes()
	if memory, err := mem.VirtualMemory(); err == nil {
		r.memoryBytes = memory.Total
		r.memory = memoryReading{totalBytes: memory.Total, freeBytes: memory.Available + max(held, sandbox.ChildResidentBytes())}
	}
	if limit, err := memlimit.FromCgroup(); err == nil && limit > 0 { // of a container or a service
		r.memoryBytes = min(r.memoryBytes, limit)
	}
	r.power, r.powerErr = readPower()
	if watchesUse {
		var idle time.Duration
		idle, r.idleErr = readIdleTime()
		r.idle = s.noteIdle(idle, time.Now())
	}
	now, err := s.readCPU()
	if r.loadErr = err; err == nil {
		r.othersPercent, s.last = now.othersPercent(s.last), now
	}
	return r
}

// noteIdle takes what the system says, and returns the time since the last use that any reading has shown.
func (s *sensors) noteIdle(idle time.Duration, now time.Time) time.Duration {
	if idle < now.Sub(s.usedAt) {
		s.usedAt = now.Add(-idle)
	}
	return now.Sub(s.usedAt)
}

func (s *sensors) readCPU() (cpuSeconds, error) {
	machine, err := cpu.Times(false)
	if err != nil {
		return cpuSeconds{}, err
	}
	if len(machine) == 0 || machine[0].Idle+machine[0].User == 0 {
		return cpuSeconds{}, errors.New("the system reports no processor times")
	}
	own, err := (&process.Process{Pid: int32(os.Getpid())}).Times()
	if err != nil {
		return cpuSeconds{}, err
	}
	t := machine[0]
	busy := busySeconds(t, runtime.GOOS)
	return cpuSeconds{
		all: busy + t.Idle + t.Iowait + t.Steal, busy: busy,
		own: own.User + own.System + sandbox.ChildProcessorTime().Seconds(), yielding: s.yielders.seconds(t),
	}, nil
}

func busySeconds(t cpu.TimesStat, goos string) float64 {
	if goos == "windows" {
		return t.User + t.System // which has the interrupts in it
	}
	return t.User + t.Nice + t.System + t.Irq + t.Softirq
}

// readDisk returns the size of the disk that holds a folder, and what it would have free without the cache.
func readDisk(dir string, cachedBytes uint64) diskReading {
	usage, err := disk.Usage(dir)
	if err != nil {
		return diskReading{}
	}
	return diskReading{totalBytes: usage.Total, freeBytes: usage.Free + cachedBytes}
}
