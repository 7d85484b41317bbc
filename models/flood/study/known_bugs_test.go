//go:build knownbugs

package study_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood"
)

func TestKnownBug_lowland_tile_in_metres(t *testing.T) {
	var losses []float64
	for _, factor := range []float64{0.3048, 1} {
		s, err := lowland(t, factor, besideTheTile)
		var results *flood.Results
		if err == nil {
			results, err = flood.Run(t.Context(), s, t.TempDir(), flood.Local{})
		}
		if err != nil {
			t.Skip(err)
		}
		if results.LeftOut != nil {
			t.Fatalf("the terrain is accepted, and %d buildings on dry land are left out as standing in the river", len(results.LeftOut.IDs))
		}
		losses = append(losses, results.Scenarios[0].AverageAnnualLoss)
	}
	if sound, loss := losses[1], losses[0]; loss > 2*sound || loss < sound/2 {
		t.Errorf("a tile in metres that no surveyed point falls on is accepted, and loses %.0f a year for %.0f", loss, sound)
	}
}
