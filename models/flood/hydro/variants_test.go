package hydro_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// breachable returns a dike with two breaches and a culvert, under a storm whose rain starts at any time.
func breachable(seed uint64) hydro.River {
	river, behind := diked(seed)
	across := func(row int) []hydro.Link {
		cell := row * river.Terrain.Columns
		for behind(cell) < 0 {
			cell++
		}
		return []hydro.Link{{From: cell - 4, To: cell + 3}}
	}
	for _, row := range []int{4, 17} {
		river.Breaches = append(river.Breaches, hydro.Breach{Links: across(row), Width: 8, Crest: 3, Bottom: 0.4, Seconds: 60, Strength: hydro.Wall})
	}
	river.Culverts = []hydro.Culvert{{Links: across(11), FromInvert: 0.4, ToInvert: 0.4, Height: 0.5, Barrels: 1, Length: 20, Manning: 0.013}}
	river.Outlets = []hydro.Outlet{{Cell: across(10)[0].To, Slope: 0.001}}
	river.Seconds, river.MostSeconds, river.Steady = 600, 700, seed%4 == 3
	river.Sea.Level = hydro.Series{{Base: 0.8}, {Seconds: 400, Base: 2.5}, {Seconds: 600, Base: 1}}
	river.Rain = hydro.Series{{Seconds: float64(seed % 5 * 100)}, {Seconds: 500, Base: 0.1 / 3600}}
	river.Watch.Seconds = float64(seed % 2 * 50)
	return subgrid.New(&river, 1+int(seed%3)).Site(sim.Site{River: river}).River
}

func describe(f *hydro.Flood, river *hydro.River) string {
	text := fmt.Append(nil, f.Balance, f.Steps, f.Breaches, f.Culverts, f.History)
	for cell := range river.Terrain.Bed {
		if text = fmt.Append(text, f.Depth(cell)); river.Watch.Seconds > 0 {
			text = fmt.Append(text, f.Speed(cell))
		}
	}
	return string(text)
}

func TestAVariantHasTheBitsOfAFloodFromTheStart(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range uint64(12) {
		river, random := breachable(seed), rand.New(rand.NewPCG(seed, 3))
		variants, strengths := river.Variants(0, []float64{0.9, 0.9}, new(hydro.Room)), []float64{hydro.Wall, hydro.Wall}
		for turn := range 6 {
			alone, withRain := breachable(seed), turn%2 == 1
			if alone.Breaches[0].Strength, alone.Breaches[1].Strength = strengths[0], strengths[1]; !withRain {
				alone.Rain = nil
			}
			got, want := variants.Flood(strengths, withRain), alone.Flood(0)
			if describe(got, &river) != describe(want, &river) {
				t.Errorf("seed %d, turn %d: %+v after %d steps, and alone %+v after %d", seed, turn, got.Balance, got.Steps, want.Balance, want.Steps)
			}
			if turn > 1 && (!got.Breaches[0].Failed || got.SharedSteps == 0) {
				t.Errorf("seed %d, turn %d: %d steps were shared, with %+v", seed, turn, got.SharedSteps, got.Breaches)
			}
			if withRain {
				strengths = []float64{1.3 + random.Float64(), 1.3 + 2*random.Float64()}
			}
		}
	}
}
