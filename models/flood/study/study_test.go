package study

import (
	"bytes"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const parameters = "log_mean = 2.2\nlog_sd = 0.25\nlog_skew = -0.3"

func load(t *testing.T, site brook.Site) *Study {
	t.Helper()
	s, err := Load(site.Write(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestRefusalsNameTheCause(t *testing.T) {
	edit := func(file, old, with string) brook.Site { return brook.New().Replace(file, old, with) }
	setting := func(old, with string) brook.Site { return edit("study.toml", old, with) }
	scenario := func(text string) brook.Site {
		return brook.New().Append("study.toml", "[[scenario]]\nname = 'x'\n"+text)
	}
	peaks := func(text string) brook.Site { return setting(parameters, "peaks = 'p.rdb'").Append("p.rdb", text) }
	for want, site := range map[string]brook.Site{
		`buildings.csv row 3: id "100" repeats "100" of row 2`:                  edit("buildings.csv", "\n101,", "\n100,"),
		`buildings.csv row 2: building "100" at (-350, 650) is off the terrain`: edit("buildings.csv", "100,350", "100,-350"),
		"if these are degrees": edit("buildings.csv", "100,350,650", "100,-85.3,40.1"),
		`buildings.csv row 4: occtype "MILL" has no structure curve in curves.csv`: edit("buildings.csv", "SHOP", "MILL"),
		`row 4: occtype "SHOP" has no row in occupancy.csv`:                        edit("occupancy.csv", "SHOP", "MILL"),
		"row 2: val_cont is -5, but must lie between 0":                            edit("buildings.csv", "50000", "-5"),
		"ground_ft is typically":                                                   edit("buildings.csv", "ground_m", "ground_ft"),
		"no column depth_ft or depth_m":                                            edit("curves.csv", "depth_m", "depth"),
		`curves.csv row 4: the curve for "HOME" already has this depth`:            edit("curves.csv", "HOME,structure,0,", "HOME,structure,-1,"),
		"curves.csv row 5: a normal point needs sd_pct, and a triangular":          edit("curves.csv", ",5,15", ",11,15"),
		`curves.csv row 2: no other row is of the structure curve for "HOEM"`:      edit("curves.csv", "HOME", "HOEM"),
		"declare it as NODATA_value":                                               edit("terrain.asc", "\n104.2 ", "\n-32767 "),
		"look like degrees":                                                        edit("terrain.asc", "cellsize 100", "cellsize 0.0003"),
		"convert it with: gdal_translate -co COMPRESS=DEFLATE '":                   setting("terrain.asc", "my dem.img").Append("my dem.img", "EHFA_HEADER_TAG..."),
		`terrain.unit is "m", but terrain.prj says "Foot_US"`:                      brook.New().Append("terrain.prj", `PROJCS["x",GEOGCS["y",UNIT["Degree",0.017]],PROJECTION["z"],UNIT["Foot_US",0.3048006]]`),
		`terrain.unit is "", but must be "ft" or "m"`:                              setting(`unit = "m"`, ""),
		`buildings.height_unit is "yd"`:                                            setting(`height_unit = "m"`, `height_unit = "yd"`),
		`line 2: unknown key "yeers"`:                                              setting("years", "yeers"),
		"line 2: this key takes another kind of value":                             setting("2000", `"many"`),
		"version 2 needs another release":                                          setting("seed", "version = 2\nnovelty = 1\nseed"),
		"seed must be given":                                                       setting("seed = 7", ""),
		"must be a multiple of years_per_shard":                                    setting("seed", "years_per_shard = 7\nseed"),
		"buildings.file: there is no file":                                         setting("buildings.csv", "houses.csv"),
		"takes either peaks or all of log_mean":                                    setting("log_sd = 0.25", ""),
		"the 1,000-year flow is":                                                   setting("2.2", "8.5"),
		"flows.highest is below the 1,000-year flow":                               setting("log_sd", "highest = 200\nlog_sd"),
		"inflow: no cell of the west edge":                                         setting("from = 400\nto = 500", "from = 4000\nto = 5000"),
		"outflow 1: slope is 0":                                                    setting("slope = 0.001", ""),
		"2 usable peaks":                                                           peaks("peak_va\n8s\n100\n200\n"),
		`p.rdb row 3: site "2" follows site "1"`:                                   peaks("site_no\tpeak_va\n1\t100\n2\t200\n"),
		"p.rdb row 3: a year with no flow":                                         peaks("peak_va\n100\n0\n"),
		`p.rdb row 4: "Mean" looks like a summary`:                                 peaks("year,peak_va\n2001,100\n2002,200\nMean,150\n"),
		"p.rdb row 13: peak_va is the sum of the rows above":                       peaks("note,peak_va\n" + strings.Repeat("2001,100\n", 10) + "2002,200\n,1200\n"),
		`p.rdb row 4: the peak of "2001-03-01" repeats row 2`:                      peaks("peak_dt,peak_va\n2001-03-01,100\npeak_dt,peak_va\n2001-03-01,100\n"),
		`p.rdb row 3: the peak of "1950" repeats row 2`:                            peaks("Year,peak_va\n1950,4000\n1950,4000\n"),
		"they look like fractions":                                                 setting("curves.csv", "c.csv").Append("c.csv", "occtype,part,depth_m,damage_pct\nHOME,structure,0,0\nHOME,structure,1,0.45\n"),
		"save the file as UTF-8":                                                   edit("buildings.csv", "\n101,", "\nM\xfcller,"),
		"it changes nothing":                                                       scenario(""),
		"its name becomes a folder":                                                scenario("").Replace("study.toml", "'x'", "'../x'"),
		"the name is taken":                                                        scenario("").Replace("study.toml", "'x'", "'Baseline'"),
		"flow_factor must be":                                                      scenario("flow_factor = [1, 0.5, 2]"),
		"no row has [occtype:BARN]":                                                scenario("raise_floors = 1\nraise_where = {occtype = 'BARN'}"),
		"levee 1: no ground would rise to 3 m":                                     scenario("[[scenario.levee]]\nline = [[50, 550], [950, 550]]\ncrest = 3"),
		"levee 1: point 2 is off the terrain":                                      scenario("[[scenario.levee]]\nline = [[50, 550], [9500, 550]]\nraise = 3"),
	} {
		if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("got %v\nwant %s", err, want)
		}
	}
}

func inputs(s *Study) []byte {
	baseline := &s.Scenarios[0]
	return slices.Concat(sim.Encode(&baseline.Site), sim.Encode(&baseline.Portfolio), sim.Encode(&baseline.Peaks), sim.Encode(&s.Ladder))
}

func TestSavingFilesDifferentlyChangesNoInput(t *testing.T) {
	want := inputs(load(t, brook.New()))
	for name, resave := range map[string]func(file, text string) string{
		"Notepad": func(_, text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"old Mac": func(_, text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"UTF-16": func(_, text string) string {
			text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return text
		},
		"German Excel": func(file, text string) string {
			if filepath.Ext(file) != ".csv" {
				return text
			}
			return "Tabelle 1;;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(strings.ToLower(text)) + ";;;\n"
		},
	} {
		site := brook.New().Replace("study.toml", "[hydraulics]", "[hydraulics]\nmanning_n = 0.035")
		for file, text := range site {
			site[file] = resave(file, text)
		}
		if s, err := Load(site.WriteAsItIs(t), nil); err != nil || !bytes.Equal(inputs(s), want) {
			t.Errorf("%s changed the kernel's inputs: %v", name, err)
		}
	}
}

func TestHeightsInFeetOnTerrainInMetres(t *testing.T) {
	site := brook.New().Replace("study.toml", `height_unit = "m"`, `height_unit = "ft"`).Replace("buildings.csv", "HOME,0.25", "HOME,10")
	if floor := load(t, site).Scenarios[0].Portfolio.Buildings[0].Floor; math.Abs(floor-3.048) > 1e-12 {
		t.Errorf("10 ft became %v m", floor)
	}
}

func TestMillionIDsKeepTheirOwnDraws(t *testing.T) {
	const ids = 1_000_000
	draws := make([]uint64, ids)
	for i := range draws {
		id := fmt.Sprint("parcel-", i)
		if i%2 == 0 {
			id = fmt.Sprint(i << 32) // all alike in their low 32 bits
		}
		a, b, _, _ := chance.Source{}.Draw(0, chance.Building, idNumber(id))
		draws[i] = uint64(a)<<32 | uint64(b)
	}
	if slices.Sort(draws); len(slices.Compact(draws)) != ids {
		t.Error("two buildings share their draws")
	}
}

func TestLeveeLineHasNoGap(t *testing.T) {
	s := load(t, brook.New().Append("study.toml", "[[scenario]]\nname = 'x'\n[[scenario.levee]]\nline = [[50, 850], [750, 550], [850, 50]]\nraise = 500"))
	river := s.Scenarios[1].Site.River
	flood := river.Flood(500)
	if outside := flood.Depth(4*16 + 9); outside != 0 || flood.Depth(8*16) == 0 {
		t.Errorf("%v m of water outside the levee, and %v m inside", outside, flood.Depth(8*16))
	}
	if s.Scenarios[0].Site.River.Terrain.Bed[0] > 500 {
		t.Error("the levee is in the baseline too")
	}
}

func TestALeveeMayEndExactlyOnAnyEdge(t *testing.T) {
	frame := load(t, brook.New()).Frame
	east, north := frame.West+float64(frame.Columns)*frame.CellSize, frame.North()
	for line, faces := range map[string]int{fmt.Sprintf("[[0, 610], [%v, 610]]", east): frame.Columns, fmt.Sprintf("[[1410, 0], [1410, %v]]", north): frame.Rows} {
		s := load(t, brook.New().Append("study.toml", "[[scenario]]\nname = 'x'\n[[scenario.levee]]\nraise = 1\nline = "+line))
		if weirs := s.Scenarios[1].Site.River.Terrain.Weirs; len(weirs) != faces {
			t.Errorf("%s is on %d faces, want %d", line, len(weirs), faces)
		}
	}
}

func TestEdgeSkipsAMarginOfMissingData(t *testing.T) {
	inlets := load(t, brook.New().Replace("terrain.asc", "\n102 ", "\n-9999 ")).Scenarios[0].Site.River.Inflows[0].Cells
	if !slices.Equal(inlets, []int{4*16 + 1}) {
		t.Errorf("inlets %v", inlets)
	}
}

func TestPeaksLeaveOutGapsAndHistoricFloods(t *testing.T) {
	site := brook.New().Replace("study.toml", parameters, "peaks = 'p.rdb'").
		Append("p.rdb", "# peak_va is in cfs\npeak_dt\tpeak_va\tpeak_cd\n10d\t8s\t33s\n1870-00-00\t90000\t2,7\n1901-03-00\t\t\n")
	for year := range 10 {
		site.Append("p.rdb", fmt.Sprintf("%d-05-01\t%d\t2,5\n", 1950+year, 5000-300*year))
	}
	if gauge := load(t, site).Ladder.Gauge; len(gauge.Record) != 10 || gauge.Record[9] != 5000 || gauge.Unit != cfs.SI {
		t.Errorf("got %+v", gauge)
	}
}

func TestFitsOfUSGSRecords(t *testing.T) {
	for file, want := range map[string]struct {
		peaks                    int
		mean, sd, skew, lp3, gev float64
	}{
		"01594440.rdb": {20, 3.7995, 0.2377, -0.3932, 19188, 23512},
		"03335500.rdb": {116, 4.6836, 0.1851, -0.4829, 111648, 119825},
		"03377500.rdb": {141, 5.1214, 0.2138, -0.7262, 318738, 345669},
	} {
		record := load(t, brook.New().Replace("study.toml", parameters, "peaks = '"+outside.Path(t, "peaks/"+file)+"'")).Ladder.Gauge.Record
		lp3, gev := chance.Fit(chance.LogPearson3, record), chance.Fit(chance.GEV, record)
		if len(record) != want.peaks || max(math.Abs(lp3.Location-want.mean), math.Abs(lp3.Scale-want.sd), math.Abs(lp3.Shape-want.skew)) > 5e-5 {
			t.Errorf("%s: %d peaks gave %+v", file, len(record), lp3)
		}
		// The reference is the exact quantile, which Wilson and Hilferty's cube approaches.
		if math.Abs(lp3.Flow(100)/want.lp3-1) > 0.005 || math.Abs(gev.Flow(100)-want.gev) > 1 {
			t.Errorf("%s: 100-year flows %.0f and %.0f, want %v and %v", file, lp3.Flow(100), gev.Flow(100), want.lp3, want.gev)
		}
	}
}

func FuzzLoad(f *testing.F) {
	files := []string{"study.toml", "buildings.csv", "curves.csv", "occupancy.csv", "terrain.asc", "terrain.prj", "peaks.rdb", "levee.csv"}
	site := func() brook.Site {
		return brook.New().Append("terrain.prj", `PROJCS["x",PROJECTION["Cassini"],UNIT["Meter",1]]`).Append("levee.csv", "x,y,name\n150,150,a\n").
			Append("peaks.rdb", "site_no\tpeak_dt\tpeak_va\tpeak_cd\n15s\t10d\t8s\t33s\n"+strings.Repeat("1\t\t5000\t\n1\t\t7000\t6\n", 5)).
			Replace("study.toml", parameters, "peaks = 'peaks.rdb'").
			Append("study.toml", "[[scenario]]\nname='x'\nflow_factor=[1,2,3]\nraise_floors=1\n[[scenario.levee]]\nline=[[1,1],[500,500]]\nraise=1\n[[scenario.levee]]\ncells='levee.csv'\nwhere={name='a'}\nraise=1")
	}
	if _, err := Load(site().Write(f), nil); err != nil {
		f.Fatal(err)
	}
	for i, file := range files {
		f.Add(uint8(i), site()[file])
	}
	f.Fuzz(func(t *testing.T, file uint8, text string) {
		changed := site()
		changed[files[int(file)%len(files)]] = text
		s, err := Load(changed.Write(t), nil)
		if err == nil && strings.Contains(fmt.Sprint(s.Scenarios[0].Site, s.Scenarios[0].Portfolio, s.Ladder), "NaN") {
			t.Error("NaN reached the kernel's inputs")
		}
	})
}
