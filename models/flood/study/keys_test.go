package study

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

var keyPairs = flag.Float64("key-pairs", 0.03, "the share of all pairs of keys to try")

// settings give the keys of a study file values that none of the brook's studies has. A key in a list of tables is the first table's.
var settings = append(peakSettings(), strings.Split(`version = 2
name = "other"
seed = 8
years = 4000
years_per_shard = 10
precision = 0.01
mode = "full"
uncertainty = false
currency = "EUR"
pool.assurance = "strict"
pool.timeout = "1h"
pool.group = "ours"
pool.vouched = true
terrain.file = "other.asc"
terrain.unit = "ft"
terrain.elevation_unit = "ft"
terrain.crs = "EPSG:3395"
terrain.blocks = true
buildings.file = "other-buildings.csv"
buildings.layer = "homes"
buildings.crs = "EPSG:2965"
buildings.occtype = "SHOP"
buildings.columns = { val_struct = "val_cont" }
buildings.height_unit = "ft"
buildings.contents_percent_of = "structure"
buildings.curves = "other-curves.csv"
buildings.occupancy = "other-occupancy.csv"
flows.unit = "cfs"
flows.distribution = "gev"
flows.peaks = "peaks.csv"
flows.log_mean = 2.1
flows.log_sd = 0.2
flows.log_skew = -0.2
hydraulics.manning_n = 0.05
hydraulics.manning_n = [0.03, 0.035, 0.05]
hydraulics.hydrograph_length = 2
hydraulics.roughness = "n.asc"
hydraulics.series = "other-series.csv"
hydraulics.theta = 0.9
hydraulics.alpha = 0.5
hydraulics.subgrid = 2
hydraulics.dry_depth = 0.002
hydraulics.least_depth = 0.2
hydraulics.highest_dam = 9
hydraulics.ramp_hours = 2
hydraulics.duration_hours = 20
maps.files = { 20 = "10.asc", 200 = "100.asc" }
maps.holds = "speed"
maps.mounds = true
maps.damage_begins = 3
maps.unit = "ft"
maps.crs = "EPSG:3395"
inflow.edge = "north"
inflow.from = 300
inflow.to = 600
inflow.point = [50, 450]
inflow.share = 0.5
inflow.hydrograph = "other_m3s"
inflow.flow = 7
tributary = [{ point = [450, 450], flow = 2 }]
outflow = [{ edge = "east", from = 300, to = 600, slope = 0.002 }]
sea.edge = "south"
sea = { from = 400, to = 800 }
sea.below = 101.9
sea.level = "other_m"
sea.cut_off = "wet"
sea.tide = "low_m"
sea.calm_level = 101.2
inflow.calm_flow = 3
sea.maxima = { file = "peaks.csv", column = "level", unit = "m" }
sea.surge_shift_hours = [-0.5, 0.5]
rain.rate = "other_mm_h"
rain.unit = "mm"
rain = { unit = "mm", infiltration = 2 }
rain = { unit = "mm", location = 50, scale = 10, shape = 0 }
correlation.river_sea = 0.5
correlation.river_rain = 0.5
correlation.sea_rain = 0.5
culvert = [{ ends = [[550, 450], [550, 650]], diameter = 1 }]
scenario.terrain = "third.asc"
scenario.maps = { 5 = "10.asc", 50 = "100.asc" }
scenario.levee = [{ line = [[50, 750], [950, 750]], raise = 1 }]
scenario.raise_floors = 2
scenario.raise_where = { occtype = "SHOP" }
scenario.sea_rise = 0.2
scenario.flow_factor = 1.1
scenario.fragility = { none = [[103, 0.5]] }
scenario.culvert = [{ ends = [[750, 450], [750, 650]], diameter = 1 }]`, "\n")...)

// peakSettings are those that the river, the sea and the rain share.
func peakSettings() (settings []string) {
	for section, size := range map[string]float64{"flows": 100, "sea": 101.9, "rain": 30} {
		for key, value := range map[string]any{
			"location": size + 0.7, "scale": 0.2, "shape": 0.05, "record_years": 30, "sizes": 9, "extra_sizes": 2, "lowest": size, "highest": size + 50, "dry_below": size,
		} {
			settings = append(settings, fmt.Sprintf("%s.%s = %v", section, key, value))
		}
	}
	slices.Sort(settings)
	return settings
}

// idle has the keys that may be accepted without changing what a study computes, and when. No loss is then other than they ask for.
var idle = map[string]func(*Study) bool{
	// These two only keep older study files open, and the next four answer a question that these terrains do not raise.
	"theta": always, "dry_below": always, "highest_dam": always, "blocks": always, "mounds": always, "cut_off": always,
	// These say what holds anyway.
	"distribution": func(s *Study) bool { return s.Ladder.Gauge.Levels },
	"mode":         inFullMode,
	"rain.unit":    always,
	// Under maps, the terrain is only compared with them, or shades the report.
	"terrain.crs": ofMaps, "terrain.unit": ofMaps, "terrain.elevation_unit": ofMaps,
	// Full mode interpolates nothing, and one file serves both modes.
	"sizes": inFullMode, "extra_sizes": inFullMode, "lowest": inFullMode, "highest": inFullMode,
	"occupancy":  func(s *Study) bool { return !s.UncertaintyIncluded },
	"ramp_hours": func(s *Study) bool { return len(s.Scenarios[0].Site.River.Inflows[0].Flow) > 2 },
}

