package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// checkedStudy is what flood check found in a study, a region or one of its towns.
type checkedStudy struct {
	Name  string         `json:"name"`
	Facts []report.Fact  `json:"facts"`
	Towns []checkedStudy `json:"towns,omitempty"`
}

func (c checkedStudy) write(w io.Writer, kind string) {
	writeField(w, kind, c.Name)
	for _, fact := range c.Facts {
		writeField(w, fact.Topic, fact.Text)
	}
	for _, town := range c.Towns {
		fmt.Fprintln(w)
		town.write(w, "Town")
	}
}

func loadRegion(path string, years int64) (*study.Region, error) {
	name, locate := study.Files(path)
	return study.LoadRegion(name, locate, years)
}

func checkRegion(cmd *cobra.Command, path string) error {
	region, err := loadRegion(path, 0)
	if err != nil {
		return err
	}
	found := checkedStudy{Name: region.Name, Facts: []report.Fact{report.DescribeDependence(region.Dependence.Least, region.Dependence.Most)}}
	if region.Catalogue != nil {
		found.Facts[0] = report.DescribeSharedStorms()
	}
	_, err = region.Check(func(town study.Town, s *study.Study) error {
		found.Towns = append(found.Towns, checkedStudy{Name: town.Name, Facts: report.Describe(s)})
		return cmd.Context().Err()
	})
	if err != nil {
		return err
	}
	return cli.Print(cmd, found, func(w io.Writer) { found.write(w, "Region") })
}

// A regionRun is what a studyRun has besides, if it is of a region.
type regionRun struct {
	*study.Region
	done atomic.Int64 // towns
}

// openRegion reads every town first, so that no mistake in the last waits for the floods of the others.
func (run *studyRun) openRegion(ctx context.Context, path string, years int64) error {
	region, err := loadRegion(path, years)
	if err != nil {
		return err
	}
	run.region = &regionRun{Region: region}
	run.study, err = region.Check(func(town study.Town, s *study.Study) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return report.CheckFolder(report.TownDir(run.dir, town), s)
	})
	return err
}

// follow returns what shows the progress of the run's jobs.
func (run *studyRun) follow(out io.Writer) (flood.Progress, *jobBars) {
	if run.region != nil {
		bars := &jobBars{out: out, forecast: run.region.outlook}
		return bars.show, bars
	}
	progress := newStudyProgress(out, run.study)
	run.tracker = progress.Tracker
	return progress.set, &progress.jobBars
}

func (r *regionRun) outlook() string {
	return fmt.Sprintf("%d of %d towns done", r.done.Load(), len(r.Towns))
}

// results computes the study or the region. It writes those of each town as it goes.
func (run studyRun) results(ctx context.Context) (*flood.Results, error) {
	if run.region == nil {
		return flood.Run(ctx, run.study, run.dir, run.runner)
	}
	return flood.RegionRun{Region: run.region.Region, Whole: run.study, Dir: run.dir, Runner: run.runner, Keep: func(town study.Town, results *flood.Results) error {
		defer run.region.done.Add(1)
		return report.Write(report.TownDir(run.dir, town), results)
	}}.Run(ctx)
}

// writeTowns writes each town's part in a region's baseline.
func writeTowns(w io.Writer, results *flood.Results) {
	if results.Region == nil {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "town\taverage annual loss\tshare\tshare beyond the %d-year loss\t\n", flood.TailPeriod)
	for _, town := range results.Scenarios[0].Towns {
		fmt.Fprintf(table, "%s\t%s\t%.1f%%\t%.1f%%\t\n", cli.Line(town.Name), cli.Line(report.Money(results.Currency).Exact(town.AverageAnnualLoss)), 100*town.Share, 100*town.TailShare)
	}
	table.Flush()
	fmt.Fprintln(w)
}

// forecastRegion adds up its towns' forecasts. They share the pool, so only the longest that any of them leaves it idle adds to their work.
func forecastRegion(ctx context.Context, pool *client.Client, path string) (whole studyEstimate, err error) {
	region, err := loadRegion(path, 0)
	if err != nil {
		return whole, err
	}
	var busy, idle float64
	_, err = region.Check(func(_ study.Town, s *study.Study) error {
		town, err := forecastStudy(ctx, pool, s)
		if err != nil {
			return err
		}
		whole.ShardSeconds += (town.ShardSeconds - whole.ShardSeconds) * float64(town.Shards) / float64(whole.Shards+town.Shards)
		whole.FloodSeconds += (town.FloodSeconds - whole.FloodSeconds) * float64(town.Floods) / float64(max(whole.Floods+town.Floods, 1))
		whole.Shards, whole.Floods, whole.CoreHours = whole.Shards+town.Shards, whole.Floods+town.Floods, whole.CoreHours+town.CoreHours
		whole.RunsPerShard, whole.Slots, whole.Waiting, whole.Advice = town.RunsPerShard, town.Slots, cmp.Or(whole.Waiting, town.Waiting), cmp.Or(whole.Advice, town.Advice)
		work := town.CoreHours * time.Hour.Seconds() / town.Slots
		busy, idle = busy+work, max(idle, town.Seconds-work)
		return nil
	})
	if whole.Waiting == "" {
		whole.Seconds = busy + idle
	}
	return whole, err
}
