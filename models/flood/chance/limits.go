package chance

import (
	"math"
	"slices"
)

// A fit rests on a few dozen years, and another record of the same river would give another.

// LimitChance is the chance that the truth lies beyond each end of a range.
const LimitChance = 0.05

// Limits says how well a record pins down one peak.
type Limits struct {
	Low, High float64
	// Expected is the chance that a year passes the fitted peak, averaged over what the truth might be.
	Expected float64
}

// Refits returns the fits to so many made-up records, each of so many years drawn from f.
func (f Frequency) Refits(source Source, records, years int) []Frequency {
	fits, peaks, quantile := make([]Frequency, records), make([]float64, years), f.Quantiles()
	for record := range fits {
		for year := range peaks {
			peaks[year] = quantile(source.Uniform(uint64(year), Record, uint64(record)))
		}
		slices.Sort(peaks)
		fits[record] = Fit(f.Family, peaks)
	}
	return fits
}

// Limits returns the limits of the peak with a return period, if f rests on so many years.
// For Log-Pearson III they are those of Bulletin 17B, Appendixes 9 and 11. The GEV has no such
// standard, and takes them from refits.
func (f Frequency) Limits(period float64, years int, refits []Frequency) Limits {
	if f.Family == GEV {
		peaks, expected := make([]float64, len(refits)), 0.0
		for i, refit := range refits {
			peaks[i] = refit.Flow(period)
			expected += refit.Exceedance(f.Flow(period)) / float64(len(refits))
		}
		low, high := Range(peaks)
		return Limits{low, high, expected}
	}
	n, sure, z := float64(years), Normal(1-LimitChance), Normal(1-1/period)
	k := pearsonFactor(z, f.Shape)
	a, b := 1-sure*sure/(2*(n-1)), k*k-sure*sure/n
	spread := math.Sqrt(k*k - a*b)
	return Limits{f.ofFactor((k - spread) / a), f.ofFactor((k + spread) / a), studentAbove(z*math.Sqrt(n/(n+1)), years-1)}
}

// Range sorts the values, and returns those with LimitChance of them beyond.
func Range(values []float64) (low, high float64) {
	slices.Sort(values)
	beyond := int(LimitChance * float64(len(values)))
	return values[beyond], values[len(values)-1-beyond]
}

// studentAbove returns the chance that Student's t is above a value (Abramowitz and Stegun, 26.7.3 and 4).
func studentAbove(t float64, freedom int) float64 {
	angle := math.Atan(t / math.Sqrt(float64(freedom)))
	sin, cos := math.Sincos(angle)
	odd := freedom % 2
	sum, term := 0.0, math.Pow(cos, float64(odd))
	for power := odd; power <= freedom-2; power += 2 {
		sum += term
		term *= cos * cos * float64(power+1) / float64(power+2)
	}
	if odd == 1 {
		return 0.5 - (angle+sin*sum)/math.Pi
	}
	return 0.5 - sin*sum/2
}
