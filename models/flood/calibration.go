package flood

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// In metres. A solved flood may miss its observed levels on average by a foot, which can double a loss, and by
// what the marks' own error leaves in their mean. See journal/terrain-and-evidence.md.
const maxBias, markError, maxRMSE = 0.3, 0.3, 0.75

// Calibration compares a study with facts from outside its terrain. Its heights are in Unit.
type Calibration struct {
	Unit   string `json:"unit"`
	Survey *Fit   `json:"survey,omitempty"`
	Floods []Fit  `json:"floods,omitempty"`
	// NoBanks says that the study states that its site has no bank or levee to survey.
	NoBanks bool `json:"no_banks,omitempty"`
}

// Fit is one observed flood or a gauge's rating as the solver gives it, or the terrain at the surveyed points.
type Fit struct {
	Name     string `json:"name"`
	IsRating bool   `json:"is_rating,omitempty"`
	Misfit   `json:"misfit"`
	Readings []Reading `json:"points"`
}

// fitOf takes the water, in metres, at each point of a terrain, and the level of the water that is nearest to it.
func fitOf(name string, s *study.Study, points []study.Point, depths, nearest []float64) Fit {
	fit, bed := Fit{Name: name}, s.Scenarios[0].Site.River.Terrain.Bed
	for i, point := range points {
		fit.Readings = append(fit.Readings, readingAt(point, bed[point.Cell]/s.Height.SI, depths[i]/s.Height.SI, nearest[i]/s.Height.SI))
	}
	fit.Misfit = *misfitOf(fit.Readings)
	return fit
}

// evidence is what the evidence says, if there is any, and the jobs of the observed floods.
type evidence struct {
	found *Calibration
	jobs  []*Job
}

// calibrate solves each observed flood on the solver's cells, and refuses a study that misses one.
func (p planner) calibrate(ctx context.Context, cells *laidCells) (evidence, error) {
	s := cells.asRead
	if len(s.Surveyed)+len(s.Observed) == 0 {
		return evidence{}, nil
	}
	var floods []study.ObservedFlood
	for _, observation := range s.Observed {
		floods = append(floods, observation.Floods...)
	}
	c, jobs := &Calibration{Unit: s.Height.Name, NoBanks: s.HasNoBanks}, make([]*Job, len(floods))
	if len(s.Surveyed) > 0 {
		c.Survey = new(fitOf("survey", s, s.Surveyed, make([]float64, len(s.Surveyed)), slices.Repeat([]float64{hydro.Wall}, len(s.Surveyed))))
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, flood := range floods {
		site := cells.solved.Scenarios[0].Site
		site.Plots = nil
		for _, point := range flood.Points {
			spot := cells.layouts[0].Spot(point.Cell)
			site.Plots = append(site.Plots, sim.Plot{Spot: spot, Ground: spot.Bed})
		}
		file := jobFile{Args: []string{sim.Observed}, Seed: "none", Shards: 1, site: &site, Outputs: map[string]output{
			sim.DepthsOutput:  {Type: contract.F64, Length: 1 + len(site.Plots), Reduce: contract.Concat},
			sim.NearestOutput: {Type: contract.F64, Length: len(site.Plots), Reduce: contract.Concat},
		}}
		group.Go(func() (err error) {
			jobs[i], err = p.writeAndRun(ctx, "observed"+strconv.Itoa(i+1), file, map[string][]byte{sim.EventInput: sim.Encode(&flood.Event), sim.PlotsInput: sim.Encode((*sim.Plots)(&site.Plots))})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return evidence{}, err
	}
	return evidence{c, jobs}, c.addFloods(s, jobs)
}

// addFloods takes the job of each of a study's observed floods, and returns why they refuse it.
func (c *Calibration) addFloods(s *study.Study, jobs []*Job) error {
	for _, observation := range s.Observed {
		var points []study.Point
		var depths, nearest []float64
		for _, flood := range observation.Floods {
			outputs := jobs[0].Result.Outputs
			points, jobs = append(points, flood.Points...), jobs[1:]
			depths, nearest = append(depths, outputs[sim.DepthsOutput].Floats(0)[1:]...), append(nearest, outputs[sim.NearestOutput].Floats(0)...)
		}
		fit := fitOf(observation.Name, s, points, depths, nearest)
		fit.IsRating = observation.IsRating
		unit, mostBias := s.Height, maxBias+markError/math.Sqrt(float64(fit.Points))
		if math.Abs(fit.Bias)*unit.SI > mostBias || fit.RMSE*unit.SI > maxRMSE {
			return fmt.Errorf("observed flood %q contradicts the study: the solver's levels differ from it by %+.2f %s on average, with an RMSE of %.2f, and the limits are %.2f and %.2f. "+
				"Check the terrain's unit and datum, that it shows the channel and the levees, and the roughness; flood solve --points compares each point",
				fit.Name, fit.Bias, unit.Name, fit.RMSE, mostBias/unit.SI, maxRMSE/unit.SI)
		}
		c.Floods = append(c.Floods, fit)
	}
	if c.leavesUnchecked(s) && !s.MayBeUnchecked {
		return errors.New("the solver leaves every observed point dry, so they do not check the terrain; add levels from the channel or from deep water, or under [terrain]: " + study.UncheckedLine)
	}
	return nil
}

// leavesUnchecked reports whether the study relied on observed floods to check its terrain, and none of their points is wet.
func (c *Calibration) leavesUnchecked(s *study.Study) bool {
	isWet := func(r Reading) bool { return r.Depth > 0 }
	return len(s.Observed) > 0 && !s.SurveyIsACheck && !slices.ContainsFunc(c.Floods, func(f Fit) bool { return slices.ContainsFunc(f.Readings, isWet) })
}

func readingAt(point study.Point, ground, depth, nearest float64) Reading {
	reading := Reading{Name: point.Name, Level: ground + depth, Depth: depth}
	if !math.IsNaN(point.Observed) {
		reading.Observed = &point.Observed
		if depth == 0 && nearest < ground {
			reading.Nearest = &nearest
		}
	}
	return reading
}

// misfitOf returns nil if nothing was observed.
func misfitOf(readings []Reading) *Misfit {
	var count, sum, squares float64
	for _, reading := range readings {
		if reading.Observed != nil {
			off := reading.Miss()
			count, sum, squares = count+1, sum+off, squares+float64(off*off)
		}
	}
	if count == 0 {
		return nil
	}
	return &Misfit{int(count), sum / count, math.Sqrt(squares / count)}
}
