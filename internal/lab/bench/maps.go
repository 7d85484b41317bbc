package bench

import (
	"context"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

// Maps is a [Series] in which each shard writes a map that is a quarter wet.
func Maps(run fleet.Run) Scenario {
	s := Series(run)
	s.Job = kernels.Job{Shards: s.Job.Shards, Sums: kernels.Map, Wet: kernels.MapWet}
	return s
}

// DiskPeak is the most that one coordinator stored during a run.
type DiskPeak struct {
	Name        string `json:"name"`
	ObjectBytes uint64 `json:"object_bytes"`
	// UsedBytes is of its whole disk, and so says little of one that it shares.
	UsedBytes uint64 `json:"used_bytes"`
}

// watchStorage asks the pool until the function that it returns is called, which fills in run's figures.
func (r *Rig) watchStorage(ctx context.Context) func(run *Run) {
	const poll = 250 * time.Millisecond
	var disks []DiskPeak
	var logged, loggedBefore uint64
	var leader string
	sample := func() {
		pool, err := r.Operator.Pool(ctx)
		if err != nil {
			return
		}
		for i, c := range pool.Coordinators {
			if c.Role == "leader" && (c.Name != leader || pool.LoggedBytes < loggedBefore) {
				leader, loggedBefore = c.Name, pool.LoggedBytes
			}
			if i == len(disks) {
				disks = append(disks, DiskPeak{Name: c.Name})
			}
			if c.Disk != nil {
				disks[i].ObjectBytes = max(disks[i].ObjectBytes, c.Disk.ObjectBytes)
				disks[i].UsedBytes = max(disks[i].UsedBytes, c.Disk.TotalBytes-c.Disk.FreeBytes)
			}
		}
		logged, loggedBefore = logged+pool.LoggedBytes-loggedBefore, pool.LoggedBytes
	}

	stop := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for r.Operator != nil {
			sample()
			select {
			case <-stop:
				sample()
				return
			case <-time.After(poll):
			}
		}
	})
	end := sync.OnceFunc(func() { close(stop) })
	return func(run *Run) {
		end()
		watching.Wait()
		run.LoggedBytes, run.Disks = logged, disks
	}
}
