package report

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image"
	"image/color"
	"image/gif"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// picture paints a pixel for each cell, or for a sample of them on a large grid. Colour 0 is clear.
// It is a GIF because that has one way to compress, while a PNG's bytes change with Go's version.
func picture(f grid.Frame, colours color.Palette, paint func(cell int) int) template.URL {
	skip := (max(f.Columns, f.Rows) + mapSize - 1) / mapSize
	canvas := image.NewPaletted(image.Rect(0, 0, (f.Columns+skip-1)/skip, (f.Rows+skip-1)/skip), append(color.Palette{color.Transparent}, colours...))
	for y := range canvas.Rect.Dy() {
		for x := range canvas.Rect.Dx() {
			canvas.SetColorIndex(x, y, uint8(paint(y*skip*f.Columns+x*skip)))
		}
	}
	var encoded bytes.Buffer
	_ = gif.Encode(&encoded, canvas, nil) // fails only on a huge image or a broken writer
	return template.URL("data:image/gif;base64," + base64.StdEncoding.EncodeToString(encoded.Bytes()))
}

// shadeTerrain lights the ground from the north-west. Slopes are measured against
// the terrain's own, so that a plain shows as much relief as a valley.
func shadeTerrain(f grid.Frame, bed []float64) template.URL {
	const shades = 26 // on each side of level ground
	var greys color.Palette
	for light := uint8(222 - shades); light <= 222+shades; light++ {
		greys = append(greys, color.RGBA{light + 5, light + 3, light - 4, 255})
	}
	rise := func(cell int) float64 {
		if cell%f.Columns == 0 || cell < f.Columns || max(bed[cell], bed[cell-1], bed[cell-f.Columns]) >= hydro.Wall {
			return 0
		}
		return (bed[cell] - bed[cell-1]) + (bed[cell] - bed[cell-f.Columns])
	}
	typical := 1e-9
	for cell := range bed {
		typical += math.Abs(rise(cell)) / float64(len(bed))
	}
	return picture(f, greys, func(cell int) int {
		switch {
		case bed == nil:
			return 1 + shades
		case bed[cell] >= hydro.Wall:
			return 0
		}
		slope := rise(cell) / typical / 3
		return 1 + shades + int(shades*slope/math.Sqrt(1+float64(slope*slope)))
	})
}

func isChanged(after *hydro.Terrain, before []float64, cell int) bool {
	return after.Bed != nil && after.Bed[cell] != before[cell] || len(after.WeirsAmong(2*cell, 2*cell+2)) > 0
}

// paintWorks shows a scenario's changed ground, and the water of its common floods as a landmark.
func paintWorks(results *flood.Results, index int, before []float64) template.URL {
	after, chances := &results.Study.Scenarios[index].Site.River.Terrain, results.WetChances(index)
	return picture(results.Study.Frame, color.Palette{changedGround, zones[len(zones)-1].colour}, func(cell int) int {
		switch {
		case isChanged(after, before, cell):
			return 1
		case chances.At(cell) >= zones[0].from:
			return 2
		}
		return 0
	})
}

func paintWater(results *flood.Results, index int, before []float64) template.URL {
	colours := color.Palette{changedGround}
	for _, z := range zones {
		colours = append(colours, z.colour)
	}
	after, chances := &results.Study.Scenarios[index].Site.River.Terrain, results.WetChances(index)
	return picture(results.Study.Frame, colours, func(cell int) int {
		if isChanged(after, before, cell) {
			return 1
		}
		for i, z := range zones {
			if chances.At(cell) >= z.from {
				return 2 + i
			}
		}
		return 0
	})
}
