package api

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// A client shows its receipts with each request, and gets the same receipt and the same seal again and again. To sign
// and check those cost more than the rest of a small job's status. So this process remembers the outcome.
var (
	soundSignatures, soundSeals recent[struct{}]
	madeSignatures              recent[[]byte]
)

// recent has values by the hash of what they were made from. One that another has displaced is made again.
type recent[Value any] [1 << 14]atomic.Pointer[hashed[Value]]

type hashed[Value any] struct {
	hash  [sha256.Size]byte
	value Value
}

// of calls work unless it has succeeded for those parts. All but the last part must have a fixed size, so that no two lists have the same text.
func (r *recent[Value]) of(work func() (Value, bool), parts ...[]byte) (Value, bool) {
	hash := sha256.Sum256(slices.Concat(parts...))
	slot := &r[int(binary.BigEndian.Uint16(hash[:]))%len(r)]
	if known := slot.Load(); known != nil && known.hash == hash {
		return known.value, true
	}
	value, ok := work()
	if ok {
		slot.Store(&hashed[Value]{hash, value})
	}
	return value, ok
}

// holds is [recent.of] for a check.
func holds(r *recent[struct{}], check func() bool, parts ...[]byte) bool {
	_, ok := r.of(func() (struct{}, bool) { return struct{}{}, check() }, parts...)
	return ok
}

func signAndRemember(key ed25519.PrivateKey, message []byte) []byte {
	public := key.Public().(ed25519.PublicKey)
	signature, _ := madeSignatures.of(func() ([]byte, bool) { return ed25519.Sign(key, message), true }, public, message)
	holds(&soundSignatures, func() bool { return true }, public, signature, message)
	return signature
}

// isSignedBy needs a key and a signature of the right sizes.
func isSignedBy(key ed25519.PublicKey, message, signature []byte) bool {
	return holds(&soundSignatures, func() bool { return ed25519.Verify(key, message, signature) }, key, signature, message)
}
