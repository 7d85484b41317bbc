// Package vec is vectors of four 32-bit lanes, so that the kernel's hot loops are written once.
//
// In the kernel they are the types of simd/archsimd, and each method is one instruction
// of WebAssembly. That takes Go 1.27 and GOEXPERIMENT=simd. Every other build gets structs
// with the same methods and the same bits, which is how the tests run that code.
//
// Two costs shape the callers. The sandbox makes a NaN canonical before anything sees
// its bits, which adds two instructions where a computed float is stored or read as an
// integer. And WebAssembly's float minimum and maximum take eight on amd64. So the
// hot loops clamp with [Larger] and [Smaller], which compare integers.
package vec

// Lanes is the width of a vector, and LaneBits its logarithm.
const (
	Lanes    = 4
	LaneBits = 2
)

// Magnitude is x.Abs() in one instruction instead of three, if x was loaded and not computed.
func Magnitude(x F) F { return x.ToBits().And(Word(1<<31 - 1)).BitsToFloat32() }

// Larger returns max(a, b) where at least one is positive or zero: such floats are in the order of their bits.
func Larger(a, b F) F {
	return a.ToBits().BitsToInt32().Max(b.ToBits().BitsToInt32()).ToBits().BitsToFloat32()
}

// Smaller is like [Larger].
func Smaller(a, b F) F {
	return a.ToBits().BitsToInt32().Min(b.ToBits().BitsToInt32()).ToBits().BitsToFloat32()
}

// Smallest is like [Largest].
func Smallest(x F) float32 {
	return Smaller(Smaller(Of(x.GetElem(0)), Of(x.GetElem(1))), Smaller(Of(x.GetElem(2)), Of(x.GetElem(3)))).GetElem(0)
}

// Largest returns the largest lane, where at least one is positive or zero.
func Largest(x F) float32 {
	return Larger(Larger(Of(x.GetElem(0)), Of(x.GetElem(1))), Larger(Of(x.GetElem(2)), Of(x.GetElem(3)))).GetElem(0)
}

// CubeRoot returns the cube root of x ≥ 1e-25, to 3 parts in 100,000.
func CubeRoot(x F) F {
	// A third of the exponent is a guess within 4%, and one step of Halley's method cubes its error.
	y := x.ToBits().ShiftAllRight(16).Mul(Word(0x5555)).Add(Word(0x2a519000)).BitsToFloat32()
	cube := y.Mul(y).Mul(y)
	sum := cube.Add(x)
	return y.Mul(sum.Add(x)).Div(sum.Add(cube))
}
