package flood

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// calibrated runs a study only as far as its observed floods.
func calibrated(t *testing.T, path string) (*Calibration, error) {
	s, err := study.Load(path, nil)
	if err != nil {
		return nil, err
	}
	p := planner{s, t.TempDir(), Local{}}
	cells, err := p.layCells(t.Context())
	if err != nil {
		return nil, err
	}
	evidence, err := p.calibrate(t.Context(), cells)
	return evidence.found, err
}

func TestAnObservedFloodIsReadAsFloodSolveReadsIt(t *testing.T) {
	t.Parallel()
	tier.Long(t)
	for _, subgrid := range []string{"1", "3"} {
		site := func(level float64) string {
			return brook.Fine(3).Replace("study.toml", "[hydraulics]", "[hydraulics]\nsubgrid = "+subgrid).Append("study.toml", "[[observed]]\nsize = 150\npoints = 'marks.csv'\n").
				Append("marks.csv", fmt.Sprintf("name,x,y,observed_m\nbridge,850,450,%v\nunread,450,450,\n", level)).Write(t)
		}
		s, err := study.Load(site(102), nil)
		if err != nil {
			t.Fatal(err)
		}
		one, err := Solve(t.Context(), s, &s.Scenarios[0], sim.Event{Size: 150}, s.Observed[0].Floods[0].Points, t.TempDir(), Local{})
		if err != nil {
			t.Fatal(err)
		}
		level := one.Points[0].Level
		if c, err := calibrated(t, site(level-0.4)); err != nil || c.Floods[0].Points != 1 || math.Abs(c.Floods[0].Bias-0.4) > 0.001 {
			t.Errorf("subgrid = %s: %+v, %v", subgrid, c, err)
		}
		if _, err := calibrated(t, site(level+0.7)); !strings.Contains(fmt.Sprint(err), "differ from it by -0.70 m") {
			t.Errorf("subgrid = %s: %v", subgrid, err)
		}
	}
}

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// muncieToCheck returns Muncie without its buildings' own grounds or its leave to go unchecked, and its terrain.
func muncieToCheck(t *testing.T) (brook.Site, *grid.Grid) {
	site := brook.Site{}
	for _, name := range []string{muncie.StudyFile, "buildings.csv", "curves.csv", "occupancy.csv", "terrain.asc"} {
		site[name] = readText(t, filepath.Join("muncie/data", name))
	}
	g, _ := grid.Parse("", []byte(site["terrain.asc"]))
	return site.Replace("buildings.csv", "ground_ft", "unread").Replace(muncie.StudyFile, study.UncheckedLine, ""), g
}

// smoothed gives each cell the mean of itself and the eight around it.
func smoothed(g *grid.Grid) func(column, row int) float64 {
	return func(column, row int) float64 {
		var sum, count float64
		for i := range 9 {
			if value := g.At(column-1+i%3, row-1+i/3); !math.IsNaN(value) {
				sum, count = sum+value, count+1
			}
		}
		return sum/count + 0*g.At(column, row)
	}
}

func terrainText(g *grid.Grid, height func(column, row int) float64) string {
	var text bytes.Buffer
	_ = grid.Field{Frame: g.Frame, At: func(cell int) float64 { return height(cell%g.Columns, cell/g.Columns) }}.Write(&text) // a buffer takes anything
	return text.String()
}

const surveyHeader = "x,y,ground_ft,feature\n"

// crestsOfMuncie returns a survey's row for each cell of its levees.
func crestsOfMuncie(t *testing.T, g *grid.Grid) (rows []string) {
	for _, line := range strings.Split(strings.TrimSpace(readText(t, "muncie/data/levees.csv")), "\n")[1:] {
		var x, y float64
		if _, err := fmt.Sscan(strings.Join(strings.Split(line, ",")[1:], " "), &x, &y); err != nil {
			t.Fatal(err)
		}
		column, row, _ := g.Locate(x, y)
		rows = append(rows, fmt.Sprintf("%v,%v,%v,crest\n", x, y, g.At(column, row)))
	}
	return rows
}

