package study

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// cutTile returns some columns and rows of a grid, as an ASCII grid whose heights are changed.
func cutTile(g *grid.Grid, left, top, columns, rows int, change func(float64) float64) string {
	text := fmt.Appendf(nil, "ncols %d\nnrows %d\nxllcorner %v\nyllcorner %v\ncellsize %v\n", columns, rows, g.West+float64(left)*g.CellSize, g.North()-float64(top+rows)*g.CellSize, g.CellSize)
	for cell := range columns * rows {
		text = fmt.Appendln(text, change(g.At(left+cell%columns, top+cell/columns)))
	}
	return string(text)
}

func same(height float64) float64   { return height }
func inFeet(height float64) float64 { return height / 0.3048 }

// tiled cuts a site's terrain in two. The east tile reaches back over so many columns.
func tiled(site brook.Site, overlap int, east func(float64) float64, keys string) brook.Site {
	g, _ := grid.Parse("", []byte(site["terrain.asc"]))
	site["west.asc"], site["east.asc"] = cutTile(g, 0, 0, 7, g.Rows, same), cutTile(g, 7-overlap, 0, g.Columns-7+overlap, g.Rows, east)
	return site.Replace("study.toml", `file = "terrain.asc"`, keys)
}

const (
	plainTiles = "tiles = [{ file = 'east.asc' }, { file = 'west.asc' }]"
	mixedTiles = "tiles = [{ file = 'west.asc', elevation_unit = 'm' }, { file = 'east.asc', elevation_unit = 'ft' }]"
	feetPrj    = `COMPD_CS["x",PROJCS["x",GEOGCS["y",UNIT["Degree",0.017]],PROJECTION["Transverse_Mercator"],UNIT["metre",1]],VERT_CS["NAVD88 height (ft)",VERT_DATUM["North American Vertical Datum 1988",2005],UNIT["foot",0.3048]]]`
)

func TestTilesGiveTheTerrainOfTheirMosaic(t *testing.T) {
	for name, whole := range map[string]func() brook.Site{"solver": brook.New, "maps": func() brook.Site { return brook.Mapped("level") }} {
		want := load(t, whole())
		g, _ := grid.Parse("", []byte(whole()["terrain.asc"]))
		inThree := tiled(whole(), 0, same, "tiles = [{ file = 'south.asc' }, { file = 'east.asc' }, { file = 'north.asc' }]")
		for i, site := range []brook.Site{
			inThree.Append("north.asc", cutTile(g, 0, 0, 7, 4, same)).Append("south.asc", cutTile(g, 0, 4, 7, 5, same)),
			tiled(whole(), 0, same, plainTiles), tiled(whole(), 2, same, plainTiles), tiled(whole(), 0, inFeet, mixedTiles),
			tiled(whole(), 1, inFeet, strings.Replace(mixedTiles, ", elevation_unit = 'ft'", "", 1)).Append("east.prj", feetPrj),
		} {
			got := load(t, site)
			for cell, bed := range want.Scenarios[0].Site.River.Terrain.Bed {
				if own := got.Scenarios[0].Site.River.Terrain.Bed[cell]; got.Frame != want.Frame || math.Abs(own-bed) > 1e-9 {
					t.Fatalf("%s, site %d: cell %d of %v is %v, want %v", name, i, cell, got.Frame, own, bed)
				}
			}
		}
	}
}

