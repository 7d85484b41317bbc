package sim

import (
	"errors"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A catalogue takes two kinds of job. SolveStorms floods a site with one of StormsInput in each shard, and keeps its
// [StormFloods] as WaterOutput. PriceStorms prices OccurrencesInput, for a row of OccurrenceLossOutput each.
const (
	SolveStorms = "storms"
	PriceStorms = "occurrences"

	StormsInput      = "storms"
	OccurrencesInput = "occurrences"

	OccurrenceLossOutput = "occurrence_loss" // cents
	BuildingHitsOutput   = "building_hits"   // occurrences in which each building lost something
)

// Storm is all of a site that differs between the storms of a catalogue.
type Storm struct {
	Key                  uint64         // which its levees' strengths follow
	Flows                []hydro.Series // one for each inflow
	Sea, Rain            hydro.Series
	Seconds, MostSeconds float64
}

// Storms is StormsInput.
type Storms []Storm

// StormOf returns that of a river.
func StormOf(r *hydro.River) *Storm {
	storm := &Storm{Sea: r.Sea.Level, Rain: r.Rain, Seconds: r.Seconds, MostSeconds: r.MostSeconds}
	for _, inflow := range r.Inflows {
		storm.Flows = append(storm.Flows, inflow.Flow)
	}
	return storm
}

// In returns the site with a storm's series.
func (s *Site) In(storm *Storm) Site {
	site := *s
	r := &site.River
	r.Inflows, r.Sea.Level, r.Rain, r.Seconds, r.MostSeconds = slices.Clone(r.Inflows), storm.Sea, storm.Rain, storm.Seconds, storm.MostSeconds
	for i := range r.Inflows {
		r.Inflows[i].Flow = storm.Flows[i]
	}
	return site
}

// StormFloods is all that a storm can do. In the last, every levee holds.
type StormFloods []StormFlood

// StormFlood has its chance, given that its storm comes.
type StormFlood struct {
	Kept
	Chance   float64
	Failed   uint64 // a bit for each reach
	Strength int    // which of the StormStrengths they had
}

// StormStrengths is at how many levels a reach is made to fail. An early breach floods more than one at the peak, and a
// catalogue may have too few storms for one level each to average out.
const StormStrengths = 4

// SolveStorm returns a storm's floods, and a row of BalanceOutput for the one that lost the most water, or else was least settled.
func (s *Site) SolveStorm(storm *Storm) (floods StormFloods, balance []float64) {
	site := s.In(storm)
	y, weakest := leveedYear{site: &site, uniforms: make([]float64, len(site.Draws.Reaches))}, []float64(nil)
	for _, fragility := range site.Draws.Reaches {
		weakest = append(weakest, fragility.Strength(0))
	}
	y.flood = site.withAnyStrengths(site.Draws.Likeliest(0), weakest, new(hydro.Room))
	held := outcomeOf(y.flood(nil))
	holding, worst := 1.0, held.Balance
	for draw := 0; draw < StormStrengths && len(weakest) > 0; draw++ {
		for reach := range y.uniforms {
			order, within, _, _ := chance.Source{}.Draw(storm.Key, chance.Occurrence, uint64(reach))
			y.uniforms[reach] = (float64(draw^int(order%StormStrengths)) + (float64(within)+0.5)/(1<<32)) / StormStrengths
		}
		y.follow(failure{held, 1.0 / StormStrengths}, slices.Repeat([]float64{undrawn}, len(weakest)), func(f failure) bool {
			floods, holding = append(floods, StormFlood{f.Kept, f.chance, failedIn(f.breaches), draw}), holding-f.chance
			if leaky(f.Balance) || !leaky(worst) && f.Unrest() > worst.Unrest() {
				worst = f.Balance
			}
			return true
		})
	}
	return append(floods, StormFlood{held.Kept, max(holding, 0), 0, 0}), balanceRow(0, worst)
}

func leaky(b hydro.Balance) bool { return max(b.Lost(), -b.Lost()) > MostLost }

func failedIn(breaches []hydro.Failure) (bits uint64) {
	for reach, breach := range breaches {
		if breach.Failed {
			bits |= 1 << reach
		}
	}
	return bits
}

// ReadStormFloods reads a file that a SolveStorms job kept.
func ReadStormFloods(file []byte) (floods StormFloods, err error) {
	if err = Decode(file, &floods); err == nil && len(floods) == 0 {
		err = errors.New("a storm has no flood")
	}
	return floods, err
}

func (c *codec) storm(s *Storm) {
	store(c, &s.Key, c.word(s.Key))
	list(c, &s.Flows, c.series)
	c.series(&s.Sea)
	c.series(&s.Rain)
	c.floats(&s.Seconds, &s.MostSeconds)
}

func (c *codec) stormFlood(f *StormFlood) {
	c.kept(&f.Kept)
	c.float(&f.Chance)
	store(c, &f.Failed, c.word(f.Failed))
	store(c, &f.Strength, int(c.word(uint64(f.Strength))%StormStrengths))
}

// Levels yields each wet cell in order, and the level of the water in its middle.
func (w *WetCells) Levels(yield func(cell int, level float64) bool) {
	for _, r := range w.cells.runs {
		for cell := r.first; cell < r.end; cell++ {
			if !yield(int(cell), float64(float64(w.levels[r.place+cell-r.first])*LevelStep)) {
				return
			}
		}
	}
}
