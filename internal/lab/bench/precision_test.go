package bench

import (
	"io"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/basin"
)

func TestPrecisionMeasuresHowSeedsDiffer(t *testing.T) {
	tier.Long(t)
	town := basin.Small()
	town.Everything, town.Side, town.Valley, town.Buildings = false, 40, 400, 100
	results, err := Precision{Town: town, Seeds: 2, Sides: []PrecisionSide{{programs(t).Tidepool, "years = 128"}}}.Run(t.Context(), t.TempDir(), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", results[0])
	if r := results[0]; r.Years != 128 || min(r.CPUSeconds, r.StatedError, r.AverageScatter, r.HundredScatter, r.MedianBuilding, r.MapScatter) <= 0 {
		t.Fail()
	}
}
