package chance

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

// Most of a loss comes from a few rare years, and a solved year is dear. So those years are drawn far more often than
// they come, and each year has a weight: how much likelier it is in nature than here. A weighted mean then has no bias.
// The way of drawing looks at no building and no flood, so all scenarios and portfolios share their years.
//
// One of a year's peaks is tilted: its chance p of being passed has a density that goes as
// (p + tiltFloor)^(tiltPower − 1). The other peaks follow it by their correlations.

// MostPeaks is how many a year can draw.
const MostPeaks = 3

// With one peak, 54% of the years pass the 10-year flood, 28% the 100-year flood, and one in 90 the 100,000-year flood.
const tiltPower, tiltFloor = 0.25, 1e-5

var tiltFrom, tiltTo = portable.Pow(tiltFloor, tiltPower), portable.Pow(1+tiltFloor, tiltPower)

// TiltedChance returns the chance in nature of passing the peak that a share of the tilted years pass.
func TiltedChance(share float64) float64 {
	return portable.Pow(tiltFrom+float64(share*(tiltTo-tiltFrom)), 1/tiltPower) - tiltFloor
}

// LeastTilted returns the share of the years in which the last of so many peaks is tilted.
func LeastTilted(peaks int) float64 { return math.Ldexp(1, 1-peaks) }

// tiltedDensity returns how many times likelier a tilted peak is than in nature, given its chance of being passed.
func tiltedDensity(chance float64) float64 {
	return tiltPower * math.Pow(chance+tiltFloor, tiltPower-1) / (tiltTo - tiltFrom)
}

// Copula is the Gaussian copula of a year's peaks. It has an ordering that starts with each, and years take those equally often.
// Of three peaks the leading one has two, since Sobol's points divide evenly into halves and quarters, and not into thirds.
type Copula []ordering

// An ordering draws the peaks one after another, by Cholesky's factor of their correlations.
type ordering struct {
	peaks  []int
	factor [MostPeaks][MostPeaks]float64
}

// NewCopula takes, for each peak, the weights that make its normal score of independent ones.
func NewCopula(weights ...[MostPeaks]float64) Copula {
	c := make(Copula, len(weights))
	for first := range c {
		o := &c[first]
		o.peaks = slices.Concat([]int{first}, slices.Delete([]int{0, 1, 2}[:len(c)], first, first+1))
		for i := range c {
			for j, other := range o.peaks[:i+1] {
				left := dot(weights[o.peaks[i]], weights[other]) - dot(o.factor[i], o.factor[j])
				if o.factor[i][j] = math.Sqrt(left); j < i {
					o.factor[i][j] = left / o.factor[j][j]
				}
			}
		}
	}
	if len(c) == MostPeaks {
		return slices.Insert(c, 0, c[0])
	}
	return c
}

func dot(a, b [MostPeaks]float64) float64 { return a[0]*b[0] + a[1]*b[1] + a[2]*b[2] }

// widening returns how many times further than in nature a peak scatters about those before it, in half of the years: as far as they move it.
// Other fits of their records would part strongly correlated peaks so far, and the range needs years that lie there.
func (o *ordering) widening(i int) float64 {
	own := o.factor[i][i]
	return max(math.Sqrt(max(1-own*own, 0))/own, 1)
}

// scatter returns a peak's own normal score, from a uniform draw.
func (o *ordering) scatter(i int, u float64) float64 {
	switch widening := o.widening(i); {
	case widening == 1:
		return Normal(u)
	case u < 0.5:
		return Normal(2 * u)
	default:
		return widening * Normal(2-2*u)
	}
}

// Draw returns the normal scores of a year's peaks, and its weight, from the first MostPeaks coordinates of its point.
// No weight passes 3.8, or twice that for each peak that is widened.
func (c Copula) Draw(point Point) (scores [MostPeaks]float64, weight float64) {
	tilted, share := math.Modf(point.Uniform(0) * float64(len(c)))
	o := &c[int(tilted)]
	var independent [MostPeaks]float64
	for i, peak := range o.peaks {
		if i == 0 {
			independent[0] = -Normal(TiltedChance(share))
		} else {
			independent[i] = o.scatter(i, point.Uniform(i))
		}
		scores[peak] = dot(o.factor[i], independent)
	}
	// Any ordering might have drawn these scores, so the weight is against them all (Veach and Guibas, 1995).
	density := 0.0
	for first := range c {
		density += c[first].density(scores) / float64(len(c))
	}
	return scores, 1 / density
}

// density returns how many times likelier the ordering is to draw some scores than nature is.
func (o *ordering) density(scores [MostPeaks]float64) float64 {
	independent := [MostPeaks]float64{scores[o.peaks[0]]}
	density := tiltedDensity(NormalAbove(independent[0]))
	for i := 1; i < len(o.peaks); i++ {
		own, widening := (scores[o.peaks[i]]-dot(o.factor[i], independent))/o.factor[i][i], o.widening(i)
		independent[i] = own
		density *= (1 + math.Exp(own*own*(1-1/(widening*widening))/2)/widening) / 2
	}
	return density
}
