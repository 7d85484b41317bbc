package subgrid

import (
	"context"
	"math"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// MostSize bounds a Layout's.
	MostSize = 64
	// shardBytes is the memory that a flood's cells may take, unless a study asks for smaller ones.
	shardBytes = 832 << 20
	// fewCells are solved so quickly that a choice would cost more than it saved.
	fewCells = 1 << 14
	// fewestAcross is how many of the solver's cells must be left along the grid's shorter side.
	fewestAcross = 8
	// A study accepts no more Error or WorstError by itself. See journal/flood-subgrid.md.
	mostError, mostWorstError = 0.02, 0.1
)

// Choice is the size of a study's cells, in those of its terrain.
type Choice struct {
	Size int `json:"size"`
	// Chosen is false if the study's file gave it.
	Chosen bool `json:"chosen"`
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

// Finest returns the smallest cells that a study may choose for a river, as they are without pilot floods.
func Finest(r *hydro.River) Choice {
	size := 1
	for Bytes(r, size) > shardBytes {
		size++
	}
	return Untuned(size)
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

// Choose solves a few floods on the finest cells and on larger ones, and returns the largest that are close
// enough. If a size is given, it only tunes that and finds its error. It looks at no building.
func Choose(ctx context.Context, site sim.Site, given int, solve Solver) (Choice, error) {
	finest, terrain := Finest(&site.River), &site.River.Terrain
	if given > 0 && given <= finest.Size {
		return Untuned(given), nil
	}
	// Twice the size costs more than all the others together, so it waits until they have failed.
	rounds := [][]int{{6 * finest.Size, 4 * finest.Size, 3 * finest.Size}, {2 * finest.Size}}
	for i := range rounds {
		rounds[i] = slices.DeleteFunc(rounds[i], func(size int) bool {
			return len(terrain.Bed) <= fewCells || size > MostSize || min(terrain.Columns, terrain.Rows) < fewestAcross*size
		})
	}
	if given > 0 {
		rounds = [][]int{{given}}
	}
	c := chooser{site: site, solve: solve, finest: finest}
	c.site.Plots = probes(terrain)
	c.truth = sync.OnceValues(func() (*truth, error) { return c.solveFinest(ctx) })
	for _, sizes := range rounds {
		choices, err := c.try(ctx, sizes, given > 0)
		if err != nil {
			return Choice{}, err
		}
		for _, choice := range choices {
			choice.Chosen = given == 0
			if !choice.Chosen || c.closeEnough(choice) {
				return choice, nil
			}
		}
	}
	finest.Chosen = true
	return finest, nil
}

type chooser struct {
	site   sim.Site // with probes for plots
	solve  Solver
	finest Choice
	truth  func() (*truth, error)
	laying sync.Mutex // a layout of a county takes a gigabyte
}

// closeEnough holds every patch of land to the limit of the mean, if the floods top a levee late or meet an opening.
func (c *chooser) closeEnough(choice Choice) bool {
	truth, _ := c.truth() // which the choice was made from
	if choice.Error > mostError || choice.WorstError > mostWorstError {
		return false
	}
	return choice.WorstError <= mostError || !truth.jumps() && !truth.floodsOpening(choice.Size)
}

func (c *chooser) coarse(size int) *sim.Site {
	c.laying.Lock()
	defer c.laying.Unlock()
	return new(New(&c.site.River, size).Site(c.site))
}

func (c *chooser) solveFinest(ctx context.Context) (*truth, error) {
	depths, err := c.solve(ctx, "pilot"+strconv.Itoa(c.finest.Size), c.coarse(c.finest.Size), pilotsOf(c.finest.Tuning))
	if err != nil {
		return nil, err
	}
	return newTruth(&c.site, depths), nil
}

// try tunes some sizes at once.
func (c *chooser) try(ctx context.Context, sizes []int, always bool) ([]Choice, error) {
	choices := make([]Choice, len(sizes))
	var group errgroup.Group // a failure cancels none, since they share the truth
	for i, size := range sizes {
		if i == 0 {
			group.Go(func() error { _, err := c.truth(); return err })
		}
		group.Go(func() (err error) { choices[i], err = c.tune(ctx, size, always); return err })
	}
	return choices, group.Wait()
}

// tune fits a size's two free numbers to the truth, and solves the floods again to see what error is left.
// It spares those unless it must always know, or the fit shows that they could be close enough.
func (c *chooser) tune(ctx context.Context, size int, always bool) (Choice, error) {
	choice, site := Untuned(size), c.coarse(size)
	turned, rougher := choice.Tuning, choice.Tuning
	turned.Turning, rougher.Rougher = turned.Turning+turningStep, rougher.Rougher+rougherStep
	depths, err := c.solve(ctx, "pilot"+strconv.Itoa(size), site, pilotsOf(choice.Tuning, turned, rougher))
	if err != nil {
		return choice, err
	}
	truth, err := c.truth()
	if err != nil {
		return choice, err
	}
	turn, roughen, expected := truth.fit(depths)
	choice.Turning, choice.Rougher = choice.Turning+float64(turn*turningStep), roughen*rougherStep
	choice.Against, choice.Error = c.finest.Size, expected
	if !always && expected > 2*mostError {
		return choice, nil
	}
	if depths, err = c.solve(ctx, "tuned"+strconv.Itoa(size), site, pilotsOf(choice.Tuning)); err != nil {
		return choice, err
	}
	choice.Error, choice.LevelError = truth.error(truth.misfit(depths)), truth.levelError(depths)
	choice.Error, choice.WorstError = math.Min(choice.Error, 1), math.Min(truth.worst(depths), 1)
	return choice, nil
}
