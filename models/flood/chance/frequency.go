package chance

import "math"

// Family is a kind of distribution for a year's peak flow or sea level.
type Family int

// The families, and what they call a Frequency's location, scale and shape.
const (
	LogPearson3 Family = iota // mean, standard deviation and skew of log10 Q
	GEV                       // Hosking's ξ, α and k: a negative k is a heavy tail
)

// Frequency is the distribution of a year's peak.
type Frequency struct {
	Family                 Family
	Location, Scale, Shape float64
}

// negligibleShape is where the GEV's formulas would lose more to rounding
// than their limits at zero lose to the shape.
const negligibleShape = 1e-7

// Quantile returns the peak that a year stays below with probability u.
func (f Frequency) Quantile(u float64) float64 {
	if f.Family == LogPearson3 {
		return f.ofFactor(pearsonFactor(Normal(u), f.Shape))
	}
	reduced := -math.Log(-math.Log(u))
	if math.Abs(f.Shape) >= negligibleShape {
		reduced = -math.Expm1(-f.Shape*reduced) / f.Shape
	}
	return f.Location + f.Scale*reduced
}

// ofFactor returns the peak whose logarithm is k deviations above the mean.
func (f Frequency) ofFactor(k float64) float64 { return math.Exp(math.Ln10 * (f.Location + f.Scale*k)) }

// Flow returns the peak that is passed once in so many years, on average.
func (f Frequency) Flow(returnPeriod float64) float64 { return f.Quantile(1 - 1/returnPeriod) }

// Exceedance returns the chance that a year passes a peak.
func (f Frequency) Exceedance(peak float64) float64 {
	if f.Family == LogPearson3 {
		return pearsonAbove((math.Log10(peak)-f.Location)/f.Scale, f.Shape)
	}
	reduced := (peak - f.Location) / f.Scale
	if math.Abs(f.Shape) >= negligibleShape {
		reduced = -math.Log1p(max(-f.Shape*reduced, -1)) / f.Shape // infinite past the distribution's end
	}
	return -math.Expm1(-math.Exp(-reduced))
}

// Quantiles returns a function like [Frequency.Quantile] that is quick when called often.
// An exact Pearson III factor takes a search, so it is found only at every quarter of a normal
// deviation, and a cubic through the nearest four is within 0.00002 of it.
func (f Frequency) Quantiles() func(u float64) float64 {
	if f.Family != LogPearson3 {
		return f.Quantile
	}
	const perDeviation, middle = 4, 40
	var factors [2 * middle]float64
	var known [2 * middle]bool
	return func(u float64) float64 {
		place := Normal(u)*perDeviation + middle
		node := int(place)
		if !known[node] {
			for near := node - 1; near <= node+2; near++ {
				if factors[near] == 0 {
					factors[near] = pearsonFactor(float64(near-middle)/perDeviation, f.Shape)
				}
			}
			known[node] = true
		}
		t, k := place-float64(node), factors[node-1:node+3]
		return f.ofFactor(t*(t-1)*((t+1)*k[3]-(t-2)*k[0])/6 + (t+1)*(t-2)*((t-1)*k[1]-t*k[2])/2)
	}
}

// farthestScore is as far as a normal score can be turned into a chance and back.
const farthestScore = 7

// OfScore returns the peak that is as rare as a standard normal value.
func (f Frequency) OfScore(z float64) float64 {
	return f.Quantile(NormalAbove(-min(max(z, -farthestScore), farthestScore)))
}

// Score undoes OfScore.
func (f Frequency) Score(peak float64) float64 {
	return min(max(-Normal(f.Exceedance(peak)), -farthestScore), farthestScore)
}
