package api

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// A client shows its receipts with each request, and to check them cost more than the rest of a small job's status.
// So the signatures that this process has made or checked are remembered. One that another has displaced is checked again.
var soundSignatures [1 << 14]atomic.Pointer[[sha256.Size]byte]

// signatureSlot hashes the parts of fixed size first, so that no two signatures have the same text.
func signatureSlot(key ed25519.PublicKey, message, signature []byte) (*atomic.Pointer[[sha256.Size]byte], [sha256.Size]byte) {
	hash := sha256.Sum256(slices.Concat(key, signature, message))
	return &soundSignatures[int(binary.BigEndian.Uint16(hash[:]))%len(soundSignatures)], hash
}

func signAndRemember(key ed25519.PrivateKey, message []byte) []byte {
	signature := ed25519.Sign(key, message)
	slot, hash := signatureSlot(key.Public().(ed25519.PublicKey), message, signature)
	slot.Store(&hash)
	return signature
}

// isSignedBy needs a key and a signature of the right sizes.
func isSignedBy(key ed25519.PublicKey, message, signature []byte) bool {
	slot, hash := signatureSlot(key, message, signature)
	if known := slot.Load(); known != nil && *known == hash {
		return true
	}
	isSound := ed25519.Verify(key, message, signature)
	if isSound {
		slot.Store(&hash)
	}
	return isSound
}
