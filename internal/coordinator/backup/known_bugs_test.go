//go:build knownbugs

package backup

import (
	"bytes"
	"maps"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestKnownBug_damaged_record_voids_a_store(t *testing.T) {
	if err := restoreWithABadBitIn(t, "*.sst*", Options{AcceptLoss: true}); err != nil {
		t.Errorf("the same bad bit in a table and in its spare has cost every job: %v", err)
	}
}

// The store has lost the first machine's invitation. The log has both joinings, and then a ban of the first.
func TestKnownBug_lost_record_shifts_machines(t *testing.T) {
	store := fourJobs(t)
	l, _ := ledger.Load(ledger.DefaultRules(), store)
	liar, honest := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	invite := func(key []byte) *schema.Command {
		return &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: key, Owner: string(key), MaxUses: 1}}}
	}
	l.Apply(l.Pool().Applied+1, invite(liar), store)
	l.Checkpoint(store)
	var entries [][]byte
	for _, command := range []*schema.Command{
		{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: liar, InvitationHash: liar}}},
		invite(honest),
		{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: honest, InvitationHash: honest}}},
		{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(l.WorkerCount() + 1), Banned: true}}},
	} {
		entry, _ := command.MarshalVT()
		entries = append(entries, entry)
	}
	bansTheHonest := func(gaps ...keyvalue.Gap) bool {
		store := maps.Clone(store)
		maps.DeleteFunc(store, func(key string, _ []byte) bool { return keyvalue.Gaps(gaps).Have([]byte(key)) })
		harm, err := ledger.Salvage(memoryDraft{store}, gaps, nil)
		after, unapplied := applyLog(replica.Draft{Reader: store, Applied: l.Pool().Applied, Entries: entries}, &harm)
		if err != nil || unapplied != nil {
			t.Skip(err, unapplied)
		}
		return after.WorkerByKey(honest).Banned()
	}
	if !bansTheHonest() && bansTheHonest(keyvalue.Gap{From: []byte("i"), To: []byte("j")}) {
		t.Error("the ban has hit the machine that joined next")
	}
}
