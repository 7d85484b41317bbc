package chance

import "math"

// Normal returns the standard normal value with probability u below it.
func Normal(u float64) float64 {
	// Acklam's approximation serves 95% of draws to nine digits, with no call.
	if q := u - 0.5; math.Abs(q) <= 0.47575 {
		r := q * q
		return q * (((((-39.69683028665376*r+220.9460984245205)*r-275.9285104469687)*r+138.3577518672690)*r-30.66479806614716)*r + 2.506628277459239) /
			(((((-54.47609879822406*r+161.5858368580409)*r-155.6989798598866)*r+66.80131188771972)*r-13.28068155288572)*r + 1)
	}
	return math.Sqrt2 * math.Erfinv(2*u-1)
}

// Triangle is a triangular distribution. All three numbers may be equal.
type Triangle struct{ Min, Mode, Max float64 }

// Quantile returns the value with probability u below it.
func (t Triangle) Quantile(u float64) float64 {
	width := t.Max - t.Min
	if u*width < t.Mode-t.Min {
		return t.Min + math.Sqrt(u*width*(t.Mode-t.Min))
	}
	return t.Max - math.Sqrt((1-u)*width*(t.Max-t.Mode))
}

// Family is a kind of distribution for a river's annual peak flow.
type Family int

// The families, and what they call a Frequency's location, scale and shape.
const (
	LogPearson3 Family = iota // mean, standard deviation and skew of log10 Q
	GEV                       // Hosking's ξ, α and k: a negative k is a heavy tail
)

// Frequency is the distribution of a river's annual peak flow.
type Frequency struct {
	Family                 Family
	Location, Scale, Shape float64
}

// negligibleShape is where the general formulas would lose more to rounding
// than their limits at zero lose to the shape.
const negligibleShape = 1e-7

// Quantile returns the flow that a year stays below with probability u.
func (f Frequency) Quantile(u float64) float64 {
	plain := math.Abs(f.Shape) < negligibleShape
	if f.Family == GEV {
		reduced := -math.Log(-math.Log(u))
		if !plain {
			reduced = -math.Expm1(-f.Shape*reduced) / f.Shape
		}
		return max(f.Location+f.Scale*reduced, 0)
	}
	k := Normal(u)
	if !plain { // Wilson and Hilferty's cube
		c := f.Shape / 6
		root := 1 + c*k - c*c
		k = (root*root*root - 1) / (3 * c)
	}
	return math.Exp(math.Ln10 * (f.Location + f.Scale*k))
}

// Flow returns the flow that is passed once in so many years, on average.
func (f Frequency) Flow(returnPeriod float64) float64 { return f.Quantile(1 - 1/returnPeriod) }
