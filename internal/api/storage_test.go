package api_test

import (
	"os"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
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
