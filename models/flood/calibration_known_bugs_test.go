//go:build knownbugs

package flood

import (
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/muncie"
)

// The gauge is at the first section of HEC-RAS, and its rating is that model's.
func TestKnownBug_river_levels_pass_a_smoothed_terrain(t *testing.T) {
	site, g := muncieToCheck(t)
	site["terrain.asc"] = terrainText(g, smoothed(g))
	site.Append(muncie.StudyFile, "[[observed]]\npoint = [413551.8, 1800245.9]\nrating = [[10000, 950.67], [15000, 952.81]]\n")
	if c, err := calibrated(t, site.Write(t)); err == nil {
		t.Errorf("a terrain that has lost its levees fits the gauge: %+v", c.Floods[0].Misfit)
	}
}
