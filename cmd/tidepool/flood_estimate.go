package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"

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
	outline, err := flood.NewOutline(cmd.Context(), s, dir, flood.Local{})
	if err != nil {
		return err
	}
	forecast := func(job *flood.Job, jobs, shards uint64) (client.Estimate, error) {
		tried, err := takeSample(cmd.Context(), job.File, within(sampleTime))
		if err != nil {
			return client.Estimate{}, err
		}
		return pool.Estimate(cmd.Context(), tried.request(job.File, jobs, shards))
	}
	scenarios := uint64(len(s.Scenarios))
	whole := studyEstimate{Floods: outline.Floods}
	if whole.Estimate, err = forecast(outline.Years, scenarios, scenarios*outline.Years.File.Contract.Shards); err != nil {
		return err
	}
	if outline.Flood != nil {
		floods, err := forecast(outline.Flood, 1, outline.Floods)
		if err != nil {
			return err
		}
		whole.FloodSeconds, whole.CoreHours, whole.Seconds = floods.ShardSeconds, whole.CoreHours+floods.CoreHours, whole.Seconds+floods.Seconds
		whole.Waiting = cmp.Or(whole.Waiting, floods.Waiting)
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
