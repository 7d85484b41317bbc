package ledger

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A packRig is a ledger that is saved and loaded again after every command.
type packRig struct {
	*testing.T
	*Ledger
	records memstore.Store
}

func newPackRig(t *testing.T) *packRig {
	r := &packRig{t, New(DefaultRules()), memstore.Store{}}
	r.must("", &schema.Command{Op: &schema.Command_Found{Found: &schema.Found{
		Secret: make([]byte, SecretBytes), Operator: &schema.Account{Name: "operator"}, Rules: schema.Version,
	}}})
	return r
}

func (r *packRig) apply(actor string, command *schema.Command) Outcome {
	command.Actor = actor
	outcome := r.Apply(r.pool.Applied+1, command, r.records)
	r.Checkpoint(r.records)
	loaded, err := Load(DefaultRules(), r.records)
	if err != nil || loaded.StoredBytes()["ann"] != r.StoredBytes()["ann"] || !maps.Equal(loaded.objects, r.objects) {
		r.Fatalf("loading changes the ledger, or %v", err)
	}
	r.Ledger = loaded
	return outcome
}

func (r *packRig) must(actor string, command *schema.Command) Outcome {
	r.Helper()
	outcome := r.apply(actor, command)
	if outcome.Err != nil {
		r.Fatal(outcome.Err)
	}
	return outcome
}

// packOf returns a pack whose chunks are the letters.
func packOf(upload uint64, letters string) *schema.Pack {
	hash := contract.HashOf([]byte(letters))
	pack := &schema.Pack{Upload: upload, Object: &schema.Object{Hash: hash[:], Size: uint64(len(letters))}}
	for _, letter := range []byte(letters) {
		pack.Table = AppendToTable(pack.Table, contract.HashOf([]byte{letter}), 1)
	}
	return pack
}

func (r *packRig) add(analyst string, upload uint64, letters string) uint64 {
	return r.must(analyst, &schema.Command{Op: &schema.Command_AddPack{AddPack: packOf(upload, letters)}}).Pack
}

func (r *packRig) sweep(times int) {
	for range times {
		r.must("", &schema.Command{Op: &schema.Command_Sweep{Sweep: true}})
	}
}

func (r *packRig) wantHeld(analyst, want string) {
	r.Helper()
	var held []byte
	for letter := byte('a'); letter <= 'z'; letter++ {
		if _, ok := r.Chunk(analyst, contract.HashOf([]byte{letter}), func(*schema.Object) bool { return false }); ok {
			held = append(held, letter)
		}
	}
	if string(held) != want {
		r.Fatalf("%s holds %q, want %q", analyst, held, want)
	}
}

func (r *packRig) submit(analyst string, id uint64, packs ...uint64) error {
	kernel := contract.HashOf([]byte("k"))
	if !slices.Contains(r.Blob(kernel).GetHolders(), analyst) {
		r.must(analyst, &schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{
			Hash: kernel[:], Size: 1, Extents: []*schema.Extent{{Pack: r.add(analyst, 99, "k"), Count: 1}},
		}}})
	}
	c := contract.Contract{Kernel: kernel, Shards: 1, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: id, Analyst: analyst, Contract: c.Encode(), SubmittedKernel: kernel[:], Packs: packs}
	return r.apply(analyst, &schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}).Err
}

func TestPacksStayForAsLongAsAJobListsThem(t *testing.T) {
	r := newPackRig(t)
	unused, used := r.add("ann", 1, "ab"), r.add("ann", 2, "bc")
	r.add("bob", 2, "bc")
	if err := r.submit("ann", 1, used); err != nil {
		t.Fatal(err)
	}
	if r.submit("bob", 2, used) == nil {
		t.Error("a job lists another analyst's pack")
	}
	r.sweep(3 * maxIdleSweeps)
	r.wantHeld("ann", "bck")
	r.wantHeld("bob", "")
	if r.submit("ann", 3, unused) == nil {
		t.Error("a job lists a pack that is gone")
	}
	r.must("ann", &schema.Command{Op: &schema.Command_Cancel{Cancel: 1}})
	r.sweep(3 * maxIdleSweeps)
	if r.wantHeld("ann", ""); r.StoredBytes()["ann"] > 0 || len(r.objects) > 0 {
		t.Errorf("%d bytes and %d objects are left", r.StoredBytes()["ann"], len(r.objects))
	}
}

func TestALongUploadKeepsItsStart(t *testing.T) {
	r := newPackRig(t)
	r.add("ann", 1, "z")
	for _, letter := range "abcd" {
		r.add("ann", 2, string(letter))
		r.sweep(maxIdleSweeps)
	}
	r.wantHeld("ann", "abcd")
	r.sweep(1)
	r.wantHeld("ann", "")
}

func TestDeletingTheLastJobThatUsesAFileFreesItAtOnce(t *testing.T) {
	r := newPackRig(t)
	shared, own := r.add("ann", 1, "ab"), r.add("ann", 2, "c")
	r.add("ann", 3, "z") // for a job that is yet to come
	if err := errors.Join(r.submit("ann", 1, shared, own), r.submit("ann", 2, shared)); err != nil {
		t.Fatal(err)
	}
	for job, left := range []string{"abkz", "z"} {
		r.must("ann", &schema.Command{Op: &schema.Command_Cancel{Cancel: uint64(job + 1)}})
		r.must("ann", &schema.Command{Op: &schema.Command_Delete{Delete: uint64(job + 1)}})
		r.wantHeld("ann", left)
	}
}

func TestADeletionSparesAFileThatWasUploadedForAJobToCome(t *testing.T) {
	r, kernel := newPackRig(t), contract.HashOf([]byte("k"))
	if err := r.submit("ann", 1); err != nil {
		t.Fatal(err)
	}
	r.must("bob", &schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{
		Hash: kernel[:], Size: 1, Extents: []*schema.Extent{{Pack: r.add("bob", 1, "k"), Count: 1}},
	}}})
	r.must("ann", &schema.Command{Op: &schema.Command_Cancel{Cancel: 1}})
	r.must("ann", &schema.Command{Op: &schema.Command_Delete{Delete: 1}})
	if r.Blob(kernel) == nil {
		t.Error("the upload is gone")
	}
}
