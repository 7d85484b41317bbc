package study

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

const regionKeys = "seed = 1\nyears = 100\n"

func checkRegion(path string) (*Region, error) {
	name, locate := Files(path)
	region, err := LoadRegion(name, locate, 0)
	if err != nil {
		return nil, err
	}
	_, err = region.Check(func(Town, *Study) error { return nil })
	return region, err
}

func TestEveryWayToWriteCorrelationsGivesTheSame(t *testing.T) {
	t.Parallel()
	want, err := checkRegion(brook.New().WriteRegion(t, regionKeys+"[correlation]\na.b = 0.5\nC.a = 0\nb = { c = 0.25 }", "a", "b", "c"))
	if err != nil || want.Dependence.Least != 0 || want.Dependence.Most != 0.5 {
		t.Fatal(want, err)
	}
	for _, text := range []string{
		"town,a,b,c\na,1,0.5,0\nb,0.5,1,0.25\nc,0,0.25,1\n",
		",a,b,c\na,1.0,0.5,0.0\nb,0.5,1.0,0.25\nc,0.0,0.25,1.0000000000000002\n",
		"\ufeffCorrelations\r\n\r\n;C;B;A;;\r\nA;0;0,5;;;\r\nB;0,25;;;;\r\n;;;;;\r\n",
		"\"\"\t\"a\"\t\"b\"\t\"c\"\t\"gone\"\nb\t0.500\nc\t0\t0.25\ngone\t0.9\t0.9\t0.9\t1\n",
	} {
		got, err := checkRegion(brook.New().Append("pairs.csv", text).WriteRegion(t, regionKeys+"correlation = 'pairs.csv'", "a", "b", "c"))
		if err != nil || !reflect.DeepEqual(got.Dependence, want.Dependence) {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func TestWeightsGiveBackTheCorrelations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		// Towns that follow a few storms have possible correlations, and often only just.
		random, p := rand.New(rand.NewPCG(seed, 0)), pairs{&Region{Towns: make([]Town, 6)}, map[[2]int]float64{}}
		var angles []float64
		for i := range p.Towns {
			angles = append(angles, float64(random.IntN(7))*math.Pi/12)
			for j := range i {
				p.given[[2]int{i, j}] = math.Cos(angles[i]-angles[j]) * []float64{1, 0.8}[seed%2]
			}
		}
		d, err := p.factor()
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for pair, want := range p.given {
			for k, weight := range d.Weights[pair[1]] {
				want -= weight * d.Weights[pair[0]][k]
			}
			if math.Abs(want) > 1e-6 {
				t.Fatalf("seed %d: the pair %v is off by %v", seed, pair, want)
			}
		}
	}
}

func TestABadRegionNamesItsCause(t *testing.T) {
	t.Parallel()
	const even, other = regionKeys + "correlation = 0.5\n", "[[town]]\nname = 'other'\nstudy = 'other.toml'\n"
	const wetter = "[[scenario]]\nname = 'wetter'\nflow_factor = 1.1\n"
	for _, c := range []struct{ keys, before, after, table, want string }{
		{keys: regionKeys, want: "correlation is missing"},
		{keys: "years = 100\ncorrelation = 0", want: "seed must be given"},
		{keys: "seed = 1\ncorrelation = 0", want: "years is 0"},
		{keys: regionKeys + "correlation = 60", want: "correlation is 60, but must lie between 0 and 1"},
		{keys: regionKeys + "correlation = nan", want: "correlation is NaN"},
		{keys: regionKeys + "correlation = true", want: "must be a number"},
		{keys: regionKeys + "corelation = 1", want: `line 3: unknown key "corelation"`},
		{keys: regionKeys + "correlation.a.b = 1", want: "none for a and c"},
		{keys: regionKeys + "correlation.a.d = 1", want: `there is no town "d"`},
		{keys: regionKeys + "correlation.a = 1", want: "correlation.TOWN.OTHER"},
		{keys: regionKeys + "[correlation]\na.b = 0.9\nb.c = 0.9\na.c = 0", want: "of c with the towns before it cannot all be true"},
		{keys: regionKeys + "[correlation]\na.b = 1\nb.c = 0.5\na.c = 0.4", want: "of c with the towns before it cannot all be true"},
		{table: ",a,b,c\na,1,0.5,0\nb,0.4,1,0\n", want: "pairs.csv row 2: a and b have two correlations"},
		{table: ",a,b,c\na,1,50,0\n", want: "pairs.csv row 2: b is 50"},
		{table: ",a,b,c\na,0,1,1\n", want: "pairs.csv row 2: a has a correlation of 0 with itself"},
		{table: ",a,b,c\na,1,high,0\n", want: `pairs.csv row 2: b "high" is not a number`},
		{keys: even + "[[town]]\nname = 'A'\nstudy = 'study.toml'", want: `town "a": the name is taken`},
		{keys: even + "[[town]]\nname = '../x'\nstudy = 'study.toml'", want: "its name becomes a folder"},
		{keys: even + "[[town]]\nname = 'x'", want: "study is missing"},
		{keys: even + "[[town]]\nname = 'x'\nstudy = 'region.toml'", want: "it is a region"},
		{keys: even + other, before: "currency = 'EUR'\n", want: "their losses cannot be added"},
		{keys: even + other, before: "uncertainty = false\n", want: "give all towns the same"},
		{keys: even + other, before: "pool.group = 'insurer'\n", want: "town other: its study asks for other things under [pool]"},
		{keys: even + other, after: "[[scenario]]\nname = 'x'\nraise_floors = 1\n" + wetter + "against = 'x'", want: "make them agree"},
	} {
		site := brook.New()
		if site["other.toml"], site["pairs.csv"] = c.before+site["study.toml"]+c.after, c.table; c.table != "" {
			c.keys = regionKeys + "correlation = 'pairs.csv'"
		}
		if _, err := checkRegion(site.Append("study.toml", wetter).WriteRegion(t, c.keys, "a", "b", "c")); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}

func TestATownTakesItsSeedYearsAndPoolFromItsRegion(t *testing.T) {
	t.Parallel()
	site := brook.New().Replace("study.toml", "seed = 7\nyears = 2000", "precision = 0.02\nyears_per_shard = 30\npool.timeout = '9h'")
	region, err := checkRegion(site.WriteRegion(t, regionKeys+"correlation = 1\npool.group = 'insurer'", "a"))
	if err != nil {
		t.Fatal(err)
	}
	if s, err := region.Load(region.Towns[0]); err != nil || s.Seed != "1/a" || s.Years != 100 || s.Precision != 0 || s.Pool.Group != "insurer" || s.Pool.Timeout != "9h" {
		t.Errorf("%+v, %v", s, err)
	}
}

func FuzzRegion(f *testing.F) {
	f.Add(regionKeys+"correlation = 'pairs.csv'", ",a,b\na,1,0.5\n")
	f.Add(regionKeys+"correlation.a.b = 1", "")
	f.Fuzz(func(t *testing.T, keys, table string) {
		name, beside := Files(brook.Site{"pairs.csv": table}.WriteRegion(t, keys, "a", "b"))
		region, err := LoadRegion(name, func(file string) string {
			return map[string]string{name: beside(name), "pairs.csv": beside("pairs.csv")}[file]
		}, 0)
		if err != nil {
			return
		}
		for _, weights := range region.Dependence.Weights {
			variance := 0.0
			for _, weight := range weights {
				variance += weight * weight
			}
			if !(math.Abs(variance-1) < 1e-6) {
				t.Errorf("the weights %v give no normal score", weights)
			}
		}
	})
}
