package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

const (
	soakReadings = 12
	// soakTurns is the most jobs that an analyst submits, evenly over the time.
	soakTurns = 500
	// stuckAfter is far more than a job of the mix needs.
	stuckAfter = 10 * time.Minute
)

// Soak keeps a pool busy with a mix of tiny, strict, cancelled and large jobs, to show what grows with time.
type Soak struct {
	Fleet    fleet.Profile
	Analysts int
	For      time.Duration
	// LargeShards is the size of the jobs of one analyst in twenty, and of those that are cancelled.
	LargeShards uint64
	// Keep is how many jobs an analyst keeps before deleting the oldest. Zero keeps them all.
	Keep int
}

// NewSoak returns an hour on a small fleet of unlike machines, which come, go and stall, and of which one is flaky.
func NewSoak() Soak {
	return Soak{Analysts: crowdAnalysts, For: time.Hour, LargeShards: 20_000, Fleet: fleet.Profile{
		Agents: 24, Seed: 1, Slots: []int{1, 4, 8, 32}, ShardTime: fleet.Duration{Duration: 20 * time.Millisecond}, SpeedSigma: 0.5, CostSigma: 0.5,
		LeavePerHour: 1, StallPerHour: 4, StallFor: fleet.Duration{Duration: 2 * time.Second},
		Liars: []fleet.Liars{{Kind: fleet.Flaky, Share: 0.01, Rate: 0.001}},
	}}
}

// A Reading is the pool at one moment of a soak. Its sizes are those of the coordinator that has most.
type Reading struct {
	Minutes float64 `json:"minutes"`
	// Sealed counts jobs, each of which had the hash of a local run.
	Sealed        int64  `json:"sealed"`
	HeapBytes     uint64 `json:"heap_bytes"`
	ResidentBytes uint64 `json:"resident_bytes"`
	DiskBytes     uint64 `json:"disk_bytes"`
	Goroutines    int    `json:"goroutines"`
	// Slowest and Fastest are of the speeds that the pool has learnt of its workers.
	Slowest float64 `json:"slowest"`
	Fastest float64 `json:"fastest"`
}

// Readings are in the order of time.
type Readings []Reading

// WriteText writes a row for each.
func (rs Readings) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "minutes\tsealed\theap\tresident\tdisk\tgoroutines\tspeeds")
	for _, r := range rs {
		fmt.Fprintln(table, r)
	}
}

func (r Reading) String() string {
	return fmt.Sprintf("%.0f\t%d\t%s\t%s\t%s\t%d\t%.2f to %.2f", r.Minutes, r.Sealed,
		humanize.IBytes(r.HeapBytes), humanize.IBytes(r.ResidentBytes), humanize.IBytes(r.DiskBytes), r.Goroutines, r.Slowest, r.Fastest)
}

// Run soaks a new pool. A job that fails, sticks or is sealed with a wrong hash ends it with an error.
func (s Soak) Run(ctx context.Context, setup Setup) (readings Readings, err error) {
	rig, err := Start(ctx, setup, s.Fleet)
	if err != nil {
		return nil, err
	}
	defer rig.Stop()
	var sealed atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for number := range s.Analysts {
		group.Go(func() error { return s.analyse(ctx, rig, number, &sealed) })
	}
	group.Go(func() error {
		for range soakReadings {
			if err := sleep(ctx, s.For/soakReadings); err != nil {
				return err
			}
			reading, err := rig.read(ctx)
			if err != nil {
				return err
			}
			reading.Sealed = sealed.Load()
			readings = append(readings, reading)
			fmt.Fprintln(rig.setup.Progress, reading)
		}
		return nil
	})
	err = group.Wait()
	return readings, err
}

