// Package timeline says which history of a pool is the one that counts.
//
// The same keys can come to sign for several histories: a restore or a new epoch starts another, and
// so would a second founding. Each history has one number, its epoch. Receipts carry it, servers keep it
// beside their keys, and a bucket has a folder for it. An epoch is
//
//	generation << 32 | id
//
// The id is random, so two histories never share a number. The generation is 0 in a new pool. Only an
// operator raises it, past every one that any node knows of, and thereby gives up what the earlier
// histories had beyond this one. No clock takes part.
//
// Releases up to 0.5.0 made each epoch from the date. Those are all of generation 0, so such a pool keeps its number.
package timeline

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

const (
	idBits = 32
	// A leader of release 0.5.0 makes a new epoch by adding one, if the last is past the date. Random ids are almost never this close.
	mostCountedUp = 64
	// MostClaimed bounds an epoch that another node or a receipt claims, so that a thief of a key cannot use up
	// the generations. It leaves a million of them below 2^53, up to which every reader of JSON is exact.
	MostClaimed = 1 << 52
)

// A Timeline is the history that a pool is on. The zero value is that of no pool.
type Timeline struct {
	Epoch uint64 `json:"epoch"`
	// First is the epoch that the pool was founded in, or zero if release 0.4.0 or an earlier one did that.
	First uint64 `json:"first,omitempty"`
}

// Generation counts the times that an operator has started another history.
func Generation(epoch uint64) uint64 { return epoch >> idBits }

// Founding returns the epoch of a new pool with a random secret.
func Founding(secret []byte) uint64 {
	sum := sha256.Sum256(append([]byte("tidepool/1/epoch/"), secret...))
	return max(uint64(binary.BigEndian.Uint32(sum[:])), 1)
}

// After returns an epoch of the next generation, for a pool with a new secret.
func After(epoch uint64, secret []byte) uint64 {
	return (Generation(epoch)+1)<<idBits | Founding(secret)
}

// Supersedes reports that an operator has chosen this history over that of an epoch.
func (t Timeline) Supersedes(epoch uint64) bool {
	if Generation(t.Epoch) == 0 { // only an earlier release can have restored it, and that went by the date
		return t.Epoch != t.First && epoch < t.Epoch
	}
	return Generation(epoch) < Generation(t.Epoch) || epoch < t.Epoch && t.Epoch-epoch <= mostCountedUp
}

// Continues reports whether a node that has seen an epoch, or zero for none, may take this history for the pool's.
func (t Timeline) Continues(seen uint64) bool {
	return seen == 0 || seen == t.Epoch || t.Supersedes(seen)
}

// FoundPath is on gateways and coordinators. It takes a [Permit] as its body. The answer
// is 200 once a pool with these keys exists, whether or not the request has founded it.
const FoundPath = "/found/1"

// Permit shows that a request comes from the holder of the first operator's token, and keeps that from the gateway.
func Permit(tokenHash [sha256.Size]byte) string {
	sum := sha256.Sum256(append([]byte("tidepool/1/found/"), tokenHash[:]...))
	return hex.EncodeToString(sum[:])
}
