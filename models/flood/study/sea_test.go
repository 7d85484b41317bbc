package study

import (
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
)

func TestSeriesFollowTheFloodsSize(t *testing.T) {
	s := load(t, brook.Coast().Append("study.toml", "[[scenario]]\nname = 'x'\nsea_rise = 0.5"))
	river, risen := &s.Scenarios[0].Site.River, &s.Scenarios[1].Site.River
	flashy := &load(t, brook.Flashy()).Scenarios[0].Site.River
	for name, c := range map[string]struct{ got, want float64 }{
		"the storm's peak":        {river.Sea.Levels(104).At(2*hour, 0), 104},
		"half its surge":          {river.Sea.Levels(104).At(1*hour, 0), 101.25 + (104-101.5)/2},
		"the tide alone":          {river.Sea.Levels(104).At(0, 0), 101},
		"the storm as written":    {river.Sea.Levels(*s.SizeAsWritten).At(1*hour, 0), 102},
		"a higher sea":            {risen.Sea.Levels(104).At(2*hour, 0), 104.5},
		"a fixed inflow":          {river.Inflows[0].Flow.At(3*hour, 104), 5},
		"the hydrograph's peak":   {flashy.Inflows[0].Flow.At(2*hour, 300), 300},
		"its rise":                {flashy.Inflows[0].Flow.At(1*hour, 300), 120},
		"a tributary's share":     {flashy.Inflows[1].Flow.At(2*hour, 300), 30},
		"rain, in metres an hour": {flashy.Rain.At(1*hour, 300) * hour, 0.02},
		"the series' end":         {flashy.Seconds, 8 * hour},
	} {
		if math.Abs(c.got-c.want) > 1e-9 {
			t.Errorf("%s: %v, want %v", name, c.got, c.want)
		}
	}
	if river.Steady || flashy.Steady || s.Flow.Name != "m" {
		t.Error("a flood with a series is not steady, and the sea's size is a level")
	}
}

func TestATideBesideASteadySeaIsRefusedWithWhatToState(t *testing.T) {
	site := brook.Coast().Replace("study.toml", `level = "storm_m"`, "level = 102").
		Replace("study.toml", "location = 102.5\nscale = 0.25\nshape = -0.1\nrecord_years = 50\n", "")
	if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), "as sea.calm_level instead") {
		t.Errorf("got %v", err)
	}
}

func TestWaterThatCannotBeRightIsRefused(t *testing.T) {
	const toml = "study.toml"
	roughness := "ncols 16\nnrows 9\nxllcorner 0\nyllcorner 0\ncellsize 100\n" + strings.Repeat("0.03 ", 16*9-1)
	for want, site := range map[string]brook.Site{
		"must end in its unit":          brook.Coast().Replace(toml, `"storm_m"`, `"storm"`),
		"hours must rise":               brook.Coast().Replace("series.csv", "\n3,", "\n2,"),
		"jumps by more than":            brook.Coast().Replace("series.csv", ",103,", ",-99,"),
		"has no surge":                  brook.Coast().Replace(toml, `"storm_m"`, `"tide_m"`),
		"the tide alone reaches":        brook.Coast().Replace(toml, "location = 102.5", "location = 100"),
		"no cell of that stretch":       brook.Coast().Replace(toml, "[sea]", "[sea]\nbelow = 90"),
		"flows: log-pearson-3 takes":    brook.Coast().Replace(toml, "[flows]", "[flows]\nlog_mean = 2"),
		"a flow of its own":             brook.Coast().Replace(toml, "flow = 5", ""),
		"use sea_rise":                  brook.Coast().Append(toml, "[[scenario]]\nname = 'x'\nflow_factor = 2"),
		"would swallow it":              brook.Coast().Append(toml, "[[tributary]]\npoint = [1550, 450]\nflow = 1"),
		"sea_rise needs a [sea]":        brook.New().Append(toml, "[[scenario]]\nname = 'x'\nsea_rise = 1"),
		"no inflow follows":             brook.New().Replace(toml, "[inflow]", "[inflow]\nflow = 3"),
		"no hydraulics.series":          brook.New().Replace(toml, "[inflow]", "[inflow]\nhydrograph = 'q_m3s'"),
		"nothing reads":                 brook.New().Replace(toml, "[hydraulics]", "[hydraulics]\nseries = 's.csv'").Append("s.csv", "hours,q_m3s\n0,1\n1,2"),
		"give either flow":              brook.Flashy().Replace(toml, "share = 0.1", ""),
		"no terrain under it":           brook.Flashy().Replace(toml, "[350, 450]", "[350, 4500]"),
		"rain_mm_h is -20":              brook.Flashy().Replace("series.csv", ",20\n", ",-20\n"),
		"21 at (1550, 50) is no Mannin": brook.New().Replace(toml, "[hydraulics]", "[hydraulics]\nroughness = 'n.asc'").Append("n.asc", roughness+"21"),
		"either years or precision":     brook.New().Replace(toml, "seed", "precision = 0.01\nseed"),
	} {
		if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v, want %q", err, want)
		}
	}
}

func TestLevelsAtTheBattery(t *testing.T) {
	l := &loader{Study: new(Study), folder: &folder{locate: func(name string) string { return name }}, elevation: metre}
	l.file = &File{Sea: &seaFile{Maxima: &maximaFile{outside.Path(t, "coast-battery/annual_maxima.csv"), "Water Elevation [m NAVD88]", "m"}}}
	gauge, err := l.seaGauge()
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range [][3]float64{{10, 1.803, 0.02}, {100, 2.671, 0.02}, {1000, 4.252, 0.06}} {
		if got := gauge.Fitted().Flow(want[0]); math.Abs(got-want[1]) > want[2] {
			t.Errorf("the %v-year level is %.3f m, want %v", want[0], got, want[1])
		}
	}
}
