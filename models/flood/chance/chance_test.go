package chance

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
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
		"100-year flow":         {Frequency{LogPearson3, 3.707, 0.24, -0.475}.Flow(100), 15157, 0.5},
		"no skew":               {Frequency{LogPearson3, 3, 0.5, 0}.Quantile(0.975), math.Pow(10, 3+0.5*1.959963985), 1e-4},
		"Gumbel":                {Frequency{GEV, 100, 10, 0}.Flow(100), 146.00149, 1e-5},
		"heavy tail":            {Frequency{GEV, 100, 10, -0.2}.Flow(100), 100 + 10*(1-math.Pow(-math.Log(0.99), -0.2))/-0.2, 1e-9},
		"skew 2 is exponential": {pearsonFactor(Normal(0.999), 2), math.Log(1000) - 1, 1e-7},
		"and so is -2":          {pearsonFactor(Normal(0.999), -2), 1 + math.Log(0.999), 1e-7},
		"Bulletin 17B's table":  {pearsonFactor(Normal(0.99), 0.7), 2.82359, 1e-5},
		"lowest word":           {Normal(0x1p-33), -6.338, 0.001},
		"highest word":          {Normal(1 - 0x1p-33), 6.338, 0.001},
		"triangle's left":       {Triangle{0, 1, 4}.Quantile(1.0 / 16), 0.5, 1e-15},
		"triangle's right":      {Triangle{0, 1, 4}.Quantile(11.0 / 12), 3, 1e-15},
		"triangle of no size":   {Triangle{2, 2, 2}.Quantile(0.3), 2, 0},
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

func TestQuantilesAndExceedanceAgree(t *testing.T) {
	frequencies := []Frequency{{GEV, 5, 2, -0.3}, {GEV, 5, 2, 0}, {GEV, 5, 2, 0.3}}
	for _, skew := range []float64{-1.5, -0.475, -0.1001, -0.0999, 0, 0.05, 0.1001, 0.7, 2} {
		frequencies = append(frequencies, Frequency{LogPearson3, 3, 0.25, skew})
	}
	for _, f := range frequencies {
		quick := f.Quantiles()
		for z := -5.0; z < 5; z += 0.07 {
			above := NormalAbove(z)
			peak := f.Quantile(1 - above)
			if math.Abs(f.Exceedance(peak)/above-1) > 1e-5 || math.Abs(quick(1-above)/peak-1) > 2e-5 {
				t.Fatalf("%v: a chance of %v gives %v, or quickly %v, whose chance is %v", f, above, peak, quick(1-above), f.Exceedance(peak))
			}
		}
		if low, high := quick(0x1p-53), quick(1-0x1p-53); !(low < high && high < 1e12) {
			t.Errorf("%v: the ends are %v and %v", f, low, high)
		}
	}
	for z := -6.0; z < 6; z++ {
		if series, exact := pearsonFactor(z, slightSkew-1e-12), pearsonFactor(z, slightSkew); math.Abs(series-exact) > 1e-6 {
			t.Errorf("at %v the series gives %v, and the search %v", z, series, exact)
		}
	}
}

// Bulletin 17B's Example 1, Fishkill Creek, has 24 years.
func TestLimitsAreThoseOfBulletin17B(t *testing.T) {
	f := Frequency{LogPearson3, 3.3684, 0.2456, 0.7}
	for _, row := range [][5]float64{
		{0.99, 841, 568, 1100, 0.9839}, {0.9, 1200, 884, 1490, 0.889}, {0.5, 2190, 1790, 2650, 0.5},
		{0.1, 4960, 3950, 6850, 0.111}, {0.05, 6530, 5010, 9680, 0.06}, {0.02, 9110, 6640, 14800, 0.028},
		{0.01, 11500, 8080, 20100, 0.0161}, {0.005, 14500, 9740, 26900, 0.0095}, {0.002, 19200, 12300, 39100, 0.0049},
	} {
		flow, l := f.Flow(1/row[0]), f.Limits(1/row[0], 24, nil)
		if max(math.Abs(flow/row[1]-1), math.Abs(l.Low/row[2]-1), math.Abs(l.High/row[3]-1)) > 0.005 || math.Abs(l.Expected-row[4]) > 0.001 {
			t.Errorf("%v and %+v, want %v", flow, l, row)
		}
	}
	if got := studentAbove(2.228139, 10); math.Abs(got-0.025) > 1e-7 {
		t.Errorf("with 10 degrees of freedom, %v", got)
	}
}

