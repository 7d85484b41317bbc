//go:build knownbugs

package backup

import "testing"

func TestKnownBug_damaged_record_voids_a_store(t *testing.T) {
	if err := restoreWithABadBitIn(t, "*.sst*", Options{AcceptLoss: true}); err != nil {
		t.Errorf("the same bad bit in a table and in its spare has cost every job: %v", err)
	}
}
