//go:build knownbugs

package poolsim

import "testing"

// In this seed, two of three members each lose their log's copy of the checkpoint, and then their store.
func TestKnownBug_twice_damaged_disks_wait_for_a_restore(t *testing.T) {
	if violation := Run(437, Options{NoFiles: true}).Violation; violation != nil {
		t.Error(violation.What)
	}
}
