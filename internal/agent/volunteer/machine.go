package volunteer

import (
	"errors"
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/mem"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/sandbox"
)

// assumedMemoryBytes is a small laptop's, for a machine that does not tell.
const assumedMemoryBytes = 4 << 30

// sensors read this machine. They judge whether it is in use by the processor's
// load, which a service can see, and not by the keyboard, which it cannot.
type sensors struct{ last cpuSeconds }

// cpuSeconds are totals over all cores.
type cpuSeconds struct{ all, others float64 }

func (s *sensors) read(settings Settings) reading {
	r := reading{cores: runtime.GOMAXPROCS(0), memoryBytes: assumedMemoryBytes}
	if memory, err := mem.VirtualMemory(); err == nil {
		r.memoryBytes = memory.Total
	}
	if limit, err := memlimit.FromCgroup(); err == nil && limit > 0 { // of a container or a service
		r.memoryBytes = min(r.memoryBytes, limit)
	}
	if settings.MainsOnly {
		r.onBattery, r.batteryErr = onBattery()
	}
	now, err := readCPU()
	if r.loadErr = err; err == nil {
		if s.last.all > 0 && now.all > s.last.all {
			r.othersPercent = 100 * (now.others - s.last.others) / (now.all - s.last.all)
		}
		s.last = now
	}
	return r
}

func readCPU() (cpuSeconds, error) {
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
	busy := t.User + t.Nice + t.System + t.Irq + t.Softirq
	return cpuSeconds{all: busy + t.Idle + t.Iowait + t.Steal, others: busy - own.User - own.System - sandbox.ChildProcessorTime().Seconds()}, nil
}
