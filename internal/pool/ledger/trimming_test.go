package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (r *packRig) remove(job uint64) {
	r.must("ann", &schema.Command{Op: &schema.Command_Cancel{Cancel: job}})
	r.must("ann", &schema.Command{Op: &schema.Command_Delete{Delete: job}})
}

// trimOf returns the command that keeps some letters of a pack, as the leader would make it now.
func (r *packRig) trimOf(pack uint64, letters string) *schema.Command {
	use, loose := r.UseOf(pack)
	if !loose {
		r.Fatalf("pack %d is not loose", pack)
	}
	return &schema.Command{Op: &schema.Command_Trim{Trim: &schema.Trim{Pack: pack, Use: use.Digest(), Kept: packOf(0, letters)}}}
}

func TestATrimMovesAPacksUsersUnlessTheyHaveChanged(t *testing.T) {
	r := newPackRig(t)
	shared := r.add("ann", 1, "abcde")
	if err := errors.Join(r.submit("ann", 1, shared), r.submit("ann", 2, shared)); err != nil {
		t.Fatal(err)
	}
	r.remove(1)
	early, file := r.trimOf(shared, "acd"), contract.HashOf([]byte("cd"))
	r.must("ann", &schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{
		Hash: file[:], Size: 2, Extents: []*schema.Extent{{Pack: shared, First: 2, Count: 2}},
	}}})
	if r.apply("", early).Err == nil || r.apply("", r.trimOf(shared, "ac")).Err == nil {
		t.Fatal("a trim overlooks a file")
	}
	kept := r.must("", r.trimOf(shared, "acd")).Pack
	r.sweep(maxIdleSweeps)
	r.wantHeld("ann", "acdk")
	places, _ := r.PlacesOf(r.Blob(file).Extents)
	if len(places) != 2 || places[0].Hash() != contract.HashOf([]byte("c")) || places[1].Offset() != 2 {
		t.Errorf("the file is in %v", places)
	}
	if packs := r.Job(2).Order().Packs; !slices.Equal(packs, []uint64{kept}) || len(r.pool.LoosePacks) > 0 {
		t.Errorf("the job lists %v, and %v are loose", packs, r.pool.LoosePacks)
	}
	if err := r.submit("ann", 3, shared); !errors.Is(err, ErrFilesGone) {
		t.Errorf("a job that counted on the old pack got %v", err)
	}
}

func TestARescueMovesOnlyTheUsersThatItMends(t *testing.T) {
	r := newPackRig(t)
	lost := r.add("ann", 1, "abcde")
	if err := errors.Join(r.submit("ann", 1, lost), r.submit("ann", 2, lost)); err != nil {
		t.Fatal(err)
	}
	addFile := func(letters string) contract.Hash {
		hash := contract.HashOf([]byte(letters))
		r.must("ann", &schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{
			Hash: hash[:], Size: 2, Extents: []*schema.Extent{{Pack: lost, First: uint32(letters[0] - 'a'), Count: 2}},
		}}})
		return hash
	}
	cut, whole := addFile("ab"), addFile("cd")
	found := r.must("", &schema.Command{Op: &schema.Command_Rescue{Rescue: &schema.Rescue{Pack: lost, Found: packOf(0, "acd"), Jobs: []uint64{2, 7}}}}).Pack
	got := slices.Concat(r.Job(1).Order().Packs, r.Job(2).Order().Packs, []uint64{r.Blob(cut).Extents[0].Pack, r.Blob(whole).Extents[0].Pack})
	if want := []uint64{lost, found, lost, found}; !slices.Equal(got, want) {
		t.Errorf("the jobs and files list %v, want %v", got, want)
	}
	r.remove(1)
	r.sweep(2 * (maxIdleSweeps + 1))
	r.wantHeld("ann", "acdk")
}
