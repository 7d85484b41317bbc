package chance

import "math"

// Fit returns the family's distribution for annual peaks, which must be
// positive, sorted upward, not all equal, and at least three.
func Fit(family Family, peaks []float64) Frequency {
	if family == GEV {
		return fitGEV(peaks)
	}
	return fitLogPearson3(peaks)
}

// fitLogPearson3 matches the moments of the logarithms.
func fitLogPearson3(peaks []float64) Frequency {
	n := float64(len(peaks))
	var mean, squares, cubes float64
	for _, peak := range peaks {
		mean += math.Log10(peak) / n
	}
	for _, peak := range peaks {
		d := math.Log10(peak) - mean
		squares += d * d
		cubes += d * d * d
	}
	sd := math.Sqrt(squares / (n - 1))
	return Frequency{LogPearson3, mean, sd, n * cubes / ((n - 1) * (n - 2) * sd * sd * sd)}
}

// fitGEV matches L-moments (Hosking, Wallis and Wood, 1985).
func fitGEV(peaks []float64) Frequency {
	n := float64(len(peaks))
	var b0, b1, b2 float64
	for rank, peak := range peaks {
		i := float64(rank)
		b0 += peak / n
		b1 += peak * i / (n - 1) / n
		b2 += peak * i * (i - 1) / ((n - 1) * (n - 2)) / n
	}
	spread := 2*b1 - b0
	skew := (6*b2 - 6*b1 + b0) / spread
	c := 2/(3+skew) - math.Ln2/math.Log(3)
	k := 7.859*c + 2.9554*c*c
	if math.Abs(k) < negligibleShape {
		const euler = 0.5772156649015329
		return Frequency{GEV, b0 - euler*spread/math.Ln2, spread / math.Ln2, 0}
	}
	gamma := math.Gamma(1 + k)
	scale := spread * k / (-math.Expm1(-k*math.Ln2) * gamma)
	return Frequency{GEV, b0 - scale*(1-gamma)/k, scale, k}
}