// analyse is one analyst, who runs job after job until the time is up.
func (s Soak) analyse(ctx context.Context, rig *Rig, number int, sealed *atomic.Int64) error {
	analyst, err := rig.newAnalyst(ctx, fmt.Sprint("analyst-", number))
	if err != nil {
		return err
	}
	defer analyst.Close()
	random := rand.New(rand.NewPCG(uint64(s.Fleet.Seed), uint64(number)))
	var kept []string
	for turn := 0; turn == 0 || time.Since(rig.readyAt) < s.For; turn++ {
		job, cancelled := s.draw(random, number)
		job.Name = fmt.Sprint("soak-", number, "-", turn)
		job.Seed = job.Name
		ended, err := rig.seeThrough(ctx, analyst, job, cancelled)
		if err != nil {
			return fmt.Errorf("%s: %w", job.Name, err)
		}
		if ended.State == client.Sealed {
			sealed.Add(1)
		}
		if kept = append(kept, ended.ID); s.Keep > 0 && len(kept) > s.Keep {
			if err := analyst.Delete(ctx, kept[0]); err != nil {
				return err
			}
			kept = kept[1:]
		}
		if err := sleep(ctx, s.For/soakTurns); err != nil {
			return err
		}
	}
	return nil
}

// draw returns a job of the mix, and whether its analyst cancels it. If all had large jobs, all would soon be waiting for one.
func (s Soak) draw(random *rand.Rand, analyst int) (job kernels.Job, cancelled bool) {
	job = kernels.Job{Sums: kernels.MainRun, Top: true, Shards: 1 + random.Uint64N(20)}
	switch kind := random.IntN(20); {
	case analyst%20 == 0:
		job.Shards = s.LargeShards
	case kind < 2:
		job.Shards, cancelled = s.LargeShards, true
	case kind < 8:
		job.Shards, job.Assurance = 10*job.Shards, "strict"
	}
	return job, cancelled
}

// seeThrough returns a job once it has ended, and checks its hash if it is sealed.
func (r *Rig) seeThrough(ctx context.Context, analyst *client.Client, job kernels.Job, cancelled bool) (client.Job, error) {
	ctx, stop := context.WithTimeout(ctx, stuckAfter)
	defer stop()
	file, err := r.loadJob(job)
	if err != nil {
		return client.Job{}, err
	}
	defer os.RemoveAll(r.path(job.Name))
	submitted, err := submit(ctx, analyst, file)
	if err != nil {
		return client.Job{}, err
	}
	if cancelled {
		return insist(ctx, func() (client.Job, error) { return analyst.Cancel(ctx, submitted.ID) })
	}
	ended, err := analyst.Wait(ctx, submitted.ID, nil)
	if err = cmp.Or(err, ended.Err()); err != nil {
		return ended, err
	}
	return ended, checkHash(ctx, job, ended.ResultHash)
}

func (r *Rig) read(ctx context.Context) (Reading, error) {
	reading := Reading{Minutes: time.Since(r.readyAt).Minutes()}
	for _, n := range slices.DeleteFunc(slices.Clone(r.Pool.Nodes), isGateway) {
		metrics := metricsOf(n)
		if metrics == "" {
			return reading, fmt.Errorf("%s does not answer", n.Name)
		}
		// The heap in use swings between collections, but the next one's goal follows what was live at the last.
		reading.HeapBytes = max(reading.HeapBytes, uint64(figureIn(metrics, "go_memstats_next_gc_bytes")))
		reading.ResidentBytes = max(reading.ResidentBytes, uint64(figureIn(metrics, "process_resident_memory_bytes")))
		reading.Goroutines = max(reading.Goroutines, int(figureIn(metrics, "go_goroutines")))
		reading.DiskBytes = max(reading.DiskBytes, folderBytes(n.Data))
	}
	page, err := insist(ctx, func() (client.WorkerPage, error) { return r.Operator.Workers(ctx, client.WorkerFilter{}) })
	if err != nil || len(page.Workers) == 0 {
		return reading, cmp.Or(err, errors.New("the pool lists no workers"))
	}
	slices.SortFunc(page.Workers, func(a, b client.Worker) int { return cmp.Compare(a.Speed, b.Speed) })
	reading.Slowest, reading.Fastest = page.Workers[0].Speed, page.Workers[len(page.Workers)-1].Speed
	return reading, nil
}

// folderBytes leaves out the files that go while it counts.
func folderBytes(dir string) (total uint64) {
	_ = filepath.Walk(dir, func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			total += uint64(file.Size())
		}
		return nil
	})
	return total
}
