//go:build knownbugs

package flood

import "testing"

func TestKnownBug_past_fit_misjudges_a_third_dike(t *testing.T) {
	checkDikesPastAFit(t, 1, 0.45, 1, 0.02)
}
