package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/valleys"
)

// Region is made-up towns under one loss curve, on agents that compute flat out. The analyst's commands are real processes.
type Region struct {
	Towns valleys.Region
	Fleet fleet.Profile
	// Percent is how much of the export is computed again.
	Percent float64
}

// NewRegion returns the run at full size, for this machine's cores.
func NewRegion() Region {
	return Region{Towns: valleys.Large(), Fleet: fleet.Profile{Agents: max(runtime.GOMAXPROCS(0), 3), Seed: 1}, Percent: 100}
}

// Run computes the region on a new pool, then again with new values and with new curves, and verifies the last export.
func (b Region) Run(ctx context.Context, setup Setup) (Result, error) {
	rig, err := Start(ctx, setup, b.Fleet)
	if err != nil {
		return Result{}, err
	}
	defer rig.Stop()
	r := &regionRun{Rig: rig, result: Result{Scenario: "region", Agents: b.Fleet.Agents, Seed: b.Fleet.Seed}}
	// Idle machines would check the first run during the next, which would seem to cost that.
	if _, err := r.command(ctx, rig.operatorFile, nil, "pool", "idle-checks", "off"); err != nil {
		return Result{}, err
	}
	dir, towns, export := rig.path("region"), b.Towns, rig.path("region.zip")
	if err := towns.Write(dir); err != nil {
		return Result{}, err
	}
	path, results := filepath.Join(dir, valleys.RegionFile), new(flood.Results)
	first, err := r.measure(ctx, "first run", results, "flood", "run", path)
	if err == nil {
		err = r.noteSize(ctx, results)
	}
	if err != nil {
		return Result{}, err
	}
	for i, scale := range []*float64{&towns.Prices, &towns.Damage} {
		*scale *= 1.1
		if err := towns.WritePrices(dir); err != nil {
			return Result{}, err
		}
		name, before := []string{"new values", "new curves"}[i], results.Scenarios[0].AverageAnnualLoss
		again, err := r.measure(ctx, name, results, "flood", "run", path)
		if err != nil {
			return Result{}, err
		}
		r.result.note(name+": times the loss before", results.Scenarios[0].AverageAnnualLoss/before)
		r.result.note(name+": percent of the first run's CPU time, in all", 100*again/first)
	}
	if _, err := r.measure(ctx, "export", nil, "flood", "export", path, "-o", export); err != nil {
		return Result{}, err
	}
	if info, err := os.Stat(export); err == nil {
		r.result.note("export: MB", float64(info.Size())/1e6)
	}
	if rig.StopFleet(); !setup.ReplayLater {
		_, err = r.measure(ctx, fmt.Sprintf("verify --percent %v", b.Percent), nil, "flood", "verify", export, "--percent", fmt.Sprint(b.Percent))
	}
	return r.result, err
}

type regionRun struct {
	*Rig
	result Result
}

// measure notes what one of the analyst's commands takes, and returns the CPU time of all processes together.
func (r *regionRun) measure(ctx context.Context, name string, printed any, args ...string) (cpuSeconds float64, err error) {
	began, before := time.Now(), r.sampleProcesses()
	analyst, err := r.command(ctx, filepath.Join(r.Pool.Dir, launch.AnalystFile), printed, args...)
	if err != nil {
		return 0, err
	}
	fmt.Fprintf(r.setup.Progress, "region: %s took %.1f s\n", name, time.Since(began).Seconds())
	r.result.note(name+": seconds", time.Since(began).Seconds())
	r.result.note(name+": the analyst's peak MiB", float64(analyst.PeakBytes>>20))
	r.result.note(name+": the analyst's CPU-seconds", analyst.CPUSeconds)
	for _, role := range usageBetween(before, r.sampleProcesses()) {
		cpuSeconds += role.CPUSeconds
	}
	r.result.note(name+": the pool's CPU-seconds", cpuSeconds)
	return cpuSeconds + analyst.CPUSeconds, nil
}

// command runs tidepool with a client config, and decodes what it prints.
func (r *regionRun) command(ctx context.Context, config string, printed any, args ...string) (used Usage, err error) {
	var stdout, stderr bytes.Buffer
	run := exec.CommandContext(ctx, r.setup.Tidepool, append(args, "--json")...)
	run.Env, run.Stdout, run.Stderr = append(os.Environ(), client.ConfigVariable+"="+config, "XDG_CACHE_HOME="+r.path("cache")), &stdout, &stderr
	if err := run.Start(); err != nil {
		return used, err
	}
	ended := make(chan error)
	go func() { ended <- run.Wait() }()
	for {
		select {
		case <-time.After(10 * time.Millisecond): // the peak goes with the process
			used.PeakBytes = max(used.PeakBytes, peakBytes(run.Process.Pid))
		case err := <-ended:
			if message := bytes.TrimSpace(stderr.Bytes()); err != nil {
				return used, fmt.Errorf("tidepool %v: %w: %s%s", args, err, message[bytes.LastIndexByte(message, '\n')+1:], &stdout)
			}
			used.CPUSeconds = (run.ProcessState.UserTime() + run.ProcessState.SystemTime()).Seconds()
			return used, json.Unmarshal(stdout.Bytes(), &printed)
		}
	}
}

func (r *regionRun) noteSize(ctx context.Context, results *flood.Results) error {
	var cells, buildings, floods, wet int
	for _, town := range results.Region.Towns {
		cells, buildings = cells+town.Cells, buildings+town.Buildings
	}
	for _, record := range results.Jobs() {
		job, err := r.Analyst.Outputs(ctx, record.ID)
		if err != nil {
			return err
		}
		extents, maps := job.Outputs[sim.WetOutput], job.Outputs[sim.MapOutput]
		r.result.Shards += record.Shards
		if extents.Length() > 0 {
			file, _ := extents.File() // only a sum can fail
			for _, eight := range file {
				wet += bits.OnesCount8(eight)
			}
			floods += extents.Rows()
		}
		if maps.Length() > 0 {
			file, _ := maps.File()
			for cell := range sim.Map(file).Len() {
				wet += int(min(sim.Map(file).At(cell), 1))
			}
			floods += maps.Rows()
		}
	}
	r.result.note("towns", float64(len(results.Region.Towns)))
	r.result.note("cells", float64(cells))
	r.result.note("buildings", float64(buildings))
	r.result.note("floods of the ladders and maps", float64(floods))
	r.result.note("wet cells solved in those", float64(wet))
	r.result.note("average annual loss", results.Scenarios[0].AverageAnnualLoss)
	return nil
}
