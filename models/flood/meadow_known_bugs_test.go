//go:build knownbugs

package flood

import "testing"

func TestKnownBug_trickle_fills_a_polder_unseen(t *testing.T) {
	checkMeadowFills(t, "diameter = 0.1")
}
