package ledger

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The rig loads the ledger afresh after each command.
func TestADroppedObjectIsRememberedUntilItIsErasedFromTheBucket(t *testing.T) {
	r := newPackRig(t)
	addAndDrop := func(letters string) *schema.Object {
		r.add("ann", 1, letters)
		r.sweep(maxIdleSweeps + 2)
		return packOf(1, letters).Object
	}
	if addAndDrop("ab"); slices.ContainsFunc(slices.Collect(maps.Keys(r.records)), func(key string) bool { return key[0] == droppedKind }) {
		t.Fatal("a pool without a bucket keeps a name that nobody will erase")
	}
	r.must("", &schema.Command{Op: &schema.Command_NoteBucket{NoteBucket: "s3.example.org/floods"}})
	erased, waiting := addAndDrop("cd"), addAndDrop("ef")
	r.add("ann", 2, "gh")
	if got := r.Dropped(); len(got) != 2 {
		t.Fatalf("two of three objects were dropped, and it names %v", got)
	}
	r.must("", &schema.Command{Op: &schema.Command_Erased{Erased: &schema.Erased{Objects: []*schema.Object{erased}}}})
	if got := r.Dropped(); !slices.Equal(got, []ObjectName{NameOf(waiting)}) {
		t.Errorf("one is left to erase, and it names %v", got)
	}
}
