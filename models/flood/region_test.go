package flood

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"weak"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func newRegionRun(t *testing.T, path, dir string, runner Runner) RegionRun {
	t.Helper()
	name, locate := study.Files(path)
	region, err := study.LoadRegion(name, locate, 0)
	if err != nil {
		t.Fatal(err)
	}
	whole, err := region.Check(func(study.Town, *study.Study) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return RegionRun{Region: region, Whole: whole, Dir: dir, Runner: runner, Keep: func(study.Town, *Results) error { return nil }}
}

func (r RegionRun) mustRun(t *testing.T) *Results {
	t.Helper()
	results, err := r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func quickBrook() brook.Site {
	return brook.New().Replace("study.toml", "log_sd", "sizes = 6\nrecord_years = 40\nlog_sd")
}

func TestTwoLikeTowns(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for mode, years := range map[string]int{"fast": 100_000, "full": 512} {
		site, dir := quickBrook().Replace("study.toml", "seed", fmt.Sprintf("mode = %q\nuncertainty = false\nseed", mode)), t.TempDir()
		// With nothing else drawn, the curve of a far longer study says what any peak costs.
		one := run(t, load(t, site, study.WithYears(int64(8*years))), t.TempDir(), nil).Scenarios[0]
		lossOf := func(score float64) float64 { return one.Curve.Loss(min(1/chance.NormalAbove(score), 800_000)) }
		for _, correlation := range []float64{1, 0, 0.6} {
			random, first, second := rand.New(rand.NewPCG(1, 2)), make([]float64, 2_000_000), make([]float64, 2_000_000)
			for year := range first {
				score := random.NormFloat64()
				first[year], second[year] = lossOf(score), lossOf(0.6*score+0.8*random.NormFloat64())
			}
			if correlation == 0 {
				random.Shuffle(len(second), func(i, j int) { second[i], second[j] = second[j], second[i] })
			}
			for year := range first {
				first[year] += second[year]
			}
			want := ord.Rank(first).Loss
			if correlation == 1 {
				want = func(period float64) float64 { return 2 * one.Curve.Loss(period) }
			}
			path := site.WriteRegion(t, fmt.Sprintf("seed = 1\nyears = %d\ncorrelation = %v", years, correlation), "a", "b")
			got := newRegionRun(t, path, dir, Local{}).mustRun(t).Scenarios[0]
			for i, period := range headlinePeriods {
				if loss, want := got.Losses[i], want(float64(period)); math.Abs(loss.Loss/want-1) > 0.015 {
					t.Errorf("%s mode, with a correlation of %v: %+v, want %.0f", mode, correlation, loss, want)
				}
			}
			if math.Abs(got.AverageAnnualLoss-2*one.AverageAnnualLoss) > 4*got.StandardError || math.Abs(got.Towns[0].Share-0.5) > 0.01 || math.Abs(got.Towns[1].TailShare-0.5) > 0.01 {
				t.Errorf("%s mode: one town loses %v a year, and two %+v", mode, one.AverageAnnualLoss, got.Towns)
			}
			if width, want := (got.Range.High-got.Range.Low)/(one.Range.High-one.Range.Low), math.Sqrt(2+2*correlation); math.Abs(width/want-1) > 0.05 {
				t.Errorf("%s mode, with a correlation of %v: the range is %v times one town's, want %v", mode, correlation, width, want)
			}
		}
	}
}

func TestARegionSolvesOnlyItsNewTownAndHoldsOneTerrain(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site, dir := quickBrook().Append("study.toml", "[[scenario]]\nname = 'wetter'\nflow_factor = 1.1\n"), t.TempDir()
	site["raised.toml"] = site["study.toml"] + "[[scenario]]\nname = 'raised'\nagainst = 'wetter'\nflow_factor = 1.1\nraise_floors = 1\n"
	newRegionRun(t, site.WriteRegion(t, "seed = 1\nyears = 2000\ncorrelation = 0.2", "a"), dir, Local{}).mustRun(t)

	path := site.WriteRegion(t, "seed = 1\nyears = 2000\ncorrelation.a.new = 0.7\n[[town]]\nname = 'new'\nstudy = 'raised.toml'", "a")
	region := newRegionRun(t, path, dir, Local{Progress: func(job *Job, _ uint64, _ string) {
		if !strings.HasPrefix(job.Label, "new.") {
			t.Errorf("%s was computed again", job.Label)
		}
	}})
	var last weak.Pointer[float64]
	var saved Difference
	region.Keep = func(town study.Town, results *Results) error {
		if runtime.GC(); last.Value() != nil {
			t.Error("the last town's terrain is still in memory")
		}
		if last = weak.Make(&results.Study.Scenarios[0].Site.River.Terrain.Bed[0]); town.Name == "new" {
			saved = *results.Scenarios[2].Difference
		}
		return nil
	}
	results := region.mustRun(t)
	wetter, raised := results.Scenarios[1], results.Scenarios[2]
	if d := raised.Difference; raised.Towns[1].Scenario != "wetter" || d.Mean != saved.Mean || d.High != saved.High || d.Against != "wetter" ||
		math.Abs(raised.AverageAnnualLoss-wetter.AverageAnnualLoss-d.Mean) > 0.01 || math.Abs(d.Range.Low/saved.Range.Low-1) > 0.01 {
		t.Errorf("one town's scenario makes the difference %+v there, and %+v in the region, whose towns are %+v", saved, d, raised.Towns)
	}
	if sum := total(raised.BuildingLoss); len(raised.BuildingLoss) != 24 || results.Study.Buildings[12].ID != "a/100" || math.Abs(sum-raised.AverageAnnualLoss) > 0.01 {
		t.Errorf("%d buildings lose %v, and the region %v", len(raised.BuildingLoss), sum, raised.AverageAnnualLoss)
	}
}

func TestAPoolHasEveryTownsJobsAtOnce(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	var mu sync.Mutex
	waiting := map[string]bool{}
	noAgents := pooltest.Start(t, launch.Options{Coordinators: 1})
	pool := &Pool{Client: pooltest.Client(t, noAgents.Analyst), Progress: func(job *Job, _ uint64, _ string) {
		mu.Lock()
		defer mu.Unlock()
		waiting[job.Label] = true
	}}
	region, ended := newRegionRun(t, quickBrook().WriteRegion(t, "seed = 1\nyears = 100\ncorrelation = 0", "a", "b"), t.TempDir(), pool), make(chan error)
	go func() {
		_, err := region.Run(ctx)
		ended <- err
	}()
	pooltest.Eventually(t, "both towns' first jobs were waiting", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return waiting["a.baseline-flows"] && waiting["a.baseline-maps"] && waiting["b.baseline-flows"] && waiting["b.record"]
	})
	cancel()
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "running it again picks it up") {
		t.Errorf("an interrupted region says: %v", err)
	}
}

