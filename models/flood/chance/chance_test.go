package chance

import (
	"math"
	"math/rand/v2"
	"testing"
)

// philox is the generator as published.
func philox(c [4]uint32, k0, k1 uint32) [4]uint32 {
	for range 10 {
		a, b := 0xD2511F53*uint64(c[0]), 0xCD9E8D57*uint64(c[2])
		c = [4]uint32{uint32(b>>32) ^ c[1] ^ k0, uint32(b), uint32(a>>32) ^ c[3] ^ k1, uint32(a)}
		k0, k1 = k0+0x9E3779B9, k1+0xBB67AE85
	}
	return c
}

func words(a, b, c, d uint32) [4]uint32 { return [4]uint32{a, b, c, d} }

func TestPhilox(t *testing.T) {
	if got := words(Source{}.Draw(0, 0, 0)); got != [4]uint32{0x6627e8d5, 0xe169c58d, 0xbc57ac4c, 0x9b00dbd8} {
		t.Errorf("zero counter and key give %08x", got)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		s, year, id := Source{random.Uint32(), random.Uint32()}, random.Uint64(), random.Uint64N(1<<IDBits)
		want := philox([4]uint32{uint32(year), uint32(year >> 32), uint32(Building) + uint32(id>>32)*256, uint32(id)}, s.k0, s.k1)
		if got := words(s.Draw(year, Building, id)); got != want {
			t.Fatalf("year %d, id %d: %08x, want %08x", year, id, got, want)
		}
	}
}

func TestKnownQuantiles(t *testing.T) {
	for name, c := range map[string]struct{ got, want, within float64 }{
		"100-year flow":       {Frequency{LogPearson3, 3.707, 0.24, -0.475}.Flow(100), 15183, 0.5},
		"no skew":             {Frequency{LogPearson3, 3, 0.5, 0}.Quantile(0.975), math.Pow(10, 3+0.5*1.959963985), 1e-4},
		"Gumbel":              {Frequency{GEV, 100, 10, 0}.Flow(100), 146.00149, 1e-5},
		"heavy tail":          {Frequency{GEV, 100, 10, -0.2}.Flow(100), 100 + 10*(1-math.Pow(-math.Log(0.99), -0.2))/-0.2, 1e-9},
		"no negative flow":    {Frequency{GEV, 1, 10, 0}.Quantile(0.001), 0, 0},
		"lowest word":         {Normal(Uniform(0)), -6.338, 0.001},
		"highest word":        {Normal(Uniform(math.MaxUint32)), 6.338, 0.001},
		"triangle's left":     {Triangle{0, 1, 4}.Quantile(1.0 / 16), 0.5, 1e-15},
		"triangle's right":    {Triangle{0, 1, 4}.Quantile(11.0 / 12), 3, 1e-15},
		"triangle of no size": {Triangle{2, 2, 2}.Quantile(0.3), 2, 0},
	} {
		if !(math.Abs(c.got-c.want) <= c.within) {
			t.Errorf("%s: %v, want %v", name, c.got, c.want)
		}
	}
}

func TestFitRecoversItsSource(t *testing.T) {
	for _, want := range []Frequency{{LogPearson3, 3.7, 0.24, -0.4}, {GEV, 5000, 1500, -0.1}, {GEV, 5000, 1500, 0.2}} {
		peaks := make([]float64, 20000)
		for i := range peaks {
			peaks[i] = want.Quantile((float64(i) + 0.5) / float64(len(peaks)))
		}
		if got := Fit(want.Family, peaks); math.Abs(got.Flow(100)/want.Flow(100)-1) > 0.005 {
			t.Errorf("fitted %v to %v", got, want)
		}
	}
}

func TestNormalInvertsItsDistribution(t *testing.T) {
	for z := -6.0; z < 6; z += 0.001 {
		if got := Normal(math.Erfc(-z/math.Sqrt2) / 2); math.Abs(got-z) > 1e-7 {
			t.Fatalf("%v came back as %v", z, got)
		}
	}
}
