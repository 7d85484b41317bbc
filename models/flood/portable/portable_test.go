package portable

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestFunctionsAgreeWithPackageMath(t *testing.T) {
	sin := func(x float64) float64 { s, _ := Sincos(x); return s }
	cos := func(x float64) float64 { _, c := Sincos(x); return c }
	for name, f := range map[string]struct {
		ours, theirs func(float64) float64
		from, to     float64
	}{
		"Log": {Log, math.Log, 1e-300, 1e300}, "Log near 1": {Log, math.Log, 0.1, 10},
		"Exp": {Exp, math.Exp, -700, 700}, "Sin": {sin, math.Sin, -100, 100}, "Cos": {cos, math.Cos, -100, 100},
		"Atan": {Atan, math.Atan, -50, 50}, "Atanh": {Atanh, math.Atanh, -0.999, 0.999},
		"Pow": {func(y float64) float64 { return Pow(3, y) }, func(y float64) float64 { return math.Pow(3, y) }, -4, 4},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			x := rapid.Float64Range(f.from, f.to).Draw(t, "x")
			if got, want := f.ours(x), f.theirs(x); !(math.Abs(got-want) <= 2e-15*max(1, math.Abs(want))) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}))
	}
}

func TestEndsOfTheRange(t *testing.T) {
	inf := math.Inf(1)
	for i, c := range [][2]float64{{Log(0), -inf}, {Log(1), 0}, {Log(inf), inf}, {Exp(-inf), 0}, {Exp(inf), inf}, {Pow(0, 2), 0}, {Pow(0, 0), 1}, {Atan(inf), math.Pi / 2}} {
		if c[0] != c[1] {
			t.Errorf("case %d: got %v, want %v", i, c[0], c[1])
		}
	}
	if !math.IsNaN(Log(-1)) || !math.IsNaN(Exp(math.NaN())) {
		t.Error("a number came from no number")
	}
}