func TestEveryRunHasOneYearInEachStratum(t *testing.T) {
	source, first := Source{3, 4}, uint64(0)
	for _, length := range Runs(Cycle + 87_657) {
		taken := make([]bool, length)
		for year := range uint64(length) {
			stratum := int(source.Peaks().Chance(first+year) * float64(length))
			if taken[stratum] {
				t.Fatalf("the %d years from %d have stratum %d twice", length, first, stratum)
			}
			taken[stratum] = true
		}
		first += uint64(length)
	}
	if first != Cycle+87_657 {
		t.Errorf("the runs have %d years", first)
	}
}

func TestEachYearIsUniformOverSeeds(t *testing.T) {
	const seeds, bins = 100_000, 1000
	for _, year := range []uint64{0, 7, 123_456_789} {
		var counts [bins]float64
		for seed := range uint32(seeds) {
			counts[int(Source{seed, 0}.Peaks().Chance(year)*bins)]++
		}
		if got := chiSquare(counts[:], seeds); got > 4 {
			t.Errorf("year %d is %.1f deviations from uniform", year, got)
		}
	}
}

// checkSeedsFloodApart takes a function that says how far up its distribution a year lies.
func checkSeedsFloodApart(t *testing.T, place func(source Source) func(year uint64) float64) {
	t.Helper()
	const seeds, years = 8, 40_000
	var places [seeds][years]float64
	for seed := range places {
		of := place(Source{uint32(seed), 9})
		for year := range places[seed] {
			places[seed][year] = of(uint64(year))
		}
	}
	for _, bins := range []int{2, 5, 10, 50} {
		for a := range places {
			for b := range a {
				counts := make([]float64, bins*bins)
				for year := range years {
					counts[int(places[a][year]*float64(bins))*bins+int(places[b][year]*float64(bins))]++
				}
				if got := chiSquare(counts, years); got > 6 {
					t.Fatalf("in %d bins, seeds %d and %d are %.1f deviations from independent", bins, a, b, got)
				}
			}
		}
	}
}

func TestSeedsDoNotShareTheirYears(t *testing.T) {
	checkSeedsFloodApart(t, func(source Source) func(uint64) float64 { return source.Peaks().Chance })
}

// chiSquare returns how many standard deviations counts are from being even by chance.
func chiSquare(counts []float64, total float64) (deviations float64) {
	bins := float64(len(counts))
	for _, count := range counts {
		deviations += (count - total/bins) * (count - total/bins) / (total / bins)
	}
	return math.Abs(deviations-(bins-1)) / math.Sqrt(2*(bins-1))
}

func TestBuildingsDrawIndependently(t *testing.T) {
	const years, side = 200_000, 32
	list := make([]uint64, years)
	for i := range list {
		list[i] = uint64(i)
	}
	words, random := Source{}.YearWords(list), rand.New(rand.NewPCG(2, 2))
	bin := func(x vec.F, lane uint8) int { return int((x.GetElem(lane) + 1) / 2 * side) }
	for range 20 {
		a, b, c, d := random.Uint32(), random.Uint32(), random.Uint32(), random.Uint32()
		var within, between [side * side]float64
		for _, year := range words {
			low, high := Halves(Mix(year.First, vec.Word(a), vec.Word(b)))
			_, other := Halves(Mix(year.First, vec.Word(c), vec.Word(d)))
			for lane := range uint8(vec.Lanes) {
				within[side*bin(low, lane)+bin(high, lane)]++
				between[side*bin(other, lane)+bin(high, lane)]++
			}
		}
		if one, two := chiSquare(within[:], years), chiSquare(between[:], years); max(one, two) > 4 {
			t.Errorf("%.1f deviations within a building, and %.1f between two", one, two)
		}
	}
}

func TestNormalsOfEveryDraw(t *testing.T) {
	for half := range uint32(1 << 16) {
		x, _ := Halves(vec.Word(half))
		got, want := float64(Normals(x).GetElem(0)), Normal((float64(half)+0.5)/(1<<16))
		if math.Abs(got-want) > 0.0003 || math.Abs(got) > FarthestNormal {
			t.Fatalf("draw %d gives %v, want %v", half, got, want)
		}
	}
}
