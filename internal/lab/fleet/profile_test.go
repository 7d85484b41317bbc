package fleet

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const everyKey = `
agents = 100
seed   = 1
shard_time  = "200ms"
speed_sigma = 0.5
cost_sigma  = 0.5
leave_per_hour = 0.02
stall_per_hour = 30
stall_for      = "2m"
slots = [2, 4, 4, 8]
pause_per_hour = 4.0
pause_for      = "2m"
drift_sigma = 0.5
drift_every = "15m"
platforms = 8

[offices]
count   = 4
share   = 0.8
largest = 0.4

[[exodus]]
after = "30s"
share = 0.3

[[exodus]]
after = "10s"
share = 0.1

[[liars]]
kind  = "same-bug"
share = 0.002
rate  = 0.01
after = "60s"

[[liars]]
kind  = "plotter"
share = 0.07
one_platform = true
`

func profileOf(t *testing.T, text string) Profile {
	t.Helper()
	profile, err := parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return profile
}

func TestProfileSurvivesSavingAndWindowsEditors(t *testing.T) {
	profile, path := profileOf(t, everyKey), filepath.Join(t.TempDir(), "fleet.toml")
	if err := profile.Save(path); err != nil {
		t.Fatal(err)
	}
	saved, err := Load(path)
	edited := profileOf(t, "\ufeff"+strings.ReplaceAll(everyKey, "\n", "\r\n"))
	if err != nil || !reflect.DeepEqual(saved, profile) || !reflect.DeepEqual(edited, profile) {
		t.Errorf("%+v became %+v and %+v: %v", profile, saved, edited, err)
	}
}

func TestBadProfileIsRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"":                              "agents",
		"agents = 1\nagent = 2":         `"agent"`,
		"agents = 1\nshard_time = 200":  "200ms",
		"agents = 1\nstall_for = '-1s'": "-1s",
		"agents = 1\nslots = [0]":       "slots",
		"agents = 1\ndrift_sigma = 1":   "drift_every",
		"agents = 1\ncost_pareto = 1":   "cost_pareto",
		"agents = 9\n[offices]\ncount = 2\nshare = 0.5\nlargest = 0.1":                                "offices.largest",
		"agents = 1\ncost_sigma = nan":                                                                "cost_sigma",
		"agents = 1\n[[liars]]\nkind=''":                                                              "liars.kind",
		"agents = 1\n[[liars]]\nkind = 'always'\nshare = 0.1\n[[liars]]\nkind = 'flaky'\nshare = 0.1": "2 of 1",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%q gave %v, want a line with %s", text, err, want)
		}
	}
}

func FuzzProfile(f *testing.F) {
	f.Add(everyKey)
	f.Fuzz(func(t *testing.T, text string) {
		if profile, err := parse([]byte(text)); err == nil && profile.Agents < 1000 && len(profile.Seats()) != profile.Agents {
			t.Fatal("the seats are not the agents")
		}
	})
}

func TestSeatsFollowTheShares(t *testing.T) {
	kinds, leaving := map[Kind]int{}, map[time.Duration]int{}
	for _, s := range profileOf(t, everyKey).Seats() {
		kinds[s.Kind()]++
		if s.Exodus != nil {
			leaving[s.Exodus.After.Duration]++
		}
		parts := slices.DeleteFunc([]Part{{1, 3}, {2, 3}, {3, 3}}, func(p Part) bool { return !p.has(s) })
		if len(parts) != 1 || !(Part{}).has(s) {
			t.Errorf("seat %d is in the parts %v", s.Number, parts)
		}
	}
	if want := (map[Kind]int{"": 92, SameBug: 1, Plotter: 7}); !reflect.DeepEqual(kinds, want) {
		t.Errorf("the kinds are %v, want %v", kinds, want)
	}
	if want := (map[time.Duration]int{10 * time.Second: 10, 30 * time.Second: 30}); !reflect.DeepEqual(leaving, want) {
		t.Errorf("the exoduses are %v, want %v", leaving, want)
	}
}

func TestAnEveningIsSpreadAndEnds(t *testing.T) {
	p := profileOf(t, "agents = 10\n[[exodus]]\nafter = '10s'\nshare = 0.4\nover = '4s'\naway_for = '20s'")
	for second, want := range map[time.Duration]float64{9: 10, 10: 9, 12: 7, 13: 6, 29: 6, 31: 8, 33: 10} {
		if got := p.SpeedAfter(second * time.Second); got != want {
			t.Errorf("after %d s the fleet's speed is %v, want %v", second, got, want)
		}
	}
	if got := p.Offered(0, time.Minute); got != 10*60-4*20 {
		t.Errorf("the fleet offered %v s in a minute", got)
	}
}

func TestSpeedsHaveMedianOneAndCostsMeanOne(t *testing.T) {
	const n = 100_000
	p := Profile{Agents: n, Seed: 1, ShardTime: Duration{time.Second}, SpeedSigma: 0.5, CostSigma: 0.5}
	var faster, cost, spread float64
	for i, s := range p.Seats() {
		if s.Speed > 1 {
			faster++
		}
		cost, spread = cost+p.Cost(uint64(i), n), spread+math.Pow(math.Log(s.Speed), 2)
	}
	for name, ratio := range map[string]float64{
		"median speed": faster / (n / 2), "mean cost": cost / n, "sigma": math.Sqrt(spread/n) / 0.5,
		"ideal time": p.IdealTime(n).Seconds() / math.Exp(-0.125),
	} {
		if math.Abs(ratio-1) > 0.01 {
			t.Errorf("the %s is %.3f times what it should be", name, ratio)
		}
	}
}

func TestShapedCostsHaveMeanOne(t *testing.T) {
	const n = 200_000
	pareto, rising := Profile{ShardTime: Duration{time.Second}, CostPareto: 3}, Profile{ShardTime: Duration{time.Second}, CostRise: 100}
	for name, ratio := range map[string]float64{
		"Pareto mean": pareto.Work(n) / n, "rising mean": rising.Work(n) / n, "rise": rising.Cost(n-1, n) / rising.Cost(0, n) / 100,
	} {
		if math.Abs(ratio-1) > 0.01 {
			t.Errorf("the %s is %.3f times what it should be", name, ratio)
		}
	}
}

func TestOfficesFallOnAZipfCurve(t *testing.T) {
	if sizes := (Offices{Count: 3, Share: 1, Largest: 0.7}).sizes(100); !slices.Equal(sizes, []int{70, 20, 10}) {
		t.Errorf("three offices have %v", sizes)
	}
	sizes := make([]int, 41)
	for _, s := range Field().Fleet.Seats() {
		sizes[s.Office]++
	}
	if sizes[0] != 8000 || sizes[1] != 8000 || sizes[40] < 100 || !slices.IsSortedFunc(sizes, func(a, b int) int { return b - a }) {
		t.Errorf("the field's offices have %v", sizes)
	}
}

func TestLiarsOfOnePlatformAreAllItsMachines(t *testing.T) {
	classes := map[int]bool{}
	for _, s := range profileOf(t, everyKey).Seats() {
		if classes[s.Platform] = true; (s.Platform >= 8) != (s.Kind() == Plotter) {
			t.Errorf("a seat of the kind %q has platform %d", s.Kind(), s.Platform)
		}
	}
	if len(classes) != 9 {
		t.Errorf("the classes are %v", classes)
	}
}
