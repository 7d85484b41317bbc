package flood

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestStudyRunsAsManyYearsAsItsPrecisionTakes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const precision = 0.0006
	site := brook.New().Replace("study.toml", "years = 2000", "precision = 0.0006").Append("study.toml", scenarios)
	results := run(t, load(t, site, nil), t.TempDir(), nil)
	baseline := results.Scenarios[0]
	if reached := z95 * baseline.StandardError / baseline.AverageAnnualLoss; reached > precision || reached < precision/2 {
		t.Errorf("%d years reach a precision of %v", results.Years, reached)
	}
	if pilot := baseline.Jobs[len(baseline.Jobs)-2]; pilot.Label != "baseline-years10000" || len(results.Scenarios[2].yearLoss) != int(results.Years) {
		t.Errorf("the round before the last is %s, and a scenario has %d years", pilot.Label, len(results.Scenarios[2].yearLoss))
	}
	shorter := run(t, load(t, site, study.WithYears(3000)), t.TempDir(), nil).Scenarios[0]
	if !slices.Equal(shorter.yearLoss, baseline.yearLoss[:3000]) {
		t.Error("a longer study does not start with the years of a shorter one")
	}
}

func TestPrecisionGoesOnPastFloodsThatNoYearHasMet(t *testing.T) {
	tier.Long(t)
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
	for _, shard := range []int64{40, 67} {
		s := load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.Precision, f.YearsPerShard = "full", 0, 0.015, shard })
		if results := run(t, s, t.TempDir(), nil); results.Years%uint64(shard) != 0 || results.Years == s.Years {
			t.Errorf("with shards of %d, it went from %d years to %d", shard, s.Years, results.Years)
		}
	}
}

func TestPrecisionEndsWhereNoYearHasALoss(t *testing.T) {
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
