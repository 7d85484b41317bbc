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

// NormalAbove returns the chance that a standard normal value is above z.
func NormalAbove(z float64) float64 { return math.Erfc(z/math.Sqrt2) / 2 }