func TestRegionOnAPool(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	config := filepath.Join(pooltest.Start(t, launch.Options{Agents: 3}).Dir, launch.AnalystFile)
	site := quickBrook().Append("pairs.csv", ",a,solved\na,1,0.6\n")
	path := site.WriteRegion(t, "seed = 1\nyears = 1000\ncorrelation = 'pairs.csv'\n[[town]]\nname = 'solved'\nstudy = 'far/study.toml'\nyears = 32", "a")
	far := filepath.Join(filepath.Dir(path), "far")
	text := "mode = 'full'\n" + strings.NewReplacer(`file = "`, `file = "../`, `curves = "`, `curves = "../`, `occupancy = "`, `occupancy = "../`).Replace(site["study.toml"])
	if err := cmp.Or(os.Mkdir(far, 0o755), os.WriteFile(filepath.Join(far, "study.toml"), []byte(text), 0o644)); err != nil {
		t.Fatal(err)
	}
	if forecast := tidepool[client.Estimate](t, config, "estimate", path); forecast.Shards != 1+8 || forecast.Seconds <= 0 {
		t.Errorf("the estimate is %+v", forecast)
	}
	sealed, local := tidepool[Results](t, config, "flood", "run", path), tidepool[Results](t, "", "flood", "run", path, "--local", "-o", t.TempDir())
	if !sealed.Sealed || local.Sealed || !slices.Equal(sealed.Scenarios[0].Losses, local.Scenarios[0].Losses) {
		t.Errorf("on the pool: %+v; locally: %+v", sealed, local)
	}
	if rows := tidepool[client.JobPage](t, config, "job", "list").Jobs; len(rows) != 1 || rows[0].State != client.Sealed || !rows[0].HasReport || rows[0].Members.Count != len(sealed.Jobs()) {
		t.Errorf("the region is listed as %+v", rows)
	}
	export := filepath.Join(t.TempDir(), "region.zip")
	tidepool[any](t, config, "flood", "export", path, "-o", export)
	if err := os.RemoveAll(filepath.Dir(path)); err != nil {
		t.Fatal(err)
	}
	verdict := tidepool[struct {
		Verified string
		RawFiles int `json:"raw_files"`
		Results  Results
	}](t, "", "flood", "verify", export)
	if verdict.Verified != "full" || verdict.RawFiles != 8 || !slices.Equal(verdict.Results.Scenarios[0].Towns, sealed.Scenarios[0].Towns) {
		t.Errorf("the verdict is %+v", verdict)
	}
}
