package bench

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/internal/launch"
)

const (
	// clientsRole is the benchmark's own process.
	clientsRole = "clients"
	// A fleet is short of CPU if it uses fullShare of its cores, or if one in ten of its timers is late by lateShare of a shard's time, and by leastLate.
	fullShare, lateShare, leastLate = 0.9, 0.05, 20 * time.Millisecond
	// From crowdedShare on, what a virtual machine's host takes spoils the figures.
	crowdedShare = 0.1
)

// Load is what the processes on this machine did for a while, on average.
type Load struct {
	// LeaderLock is the share of the time that the busiest coordinator's lock was held.
	LeaderLock float64 `json:"leader_lock"`
	// Cores are by role.
	Cores map[string]float64 `json:"cores"`
	// WrittenBytesPerSecond went from all the servers to their disks.
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
	// Doubts say why the figures may not be the pool's: the fleet was the limit, or the machine's host.
	Doubts []string `json:"doubts,omitempty"`
}

func (l Load) serverCores() float64 { return l.Cores[launch.Coordinator] + l.Cores[launch.Gateway] }

func (l Load) coresByRole() string {
	return fmt.Sprintf("%.1f, %.1f, %.1f", l.Cores[launch.Coordinator], l.Cores[launch.Gateway], l.Cores[fleetRole])
}

// watchServers returns a function that gives the load from now until its first call. Only that function waits for the nodes.
func (r *Rig) watchServers() func() Load {
	var nodes []launch.Node
	if r.Pool != nil {
		nodes = slices.Clone(r.Pool.Nodes)
	}
	sampleAll := func() []sample {
		samples := r.sampleProcesses()
		if times, err := (&process.Process{Pid: int32(os.Getpid())}).Times(); err == nil {
			samples = append(samples, sample{role: clientsRole, pid: os.Getpid(), cpuSeconds: times.User + times.System})
		}
		return samples
	}
	readBefore, cpuBefore, lagsBefore, began := readNodes(nodes), sampleAll(), r.FleetReport().Lags, time.Now()
	usedBefore, stolenBefore := machineTimes()
	return sync.OnceValue(func() Load {
		load, seconds := Load{Cores: map[string]float64{}}, time.Since(began).Seconds()
		for _, u := range usageBetween(cpuBefore, sampleAll()) {
			load.Cores[u.Role] = u.CPUSeconds / seconds
		}
		load.Doubts = r.doubtsOfFleet(load, r.FleetReport().Lags.Plus(-1, lagsBefore).Quantile(0.9))
		if used, stolen := machineTimes(); stolen-stolenBefore > crowdedShare*(used-usedBefore) {
			load.Doubts = append(load.Doubts, fmt.Sprintf("the machine's host held back %.0f%% of the CPU time", 100*(stolen-stolenBefore)/(used-usedBefore)))
		}
		before := readBefore()
		for i, after := range readNodes(nodes)() {
			if seconds := after.at.Sub(before[i].at).Seconds(); after.answered && before[i].answered {
				load.LeaderLock = max(load.LeaderLock, (after.lockSeconds-before[i].lockSeconds)/seconds)
				load.WrittenBytesPerSecond += (after.writtenBytes - before[i].writtenBytes) / seconds
			}
		}
		return load
	})
}

func (r *Rig) doubtsOfFleet(load Load, lag time.Duration) []string {
	used, own := load.Cores[fleetRole]+load.Cores[clientsRole], float64(len(r.cores.others))
	switch {
	case own > 0 && used >= fullShare*own:
		return []string{fmt.Sprintf("the fleet was the limit: with the clients it used %.1f of its %.0f cores", used, own)}
	case lag > max(leastLate, time.Duration(lateShare*float64(r.Profile.ShardTime.Duration))):
		return []string{fmt.Sprintf("the fleet was the limit: a tenth of its timers were %v late", lag.Round(time.Millisecond))}
	}
	return nil
}

// machineTimes returns the seconds for which this machine's cores have had work, and those of them that its host gave to others.
func machineTimes() (used, stolen float64) {
	times, _ := cpu.Times(false) // without them there is no doubt
	for _, t := range times {
		used, stolen = used+t.User+t.System+t.Softirq+t.Steal, stolen+t.Steal
	}
	return used, stolen
}

type nodeTotals struct {
	answered                  bool
	at                        time.Time
	lockSeconds, writtenBytes float64
}

// readNodes asks them all at once, and returns a function that waits for their totals.
func readNodes(nodes []launch.Node) func() []nodeTotals {
	var reading sync.WaitGroup
	all := make([]nodeTotals, len(nodes))
	for i, n := range nodes {
		reading.Go(func() {
			metrics := metricsOf(n)
			all[i] = nodeTotals{answered: metrics != "", at: time.Now(), lockSeconds: figureIn(metrics, "tidepool_step_seconds_sum")}
			if counters, err := (&process.Process{Pid: int32(n.PID)}).IOCounters(); err == nil {
				all[i].writtenBytes = float64(counters.DiskWriteBytes)
			}
		})
	}
	return func() []nodeTotals {
		reading.Wait()
		return all
	}
}
