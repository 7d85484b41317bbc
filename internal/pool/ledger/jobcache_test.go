package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// sealUnseen seals a job without votes, and leaves it in the store alone.
func (r *packRig) sealUnseen(id uint64) {
	r.store = r.records
	r.end(r.Job(id), schema.State_STATE_SEALED)
	r.dropVotes(r.Job(id))
	if r.must("", &schema.Command{Op: &schema.Command_Note{}}); r.jobsByID[id] != nil {
		r.Fatal("the job is still in memory")
	}
}

func TestAJobThatIsOnlyInTheStoreKeepsItsFiles(t *testing.T) {
	r := newPackRig(t)
	shared, own := r.add("ann", 1, "ab"), r.add("ann", 2, "c")
	if err := errors.Join(r.submit("ann", 1, shared), r.submit("ann", 2, shared, own)); err != nil {
		t.Fatal(err)
	}
	r.sealUnseen(1)
	r.remove(2)
	r.sweep(3 * maxIdleSweeps)
	r.wantHeld("ann", "abk")

	trimmed := r.must("", r.trimOf(shared, "a")).Pack
	r.sweep(3 * maxIdleSweeps)
	if r.wantHeld("ann", "ak"); !slices.Equal(r.Job(1).Order().Packs, []uint64{trimmed}) {
		t.Errorf("after a trim it lists the packs %v", r.Job(1).Order().Packs)
	}
	r.must("ann", &schema.Command{Op: &schema.Command_Delete{Delete: 1}})
	r.wantHeld("ann", "")
}
