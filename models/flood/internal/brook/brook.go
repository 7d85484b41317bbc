// Package brook makes a study so small that tests can flood it in milliseconds.
package brook

import (
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const columns, rows, cellSize = 16, 9, 100

// Site is the text of each of a study's files, by name.
type Site map[string]string

// New returns a valley in metres that falls to the east, with a building on each
// of twelve cells of its north bank.
func New() Site { return inUnits("m", 1, "m3/s", 1) }

// InFeet returns the same study in feet and cubic feet a second.
func InFeet() Site { return inUnits("ft", 0.3048, "cfs", 0.028316846592) }

func inUnits(length string, metres float64, flow string, cumecs float64) Site {
	bed := func(column, row int) float64 {
		across := math.Abs(float64(row - rows/2))
		return (102 - 0.1*float64(column) + min(across, 1) + 0.3*across) / metres
	}
	size := cellSize / metres
	terrain := fmt.Appendf(nil, "ncols %d\nnrows %d\nxllcorner 0\nyllcorner 0\ncellsize %v\n", columns, rows, size)
	for row := range rows {
		for column := range columns {
			terrain = fmt.Appendf(terrain, "%v ", bed(column, row))
		}
		terrain = append(terrain, '\n')
	}
	buildings := fmt.Appendf(nil, "id,x_%[1]s,y_%[1]s,ground_%[1]s,occtype,found_ht,val_struct,val_cont\n", length)
	for i := range 12 {
		column, row := 3+i, 2+i%2
		buildings = fmt.Appendf(buildings, "%d,%v,%v,%v,%s,%v,%d.25,50000\n", 100+i,
			(float64(column)+0.5)*size, (rows-float64(row)-0.5)*size, bed(column, row), []string{"HOME", "HOME", "SHOP"}[i%3], 0.25/metres, 100000+1000*i)
	}
	curves := fmt.Appendf(nil, "occtype,part,depth_%s,damage_pct,dist,sd_pct,min_pct,max_pct\n", length)
	for _, part := range []string{"structure", "contents"} {
		for i, percent := range []int{0, 10, 40, 60} {
			depth := (float64(i) - 1) / metres
			curves = fmt.Appendf(curves, "HOME,%s,%v,%d,normal,%d,,\n", part, depth, percent, i)
			curves = fmt.Appendf(curves, "SHOP,%s,%v,%d,triangular,,%d,%d\n", part, depth, percent, percent/2, percent*3/2)
		}
	}
	return Site{
		"terrain.asc": string(terrain), "buildings.csv": string(buildings), "curves.csv": string(curves),
		"occupancy.csv": fmt.Sprintf("occtype,first_floor_sd_%s,value_minus_pct,value_plus_pct\nHOME,%[2]v,30,30\nSHOP,%[2]v,20,40\n", length, 0.15/metres),
		"study.toml":    fmt.Sprintf(studyFile, length, flow, 2.2-math.Log10(cumecs), 4*size, 5*size),
	}
}

const studyFile = `seed = 7
years = 2000
[terrain]
file = "terrain.asc"
unit = %[1]q
unchecked = true
[buildings]
file = "buildings.csv"
height_unit = %[1]q
curves = "curves.csv"
occupancy = "occupancy.csv"
contents_percent_of = "contents"
[flows]
unit = %[2]q
log_mean = %[3]v
log_sd = 0.25
log_skew = -0.3
[hydraulics]
duration_hours = 3
[inflow]
edge = "west"
from = %[4]v
to = %[5]v
[[outflow]]
edge = "east"
slope = 0.001
`

// Mapped returns the brook with maps of its 10- and 100-year floods in place of the solver.
// Their water stands level, at 102.5 and 103.5 m, and they hold "depth" or "level".
func Mapped(holds string) Site {
	s := New()
	header, cells, _ := strings.Cut(s["terrain.asc"], "cellsize 100\n")
	for name, level := range map[string]float64{"10.asc": 102.5, "100.asc": 103.5} {
		s[name] = header + "cellsize 100\n"
		for cell := range strings.FieldsSeq(cells) {
			bed, _ := strconv.ParseFloat(cell, 64)
			value := map[string]float64{"depth": level - bed, "level": level}[holds]
			if bed >= level {
				value = -9999
			}
			s[name] += fmt.Sprintln(value)
		}
	}
	settings, _, _ := strings.Cut(s["study.toml"], "[flows]")
	s["study.toml"] = settings + fmt.Sprintf("[maps]\nholds = %q\nunit = 'm'\ndamage_begins = 10\nfiles = { 10 = '10.asc', 100 = '100.asc' }\n", holds)
	return s
}

// Replace changes the first occurrence of old in a file, which must have one.
func (s Site) Replace(file, old, with string) Site {
	if !strings.Contains(s[file], old) {
		panic(fmt.Sprintf("%s has no %q", file, old))
	}
	s[file] = strings.Replace(s[file], old, with, 1)
	return s
}

// Append adds to the end of a file, or makes it.
func (s Site) Append(file, text string) Site {
	s[file] += text
	return s
}

// Write is WriteAsItIs, but gives a roughness of 0.035 to a study that needs one and has none. Most tests do not care which it has.
func (s Site) Write(t testing.TB) string {
	t.Helper()
	const roughness = "manning_n = 0.035"
	text := s["study.toml"]
	switch {
	case strings.Contains(text, "manning_n"), !solverTable.MatchString(text), strings.Contains(text, "[maps]"):
	case strings.Contains(text, "[hydraulics]"):
		text = strings.Replace(text, "[hydraulics]", "[hydraulics]\n"+roughness, 1)
	case strings.Contains(text, "hydraulics = {"):
		text = strings.Replace(text, "hydraulics = {", "hydraulics = { "+roughness+",", 1)
	default:
		text = "hydraulics." + roughness + "\n" + text
	}
	rough := maps.Clone(s)
	rough["study.toml"] = text
	return rough.WriteAsItIs(t)
}

var solverTable = regexp.MustCompile(`(?m)^\[?(inflow|sea|rain)\b`)

// WriteAsItIs saves the files in a new folder, and returns the study file's path.
func (s Site) WriteAsItIs(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range s {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "study.toml")
}

// Fine returns New's study on a smooth terrain with so many cells along each of its own.
func Fine(parts int) Site {
	size := float64(cellSize) / float64(parts)
	terrain := fmt.Appendf(nil, "ncols %d\nnrows %d\nxllcorner 0\nyllcorner 0\ncellsize %v\n", columns*parts, rows*parts, size)
	for row := range rows * parts {
		for column := range columns * parts {
			along, across := (float64(column)+0.5)/float64(parts)-0.5, math.Abs((float64(row)+0.5)/float64(parts)-0.5-rows/2)
			terrain = fmt.Appendf(terrain, "%.4f ", 102-0.1*along+min(across, 1)+0.3*across)
		}
		terrain = append(terrain, '\n')
	}
	site := New()
	site["terrain.asc"] = string(terrain)
	return site
}

// Reshape gives the study another terrain, with so many cells along each of New's. Its buildings stand on that.
func (s Site) Reshape(parts int, height func(x, y float64) float64) Site {
	size := float64(cellSize) / float64(parts)
	terrain := fmt.Appendf(nil, "ncols %d\nnrows %d\nxllcorner 0\nyllcorner 0\ncellsize %v\n", columns*parts, rows*parts, size)
	for row := range rows * parts {
		for column := range columns * parts {
			terrain = fmt.Appendf(terrain, "%.4f ", height((float64(column)+0.5)*size, rows*cellSize-(float64(row)+0.5)*size))
		}
		terrain = append(terrain, '\n')
	}
	s["terrain.asc"] = string(terrain)
	return s.Replace("buildings.csv", "ground_m", "unused")
}
