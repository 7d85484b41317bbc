package subgrid

import (
	"context"
	"math"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// MostSize bounds a Layout's.
	MostSize = 64
	// PilotBytes is the memory that a pilot flood's cells may take.
	PilotBytes = 832 << 20
)

// Choice is the size of a study's cells, in those of its terrain, and what pilot floods found of their error.
//
// Only the analyst chooses a size above 1. A few floods cannot show that it is safe for all the others.
type Choice struct {
	Size int `json:"size"`
	// Against is the size that pilot floods compared it with. That is 1, unless the terrain is too large.
	Against int `json:"compared_with,omitempty"`
	// Error is the share by which the chance of a depth then differs, in a typical part of the flooded land.
	// LevelError is the root mean square of the difference in that depth, in metres.
	Error      float64 `json:"error,omitempty"`
	LevelError float64 `json:"level_error_m,omitempty"`
	// WorstError is as Error, for the patch of land where that is greatest.
	WorstError float64 `json:"worst_error,omitempty"`

	hydro.Tuning `json:"-"`
}

// Bytes returns the memory that a flood takes on a river's terrain, in cells of a size.
func Bytes(r *hydro.River, size int) uint64 {
	t := hydro.Terrain{Columns: (r.Terrain.Columns + size - 1) / size, Rows: (r.Terrain.Rows + size - 1) / size}
	if size > 1 {
		t.Subgrid.Size = size
	}
	return t.FloodBytes(len(r.Settings.Roughness) > 0)
}

// Smallest returns the least size at which a river's floods fit so much memory.
func Smallest(r *hydro.River, bytes uint64) int {
	size := 1
	for Bytes(r, size) > bytes {
		size++
	}
	return size
}

// Untuned returns cells of a size as they are without pilot floods.
func Untuned(size int) Choice {
	if size <= 2 {
		return Choice{Size: size}
	}
	return Choice{Size: size, Tuning: hydro.Tuning{Turning: usualTurning}}
}

// A Solver runs some pilot floods of a site, and returns each one's depths at its plots. No two calls have one label.
type Solver func(ctx context.Context, label string, site *sim.Site, pilots sim.Pilots) ([][]float64, error)

// Fit tunes cells of a size to a few floods on the finest cells, and finds the error that is left. It looks at no building.
func Fit(ctx context.Context, site sim.Site, size int, solve Solver) (Choice, error) {
	choice := Untuned(size)
	if size <= Smallest(&site.River, PilotBytes) {
		return choice, nil
	}
	turned, rougher := choice.Tuning, choice.Tuning
	turned.Turning, rougher.Rougher = turned.Turning+turningStep, rougher.Rougher+rougherStep
	t := newTrial(site, size, solve)
	truth, depths, err := t.compare(ctx, "pilot", pilotsOf(choice.Tuning, turned, rougher))
	if err != nil {
		return choice, err
	}
	turn, roughen := truth.fit(depths)
	choice.Turning, choice.Rougher = choice.Turning+float64(turn*turningStep), roughen*rougherStep
	if depths, err = solve(ctx, "tuned"+strconv.Itoa(size), t.coarse, pilotsOf(choice.Tuning)); err != nil {
		return choice, err
	}
	return t.measured(choice, truth, depths), nil
}

// Measure returns cells that were fitted to one terrain, with the error that they have on another.
func Measure(ctx context.Context, site sim.Site, fitted Choice, solve Solver) (Choice, error) {
	t := newTrial(site, fitted.Size, solve)
	truth, depths, err := t.compare(ctx, "tuned", pilotsOf(fitted.Tuning))
	if err != nil {
		return fitted, err
	}
	return t.measured(fitted, truth, depths), nil
}

// A trial is a site with probes for plots: on its own terrain, on the finest cells that fit a pilot, and on larger ones.
type trial struct {
	site, fine, coarse *sim.Site
	finest, size       int
	solve              Solver
}

func newTrial(site sim.Site, size int, solve Solver) trial {
	site.Plots = Probes(&site.River.Terrain, mostProbes)
	finest := Smallest(&site.River, PilotBytes)
	return trial{&site, new(New(&site.River, finest).Site(site)), new(New(&site.River, size).Site(site)), finest, size, solve}
}

// compare solves the truth, and meanwhile some floods on the larger cells.
func (t trial) compare(ctx context.Context, label string, floods sim.Pilots) (*truth, [][]float64, error) {
	var fine, coarse [][]float64
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		fine, err = t.solve(ctx, "pilot"+strconv.Itoa(t.finest), t.fine, pilotsOf(Untuned(t.finest).Tuning))
		return err
	})
	group.Go(func() (err error) {
		coarse, err = t.solve(ctx, label+strconv.Itoa(t.size), t.coarse, floods)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return newTruth(t.site, fine), coarse, nil
}

func (t trial) measured(choice Choice, truth *truth, depths [][]float64) Choice {
	choice.Against, choice.LevelError = t.finest, truth.levelError(depths)
	choice.Error, choice.WorstError = math.Min(truth.error(truth.misfit(depths)), 1), math.Min(truth.worst(depths), 1)
	return choice
}
