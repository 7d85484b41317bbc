package flood

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

const scenarios = `
[[scenario]]
name = "levee"
[[scenario.levee]]
line = [[50, 550], [1550, 550]]
raise = 1
[[scenario]]
name = "wetter"
flow_factor = 1.02
`

func run(t *testing.T, s *study.Study, dir string, progress Progress) *Results {
	t.Helper()
	results, err := Run(t.Context(), s, dir, Local{progress})
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func TestScenariosAreComparedYearByYear(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	results := run(t, load(t, brook.New().Append("study.toml", scenarios), nil), t.TempDir(), nil)
	baseline, levee, wetter := results.Scenarios[0], results.Scenarios[1], results.Scenarios[2]

	want := ord.MomentsOf(baseline.yearLoss)
	if math.Abs(baseline.AverageAnnualLoss/want.Mean-1) > 1e-12 || math.Abs(baseline.StandardDeviation/want.SD-1) > 1e-12 {
		t.Errorf("the sums give %v ± %v, but the years %+v", baseline.AverageAnnualLoss, baseline.StandardDeviation, want)
	}
	if worst := baseline.WorstYears[0]; worst.Loss != baseline.Ranking[0] || worst.Loss != baseline.yearLoss[worst.Year] {
		t.Errorf("the worst year is %+v, but the ranking starts with %v", worst, baseline.Ranking[0])
	}
	if levee.Difference.High >= 0 {
		t.Errorf("the levee changed the loss by %+v", levee.Difference)
	}
	if d := wetter.Difference; d.Low <= 0 || d.StandardError > baseline.StandardError/5 {
		t.Errorf("2%% more flow changed the loss by %+v; the baseline's own error is %v", d, baseline.StandardError)
	}
	// The years share their draws, so more flow never lowers a loss.
	for year, loss := range wetter.yearLoss {
		if change := loss - baseline.yearLoss[year]; change < 0 {
			t.Fatalf("more flow lowered the loss of year %d by %v", year, -change)
		}
	}

	var labels []string
	for _, job := range results.Jobs() {
		labels = append(labels, strings.TrimRight(job.Label, "12"))
	}
	if !slices.Equal(slices.Compact(labels), []string{
		"split", "unsplit", "baseline-flows", "baseline-extra", "baseline-maps", "baseline-years", "levee-split", "levee-unsplit", "levee-flows", "levee-extra", "levee-maps",
		"baseline-whole", "baseline-halved", "levee-whole", "levee-halved", "levee-whole_after", "levee-halved_after", "levee-years",
		"wetter-split", "wetter-unsplit", "wetter-maps", "wetter-years",
	}) || results.Sealed {
		t.Errorf("jobs %v; sealed: %v", labels, results.Sealed)
	}
}

func TestYearsReadTheFlowsJobsOutput(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	plan, err := Prepare(t.Context(), load(t, brook.New(), nil), t.TempDir(), Local{})
	if err != nil {
		t.Fatal(err)
	}
	floods := floodsOf(plan.Scenarios[0].Flows)
	if len(floods) != 80 || plan.Scenarios[0].Years.Record().Depths != contract.HashOf(depthsInput(floods)) {
		t.Errorf("a table of %d rows is not the input %v", len(floods), plan.Scenarios[0].Years.Record().Depths)
	}
}

func TestExtraFloodsGoWhereTheDepthsJump(t *testing.T) {
	var floods []solved
	for flow := 10.0; flow <= 200; flow += 10 {
		behindLevee := 0.0
		if flow > 95 {
			behindLevee = 2
		}
		floods = append(floods, solved{standing: standing{depths: []float64{flow}}, tiles: []float64{flow / 50, behindLevee}})
	}
	flows := extraFlows(floods, 9)
	if len(flows) != 9 || flows[0] <= 80 || flows[8] >= 110 || !slices.Equal(flows[3:6], []float64{92.5, 95, 97.5}) {
		t.Errorf("with a jump between 90 and 100, the extra flows are %v", flows)
	}
	for i := range floods {
		floods[i].chance, floods[i].tiles = math.Pow(0.5, float64(i)), append(floods[i].tiles, 0.1*float64(min(i/3, 1)))
	}
	if flows := extraFlows(floods, 20); flows[3] >= 50 {
		t.Errorf("with a small jump in common floods as well, the extra flows are %v", flows)
	}
	dry := []solved{{standing: standing{depths: []float64{10, 0}}}, {standing: standing{depths: []float64{20, 0}}}, {standing: standing{depths: []float64{30, 0}}}}
	if flows := extraFlows(dry, 2); !slices.Equal(flows, []float64{15, 25}) {
		t.Errorf("with no jump, the extra flows are %v", flows)
	}
}

func TestNeitherShardsNorCoresChangeTheLosses(t *testing.T) {
	tier.Long(t)
	dir := t.TempDir()
	sharded := func(yearsPerShard int64) Scenario {
		return run(t, load(t, brook.New(), func(f *study.File) { f.Years, f.YearsPerShard = 300, yearsPerShard }), dir, nil).Scenarios[0]
	}
	whole, single := sharded(300), sharded(1)
	if !slices.Equal(whole.yearLoss, single.yearLoss) || !slices.Equal(whole.BuildingLoss, single.BuildingLoss) ||
		!slices.Equal(whole.WetChance, single.WetChance) || !slices.Equal(whole.WorstYears, single.WorstYears) {
		t.Error("one shard and 300 give different losses")
	}
	if err := os.Remove(filepath.Join(dir, jobsFolder, "baseline-years", localNote)); err != nil {
		t.Fatal(err)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if !reflect.DeepEqual(sharded(1), single) {
		t.Error("one core gives other results")
	}
}

func TestFullModeAgreesWithFastMode(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	inMode := func(mode string, years int64) *Results {
		return run(t, load(t, brook.New(), func(f *study.File) { f.Mode, f.Years = mode, years }), t.TempDir(), nil)
	}
	fast, full := inMode("fast", 100_000).Scenarios[0], inMode("full", 1024).Scenarios[0]
	if len(full.Jobs) != 5 || math.Abs(fast.AverageAnnualLoss/full.AverageAnnualLoss-1) > 0.01 {
		t.Errorf("fast mode loses %v; full mode %v, in %d jobs", fast.AverageAnnualLoss, full.AverageAnnualLoss, len(full.Jobs))
	}
	for cell, chance := range full.WetChance {
		if math.Abs(fast.WetChance[cell]-chance) > 0.05 {
			t.Errorf("cell %d is wet in %v of years, but %v in fast mode", cell, chance, fast.WetChance[cell])
		}
	}
}

func TestOnlyChangedOrDamagedJobsRunAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir := t.TempDir()
	computed := func(site brook.Site) (labels []string) {
		var mu sync.Mutex
		run(t, load(t, site, nil), dir, func(job *Job, _ uint64, _ string) {
			mu.Lock()
			defer mu.Unlock()
			labels = append(labels, job.Label)
		})
		return slices.Compact(labels)
	}
	computed(brook.New())
	if got := computed(brook.New().Replace("study.toml", "seed = 7", "seed = 8")); !slices.Equal(got, []string{"baseline-years"}) {
		t.Errorf("a new seed ran %v", got)
	}
	note := filepath.Join(dir, jobsFolder, "baseline-flows", localNote)
	data, err := os.ReadFile(note)
	if err != nil {
		t.Fatal(err)
	}
	data[100] ^= 1
	if err := os.WriteFile(note, data, 0o644); err != nil {
		t.Fatal(err)
	}
	if got := computed(brook.New().Replace("study.toml", "seed = 7", "seed = 8")); !slices.Equal(got, []string{"baseline-flows"}) {
		t.Errorf("a flipped bit ran %v", got)
	}
}

func TestAScenarioWithFarLargerFloodsComputesOnlyItself(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	alone := run(t, load(t, brook.New(), nil), t.TempDir(), nil).Scenarios[0]
	beside := run(t, load(t, brook.New().Append("study.toml", "[[scenario]]\nname = 'double'\nflow_factor = 2\n"), nil), t.TempDir(), nil).Scenarios
	if !reflect.DeepEqual(alone.Jobs, beside[0].Jobs) {
		t.Errorf("the baseline loses %v alone, and %v in other jobs beside a scenario", alone.AverageAnnualLoss, beside[0].AverageAnnualLoss)
	}
	same := run(t, load(t, brook.New().Replace("study.toml", "log_mean = 2.2", "log_mean = 2.50103"), nil), t.TempDir(), nil).Scenarios[0]
	top := func(s Scenario) float64 { return s.Floods[len(s.Floods)-1].Size }
	if double := beside[1]; math.Abs(double.AverageAnnualLoss/same.AverageAnnualLoss-1) > 0.005 || top(double) < top(same)/1.251 {
		t.Errorf("the scenario loses %v in floods of up to %v, and twice the river %v in up to %v", double.AverageAnnualLoss, top(double), same.AverageAnnualLoss, top(same))
	}
}

func TestAScenarioWithFarSmallerFloodsSolvesThem(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	large := func() brook.Site { return brook.New().Replace("study.toml", "log_mean = 2.2", "log_mean = 2.7") }
	dammed := run(t, load(t, large().Append("study.toml", "[[scenario]]\nname = 'dam'\nflow_factor = 0.1\n"), nil), t.TempDir(), nil).Scenarios[1]
	same := run(t, load(t, large().Replace("study.toml", "log_mean = 2.7", "log_mean = 1.7"), nil), t.TempDir(), nil).Scenarios[0]
	if math.Abs(dammed.AverageAnnualLoss/same.AverageAnnualLoss-1) > 0.03 {
		t.Errorf("the scenario loses %v, and a tenth of the river %v", dammed.AverageAnnualLoss, same.AverageAnnualLoss)
	}
	for cell, want := range same.WetChance {
		if math.Abs(dammed.WetChance[cell]-want) > 0.06 {
			t.Fatalf("cell %d is wet with a chance of %v, want %v", cell, dammed.WetChance[cell], want)
		}
	}
}

func TestASmallRingDikeBesideAWideRiverGetsItsExtraFloods(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(16, 16, 50, func(x, y float64) float64 {
		switch {
		case y > 150 && y < 250:
			return 8 - x/2000
		case max(math.Abs(x-425), math.Abs(y-425)) == 50:
			return 11.5
		}
		return 10 - x/2000 + math.Abs(y-200)/1000
	}, "house,425,425,RES,0,1000000,0\n", `years = 100_000
inflow = { edge = "west", from = 150, to = 250 }
outflow = [{ edge = "east", slope = 0.0005 }]
flows = { unit = "m3/s", log_mean = 2.5, log_sd = 0.25, log_skew = 0 }
`)
	usual := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	many := run(t, load(t, site, func(f *study.File) { f.Flows.Sizes = 256 }), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	if !(math.Abs(usual/many-1) < 0.03) {
		t.Errorf("the house loses %v, and %v with eight times the floods", usual, many)
	}
}

// wrongRows computes each job, and then empties an output of one.
type wrongRows struct{}

func (wrongRows) Run(ctx context.Context, job *Job) error {
	err := Local{}.Run(ctx, job)
	if err == nil && job.Label == "baseline-flows" {
		job.Result.Outputs[sim.TilesOutput] = job.Result.Outputs[sim.ReachedOutput]
	}
	return err
}

// noRows empties the output that it names.
type noRows string

func (n noRows) Run(ctx context.Context, job *Job) error {
	err := Local{}.Run(ctx, job)
	if err == nil && job.Result.Outputs[string(n)].Rows() > 0 {
		job.Result.Outputs[string(n)] = reduce.Table{}
	}
	return err
}

func TestTheRowsOfEveryJobAreCounted(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for output, site := range map[string]brook.Site{
		sim.LimitsOutput: brook.Estuary(), sim.RefitsOutput: brook.Estuary(), sim.WeightedYearsOutput: brook.Estuary(), sim.WeightedFloodsOutput: brook.Estuary(), sim.RareOutput: brook.New(),
	} {
		_, err := Run(t.Context(), load(t, site, func(f *study.File) { f.Years = 100 }), t.TempDir(), noRows(output))
		if err == nil || !strings.Contains(err.Error(), output+" has 0 rows") {
			t.Errorf("%s: got %v", output, err)
		}
	}
}

func TestAResultWithOtherRowsThanItsKernelWritesStopsTheStudy(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s, dir := load(t, brook.New(), nil), t.TempDir()
	if _, err := Run(t.Context(), s, dir, wrongRows{}); err == nil || !strings.Contains(err.Error(), "baseline-flows: its result is wrong") {
		t.Fatalf("got %v", err)
	}
	var again atomic.Bool
	run(t, s, dir, func(job *Job, _ uint64, _ string) { again.CompareAndSwap(false, job.Label == "baseline-flows") })
	if !again.Load() {
		t.Error("the next run kept that result")
	}
}
