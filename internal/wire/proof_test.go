package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"
)

var poolSecret = []byte("the pool's secret")

func identityOf(number byte) (ed25519.PrivateKey, []byte) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{number}, ed25519.SeedSize))
	return key, key.Public().(ed25519.PublicKey)
}

func TestOnlyItsWorkerGetsAVoteKey(t *testing.T) {
	worker, public := identityOf(1)
	thief, _ := identityOf(2)
	key := DeriveVoteKey(poolSecret, public)
	swapped := &KeyRequest{Recipient: RequestVoteKey(thief).Recipient, Signature: RequestVoteKey(worker).Signature}
	for _, request := range []*KeyRequest{RequestVoteKey(thief), swapped, {}} {
		if _, err := key.Encrypt(public, request); err == nil {
			t.Errorf("%v was granted", request)
		}
	}

	encrypted, err := key.Encrypt(public, RequestVoteKey(worker))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := DecryptVoteKey(thief, encrypted); err == nil {
		t.Error("another read the key")
	}
	own, err := DecryptVoteKey(worker, encrypted)
	if contract := sha256.Sum256(nil); err != nil || !key.Signed(contract, own.Sign(contract, &Answer{})) {
		t.Fatalf("the worker's key is not the pool's: %v", err)
	}
}

func TestAMACCoversAllThatDecidesAVote(t *testing.T) {
	_, public := identityOf(1)
	_, other := identityOf(2)
	key, contract := DeriveVoteKey(poolSecret, public), sha256.Sum256([]byte("contract"))
	lease := &Lease{Block: &Block{Job: 1, Start: 8, Level: 2}, Ticket: []byte("ticket")}
	value := key.Sign(contract, &Answer{Lease: lease, Hash: contract[:]})
	failure := key.Sign(contract, &Answer{Lease: lease, Kind: Answer_KIND_SHARD_FAILED, Shard: 9, Value: []byte("trapped")})
	for _, signed := range []*Answer{value, failure} {
		if !key.Signed(contract, signed) || key.Signed(sha256.Sum256(nil), signed) || DeriveVoteKey(poolSecret, other).Signed(contract, signed) {
			t.Errorf("%v is not good for exactly its worker and contract", signed)
		}
		for name, alter := range map[string]func(*Answer){
			"job":      func(a *Answer) { a.Lease.Block.Job++ },
			"start":    func(a *Answer) { a.Lease.Block.Start += 4 },
			"level":    func(a *Answer) { a.Lease.Block.Level-- },
			"ticket":   func(a *Answer) { a.Lease.Ticket[0]++ },
			"engine":   func(a *Answer) { a.Lease.Engine = Engine_ENGINE_WAZERO },
			"kind":     func(a *Answer) { a.Kind = Answer_KIND_OVERFLOW },
			"shard":    func(a *Answer) { a.Shard++ },
			"time-out": func(a *Answer) { a.TimeoutMs++ },
			"content":  func(a *Answer) { a.Hash, a.Value = make([]byte, sha256.Size), []byte("exited") },
			"no MAC":   func(a *Answer) { a.Mac = nil },
		} {
			altered := proto.CloneOf(signed)
			if alter(altered); key.Signed(contract, altered) {
				t.Errorf("%v passes with another %s", signed.Kind, name)
			}
		}
	}
}

func TestAnInvitationsProofAdmitsOneKey(t *testing.T) {
	_, invited := identityOf(1)
	_, other := identityOf(2)
	secret := []byte("come in")
	hash, proof := sha256.Sum256(secret), ProveInvitation(secret, invited)
	if !proof.Admits(hash[:], invited) || proof.Admits(hash[:], other) || ProveInvitation([]byte("guess"), invited).Admits(hash[:], invited) {
		t.Fatal("the proof is not good for exactly its key and secret")
	}
}

func BenchmarkSigned(b *testing.B) {
	key, contract := DeriveVoteKey(poolSecret, nil), sha256.Sum256(nil)
	answer := key.Sign(contract, &Answer{Lease: &Lease{Block: new(Block), Ticket: make([]byte, 36)}, Hash: contract[:]})
	for b.Loop() {
		key.Signed(contract, answer)
	}
}

func BenchmarkEncrypt(b *testing.B) {
	worker, public := identityOf(1)
	key, request := DeriveVoteKey(poolSecret, public), RequestVoteKey(worker)
	for b.Loop() {
		_, _ = key.Encrypt(public, request)
	}
}
