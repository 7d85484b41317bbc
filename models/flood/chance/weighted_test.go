package chance

import (
	"math"
	"testing"
)

func TestEachReplicateAndAllTogetherAreStratified(t *testing.T) {
	const years, each = 1024, 1024 / Replicates
	for _, first := range []uint64{0, 3 * years, 1 << 40} {
		var together [years]int
		var alone [40][Replicates][each]int
		var squares [Replicates][8][8]int
		for year := first; year < first+years; year++ {
			p := Source{5, 6}.Point(year)
			together[int(p.Uniform(0)*years)]++
			squares[p.Replicate()][int(8*p.Uniform(0))][int(8*p.Uniform(1))]++
			for coordinate := range alone {
				alone[coordinate][p.Replicate()][int(p.Uniform(coordinate)*each)]++
			}
		}
		for i := range years {
			if together[i] != 1 || squares[i/each][i/8%8][i%8] != 1 {
				t.Fatalf("from year %d, stratum %d has %d years, and that square %d", first, i, together[i], squares[i/each][i/8%8][i%8])
			}
			for coordinate := range alone {
				if count := alone[coordinate][i/each][i%each]; count != 1 {
					t.Fatalf("from year %d, a stratum of coordinate %d has %d of a replicate's years", first, coordinate, count)
				}
			}
		}
	}
}

// That is what leaves a mean without bias.
func TestEachPointIsUniformOverSeeds(t *testing.T) {
	const seeds, side = 20_000, 6
	for _, coordinates := range [][3]int{{0, 1, 2}, {0, 16, 32}, {3, 19, 71}} {
		var counts [side * side * side]float64
		for seed := range uint32(seeds) {
			p, bin := Source{seed, 0}.Point(37), 0
			for _, coordinate := range coordinates {
				bin = side*bin + int(side*p.Uniform(coordinate))
			}
			counts[bin]++
		}
		if got := chiSquare(counts[:], seeds); got > 4 {
			t.Errorf("the coordinates %v are %.1f deviations from uniform", coordinates, got)
		}
	}
}

func TestSeedsDoNotShareTheirSolvedYears(t *testing.T) {
	for _, coordinate := range []int{0, 1, 3} {
		checkSeedsFloodApart(t, func(source Source) func(uint64) float64 {
			return func(year uint64) float64 { return source.Point(year).Uniform(coordinate) }
		})
	}
}

func TestWeightsGiveNaturesChances(t *testing.T) {
	const years = 1 << 16
	for _, c := range [][3]float64{{0, 0, 0}, {0.4, 0.6, 0.3}, {0.95, 0.9, 0.9}, {-0.9, 0.3, -0.3}} {
		own := math.Sqrt(1 - c[0]*c[0])
		bySea := (c[2] - c[0]*c[1]) / own
		copula := NewCopula([3]float64{1}, [3]float64{c[0], own}, [3]float64{c[1], bySea, math.Sqrt(1 - c[1]*c[1] - bySea*bySea)})
		// Sheppard's formula gives the chance that three normal values are all positive.
		want := []float64{1, 0.125 + (math.Asin(c[0])+math.Asin(c[1])+math.Asin(c[2]))/(4*math.Pi), NormalAbove(1), NormalAbove(2.5), NormalAbove(4), NormalAbove(2)}
		got := make([]float64, len(want))
		for year := range uint64(years) {
			z, weight := copula.Draw(Source{1, 2}.Point(year))
			if !(weight >= 0 && weight < 4*3.8) {
				t.Fatalf("with the correlations %v, %v weighs %v", c, z, weight)
			}
			for i, met := range []bool{true, min(z[0], z[1], z[2]) > 0, z[0] > 1, z[1] > 2.5, z[2] > 4, z[1]-c[0]*z[0] > 2*own} {
				if met {
					got[i] += weight / years
				}
			}
		}
		for i, within := range []float64{0.004, 0.02, 0.01, 0.02, 0.04, 0.06} {
			if math.Abs(got[i]/want[i]-1) > within {
				t.Errorf("with the correlations %v, event %d has a chance of %v, want %v", c, i, got[i], want[i])
			}
		}
	}
}