func always(*Study) bool       { return true }
func ofMaps(s *Study) bool     { return s.Scenarios[0].Maps != nil }
func inFullMode(s *Study) bool { return s.Mode == sim.Full }

func withOtherFiles(site brook.Site) brook.Site {
	plain, flashy := brook.New(), brook.Flashy()
	series := strings.NewReplacer("\n0,", ",other_m,low_m,other_m3s,other_mm_h\n0,", "0\n", "0,101,100.9,1,1\n").Replace(flashy["series.csv"])
	series = strings.Replace(series, "100,10,101,", "100,10,103.5,", 1)
	site["series.csv"] = series
	return site.Append("other.asc", strings.Replace(plain["terrain.asc"], "104.2", "104.3", 1)).
		Append("third.asc", strings.Replace(plain["terrain.asc"], "104.2", "104.4", 1)).
		Append("other-buildings.csv", strings.Replace(plain["buildings.csv"], "50000", "60000", 1)).
		Append("other-curves.csv", strings.Replace(plain["curves.csv"], ",60,", ",61,", 1)).
		Append("other-occupancy.csv", strings.Replace(plain["occupancy.csv"], "30,30", "30,31", 1)).
		Append("other-series.csv", strings.Replace(series, "\n8,", "\n9,", 1)).
		Append("n.asc", "ncols 16\nnrows 9\nxllcorner 0\nyllcorner 0\ncellsize 100\n"+strings.Repeat("0.03 ", 16*9)).
		Append("peaks.csv", "peak_m3s,level"+strings.Repeat("\n100,102.5\n120,102.6\n190,102.9", 4)).
		Append("study.toml", "\n[[scenario]]\nname = 'x'\nraise_floors = 1\n")
}

// merge puts the keys of one TOML table into another.
func merge(into, from map[string]any) {
	for key, value := range from {
		table, isTable := value.(map[string]any)
		old := into[key]
		if list, isList := old.([]any); isList && isTable {
			old = list[0]
		}
		if old, ok := old.(map[string]any); ok && isTable && key != "files" {
			merge(old, table)
		} else {
			into[key] = value
		}
	}
}

// loadWith loads the study at path with some settings made, or returns nil if it is refused.
func loadWith(t *testing.T, path string, settings ...string) *Study {
	text, err := os.ReadFile(path)
	keys := map[string]any{}
	for _, setting := range append([]string{string(text)}, settings...) {
		var more map[string]any
		err = cmp.Or(err, toml.Unmarshal([]byte(setting), &more))
		merge(keys, more)
	}
	text, _ = toml.Marshal(keys)
	path = filepath.Join(filepath.Dir(path), "changed.toml")
	if err := cmp.Or(err, os.WriteFile(path, text, 0o644)); err != nil {
		t.Fatal(err)
	}
	s, _ := Load(path, nil)
	return s
}

// computes returns all that decides a study's jobs and figures.
func computes(s *Study) string {
	text := fmt.Appendln(sim.Encode(&s.Ladder), s.Name, s.Seed, s.Currency, s.Mode, s.Years, s.YearsPerShard, s.Precision, s.Pool, s.CRS, s.ExtraSizes, s.Subgrid, s.Buildings, s.Calm)
	for i := range s.Scenarios {
		scenario := &s.Scenarios[i]
		text = fmt.Append(slices.Concat(text, sim.Encode(&scenario.Site), sim.Encode(&scenario.Peaks), sim.Encode(&scenario.Portfolio)), scenario.Maps)
	}
	return string(text)
}

func TestNoKeyIsAcceptedAndThenIgnored(t *testing.T) {
	tier.Long(t)
	for name, site := range map[string]brook.Site{
		"river": brook.New(), "storm": brook.Flashy(), "coast": brook.Coast(), "depths": brook.Mapped("depth"), "levels": brook.Mapped("level"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, random := withOtherFiles(site).Write(t), rand.New(rand.NewPCG(1, 0))
			if loadWith(t, path) == nil {
				t.Fatal("the study itself is refused")
			}
			told := map[string]bool{}
			for _, first := range append([]string{""}, settings...) {
				before := loadWith(t, path, first)
				for _, second := range settings {
					if before == nil || second == first || told[second] || first != "" && random.Float64() > *keyPairs {
						continue
					}
					if after := loadWith(t, path, first, second); after != nil && computes(after) == computes(before) && !mayBeIdle(second, before) {
						told[second] = true
						t.Errorf("%s changes nothing, after %s", second, cmp.Or(first, "no other key"))
					}
				}
			}
		})
	}
}

func mayBeIdle(setting string, s *Study) bool {
	key, _, _ := strings.Cut(setting, " ")
	when, listed := idle[key]
	if !listed {
		when, listed = idle[key[strings.LastIndex(key, ".")+1:]]
	}
	return listed && when(s)
}
