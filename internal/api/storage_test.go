package api_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestWhatCannotFitIsRefusedBeforeItRuns(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	maps := writeJob(t, kernels.Job{Shards: 3, Sums: kernels.Map, Wet: kernels.MapWet})
	p.analyst.refused("operator", "account", "quota", "analyst", "1TiB")
	p.operator.refused("500GiB", "account", "quota", "analyst", "1,5 GB")
	contains(t, p.operator.run("account", "quota", "analyst", "5MiB"), "0 B     5.0 MiB")
	p.analyst.refused("quota of 5.0 MiB", "estimate", maps, "--shard-time", "1s")
	p.analyst.refused("quota of 5.0 MiB", "submit", maps)
	p.operator.run("account", "quota", "analyst", "1GiB")
	p.analyst.sealsRightly(p.analyst.job("submit", maps).ID, maps)
	contains(t, p.operator.run("account", "list"), "MiB  1.0 GiB")
	contains(t, p.operator.run("account", "quota", "analyst", "2GiB"), "MiB  2.0 GiB")

	concat := func(shards uint64) string {
		path := writeJob(t, kernels.Job{Shards: shards, Sums: 1000})
		if err := os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), "'sum'", "'concat'", 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	p.analyst.refused("at most 8,388 shards fit", "submit", concat(1_000_000_000))
	p.analyst.run("estimate", concat(8388))
}

func TestUnfinishedJobsKeepTheRoomForTheirResults(t *testing.T) {
	p := startPool(t, smallPool(0))
	file := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 3, Sums: kernels.Map, Wet: kernels.MapWet})))
	first := must(p.analyst.Submit(t.Context(), file, client.SubmitOptions{}))
	const fit = 3
	p.operator.run("account", "quota", "analyst", fmt.Sprint(p.storedBytes()+fit*reduce.MaxKeptBytes(file.Contract)))
	var accepted atomic.Int32
	var all sync.WaitGroup
	for range 2 * fit {
		all.Go(func() {
			if _, err := p.analyst.Submit(t.Context(), file, client.SubmitOptions{}); err == nil {
				accepted.Add(1)
			} else if !strings.Contains(err.Error(), "unfinished jobs") {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if got := accepted.Load(); got == 0 || got >= fit {
		t.Errorf("%d more jobs were accepted, and %d fit in all", got, fit)
	}
	must(p.analyst.Cancel(t.Context(), first.ID))
	must(p.analyst.Submit(t.Context(), file, client.SubmitOptions{}))
}

// writeRows returns a job with 8 MB of concat outputs, in rows of some length.
func writeRows(t *testing.T, length int) string {
	path := writeJob(t, kernels.Job{Shards: 1000, Sums: 1000})
	text := strings.NewReplacer("'sum'", "'concat'", "length = 1000", fmt.Sprint("length = ", length)).Replace(string(must(os.ReadFile(path))))
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// refusedInTime checks that a quota with room for two jobs of [writeRows] takes no more.
func refusedInTime(p testPool, submit func() error) {
	p.operator.run("account", "quota", "analyst", "40MB")
	must(0, errors.Join(submit(), submit()))
	if err := submit(); err == nil || !strings.Contains(err.Error(), "quota") {
		p.t.Errorf("a third job got %v", err)
	}
}

func submitRows(p testPool, length int, options client.SubmitOptions) func() error {
	return func() error {
		_, err := p.analyst.Submit(p.t.Context(), must(jobfile.Load(writeRows(p.t, length))), options)
		return err
	}
}

func TestRoomIsKeptForOneRowFromEachShard(t *testing.T) {
	p := startPool(t, smallPool(0))
	refusedInTime(p, submitRows(p, 1000, client.SubmitOptions{}))
}

func TestRoomIsKeptForTheRowsThatTheSubmitterExpects(t *testing.T) {
	p := startPool(t, smallPool(0))
	refusedInTime(p, submitRows(p, 1, client.SubmitOptions{ConcatBytes: 8000}))
}

// No contract shows how many rows a concat gets. Unless the submitter says, only running the jobs shows that the third does not fit.
func TestJobsThatWriteMoreThanTheyDeclaredKeepToTheQuota(t *testing.T) {
	tier.Long(t)
	const quota = 17_000_000
	p := startPool(t, smallPool(3))
	p.operator.run("account", "quota", "analyst", fmt.Sprint(quota))
	path, ids := writeRows(t, 1), make([]string, 3)
	for i := range ids {
		ids[i] = must(p.analyst.Submit(t.Context(), must(jobfile.Load(path)), client.SubmitOptions{})).ID
	}
	sealed := 0
	for _, id := range ids {
		if p.analyst.await(id, func(j client.Job) bool {
			return j.State == client.Sealed || strings.Contains(j.Waiting, "quota has no room")
		}).State == client.Sealed {
			sealed++
		}
	}
	if stored := p.storedBytes(); stored > quota || sealed == 0 || sealed == len(ids) {
		t.Fatalf("%d jobs were sealed, and the analyst stores %d bytes", sealed, stored)
	}
	p.operator.run("account", "quota", "analyst", "1GiB")
	for _, id := range ids {
		p.analyst.sealsRightly(id, path)
	}
}

func TestAnExtensionBooksTheRowsThatItTakesOver(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	base := must(p.analyst.Submit(t.Context(), must(jobfile.Load(writeRows(t, 1))), client.SubmitOptions{})).ID
	p.analyst.job("wait", base)
	p.operator.run("account", "quota", "analyst", fmt.Sprint(p.storedBytes()+4_000_000))
	p.analyst.refused("quota", "job", "extend", base, "--shards", "1001")
}
