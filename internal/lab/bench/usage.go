package bench

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

const fleetRole = "fleet"

// Usage is what the processes of one role used during a run.
type Usage struct {
	Role      string `json:"role"`
	Processes int    `json:"processes"`
	// CPUSeconds is of all of them, and BusiestCPUSeconds of one, such as the leader.
	CPUSeconds        float64 `json:"cpu_seconds"`
	BusiestCPUSeconds float64 `json:"busiest_cpu_seconds"`
	// PeakCores is the most CPU that one of them used in any one second.
	PeakCores float64 `json:"peak_cores"`
	// PeakBytes is the most that any one of them has had resident since it started.
	PeakBytes uint64 `json:"peak_bytes"`
}

// sample is one process's totals.
type sample struct {
	role       string
	pid        int
	cpuSeconds float64
	peakBytes  uint64
}

// watchUsage samples the processes each second, until the function that it returns is called.
func (r *Rig) watchUsage() func() []Usage {
	first, peakCores, stop := r.sampleProcesses(), map[string]float64{}, make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for last, lastAt := first, time.Now(); ; {
			select {
			case <-stop:
				return
			case <-time.After(time.Second):
			}
			next, at := r.sampleProcesses(), time.Now()
			for _, u := range usageBetween(last, next) {
				peakCores[u.Role] = max(peakCores[u.Role], u.BusiestCPUSeconds/at.Sub(lastAt).Seconds())
			}
			last, lastAt = next, at
		}
	})
	return sync.OnceValue(func() []Usage {
		close(stop)
		watching.Wait()
		roles := usageBetween(first, r.sampleProcesses())
		for i := range roles {
			roles[i].PeakCores = peakCores[roles[i].Role]
		}
		return roles
	})
}

// usageOf is zero for a role that was not watched.
func (r Run) usageOf(role string) Usage {
	if i := slices.IndexFunc(r.Usage, func(u Usage) bool { return u.Role == role }); i >= 0 {
		return r.Usage[i]
	}
	return Usage{}
}

// sampleProcesses gives the last sample again for one that has died.
func (r *Rig) sampleProcesses() (samples []sample) {
	add := func(role string, pid int) {
		if times, err := (&process.Process{Pid: int32(pid)}).Times(); err == nil {
			r.lastSamples[pid] = sample{role, pid, times.User + times.System, peakBytes(pid)}
		}
		if last, known := r.lastSamples[pid]; known {
			samples = append(samples, last)
		}
	}
	r.restarting.Lock()
	defer r.restarting.Unlock()
	if r.Pool != nil {
		for _, node := range r.Pool.Nodes {
			add(node.Role, node.PID)
		}
	}
	for _, pid := range r.fleet.PIDs() {
		add(fleetRole, pid)
	}
	return samples
}

// peakBytes is zero on systems other than Linux.
func peakBytes(pid int) uint64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, figure, _ := strings.Cut(string(status), "VmHWM:")
	var kib uint64
	_, _ = fmt.Sscan(figure, &kib)
	return kib << 10
}

func usageBetween(before, after []sample) (roles []Usage) {
	for _, s := range after {
		if i := slices.IndexFunc(before, func(b sample) bool { return b.pid == s.pid }); i >= 0 {
			s.cpuSeconds -= before[i].cpuSeconds
		}
		i := slices.IndexFunc(roles, func(u Usage) bool { return u.Role == s.role })
		if i < 0 {
			i, roles = len(roles), append(roles, Usage{Role: s.role})
		}
		u := &roles[i]
		u.Processes++
		u.CPUSeconds += s.cpuSeconds
		u.BusiestCPUSeconds, u.PeakBytes = max(u.BusiestCPUSeconds, s.cpuSeconds), max(u.PeakBytes, s.peakBytes)
	}
	return roles
}
