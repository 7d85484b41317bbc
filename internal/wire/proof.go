package wire

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"time"
)

// Gateways face the internet, so nothing that decides a result rests on their word.
// This file has the proofs that pass through them, from an agent to the leader.
//
// Each worker has a vote key, which any leader derives from the pool's secret. An
// agent asks for its own when it starts, and gets it encrypted. It then puts a MAC on
// each answer, which costs the leader a hundredth of what a signature would.
//
// The agent cannot tell that the key is the pool's, and need not: under any other its
// answers are refused. A gateway that hands out false keys only drops votes, as it can anyway.

// Each prefix keeps its proof from meaning anything elsewhere.
const (
	voteKeyPrefix    = "tidepool/2/vote-key/"
	recipientPrefix  = "tidepool/2/recipient/"
	invitationPrefix = "tidepool/2/invitation/"
	farewellPrefix   = "tidepool/2/farewell/"
)

const (
	// MACBytes is the size of an answer's MAC. Each wrong guess costs a connection.
	MACBytes = 16
	// InvitationIDBytes tell invitations apart, and are no help in joining.
	InvitationIDBytes = 8
)

var kem, kdf, aead = hpke.DHKEM(ecdh.X25519()), hpke.HKDFSHA256(), hpke.AES128GCM()

func macOf(key []byte, prefix string, text []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(slices.Concat([]byte(prefix), text))
	return mac.Sum(nil)
}

// ProveInvitation lets one public key join with an invitation's secret, without showing it.
func ProveInvitation(secret, publicKey []byte) *InvitationProof {
	hash := sha256.Sum256(secret)
	return &InvitationProof{Id: hash[:InvitationIDBytes], Mac: macOf(hash[:], invitationPrefix, publicKey)}
}

// Admits reports whether the proof was made for publicKey, by someone who has the secret with that hash.
func (p *InvitationProof) Admits(secretHash, publicKey []byte) bool {
	return hmac.Equal(p.GetMac(), macOf(secretHash, invitationPrefix, publicKey))
}

// SignFarewell says that the worker with an identity leaves. A gateway that could say so could shrink a pool to its friends.
func SignFarewell(identity ed25519.PrivateKey, now time.Time) *Farewell {
	f := &Farewell{UnixNanos: now.UnixNano()}
	f.Signature = ed25519.Sign(identity, f.text())
	return f
}

// IsFrom reports whether the worker with a public key signed it.
func (f *Farewell) IsFrom(publicKey []byte) bool {
	return len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, f.text(), f.Signature)
}

func (f *Farewell) text() []byte {
	return binary.BigEndian.AppendUint64([]byte(farewellPrefix), uint64(f.UnixNanos))
}

// A VoteKey is shared by one worker and the coordinators. It is not safe for concurrent use.
type VoteKey struct {
	secret []byte
	mac    hash.Hash
	text   []byte // room to work in
}

// DeriveVoteKey returns the vote key of the worker with a public key.
func DeriveVoteKey(poolSecret, publicKey []byte) *VoteKey {
	return &VoteKey{secret: macOf(poolSecret, voteKeyPrefix, publicKey)}
}

// Copy returns the same key for another goroutine. It may be called while this one is in use.
func (k *VoteKey) Copy() *VoteKey { return &VoteKey{secret: k.secret} }

func recipientOf(identity ed25519.PrivateKey) hpke.PrivateKey {
	recipient, err := kem.DeriveKeyPair(macOf(identity.Seed(), recipientPrefix, nil))
	if err != nil {
		panic(err) // any 32 bytes make an X25519 key
	}
	return recipient
}

// RequestVoteKey asks for the vote key of the worker with an identity.
func RequestVoteKey(identity ed25519.PrivateKey) *KeyRequest {
	recipient := recipientOf(identity).PublicKey().Bytes()
	return &KeyRequest{Recipient: recipient, Signature: ed25519.Sign(identity, slices.Concat([]byte(recipientPrefix), recipient))}
}

// Encrypt returns the key as only its worker can read it, if the request is that worker's.
func (k *VoteKey) Encrypt(publicKey []byte, request *KeyRequest) ([]byte, error) {
	signed := slices.Concat([]byte(recipientPrefix), request.Recipient)
	if len(publicKey) != ed25519.PublicKeySize || !ed25519.Verify(publicKey, signed, request.Signature) {
		return nil, errors.New("the request for a vote key is not the worker's")
	}
	recipient, err := kem.NewPublicKey(request.Recipient)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, kdf, aead, []byte(voteKeyPrefix), k.secret)
}

// DecryptVoteKey reads the key in a Welcome.
func DecryptVoteKey(identity ed25519.PrivateKey, encrypted []byte) (*VoteKey, error) {
	secret, err := hpke.Open(recipientOf(identity), kdf, aead, []byte(voteKeyPrefix), encrypted)
	if err != nil {
		return nil, err
	}
	return &VoteKey{secret: secret}, nil
}

// Sign gives an answer its MAC, and returns it. contractHash is that of the contract that was run.
func (k *VoteKey) Sign(contractHash [sha256.Size]byte, answer *Answer) *Answer {
	answer.Mac = slices.Clone(k.sum(contractHash, answer))
	return answer
}

// Signed reports whether the key's worker gave the answer, for that contract.
// A value is covered by its hash alone, so whoever keeps one must check it.
func (k *VoteKey) Signed(contractHash [sha256.Size]byte, answer *Answer) bool {
	return hmac.Equal(answer.Mac, k.sum(contractHash, answer))
}

// sum returns, until its next call, the start of the HMAC-SHA-256 of
//
//	contract's hash ‖ job ‖ start ‖ level ‖ kind ‖ shard ‖ time-out ‖ digest ‖ ticket
//
// Each number has 8 bytes. The digest has 32: a value's hash, or that of a failure's text.
//
// The contract is there because the agent had it from the gateway, which could otherwise
// make an honest worker compute the wrong thing. The ticket keeps an old answer from
// being passed off as the reply to a new lease. The lease's engine is in the upper half of
// the kind's number, so that no gateway can pass one engine's answer off as another's.
func (k *VoteKey) sum(contractHash [sha256.Size]byte, a *Answer) []byte {
	var digest [sha256.Size]byte
	if copy(digest[:], a.Hash); a.Kind != Answer_KIND_VALUE {
		digest = sha256.Sum256(a.Value)
	}
	block := a.GetLease().GetBlock().Key()
	kind := uint64(a.GetLease().GetEngine())<<32 | uint64(uint32(a.Kind))
	text := k.text[:0]
	text = append(text, contractHash[:]...)
	for _, number := range [...]uint64{block.Job, block.Start, uint64(block.Level), kind, a.Shard, a.TimeoutMs} {
		text = binary.BigEndian.AppendUint64(text, number)
	}
	text = append(append(text, digest[:]...), a.GetLease().GetTicket()...)

	if k.mac == nil {
		k.mac = hmac.New(sha256.New, k.secret)
	}
	k.mac.Reset()
	k.mac.Write(text)
	k.text = k.mac.Sum(text[:0])
	return k.text[:MACBytes]
}
