//go:build knownbugs

package study_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// muncieLoss runs Muncie, without its buildings' own grounds, on a terrain whose heights are changed. It is NaN if that is refused.
func muncieLoss(t *testing.T, height func(g *grid.Grid, cell int) float64) float64 {
	dir := t.TempDir()
	edit := func(name string, change func([]byte) []byte) {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil || os.WriteFile(filepath.Join(dir, name), change(text), 0o644) != nil {
			t.Fatal(name, err)
		}
	}
	if err := muncie.Write(dir); err != nil {
		t.Fatal(err)
	}
	edit("buildings.csv", func(text []byte) []byte { return bytes.Replace(text, []byte("ground_ft"), []byte("unread"), 1) })
	edit("terrain.asc", func(text []byte) []byte {
		var changed bytes.Buffer
		g, _ := grid.Parse("", text)
		_ = grid.Field{Frame: g.Frame, At: func(cell int) float64 { return height(g, cell) }}.Write(&changed) // a buffer takes anything
		return changed.Bytes()
	})
	s, err := study.Load(filepath.Join(dir, muncie.StudyFile), func(f *study.File) { f.Years, f.Flows.Sizes, f.Inflow.CalmFlow = 10_000, 6, new(200.0) })
	var results *flood.Results
	if err == nil {
		s.ExtraSizes = 0
		results, err = flood.Run(t.Context(), s, t.TempDir(), flood.Local{})
	}
	if err != nil {
		t.Log(err)
		return math.NaN()
	}
	if results.LeftOut != nil {
		t.Errorf("the terrain is accepted, and %d buildings on dry land are left out as standing in the river", len(results.LeftOut.IDs))
	}
	return results.Scenarios[0].AverageAnnualLoss
}

func TestKnownBug_smoothed_or_misnamed_terrain(t *testing.T) {
	sound := muncieLoss(t, func(g *grid.Grid, cell int) float64 { return g.Values[cell] })
	if math.IsNaN(sound) {
		t.Skip("the sound study was refused")
	}
	for name, height := range map[string]func(*grid.Grid, int) float64{
		"in metres, and said to be in feet": func(g *grid.Grid, cell int) float64 { return g.Values[cell] * 0.3048 },
		"smoothed over 3 × 3 cells": func(g *grid.Grid, cell int) float64 {
			var sum, count float64
			for row := max(cell/g.Columns-1, 0); row <= min(cell/g.Columns+1, g.Rows-1); row++ {
				for column := max(cell%g.Columns-1, 0); column <= min(cell%g.Columns+1, g.Columns-1); column++ {
					if value := g.Values[row*g.Columns+column]; !math.IsNaN(value) {
						sum, count = sum+value, count+1
					}
				}
			}
			return sum/count + 0*g.Values[cell] // a missing cell stays missing
		},
	} {
		if loss := muncieLoss(t, height); loss > 2*sound || loss < sound/2 {
			t.Fatalf("a terrain %s is accepted, and loses %.0f a year for %.0f", name, loss, sound) // each takes a minute
		}
	}
}

// A mosaic that was resampled has cells of every height between a tile's and its neighbour's.
func TestKnownBug_lowland_tile_in_metres(t *testing.T) {
	const lowered = 900
	sound := muncieLoss(t, func(g *grid.Grid, cell int) float64 { return g.Values[cell] - lowered })
	loss := muncieLoss(t, func(g *grid.Grid, cell int) float64 {
		across, down := cell%g.Columns-g.Columns/2, cell/g.Columns-g.Rows/2
		inside := min(max(float64(g.Rows/4-max(across, -across)-max(down, -down))/4, 0), 1)
		return (g.Values[cell] - lowered) * (1 - inside + inside*0.3048)
	})
	if loss > 2*sound || loss < sound/2 {
		t.Errorf("a tile in metres with blurred edges is accepted, and loses %.0f a year for %.0f", loss, sound)
	}
}
