package study

import (
	"fmt"
	"slices"
)

// A building is dry wherever a map has no cell. So a map that lies elsewhere, or was clipped, would seem to spare it.

// checkCover refuses a map that lies apart from the others of its series, or ends short of a building that they or the
// baseline's flood as often. A scenario may give the baseline's own maps other periods.
func (l *loader) checkCover(flood MappedFlood, moreFrequent []MappedFlood) error {
	var baseline []MappedFlood
	if l.baseline.Maps != nil {
		baseline = l.baseline.Maps.Given()
	}
	if slices.ContainsFunc(baseline, func(f MappedFlood) bool { return f.File == flood.File }) {
		return nil
	}
	for _, other := range slices.Concat(moreFrequent, baseline) {
		if !flood.reach.Overlaps(other.reach) {
			return fmt.Errorf("%s lies wholly apart from %s, as if in another coordinate system; project one with gdalwarp -t_srs", flood.File, other.File)
		}
		for row, b := range l.Buildings {
			if other.Period <= flood.Period && other.Depths[row] > 0 && flood.reach.Distance(b.X, b.Y) > 0 {
				return fmt.Errorf("%s ends short of building %q, which the %v-year map %s floods; if it is dry there, extend the map with gdalwarp -te",
					flood.File, b.ID, other.Period, other.File)
			}
		}
	}
	return nil
}
