//go:build wasm && goexperiment.simd

package vec

import (
	"simd/archsimd"
	"unsafe"
)

// The vectors of floats, of unsigned and signed words, and of truths.
type (
	F    = archsimd.Float32x4
	U    = archsimd.Uint32x4
	I    = archsimd.Int32x4
	Mask = archsimd.Mask32x4
)

// Of returns x in every lane.
func Of(x float32) F { return archsimd.BroadcastFloat32x4(x) }

// Word returns x in every lane.
func Word(x uint32) U { return archsimd.BroadcastUint32x4(x) }

// Words returns four words.
func Words(x *[Lanes]uint32) U { return archsimd.LoadUint32x4Array(x) }

// Any reports whether a lane is true.
func Any(m Mask) bool {
	halves := m.ToInt32x4().ToBits().ReshapeToUint64s()
	return halves.GetElem(0)|halves.GetElem(1) != 0
}

// Select returns x where m is true, and y elsewhere. The method IfElse would not be inlined.
func Select(m Mask, x, y F) F {
	return x.ToBits().BitSelect(y.ToBits(), m.ToInt32x4().ToBits()).BitsToFloat32()
}

// Keep returns x where m is true, and zero elsewhere.
func Keep(m Mask, x F) F { return x.ToBits().And(m.ToInt32x4().ToBits()).BitsToFloat32() }

// Plane is floats that are read and written four at a time, from any index. Here the
// index is not checked. In the tests' build it is.
type Plane struct{ first unsafe.Pointer }

// Over returns a plane that shares the values.
func Over(values []float32) Plane { return Plane{unsafe.Pointer(unsafe.SliceData(values))} }

// From returns the rest of the plane.
func (p Plane) From(at int) Plane { return Plane{unsafe.Add(p.first, 4*at)} }

// Load returns four values.
func (p Plane) Load(at int) F {
	return archsimd.LoadFloat32x4Array((*[Lanes]float32)(unsafe.Add(p.first, 4*at)))
}

// Store replaces four values.
func (p Plane) Store(at int, x F) { x.StoreArray((*[Lanes]float32)(unsafe.Add(p.first, 4*at))) }
