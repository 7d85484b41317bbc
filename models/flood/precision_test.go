package flood

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestStudyRunsAsManyYearsAsItsPrecisionTakes(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const precision = 0.002
	site := brook.New().Replace("study.toml", "years = 2000", "precision = 0.002").Append("study.toml", scenarios)
	results := run(t, load(t, site, nil), t.TempDir(), nil)
	baseline, figures := results.Scenarios[0], results.Precision.Figures
	if reached := z95 * baseline.StandardError / baseline.AverageAnnualLoss; reached > precision || reached < precision/4 || !figures[0].Reached || len(figures) != 1+len(results.Scenarios) {
		t.Errorf("%d years reach a precision of %v, and have the figures %+v", results.Years, reached, figures)
	}
	first := slices.IndexFunc(baseline.Jobs, func(job JobRecord) bool { return job.Label == "baseline-years10000" })
	if first < 0 || first == len(baseline.Jobs)-1 || len(results.Scenarios[2].yearLoss) != int(results.Years) {
		t.Errorf("the first round is job %d of %d, and a scenario has %d years", first, len(baseline.Jobs), len(results.Scenarios[2].yearLoss))
	}
	shorter := run(t, load(t, site, study.WithYears(3000)), t.TempDir(), nil).Scenarios[0]
	if !slices.Equal(shorter.yearLoss, baseline.yearLoss[:3000]) {
		t.Error("a longer study does not start with the years of a shorter one")
	}
}

func TestPrecisionGoesOnPastFloodsThatNoYearHasMet(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	dir := t.TempDir()
	truth := run(t, load(t, seldomTopped(), study.WithYears(200_000)), dir, nil).Scenarios[0].AverageAnnualLoss
	results := run(t, load(t, seldomTopped(), func(f *study.File) { f.Mode, f.Years, f.Precision = "full", 0, 0.2 }), dir, nil)
	if got := results.Scenarios[0].AverageAnnualLoss; math.Abs(got/truth-1) > 0.3 {
		t.Errorf("%d years lose %.0f each, want %.0f", results.Years, got, truth)
	}
}

func TestEachRoundOfAPrecisionIsWholeShards(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	with := func(mode string, precision float64, shard int64) *Results {
		return run(t, load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.Precision, f.YearsPerShard = mode, 0, precision, shard }), t.TempDir(), nil)
	}
	if results := with(sim.Fast, 0.002, 670); results.Years%670 != 0 || results.Years < 20_000 {
		t.Errorf("with shards of 670, it went to %d years", results.Years)
	}
	usual := with(sim.Full, 0.015, 0)
	for _, shard := range []int64{40, 67} {
		if results := with(sim.Full, 0.015, shard); results.Years == 256 || results.Scenarios[0].AverageAnnualLoss != usual.Scenarios[0].AverageAnnualLoss {
			t.Errorf("with shards of %d it took %d years, and without %d", shard, results.Years, usual.Years)
		}
	}
}

func TestPrecisionEndsWhereNoYearHasALoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	s := load(t, oneHouse(425, 1.5, "precision = 0.01"), nil)
	results, err := Run(t.Context(), s, t.TempDir(), oneRound{Local{}, s.Years})
	if err != nil {
		t.Fatal(err)
	}
	if got := results.Scenarios[0]; got.AverageAnnualLoss != 0 || got.StandardError == 0 {
		t.Errorf("it loses %v ± %v", got.AverageAnnualLoss, got.StandardError)
	}
}

// oneRound refuses any round of a precision but that of so many years.
type oneRound struct {
	Runner
	years uint64
}

func (r oneRound) Run(ctx context.Context, job *Job) error {
	if _, years, found := strings.Cut(job.Label, "-years"); found && years != fmt.Sprint(r.years) {
		return errors.New("the rounds go on")
	}
	return r.Runner.Run(ctx, job)
}