// The gauge is at the first section of HEC-RAS, and its rating is that model's. The smoothed terrain fits it.
func TestRiverLevelsAloneDoNotPassASmoothedTerrain(t *testing.T) {
	t.Parallel()
	site, g := muncieToCheck(t)
	site["terrain.asc"] = terrainText(g, smoothed(g))
	site.Append(muncie.StudyFile, "[[observed]]\npoint = [413551.8, 1800245.9]\nrating = [[10000, 950.67], [15000, 952.81]]\n")
	if _, err := calibrated(t, site.Write(t)); !strings.Contains(fmt.Sprint(err), "Observed levels do not check banks and levees") {
		t.Errorf("a terrain that has lost its levees gives %v", err)
	}

	site.Replace(muncie.StudyFile, "[terrain]", "[terrain]\nsurvey = 'crests.csv'")
	crests, draw, lowered := crestsOfMuncie(t, g), rand.New(rand.NewPCG(1, 1)), site["terrain.asc"]
	for range 10 {
		draw.Shuffle(len(crests), func(i, j int) { crests[i], crests[j] = crests[j], crests[i] })
		site["crests.csv"], site["terrain.asc"] = surveyHeader+strings.Join(crests[:10], ""), lowered
		if _, err := study.Load(site.Write(t), nil); !strings.Contains(fmt.Sprint(err), "smoothed") {
			t.Errorf("with ten crests it gives %v", err)
		}
		site["terrain.asc"] = terrainText(g, g.At)
		if s, err := study.Load(site.Write(t), nil); err != nil || len(s.Unchecked) > 0 {
			t.Errorf("with ten crests the sound terrain gives %v", err)
		}
	}
}

// The levels of HEC-RAS stand in for high-water marks, its beds for a survey of the channel, and the levees' own cells for one of their crests.
func TestEvidenceRefusesAMuncieThatIsSmoothedOrMisnamed(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	site, g := muncieToCheck(t)
	site["marks.csv"], site["crests.csv"] = readText(t, "muncie/testdata/ras_sections.csv"), surveyHeader
	for i, row := range crestsOfMuncie(t, g) {
		if i%10 == 0 {
			site.Append("crests.csv", row)
		}
	}
	for _, line := range strings.Split(site["marks.csv"], "\n")[1:6] {
		site.Append("crests.csv", strings.Join(strings.Split(line, ",")[2:5], ",")+",channel\n")
	}
	plain := site[muncie.StudyFile]
	for name, height := range map[string]func(column, row int) float64{
		"sound":     g.At,
		"in metres": func(column, row int) float64 { return 0.3048 * g.At(column, row) },
		"smoothed":  smoothed(g),
	} {
		site["terrain.asc"] = terrainText(g, height)
		for want, text := range map[string]string{
			"crests.csv:":           strings.Replace(plain, "[terrain]", "[terrain]\nsurvey = 'crests.csv'", 1),
			"contradicts the study": strings.Replace(plain, "[terrain]", "[terrain]\n"+study.UncheckedLine, 1) + "[[observed]]\nsize = 10000\npoints = 'marks.csv'\ncolumn = 'wse_10000'\n",
		} {
			site[muncie.StudyFile] = text
			c, err := calibrated(t, site.Write(t))
			if name == "sound" && err != nil || name != "sound" && !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s: %v, want %q", name, err, want)
			}
			if err == nil && c.Survey == nil {
				t.Logf("%s: %+v", name, c.Floods[0].Misfit)
			} else if err != nil {
				t.Logf("%s: %.200v", name, err)
			}
		}
	}
}

