//go:build knownbugs

package volunteer

import (
	"testing"
)

// The machine joined with an invitation of an earlier release.
func TestKnownBug_new_pool_takes_over_members(t *testing.T) {
	offerTwoPools(t, func(m *membership) { m.Pool = nil })
}
