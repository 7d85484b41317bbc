//go:build knownbugs

package keeper

import (
	"slices"
	"testing"
)

// To the pool this looks just like two sound keepers beside a faulty one.
func TestKnownBug_some_seals_are_not_checked(t *testing.T) {
	plan := Agree(sumOf(Page, 1, 2), Panel{Names: []string{"wrong", "wrong once", "a"}}, byName()).Plans[0]
	if plan.Witness != nil && !slices.Equal(plan.Value, encoded(3)) {
		t.Error("two keepers with the same mistake have had a wrong sum accepted")
	}
}
