package api_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestWhatCannotFitIsRefusedBeforeItRuns(t *testing.T) {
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
