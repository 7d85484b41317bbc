package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// isStudy reports whether a file is a flood study, which has buildings, and not a job, which has a kernel.
func isStudy(path string) bool {
	var keys map[string]any
	return tomltext.ReadFile(path, &keys) == nil && keys["kernel"] == nil && keys["buildings"] != nil
}

// studyEstimate is a whole study's forecast. Its shards are those of the years.
type studyEstimate struct {
	client.Estimate
	Floods       uint64  `json:"floods_before_years"`
	FloodSeconds float64 `json:"flood_seconds"`
}

// estimateStudy forecasts a study's floods, and then its years, which wait for them.
func estimateStudy(cmd *cobra.Command, pool *client.Client, path string) error {
	s, err := study.Load(path, nil)
	if err != nil {
		return err
	}
	if _, err := pool.Me(cmd.Context()); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tidepool-estimate-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cmd.PrintErrln("timing a few floods and years on this machine")
	timed, err := timeStudy(cmd.Context(), s, dir)
	if err != nil {
		return err
	}
	whole := studyEstimate{Floods: timed.floods.Shards}
	if whole.Estimate, err = pool.Estimate(cmd.Context(), timed.years); err != nil {
		return err
	}
	if whole.Floods > 0 {
		floods, err := pool.Estimate(cmd.Context(), timed.floods)
		if err != nil {
			return err
		}
		whole.FloodSeconds, whole.CoreHours, whole.Seconds = floods.ShardSeconds, whole.CoreHours+floods.CoreHours, whole.Seconds+floods.Seconds
		whole.Waiting = cmp.Or(whole.Waiting, floods.Waiting)
	}
	if timed.cells > s.Subgrid {
		whole.Advice = strings.TrimSpace("The floods were timed on larger cells, so they may take half as long, or twice. " + whole.Advice)
	}
	if s.Precision != 0 {
		whole.Advice = strings.TrimSpace(fmt.Sprintf("This is the first round, of %s years, which shows how many more the precision takes. %s", count(s.Years), whole.Advice))
	}
	return cli.Print(cmd, whole, func(w io.Writer) {
		if whole.Floods > 0 {
			writeField(w, "floods", fmt.Sprintf("%s of about %.2g s each, before the years", count(whole.Floods), whole.FloodSeconds))
		}
		writeEstimate(w, whole.Estimate)
	})
}

// A timedStudy is what to ask a pool, and the size of cell on which it was found.
type timedStudy struct {
	floods, years client.EstimateRequest
	cells         int
}

// timeStudy tries ever larger cells, until the floods are quick. Only the largest may take as long as they need.
func timeStudy(ctx context.Context, s *study.Study, dir string) (timedStudy, error) {
	sizes, patience := flood.QuickCells(s), 14*time.Second // of which compiling the kernel can take a third
	for _, size := range sizes[:len(sizes)-1] {
		hurried, cancel := context.WithTimeout(ctx, patience)
		timed, err := timeOnCells(hurried, s, size, dir)
		tooSlow := err != nil && errors.Is(hurried.Err(), context.DeadlineExceeded)
		if cancel(); !tooSlow {
			return timed, err
		}
		patience /= 2
	}
	return timeOnCells(ctx, s, sizes[len(sizes)-1], dir)
}

func timeOnCells(ctx context.Context, s *study.Study, size int, dir string) (timedStudy, error) {
	timed := timedStudy{cells: size}
	outline, err := flood.NewOutline(ctx, s, size, dir, flood.Local{})
	if err != nil {
		return timed, err
	}
	var idleSeconds float64
	if outline.Idle != nil {
		tried, err := takeSample(ctx, outline.Idle.File, within(0))
		if err != nil {
			return timed, err
		}
		idleSeconds = tried.longest.Seconds()
	}
	request := func(job flood.OutlinedJob, jobs, shards uint64) (client.EstimateRequest, error) {
		tried, err := takeSample(ctx, job.File, within(sampleTime/2))
		if err != nil {
			return client.EstimateRequest{}, err
		}
		r := tried.request(job.File, jobs, shards)
		scaled := func(seconds float64) float64 { return job.Times * max(seconds-idleSeconds, seconds/4) }
		r.ShardSeconds, r.LongestSeconds, r.MemoryBytes = scaled(r.ShardSeconds), scaled(r.LongestSeconds), job.MemoryBytes
		return r, nil
	}
	if timed.years, err = request(outline.Years, outline.YearsJobs, outline.YearsJobs*outline.YearShards); err == nil && outline.Floods > 0 {
		timed.floods, err = request(outline.Flood, 1, outline.Floods)
		timed.floods.LongestSeconds *= outline.Chain
	}
	return timed, err
}
