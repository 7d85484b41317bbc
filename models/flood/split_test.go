package flood

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// splitMuncie returns Muncie with each cell cut into parts × parts, which leaves its ground as it was.
func splitMuncie(t *testing.T, parts int) *study.Study {
	dir := t.TempDir()
	path := filepath.Join(dir, "terrain.asc")
	err := muncie.Write(dir)
	text, readErr := os.ReadFile(path)
	whole, parseErr := grid.Parse(path, text)
	if err = errors.Join(err, readErr, parseErr); err != nil {
		t.Fatal(err)
	}
	frame, split := whole.Frame, new(bytes.Buffer)
	frame.Columns, frame.Rows, frame.CellSize = parts*frame.Columns, parts*frame.Rows, frame.CellSize/float64(parts)
	height := func(cell int) float64 {
		return whole.Values[cell/frame.Columns/parts*whole.Columns+cell%frame.Columns/parts]
	}
	err = errors.Join(grid.Field{Frame: frame, At: height}.Write(split), os.WriteFile(path, split.Bytes(), 0o644))
	s, loadErr := study.Load(filepath.Join(dir, muncie.StudyFile), func(f *study.File) {
		f.Uncertainty, f.Flows.Sizes, f.Hydraulics.DurationHours = false, 8, new(12.0)
	})
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheLossConvergesOnSmallerCellsWithinTheErrorThatTheStudyGives(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	loss := func(parts int) (average float64) {
		s, shares, flows := splitMuncie(t, parts), []float64{0.3, 0.14, 0.06}, []float64(nil)
		for _, period := range []float64{3, 10, 30} {
			size, _ := s.SizeOfPeriod(period)
			flows = append(flows, size)
		}
		jobs, err := planner{s, t.TempDir(), Local{}}.solveFlows(t.Context(), "flows", &s.Scenarios[0].Site, flows)
		if err != nil {
			t.Fatal(err)
		}
		for i, flood := range floodsOf(jobs) {
			average += shares[i] * roughLoss(flood.depths[1:], &s.Scenarios[0].Portfolio)
		}
		return average
	}
	s := splitMuncie(t, 1)
	s.Years = s.YearsPerShard
	results := run(t, s, t.TempDir(), nil)
	whole, halves, thirds := loss(1), loss(2), loss(3)
	if stated := *results.Cells.SplitError; !(math.Abs(thirds/halves-1) < 0.01 && math.Abs(thirds/whole-1) < min(stated, 0.06)) {
		t.Errorf("the loss is %.0f with an error of %.3f, %.0f on cells of half the size, and %.0f on a third", whole/cents, stated, halves/cents, thirds/cents)
	}
}

// windingRiver has the same ground, of cells of 30 m, however many parts each is cut into.
func windingRiver(parts int, levee float64) brook.Site {
	var houses string
	for x := 135; x < 500; x += 90 {
		houses += fmt.Sprintf("s%[1]d,%[1]d,45,RES,0,200000,0\nn%[1]d,%[1]d,405,RES,0,200000,0\n", x)
	}
	return madeUp(20*parts, 15*parts, 30/float64(parts), func(x, y float64) float64 {
		x, y = math.Floor(x/30)*30+15, math.Floor(y/30)*30+15
		switch off := math.Abs(y - 225 - 90*math.Sin(2*math.Pi*x/600)); {
		case off < 33:
			return 8 - x/1000
		case off < 80:
			return 10 + levee - x/1000
		}
		return 10 - x/1000 + math.Abs(y-225)/1000
	}, houses, `years = 20000
uncertainty = false
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.2, log_skew = 0, sizes = 8, extra_sizes = 8 }
inflow = { edge = "west", from = 210, to = 270 }
outflow = [{ edge = "east", from = 0, to = 450, slope = 0.001 }]
`)
}

func TestTheErrorOfTheCellsIsMeasuredOnAWindingRiver(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for _, levee := range []float64{0, 0.8} {
		whole, thirds := run(t, load(t, windingRiver(1, levee), nil), t.TempDir(), nil), run(t, load(t, windingRiver(3, levee), nil), t.TempDir(), nil)
		moved, stated := math.Abs(thirds.Scenarios[0].AverageAnnualLoss/whole.Scenarios[0].AverageAnnualLoss-1), *whole.Cells.SplitError
		t.Logf("levee %v: moved %.3f, stated %.3f", levee, moved, stated)
		if !(moved > 0.1 && moved < stated && stated < 2.5*moved) {
			t.Errorf("with a levee of %v m, the loss moves by %.3f, and the study says %.3f", levee, moved, stated)
		}
	}
}

func TestAnErrorThatWasNotMeasuredIsNotGiven(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	s := load(t, brook.Fine(2), func(f *study.File) { f.Hydraulics.Subgrid, f.Years = new(2), 1000 })
	if got := run(t, s, t.TempDir(), nil); got.Cells.SplitError != nil || !got.Scenarios[0].Errors.CellsUnmeasured || !got.Scenarios[0].Losses[0].Errors.CellsUnmeasured {
		t.Errorf("a study on a sub-grid gives %+v, and the errors %+v", got.Cells, got.Scenarios[0].Errors)
	}
}

func TestTheCellsAreSplitAsLongAsAShardCanHoldThem(t *testing.T) {
	for side, want := range map[int]bool{1300: true, 2400: true, 3000: false} {
		if got := canSplit(&hydro.River{Terrain: hydro.Terrain{Columns: side, Rows: side, Bed: make([]float64, side*side)}}); got != want {
			t.Errorf("%d² cells can be split: %v", side, got)
		}
	}
}

// The third of these takes no step in one survey, just as its first wave speeds up.
func TestAFloodGoesOnAfterASurveyWithNoStep(t *testing.T) {
	t.Parallel()
	s := load(t, brook.Leveed(), nil)
	for rung := range s.Ladder.Rungs {
		if tiles := sim.SolveSplit(s.Scenarios[0].Site, s.Scenarios[0].Site.Draws.Likeliest(s.Ladder.Size(rung))).Tiles(); total(tiles) == 0 {
			t.Errorf("flood %d has no water", rung)
		}
	}
}

// The house stands at the upstream edge of its cell, in a steep valley. The levee is on a dry hill.
func TestTheErrorOfTheCellsFollowsWhereAHouseStandsWithOrWithoutALevee(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(10, 6, 50, func(x, y float64) float64 { return 10 - x/200 + []float64{6, -1, 0, 0.2, 6, 6}[int(y/50)] }, "house,203,110,RES,0,1000000,0\n", `years = 20000
uncertainty = false
flows = { unit = "m3/s", log_mean = 2, log_sd = 0.2, log_skew = 0, sizes = 16, extra_sizes = 0 }
inflow = { edge = "west", from = 50, to = 100 }
outflow = [{ edge = "east", slope = 0.005 }]
scenario = [{ name = "idle", levee = [{ line = [[100, 270], [400, 270]], raise = 1 }] }]
`)
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios, unchecked(t, onSmallerCells(site, 2))[0]
	if moved := math.Abs(got[0].AverageAnnualLoss - want.AverageAnnualLoss); moved > got[0].Errors.Cells || got[1].Difference.Errors.Cells > moved/100 {
		t.Errorf("the loss moves by %.0f with an error of %.0f, and an idle levee has one of %.0f", moved, got[0].Errors.Cells, got[1].Difference.Errors.Cells)
	}
}

func TestTheErrorOfTheCellsHoldsInTheRarestMap(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const parts, columns = 3, 4
	site := banks(1.6, 2.3, gaugedSea+oneSeries).Replace("study.toml", "years = 100", "years = 20_000")
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(site, parts))[0]
	rarest, missed := len(got.DepthMaps)-1, 0
	for cell, depth := range got.DepthMaps[rarest].Depths {
		middle := (cell/columns*parts+1)*columns*parts + cell%columns*parts + 1
		if off, stated := math.Abs(float64(depth-want.DepthMaps[rarest].Depths[middle])), got.MapErrors[1+rarest].Cells; off > stated {
			t.Logf("cell %d moves by %.3f m, and the map's error is %.3f m", cell, off, stated)
			missed++
		}
	}
	if 10*missed > columns*columns {
		t.Errorf("the error misses %d cells", missed)
	}
}

func TestATownThatIsDryFor500YearsHasAnErrorOfTheCells(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := creeks(2.35, 2.35, true, "years = 100_000\nuncertainty = false\n")
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(site, 2))[0]
	if moved := math.Abs(got.AverageAnnualLoss - want.AverageAnnualLoss); !(moved > 0 && moved < got.Errors.Cells) {
		t.Errorf("a loss of %.1f moves by %.1f, and its error is %.1f", got.AverageAnnualLoss, moved, got.Errors.Cells)
	}
}

func TestAnErrorBeyondTheRarestSplitFloodGrowsNoLargerThanItsFigure(t *testing.T) {
	var losses growing
	const measured = 3000
	losses.errorAt(measured, 5000, 100)
	if got := losses.errorAt(measured, 10_000, 200_000); got > 200_000 {
		t.Errorf("its error is %v", got)
	}
}
