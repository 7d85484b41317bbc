//go:build knownbugs

package flood

import "testing"

// Either peak floods this town alone, so its loss grows with how far the refits part them.
func TestKnownBug_correlated_peaks_narrow_the_range(t *testing.T) {
	ranges, want := correlatedRanges(0.95, 6, func(river, sea, _ float64) float64 { return max(river, sea) })
	for _, got := range ranges {
		if got.High < 0.9*want.High {
			t.Errorf("the range is %+v, want %+v", got, want)
		}
	}
}
