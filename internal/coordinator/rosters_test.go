package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// resubmit replaces the rig's job with one that change has altered.
func (r *rig) resubmit(change func(*schema.Order)) (sealed func(sessions ...uint64) bool) {
	order := r.job().Order().CloneVT()
	r.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: testJob}})
	order.Id++
	change(order)
	r.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return func(sessions ...uint64) bool {
		j := r.core.Ledger().Job(order.Id)
		for end := r.now + time.Minute; j.Running() && r.now < end; r.tick() {
			for _, session := range sessions {
				for _, lease := range r.inbox(session).Leases {
					r.reply(session, r.answer(lease, 1))
				}
			}
		}
		return j.Sealed()
	}
}

func TestAMachineMayJoinAGroupWhileItIsConnected(t *testing.T) {
	r := newRig(t, 1, 1)
	secret := []byte("the insurer's invitation")
	hash := contract.HashOf(secret)
	r.do(&schema.Command{Op: &schema.Command_PutInvitation{
		PutInvitation: &schema.Invitation{Hash: hash[:], Owner: "insurer", OwnerEach: true, MaxUses: 100, Group: "insurer"},
	}})
	joinGroup := func(session uint64, key byte, instance uint64) {
		greeting := hello(key, instance)
		greeting.InvitationProof = wire.ProveInvitation(secret, greeting.PublicKey)
		r.send(&wire.Event{Session: session, Attach: greeting})
		r.commit()
	}
	sealed := r.resubmit(func(order *schema.Order) { order.Group = "insurer" })
	r.join(4)
	joinGroup(5, 4, 2) // while the gateway still holds its old connection
	if group := r.core.Ledger().Worker(1).Group(); group != "insurer" {
		t.Fatalf("it is in the group %q", group)
	}
	r.send(&wire.Event{Session: 4, Detach: true})
	joinGroup(1, 1, 1)
	joinGroup(2, 2, 1)
	joinGroup(6, 4, 2)
	if !sealed(1, 2, 6) {
		t.Error("the group's three members did not seal its job")
	}
}

func TestAVouchedMachineConfirmsAJobOfLargeInputs(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1, 2, 3)
	for worker := range uint32(3) {
		r.do(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: worker + 1, Vouched: true}}})
	}
	terrain := contract.HashOf([]byte("terrain"))
	for mebibytes := range uint64(32) {
		r.do(&schema.Command{Op: &schema.Command_Chunk{Chunk: &schema.Chunk{Upload: 1, Offset: mebibytes << 20, Data: make([]byte, 1<<20)}}})
	}
	r.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: terrain[:], Upload: 1, Size: 32 << 20}}})
	r.contract.Inputs = []contract.Input{{Name: "terrain", Hash: terrain, Size: 32 << 20}}
	if sealed := r.resubmit(func(order *schema.Order) { order.Contract = r.contract.Encode() }); !sealed(1, 2, 3) {
		t.Error("three sound owners did not seal it")
	}
}
