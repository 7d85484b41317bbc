package chance

import "math"

// A Pearson III variable of mean 0, deviation 1 and skew g is (X − a)·g/2, where
// X has the gamma distribution of shape a = 4/g².

// slightSkew is where that shape grows too large to sum. Below it, the series of
// Cornish and Fisher is within 0.000001 out to a chance of one in a billion.
const slightSkew = 0.1

// pearsonFactor returns the value that is as rare as z is in the normal distribution.
func pearsonFactor(z, skew float64) float64 {
	if math.Abs(skew) < slightSkew {
		zz := z * z
		return z + skew*((zz-1)/6+skew*(z*(zz-7)/144+skew*((16-7*zz-3*zz*zz)/6480+skew*z*(9*zz*zz+256*zz-433)/622080)))
	}
	a := 4 / (skew * skew)
	if skew < 0 {
		z = -z
	}
	return (gammaQuantile(a, z) - a) * skew / 2
}

// pearsonAbove returns the chance of a value above k.
func pearsonAbove(k, skew float64) float64 {
	if math.Abs(skew) < slightSkew {
		// The factor is so nearly z itself that this soon comes to rest.
		const farthest, rounds = 10, 16
		k = min(max(k, -farthest), farthest)
		z := k
		for range rounds {
			z += k - pearsonFactor(z, skew)
		}
		return NormalAbove(z)
	}
	a := 4 / (skew * skew)
	below, above, _ := gammaTails(a, a+2*k/skew)
	if skew < 0 {
		return below
	}
	return above
}

// gammaQuantile returns the value that is as rare as z. It takes Newton's steps in the logarithms of
// the value and of the nearer tail's chance, which is concave there, so they cannot go astray.
func gammaQuantile(a, z float64) float64 {
	const closeEnough, mostSteps = 1e-7, 100
	want := math.Log(NormalAbove(math.Abs(z)))
	root := max(1-1/(9*a)+z/(3*math.Sqrt(a)), 0.1) // Wilson and Hilferty's guess
	x := a * root * root * root
	for range mostSteps {
		tail, above, slope := gammaTails(a, x)
		if z > 0 {
			tail, slope = above, -slope
		}
		step := (want - math.Log(tail)) * tail / slope
		if x *= math.Exp(step); math.Abs(step) < closeEnough {
			break
		}
	}
	return x
}

// gammaTails returns the chances of a value below and above x, and x times the density there.
// It sums the smaller tail: by its series, or by Legendre's continued fraction.
func gammaTails(a, x float64) (below, above, slope float64) {
	const closeEnough = 1e-13
	if x <= 0 {
		return 0, 1, 0
	}
	logGamma, _ := math.Lgamma(a)
	slope = math.Exp(a*math.Log(x) - x - logGamma)
	if x < a+1 {
		sum := 0.0
		for n, term := a, 1/a; term > closeEnough*sum; term *= x / n {
			sum, n = sum+term, n+1
		}
		return slope * sum, 1 - slope*sum, slope
	}
	b := x + 1 - a
	c, d := math.Inf(1), 1/b
	fraction := d
	for i, change := 1.0, 0.0; math.Abs(change-1) > closeEnough; i++ { // Lentz's method
		b += 2
		c, d = b+i*(a-i)/c, 1/(b+i*(a-i)*d)
		change = c * d
		fraction *= change
	}
	return 1 - slope*fraction, slope * fraction, slope
}