func TestRefusalsOfTilesAndEvidence(t *testing.T) {
	lifted := func(height float64) float64 { return height + 1 }
	survey := func(rows string) brook.Site {
		return brook.New().Replace("study.toml", "[terrain]", "[terrain]\nsurvey = 's.csv'").Append("s.csv", rows)
	}
	observed := func(site brook.Site, keys, rows string) brook.Site {
		return site.Append("study.toml", "[[observed]]\npoints = 'o.csv'\n"+keys).Append("o.csv", rows)
	}
	for want, site := range map[string]brook.Site{
		"west.asc: where it meets east.asc, it typically lies 23":                 tiled(brook.New(), 0, inFeet, plainTiles),
		"east.asc: where it meets west.asc, it typically lies 1.00 m above":       tiled(brook.New(), 0, func(h float64) float64 { return inFeet(h + 1) }, mixedTiles),
		"it typically lies 1.00 m below that":                                     tiled(brook.New(), 3, lifted, plainTiles),
		"east.asc has its heights in foot, and west.asc does not say":             tiled(brook.New(), 0, inFeet, plainTiles).Append("east.prj", feetPrj),
		`gives the unit of heights as "foot", but the study takes them as "m"`:    tiled(brook.New(), 0, inFeet, mixedTiles).Append("west.prj", feetPrj),
		"its cells are not in line with those of west.asc":                        tiled(brook.New(), 0, inFeet, mixedTiles).Replace("east.asc", "xllcorner 700", "xllcorner 730"),
		"check that all have one coordinate system":                               tiled(brook.New(), 0, inFeet, mixedTiles).Replace("east.asc", "xllcorner 700", "xllcorner 7e12"),
		"give either terrain.file or terrain.tiles":                               tiled(brook.New(), 0, same, plainTiles+"\nfile = 'terrain.asc'"),
		`s.csv: "crest" was surveyed at 106.00 m, but the terrain around it lies`: survey("name,x,y,ground_m\nbed,850,450,101.2\ncrest,850,650,106\n"),
		"s.csv: its heights typically lie 0.90 m above the terrain":               survey("x,y,ground_m\n" + strings.Repeat("850,450,102.1\n", 8)),
		"s.csv has no value in a column ground_ft or ground_m":                    survey("x,y,z\n850,450,101.2\n"),
		`observed flood "1": give its size`:                                       observed(brook.New(), "", "x,y,observed_m\n850,450,102\n"),
		"the study does not draw the sea":                                         observed(brook.New(), "size = 100\nsea = 1", "x,y,observed_m\n850,450,102\n"),
		"so give the peak that it had as the key sea":                             observed(brook.Estuary(), "size = 100", "x,y,observed_m\n850,450,102\n"),
		`the column "level_ft" of o.csv gives the unit of heights as "ft"`:        observed(brook.New(), "size = 100\ncolumn = 'level_ft'", "x,y,level_ft\n850,450,335\n"),
		"observed is for the solver":                                              observed(brook.Mapped("depth"), "size = 100", "x,y,observed_m\n850,450,102\n"),
	} {
		if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Muncie is lowered to a coastal plain, and cut at random. A search of the mosaic for seams misses many such tiles.
func TestAJoinShowsATileInAnotherUnitAndRefusesNoSoundOne(t *testing.T) {
	text, _ := os.ReadFile("../muncie/data/terrain.asc")
	g, err := grid.Parse("", text)
	if err != nil {
		t.Fatal(err)
	}
	random, refused := rand.New(rand.NewPCG(1, 2)), map[float64]int{}
	const cuts = 40
	for range cuts {
		at, lowered := 20+random.IntN(g.Columns-40), 880+40*random.Float64()
		for _, factor := range []float64{1, 0.3048} {
			site := brook.Site{
				"west.asc":   cutTile(g, 0, 0, at, g.Rows, func(h float64) float64 { return h - lowered }),
				"east.asc":   cutTile(g, at, 0, g.Columns-at, g.Rows, func(h float64) float64 { return factor * (h - lowered) }),
				"study.toml": "[terrain]\nunit = 'ft'\n" + plainTiles,
			}
			name, locate := Files(site.Write(t))
			if _, err := loadSteps(name, locate, nil, func(l *loader) []func() error { return []func() error{l.terrain} }); err != nil && (factor == 1 || strings.Contains(err.Error(), "where it meets")) {
				refused[factor]++
			}
		}
	}
	if refused[1] != 0 || refused[0.3048] != cuts {
		t.Errorf("of %d cuts, these were refused, by the east tile's factor: %v", cuts, refused)
	}
}

func TestAnEmptyMarginHidesNoShiftedTile(t *testing.T) {
	g, _ := grid.Parse("", []byte(brook.New()["terrain.asc"]))
	masked := &grid.Grid{Frame: g.Frame, Values: slices.Concat(slices.Repeat([]float64{-9999}, 4*g.Columns), g.Values[4*g.Columns:])}
	corridor := strings.Replace(cutTile(masked, 0, 0, g.Columns, g.Rows, same), "cellsize", "NODATA_value -9999\ncellsize", 1)
	for shift, want := range map[float64]string{0: "<nil>", 1: "where it meets town.asc, it typically lies 1.00 m below"} {
		site := brook.New().Replace("study.toml", `file = "terrain.asc"`, "tiles = [{ file = 'corridor.asc' }, { file = 'town.asc' }, { file = 'terrain.asc' }]").
			Append("corridor.asc", corridor).Append("town.asc", cutTile(g, 4, 0, 8, 3, func(height float64) float64 { return height + shift }))
		if _, err := Load(site.Write(t), nil); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with a shift of %v m: got %v, want %q", shift, err, want)
		}
	}
}

// An export lacks the sidecars, so it could not be verified.
func TestNoTileIsConvertedByItsSidecar(t *testing.T) {
	sidecar := func(unit string) string {
		return "<PAMDataset><PAMRasterBand><UnitType>" + unit + "</UnitType></PAMRasterBand></PAMDataset>"
	}
	expectRefusal(t, tiled(brook.New(), 0, inFeet, strings.Replace(mixedTiles, ", elevation_unit = 'ft'", "", 1)).Append("east.asc.aux.xml", sidecar("ft")), "set its elevation_unit")
	load(t, tiled(brook.New(), 0, inFeet, mixedTiles).Append("east.asc.aux.xml", sidecar("ft")))
	load(t, tiled(brook.New(), 0, same, plainTiles).Append("east.asc.aux.xml", sidecar("m")))
}