// In a uniform channel the level at a gauge is Manning's normal depth, (Qn ÷ (w√S))^0.6, above the bed.
func TestAGaugesRatingChecksTheTerrain(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	const width, slope, bed = 100, 0.001, 10 - 0.001*450
	var rating []string
	for _, flow := range []float64{50, 150, 300} {
		rating = append(rating, fmt.Sprintf("[%v, %.3f]", flow, bed+math.Pow(flow*0.035/(width*math.Sqrt(slope)), 0.6)))
	}
	filledBy := func(metres float64) (*Calibration, error) {
		return calibrated(t, madeUp(10, 3, width, func(x, y float64) float64 { return 10 - slope*x + []float64{8, metres, 8}[int(y/width)] }, "house,450,250,RES,0,1000,0\n", `years = 100
flows = { unit = "m3/s", log_mean = 2, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "west", from = 100, to = 200 }
outflow = [{ edge = "east", from = 100, to = 200, slope = 0.001 }]
observed = [{ name = "bridge", point = [450, 150], rating = [`+strings.Join(rating, ", ")+"] }]").Replace("study.toml", study.UncheckedLine, "no_banks = true").Write(t))
	}
	if c, err := filledBy(0); err != nil || len(c.Floods) != 1 || c.Floods[0].Points != 3 || c.Floods[0].RMSE > 0.02 {
		t.Errorf("the true channel gives %+v, %v", c, err)
	}
	if _, err := filledBy(0.55); !strings.Contains(fmt.Sprint(err), `"bridge" contradicts the study: the solver's levels differ from it by +0.55 m`) {
		t.Errorf("a channel that smoothing has filled gives %v", err)
	}
}

func TestMarksThatTheSolverLeavesDryCheckNoTerrain(t *testing.T) {
	t.Parallel()
	site := brook.New().Replace("study.toml", study.UncheckedLine, "no_banks = true").Append("study.toml", "[[observed]]\nsize = 1\npoints = 'o.csv'\n").Append("o.csv", "x,y,observed_m\n850,850,101.4\n")
	if _, err := calibrated(t, site.Write(t)); !strings.Contains(fmt.Sprint(err), "leaves every observed point dry") {
		t.Errorf("got %v", err)
	}
}

func TestAnObservedFloodHasTheSeaThatCameWithIt(t *testing.T) {
	t.Parallel()
	observed := func(sea string) (*Calibration, error) {
		return calibrated(t, brook.Estuary().Append("study.toml", "[[observed]]\nsize = 50\npoints = 'marks.csv'\n"+sea).
			Append("marks.csv", "x,y,observed_m\n1450,450,103\n").Write(t))
	}
	if c, err := observed("sea = 103"); err != nil || math.Abs(c.Floods[0].Bias) > 0.1 {
		t.Errorf("%+v, %v", c, err)
	}
	for sea, want := range map[string]string{"sea = 102": "contradicts the study", "": "give the peak that it had", "sea = 103\nrain = 5": "does not draw the rain"} {
		if _, err := observed(sea); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %q: %v", sea, err)
		}
	}
}

func TestADryMarkIsComparedWithTheNearestWater(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	// The marks at the flood's edge lie 2 m above the water that the model gives. Only the one in the channel agrees with it.
	site := func(level float64) string {
		return oneHouse(275, 0, "years = 100").Append("study.toml", "[[observed]]\nsize = 150\npoints = 'marks.csv'\n").
			Append("marks.csv", fmt.Sprintf("name,x,y,observed_m\noutlet,575,175,%v\na,75,475,12.75\nb,175,475,12.7\nc,275,475,12.65\n", level)).Write(t)
	}
	s, err := study.Load(site(10), nil)
	if err != nil {
		t.Fatal(err)
	}
	one, err := Solve(t.Context(), s, &s.Scenarios[0], sim.Event{Size: 150}, s.Observed[0].Floods[0].Points, t.TempDir(), Local{})
	if err != nil {
		t.Fatal(err)
	}
	_, err = calibrated(t, site(one.Points[0].Level))
	bias := (one.Points[1].Miss() + one.Points[2].Miss() + one.Points[3].Miss()) / 4
	if bias > -1 || !strings.Contains(fmt.Sprint(err), fmt.Sprintf("by %.2f m on average", bias)) {
		t.Errorf("water at %.1f m misses three marks at 12.7 m by %.2f m over all four, and the study says: %v", one.Points[0].Level, bias, err)
	}
}