func TestTheRoundsOfFullModeSolveEachYearOnce(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir, site := t.TempDir(), brook.Leveed().Append("study.toml", "[[scenario]]\nname = 'sound'\nfragility.weak = [[103, 0]]\n")
	rounds := run(t, load(t, site, func(f *study.File) { f.Years, f.Precision = 0, 0.05 }), dir, nil)
	whole := run(t, load(t, site, study.WithYears(int64(rounds.Years))), dir, nil)
	shards, last := uint64(0), JobRecord{}
	for _, job := range rounds.Scenarios[0].Jobs {
		if strings.HasPrefix(job.Label, "baseline-floods") {
			shards, last = shards+job.Shards, job
		}
	}
	if shards*rounds.Study.YearsPerShard != rounds.Years || last.Shards == shards {
		t.Errorf("%d years took %d shards, of which the last round has %d", rounds.Years, shards, last.Shards)
	}
	for i, want := range whole.Scenarios {
		figures := func(s Scenario) []any {
			return []any{s.AverageAnnualLoss, s.StandardError, s.Range, s.Losses, s.Difference, s.Reaches, s.WorstYears, s.BuildingChance, s.WetChance, s.DepthMaps, s.MapErrors}
		}
		if got := rounds.Scenarios[i]; !reflect.DeepEqual(figures(got), figures(want)) {
			t.Errorf("%s loses %v in rounds and %v in one job, or differs otherwise", got.Name, got.AverageAnnualLoss, want.AverageAnnualLoss)
		}
	}
}

func TestPrecisionCoversEachFigureOrSaysThatItDoesNot(t *testing.T) {
	t.Parallel()
	// Each error is a share of its figure with 1,024 years.
	for name, c := range map[string]struct {
		average, hundred, difference float64
		years                        uint64
		reached                      []bool
	}{
		"all at once":            {0.01, 0.01, 0.01, 1024, []bool{true, true, true}},
		"the average":            {0.2, 0.01, 0.01, 32_768, []bool{true, true, true}},
		"the 100-year loss":      {0.01, 0.03, 0.01, 2048, []bool{true, true, true}},
		"the difference":         {0.01, 0.01, 0.025, 1536, []bool{true, true, true}},
		"too small a difference": {0.01, 0.03, 0.5, 2048, []bool{true, true, false}},
		"a cliff at 100 years":   {0.01, 5, 0.01, 1024, []bool{true, false, true}},
	} {
		r := rounds{study: &study.Study{Mode: sim.Full, Years: 1024, YearsPerShard: 4, Precision: 0.02}}
		var found []Scenario
		for more := true; more; {
			fallen := math.Pow(1024/float64(r.study.Years), 0.7) / z95
			found = []Scenario{
				{AverageAnnualLoss: 1, StandardError: c.average * fallen, Losses: []PeriodLoss{{ReturnPeriod: 100, Loss: 1, StandardError: c.hundred * fallen}}},
				{Difference: &Difference{Mean: -1, StandardError: c.difference * fallen}},
			}
			more, _ = r.next(found)
		}
		var reached []bool
		for _, figure := range precisionOf(0.02, found).Figures {
			reached = append(reached, figure.Reached)
		}
		if r.study.Years != c.years || !slices.Equal(reached, c.reached) {
			t.Errorf("%s: %d years reach %v, want %d and %v", name, r.study.Years, reached, c.years, c.reached)
		}
	}
}

func TestNoPrecisionIsClaimedForALossThatTheStudyCannotTell(t *testing.T) {
	baseline := Scenario{AverageAnnualLoss: 10, Losses: []PeriodLoss{{ReturnPeriod: 100, Loss: 500, Leap: &Leap{Low: 100, High: 900}}}}
	if figures := precisionOf(0.02, []Scenario{baseline}).Figures; len(figures) != 1 || figures[0].Value != 10 {
		t.Errorf("it gives %+v", figures)
	}
}
