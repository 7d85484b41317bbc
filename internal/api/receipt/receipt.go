// Package receipt lets a pool find out that it has lost what it once confirmed.
//
// Coordinators whose disks all go back in time cannot tell that by themselves. So answers carry a signed [Promise] of how far
// the pool had come, which clients, gateways and keepers keep and show again. A ledger that knows less than a promise has lost
// writes, and the pool must then halt. Compare the two only after a linearizable read, or a ledger that merely lags would halt it.
package receipt

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/memo"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// maxReceipts bounds the signatures that one request can have checked. A client keeps three.
const maxReceipts = 4

// A Promise is what the pool has told a client. None of it can become less true, so a pool that
// knows less has lost acknowledged writes.
//
// As text it is, in URL-safe base 64: the fields in order and big-endian, then
// the pool's signature of its context and those bytes.
type Promise interface {
	// context keeps its signature from passing for another's, and carries the format's version.
	context() string
	epoch() uint64
}

// A Job is the promise of how far a job had come.
type Job struct {
	Epoch, Job         uint64
	Accepted, Screened uint64
	Sealed             bool
}

func (Job) context() string { return "tidepool/1/receipt/" }
func (r Job) epoch() uint64 { return r.Epoch }

// A Change is the promise of an entry in the audit log, and so of every change before it.
type Change struct {
	Epoch uint64
	ledger.AuditMark
	Operators TokenSet
}

// ForChange promises all changes so far.
func ForChange(l *ledger.Ledger) Change {
	return Change{l.Pool().Epoch, l.LastAudit(), operatorsTokens(l)}
}

func (Change) context() string { return "tidepool/1/change/" }
func (r Change) epoch() uint64 { return r.Epoch }

// ForJob promises how far a job has come.
func ForJob(l *ledger.Ledger, j *ledger.Job) Job {
	return Job{l.Pool().Epoch, j.ID(), j.Accepted(), j.Screened(), j.State() == schema.State_STATE_SEALED}
}

// Sign returns a promise as text.
func Sign(key ed25519.PrivateKey, p Promise) string {
	message, _ := binary.Append([]byte(p.context()), binary.BigEndian, p) // it fails only for a type without a fixed size
	text := base64.RawURLEncoding.EncodeToString(append(message, ed25519.Sign(key, message)...)[len(p.context()):])
	isGenuine(key.Public().(ed25519.PublicKey), p, text, func() bool { return true })
	return text
}

// genuine has the promises that were lately signed or checked, each after its key and context. A client
// shows the same few with every request, and to check one takes longer than all the rest of most requests.
var genuine = memo.New[string](4<<20, func(bytes int) int { return bytes })

func isGenuine(key ed25519.PublicKey, p Promise, text string, check func() bool) bool {
	signed := string(key) + p.context() + text
	_, err := genuine.Get(context.Background(), signed, func() (int, error) {
		if !check() {
			return 0, errors.New("its signature is wrong")
		}
		return len(signed), nil
	})
	return err == nil
}

// parsePromise returns false for anything but a P that the key has signed.
func parsePromise[P Promise](key ed25519.PublicKey, text string) (p P, ok bool) {
	size := binary.Size(p)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) != size+ed25519.SignatureSize || len(key) != ed25519.PublicKeySize {
		return p, false
	}
	if !isGenuine(key, p, text, func() bool { return ed25519.Verify(key, append([]byte(p.context()), raw[:size]...), raw[size:]) }) {
		return p, false
	}
	_, err = binary.Decode(raw, binary.BigEndian, &p)
	return p, err == nil
}

// A Shown is one that a request came with.
type Shown struct {
	Promise
	// Retired says that its key no longer counts, and may be a thief's.
	Retired bool
}

// ShownIn returns the pool's own among the values of [client.ReceiptHeader], and ignores the rest. So it does those of
// the oldest keys, which were retired before the pool's epoch began: one new epoch voids all that their thief can forge.
func ShownIn(values []string, keys pki.History, retiredBefore uint32) (shown []Shown) {
	texts := strings.Split(strings.Join(values, ","), ",") // a proxy may have joined them
	for _, text := range texts[:min(len(texts), maxReceipts)] {
		for i, period := range slices.Backward(keys) {
			key, _ := hex.DecodeString(period.Key)
			var p Promise
			var ok bool
			if p, ok = parsePromise[Job](key, strings.TrimSpace(text)); !ok {
				p, ok = parsePromise[Change](key, strings.TrimSpace(text))
			}
			if retired := !period.Until.IsZero(); ok && (!retired || i >= int(retiredBefore)) {
				shown = append(shown, Shown{p, retired})
				break
			}
		}
	}
	return shown
}

// SigningKeys are all that have signed the pool's receipts, oldest first.
func SigningKeys(newest ed25519.PrivateKey, history pki.History) pki.History {
	current := pki.Period{Key: hex.EncodeToString(newest.Public().(ed25519.PublicKey))}
	return append(slices.DeleteFunc(slices.Clone(history), func(p pki.Period) bool { return p.Key == current.Key }), current)
}
