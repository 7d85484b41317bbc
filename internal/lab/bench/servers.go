package bench

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/internal/launch"
)

// Load is what the processes on this machine did for a while, on average.
type Load struct {
	// LeaderLock is the share of the time that the busiest coordinator's lock was held.
	LeaderLock float64 `json:"leader_lock"`
	// Cores are by role.
	Cores map[string]float64 `json:"cores"`
	// WrittenBytesPerSecond went from all the servers to their disks.
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
}

func (l Load) coresByRole() string {
	return fmt.Sprintf("%.1f, %.1f, %.1f", l.Cores[launch.Coordinator], l.Cores[launch.Gateway], l.Cores[fleetRole])
}

// watchServers returns a function that gives the load from now until its first call.
func (r *Rig) watchServers() func() Load {
	var nodes []launch.Node
	if r.Pool != nil {
		nodes = slices.Clone(r.Pool.Nodes)
	}
	type totals struct{ lockSeconds, writtenBytes float64 }
	read := func() (all []totals) {
		for _, n := range nodes {
			t := totals{lockSeconds: metric(n, "tidepool_step_seconds_sum")}
			if counters, err := (&process.Process{Pid: int32(n.PID)}).IOCounters(); err == nil {
				t.writtenBytes = float64(counters.DiskWriteBytes)
			}
			all = append(all, t)
		}
		return all
	}
	before, cpuBefore, began := read(), r.sampleProcesses(), time.Now()
	return sync.OnceValue(func() Load {
		load, seconds := Load{Cores: map[string]float64{}}, time.Since(began).Seconds()
		for _, u := range usageBetween(cpuBefore, r.sampleProcesses()) {
			load.Cores[u.Role] = u.CPUSeconds / seconds
		}
		for i, after := range read() { // a node that has died gives zeros
			load.LeaderLock = max(load.LeaderLock, (after.lockSeconds-before[i].lockSeconds)/seconds)
			load.WrittenBytesPerSecond += max(after.writtenBytes-before[i].writtenBytes, 0) / seconds
		}
		return load
	})
}
