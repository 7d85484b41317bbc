// Package portable has elementary functions that give the same bits on every
// processor, for whatever reaches a study's contracts or figures.
//
// Package math cannot promise that. Some of its functions are assembly on some
// processors, and on others the compiler fuses a product into a sum, which rounds
// once instead of twice. Here every step is one IEEE operation: converting a product
// with float64 forbids the fusing. Results are within a few units of the last place.
package portable

import "math"

// ln 2 and π/2 in two parts. The first has so few bits that its multiples are exact.
const (
	ln2High    = 0x1.62e42fep-1
	ln2Low     = math.Ln2 - ln2High
	halfPiHigh = 0x1.921fb544p0
	halfPiLow  = math.Pi/2 - halfPiHigh
)

// oddSeries returns x·(1 + r/3 + r²/5 + …), which is atanh x for r = x² and
// atan x for r = −x². Its terms are enough for |x| ≤ 0.2.
func oddSeries(x, r float64) float64 {
	sum := 0.0
	for n := 25.0; n > 0; n -= 2 {
		sum = 1/n + float64(r*sum)
	}
	return float64(x * sum)
}

// Log returns the natural logarithm.
func Log(x float64) float64 {
	switch {
	case x == 0:
		return math.Inf(-1)
	case !(x > 0):
		return math.NaN()
	case math.IsInf(x, 1):
		return x
	}
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = fraction+fraction, exponent-1
	}
	s, k := (fraction-1)/(fraction+1), float64(exponent)
	half := oddSeries(s, s*s)
	return float64(k*ln2High) + (half + half + float64(k*ln2Low))
}

// Exp returns eˣ.
func Exp(x float64) float64 {
	const beyondRange = 800
	if math.IsNaN(x) {
		return x
	}
	x = max(-beyondRange, min(x, beyondRange))
	k := math.Round(x / math.Ln2)
	r, sum := x-float64(k*ln2High)-float64(k*ln2Low), 1.0
	for n := 15.0; n > 0; n-- {
		sum = 1 + float64(r/n*sum)
	}
	return math.Ldexp(sum, int(k))
}

// Pow returns xʸ for x ≥ 0. Its relative error grows with |y ln x|.
func Pow(x, y float64) float64 {
	if y == 0 {
		return 1
	}
	return Exp(y * Log(x))
}

// Sincos returns the sine and cosine of an angle of less than a million radians.
func Sincos(x float64) (sin, cos float64) {
	k := math.Round(x / (math.Pi / 2))
	r := x - float64(k*halfPiHigh) - float64(k*halfPiLow)
	sin, cos = 1, 1
	for n := 20.0; n > 0; n -= 2 {
		sin = 1 - float64(r*r/(n*(n+1))*sin)
		cos = 1 - float64(r*r/(n*(n-1))*cos)
	}
	sin = float64(r * sin)
	for range int64(k) & 3 {
		sin, cos = cos, -sin
	}
	return sin, cos
}

// Atan returns the arctangent.
func Atan(x float64) float64 {
	if math.Abs(x) > 1 {
		return math.Copysign(math.Pi/2, x) - Atan(1/x)
	}
	for range 2 { // each halves the angle
		x /= 1 + math.Sqrt(1+float64(x*x))
	}
	return float64(4 * oddSeries(x, -x*x))
}

// Atanh returns the inverse hyperbolic tangent.
func Atanh(x float64) float64 {
	if math.Abs(x) <= 0.2 {
		return oddSeries(x, x*x)
	}
	return float64(Log((1+x)/(1-x)) / 2)
}

// Normal returns the standard normal value with probability u below it, to within 0.00045
// (Abramowitz and Stegun, 26.2.23). It goes no further than 7 either way.
func Normal(u float64) float64 {
	t := math.Sqrt(-2 * Log(max(min(u, 1-u), 1e-12)))
	above := 2.515517 + float64(t*(0.802853+float64(t*0.010328)))
	below := 1 + float64(t*(1.432788+float64(t*(0.189269+float64(t*0.001308)))))
	return math.Copysign(t-above/below, u-0.5)
}
