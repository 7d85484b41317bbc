package study_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestBadDrawsAndStructuresAreRefusedWithTheCause(t *testing.T) {
	const file = "study.toml"
	leveed := func(old, with string) brook.Site { return brook.Leveed().Replace(file, old, with) }
	stormy := func(old, with string) brook.Site { return brook.Stormy().Replace(file, old, with) }
	scenario := func(keys string) brook.Site { return brook.Leveed().Append(file, "[[scenario]]\nname = 's'\n"+keys) }
	culvert := func(keys string) brook.Site {
		return brook.Leveed().Append(file, "[[culvert]]\nends = [[850, 450], [850, 650]]\n"+keys)
	}
	three := func(correlations string) brook.Site {
		return leveed("river_sea = 0.5", correlations+"\n[rain]\nrate = 'rain_mm_h'\nunit = 'mm'\nlocation = 50\nscale = 10\nshape = 0")
	}
	const roughness, shift, fragility = "[0.03, 0.035, 0.045]", "[sea]\nsurge_shift_hours = ", "[[102.4, 0], [103, 0.3], [103.5, 1]]"
	for _, c := range []struct {
		cause string
		site  brook.Site
	}{
		{`draws the sea as well as the river, so fast mode cannot`, leveed("seed", "mode = 'fast'\nseed")},
		{"takes at most 1073741824", leveed("years = 500", "years = 2_000_000_000")},
		{"manning_n must be a number, or three", leveed(roughness, "[0.03, 0.04]")},
		{"manning_n must be a number, or three", leveed(roughness, "'rough'")},
		{"must be in order", leveed(roughness, "[0.04, 0.03, 0.05]")},
		{"manning_n is 3, but", leveed(roughness, "[0.03, 0.04, 3]")},
		{"manning_n is NaN", leveed(roughness, "[0.03, nan, 0.05]")},
		{"hydrograph_length is 12, but", leveed("[hydraulics]", "[hydraulics]\nhydrograph_length = [12, 24, 48]")},
		{"no inflow has one", brook.New().Replace(file, "[hydraulics]", "[hydraulics]\nhydrograph_length = 2")},
		{"past an end of the flood", leveed("[sea]", shift+"[-3, 3]")},
		{"must be in order", leveed("[sea]", shift+"[1, 0]")},
		{"needs sea.tide", leveed(`tide = "tide_m"`, "surge_shift_hours = 1")},
		{"so give correlation.river_sea", leveed("river_sea = 0.5", "")},
		{"river_sea is 50, but", leveed("river_sea = 0.5", "river_sea = 50")},
		{"sea_rain needs a distribution", leveed("river_sea = 0.5", "river_sea = 0.5\nsea_rain = 0")},
		{"cannot hold together", three("river_sea = 0.9\nriver_rain = 0.9\nsea_rain = -0.5")},
		{"rain.unit is", stormy("unit = 'mm'", "unit = 'cm'")},
		{"needs all of location, scale and shape", stormy("scale = 100\n", "")},
		{"rain.scale is -1", stormy("scale = 100", "scale = -1")},
		{"the 1,000-year rain", stormy("unit = 'mm'\nlocation = 250", "unit = 'in'\nlocation = 150")},
		{"rain.infiltration is -5", stormy("infiltration = 5", "infiltration = -5")},
		{"the rain sets the size", stormy("flow = 5", "share = 1")},
		{"flow_factor scales a river's peaks", brook.Stormy().Append(file, "[[scenario]]\nname = 's'\nflow_factor = 2")},
		{"needs a name of its own", leveed(`name = "weak"`, "")},
		{"give its ends", leveed("[[1050, 450], [1050, 650]]", "[[1050, 450]]")},
		{"end 2 has no terrain", leveed("[1050, 650]]", "[1050, 9650]]")},
		{"lie in one cell", leveed("[1050, 650]]", "[1050, 460]]")},
		{"has no levee between its ends", leveed("[1050, 650]]", "[1150, 450]]")},
		{"give its fragility", leveed(fragility, "[]")},
		{"is not [level, chance]", leveed(fragility, "[[103]]")},
		{"a chance of fragility is 30", leveed(fragility, "[[103, 30]]")},
		{"the chance must not fall", leveed(fragility, "[[103, 0.5], [103.2, 0.4]]")},
		{"fragility takes water levels", leveed(fragility, "[[0.5, 0], [1, 1]]")},
		{"fragility takes water levels", leveed(fragility, "[[338, 0], [340, 1]]")},
		{"breach_width is 0", leveed("breach_width = 40", "")},
		{"breach_hours is 0", leveed("breach_hours = 0.25", "breach_hours = 0")},
		{"breach_bottom is 1, but", leveed("breach_hours = 0.25", "breach_bottom = 1")},
		{"may only name a [[reach]]", scenario("fragility.other = [[103, 0]]")},
		{"would still fail as before", scenario("levee = [{ line = [[50, 550], [1550, 550]], raise = 1 }]")},
		{"either a pipe's diameter", culvert("diameter = 1\nwidth = 1")},
		{"diameter, in metres, is 900", culvert("diameter = 900")},
		{"height, in metres, is -1", culvert("width = 1\nheight = -1")},
		{"barrels is 0", culvert("diameter = 1\nbarrels = 0")},
		{"manning_n is 13", culvert("diameter = 1\nmanning_n = 13")},
		{"length, in metres, is 0", culvert("diameter = 1\nlength = 0")},
		{"inverts must be two", culvert("diameter = 1\ninverts = [101]")},
		{"invert's height above the ground", culvert("diameter = 1\ninverts = [0, 0]")},
	} {
		if _, err := study.Load(c.site.Write(t), nil); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("want %q, got %v", c.cause, err)
		}
	}
	for _, sound := range []brook.Site{three("river_sea = 0.5\nriver_rain = 0.6\nsea_rain = 0.3"), leveed("[sea]", shift+"[-0.5, 3]"), culvert("diameter = 1")} {
		if _, err := study.Load(sound.Write(t), nil); err != nil {
			t.Error(err)
		}
	}
}
