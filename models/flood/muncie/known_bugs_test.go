//go:build knownbugs

package muncie_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Splitting each cell leaves the ground as it was, so it should leave the loss.
func TestKnownBug_loss_moves_with_the_cells(t *testing.T) {
	whole, own := central(t)
	frame, bed, dir := whole.Frame, own.Site.River.Terrain.Bed, t.TempDir()
	var terrain strings.Builder
	fmt.Fprintf(&terrain, "ncols %d\nnrows %d\nxllcorner %f\nyllcorner %f\ncellsize %v\n", 2*frame.Columns, 2*frame.Rows, frame.West, frame.South, frame.CellSize/2)
	for cell := range 4 * len(bed) {
		fmt.Fprintf(&terrain, "%.3f ", bed[cell/(4*frame.Columns)*frame.Columns+cell%(2*frame.Columns)/2]/foot)
	}
	if err := muncie.Write(dir); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "terrain.asc"), []byte(terrain.String()), 0o644); err != nil {
		t.Fatal(err)
	}
	split, err := study.Load(filepath.Join(dir, muncie.StudyFile), func(f *study.File) { f.Uncertainty = false })
	if err != nil {
		t.Fatal(err)
	}
	average := func(s *study.Scenario) float64 {
		flows := []float64{5000, 7500, 10000, 15000, 20000}
		losses := make([]float64, len(flows))
		var group sync.WaitGroup
		for i, flow := range flows {
			group.Go(func() { losses[i] = dollars(s, s.Site.Solve(flow * cfs).Depths()[1:]) })
		}
		group.Wait()
		return expected(s.Peaks.Gauge.Fitted(), flows, losses)
	}
	if a, b := average(own), average(&split.Scenarios[0]); math.Abs(b/a-1) > 0.02 {
		t.Errorf("Muncie loses $%.0f a year on its own cells, and $%.0f on cells of half the size", a, b)
	}
}
