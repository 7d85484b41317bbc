package vec

import (
	"math"
	"testing"
)

func TestCubeRoot(t *testing.T) {
	for x := 1e-25; x < 1e6; x *= 1.001 {
		if got := float64(CubeRoot(Of(float32(x))).GetElem(0)); math.Abs(got/math.Cbrt(x)-1) > 3e-5 {
			t.Fatalf("the cube root of %g is %g", x, got)
		}
	}
}

func TestOrderOfBits(t *testing.T) {
	x := Over([]float32{0.5, -3, 7, 0}).Load(0)
	if most, least := Largest(x), Smallest(x); most != 7 || least != -3 {
		t.Errorf("from %v to %v", least, most)
	}
}
