//go:build !(wasm && goexperiment.simd)

package vec

import "math"

// The methods of these types are those of simd/archsimd that the kernel uses, and work lane by lane.

// F is floats.
type F struct{ a, b, c, d float32 }

// U is unsigned words.
type U struct{ a, b, c, d uint32 }

// I is signed words.
type I struct{ a, b, c, d int32 }

// Mask is truths.
type Mask struct{ a, b, c, d bool }

// Of returns x in every lane.
func Of(x float32) F { return F{x, x, x, x} }

// Word returns x in every lane.
func Word(x uint32) U { return U{x, x, x, x} }

// Words returns four words.
func Words(x *[Lanes]uint32) U { return U{x[0], x[1], x[2], x[3]} }

// Any reports whether a lane is true.
func Any(m Mask) bool { return m != Mask{} }

// Select returns x where m is true, and y elsewhere.
func Select(m Mask, x, y F) F {
	return F{pick(m.a, x.a, y.a), pick(m.b, x.b, y.b), pick(m.c, x.c, y.c), pick(m.d, x.d, y.d)}
}

// Keep returns x where m is true, and zero elsewhere.
func Keep(m Mask, x F) F { return Select(m, x, F{}) }

// Plane is floats that are read and written four at a time, from any index.
type Plane struct{ values []float32 }

// Over returns a plane that shares the values.
func Over(values []float32) Plane { return Plane{values} }

// From returns the rest of the plane.
func (p Plane) From(at int) Plane { return Plane{p.values[at:]} }

// Load returns four values.
func (p Plane) Load(at int) F {
	v := (*[Lanes]float32)(p.values[at:])
	return F{v[0], v[1], v[2], v[3]}
}

// Store replaces four values.
func (p Plane) Store(at int, x F) {
	*(*[Lanes]float32)(p.values[at:]) = [Lanes]float32{x.a, x.b, x.c, x.d}
}

// GetElem returns one lane.
func (x F) GetElem(lane uint8) float32 { return [Lanes]float32{x.a, x.b, x.c, x.d}[lane] }

// Add returns x + y.
func (x F) Add(y F) F { return F{x.a + y.a, x.b + y.b, x.c + y.c, x.d + y.d} }

// Sub returns x − y.
func (x F) Sub(y F) F { return F{x.a - y.a, x.b - y.b, x.c - y.c, x.d - y.d} }

// Mul returns x·y, which is never fused into a later sum.
func (x F) Mul(y F) F {
	return F{float32(x.a * y.a), float32(x.b * y.b), float32(x.c * y.c), float32(x.d * y.d)}
}

// Div returns x ÷ y.
func (x F) Div(y F) F { return F{x.a / y.a, x.b / y.b, x.c / y.c, x.d / y.d} }

// Abs returns |x|.
func (x F) Abs() F { return F{abs(x.a), abs(x.b), abs(x.c), abs(x.d)} }

// Sqrt returns √x.
func (x F) Sqrt() F { return F{sqrt(x.a), sqrt(x.b), sqrt(x.c), sqrt(x.d)} }

// NotEqual returns x ≠ y.
func (x F) NotEqual(y F) Mask { return Mask{x.a != y.a, x.b != y.b, x.c != y.c, x.d != y.d} }

// GreaterEqual returns x ≥ y.
func (x F) GreaterEqual(y F) Mask { return Mask{x.a >= y.a, x.b >= y.b, x.c >= y.c, x.d >= y.d} }

// Greater returns x > y.
func (x F) Greater(y F) Mask { return Mask{x.a > y.a, x.b > y.b, x.c > y.c, x.d > y.d} }

// ToBits returns the bits.
func (x F) ToBits() U {
	return U{math.Float32bits(x.a), math.Float32bits(x.b), math.Float32bits(x.c), math.Float32bits(x.d)}
}

// Add returns x + y, wrapped.
func (x U) Add(y U) U { return U{x.a + y.a, x.b + y.b, x.c + y.c, x.d + y.d} }

// Mul returns x·y, wrapped.
func (x U) Mul(y U) U { return U{x.a * y.a, x.b * y.b, x.c * y.c, x.d * y.d} }

// And returns x & y.
func (x U) And(y U) U { return U{x.a & y.a, x.b & y.b, x.c & y.c, x.d & y.d} }

// Xor returns x ^ y.
func (x U) Xor(y U) U { return U{x.a ^ y.a, x.b ^ y.b, x.c ^ y.c, x.d ^ y.d} }

// ShiftAllRight returns x >> n.
func (x U) ShiftAllRight(n uint64) U { return U{x.a >> n, x.b >> n, x.c >> n, x.d >> n} }

// BitsToFloat32 reads the bits as floats.
func (x U) BitsToFloat32() F {
	return F{math.Float32frombits(x.a), math.Float32frombits(x.b), math.Float32frombits(x.c), math.Float32frombits(x.d)}
}

// BitsToInt32 reads the bits as signed.
func (x U) BitsToInt32() I { return I{int32(x.a), int32(x.b), int32(x.c), int32(x.d)} }

// Max returns the larger.
func (x I) Max(y I) I { return I{max(x.a, y.a), max(x.b, y.b), max(x.c, y.c), max(x.d, y.d)} }

// Min returns the smaller.
func (x I) Min(y I) I { return I{min(x.a, y.a), min(x.b, y.b), min(x.c, y.c), min(x.d, y.d)} }

// ToBits reads the bits as unsigned.
func (x I) ToBits() U { return U{uint32(x.a), uint32(x.b), uint32(x.c), uint32(x.d)} }

// ConvertToFloat32 returns the nearest floats.
func (x I) ConvertToFloat32() F { return F{float32(x.a), float32(x.b), float32(x.c), float32(x.d)} }

// Or returns x or y.
func (x Mask) Or(y Mask) Mask { return Mask{x.a || y.a, x.b || y.b, x.c || y.c, x.d || y.d} }

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

func pick(first bool, x, y float32) float32 {
	if first {
		return x
	}
	return y
}

// And returns x and y.
func (x Mask) And(y Mask) Mask { return Mask{x.a && y.a, x.b && y.b, x.c && y.c, x.d && y.d} }
