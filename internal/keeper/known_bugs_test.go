//go:build knownbugs

package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// To the pool this looks just like two sound keepers beside a faulty one.
func TestKnownBug_some_seals_are_not_checked(t *testing.T) {
	plan := Agree(sumOf(Page, 1, 2), Panel{Names: []string{"wrong", "wrong once", "a"}}, byName()).Plans[0]
	if plan.Witness != nil && !slices.Equal(plan.Value, encoded(3)) {
		t.Error("two keepers with the same mistake have had a wrong sum accepted")
	}
}

// The leader waits for a keeper's answer until the task's patience ends, whether or not the keeper shows any progress.
func TestKnownBug_hangs_are_noticed_late(t *testing.T) {
	task := sumOf(Page, make([]float64, 4096)...)
	for i := range task.Plans[0].Pieces {
		task.Plans[0].Pieces[i].Object = &schema.Object{}
	}
	if patience := task.Patience(); patience > 5*time.Minute {
		t.Errorf("a keeper that hangs at once holds its job for %v", patience)
	}
}
