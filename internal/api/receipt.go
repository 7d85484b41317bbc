package api

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// maxReceipts bounds the signatures that one request can have checked. A client keeps three.
const maxReceipts = 4

// A promise is what the pool has told a client. None of it can become less true, so a pool that
// knows less has lost acknowledged writes.
//
// As text it is, in URL-safe base 64: the fields in order and big-endian, then
// the pool's signature of its context and those bytes.
type promise interface {
	// context keeps its signature from passing for another's, and carries the format's version.
	context() string
	epoch() uint64
}

// A receipt is the promise of how far a job had come.
type receipt struct {
	Epoch, Job         uint64
	Accepted, Screened uint64
	Sealed             bool
}

func (receipt) context() string { return "tidepool/1/receipt/" }
func (r receipt) epoch() uint64 { return r.Epoch }

// A changeReceipt is the promise of an entry in the audit log, and so of every change before it.
type changeReceipt struct {
	Epoch uint64
	ledger.AuditMark
	Operators tokenSet
}

func changeReceiptFor(l *ledger.Ledger) changeReceipt {
	return changeReceipt{l.Pool().Epoch, l.LastAudit(), operatorsTokens(l)}
}

func (changeReceipt) context() string { return "tidepool/1/change/" }
func (r changeReceipt) epoch() uint64 { return r.Epoch }

func receiptFor(l *ledger.Ledger, j *ledger.Job) receipt {
	return receipt{l.Pool().Epoch, j.ID(), j.Accepted(), j.Screened(), j.State() == schema.State_STATE_SEALED}
}

func (o Options) sign(p promise) string { return signPromise(o.SigningKey, p) }

func signPromise(key ed25519.PrivateKey, p promise) string {
	message, _ := binary.Append([]byte(p.context()), binary.BigEndian, p) // it fails only for a type without a fixed size
	return base64.RawURLEncoding.EncodeToString(append(message, signAndRemember(key, message)...)[len(p.context()):])
}

// parsePromise returns false for anything but a P that the key has signed.
func parsePromise[P promise](key ed25519.PublicKey, text string) (p P, ok bool) {
	size := binary.Size(p)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) != size+ed25519.SignatureSize || len(key) != ed25519.PublicKeySize {
		return p, false
	}
	if !isSignedBy(key, append([]byte(p.context()), raw[:size]...), raw[size:]) {
		return p, false
	}
	_, err = binary.Decode(raw, binary.BigEndian, &p)
	return p, err == nil
}

// A shownPromise is one that a request came with.
type shownPromise struct {
	promise
	// retired says that its key no longer counts, and may be a thief's.
	retired bool
}

// promisesIn returns the pool's own among the values of [client.ReceiptHeader], and ignores the rest. So it does those of
// the oldest keys, which were retired before the pool's epoch began: one new epoch voids all that their thief can forge.
func promisesIn(values []string, keys pki.History, retiredBefore uint32) (shown []shownPromise) {
	texts := strings.Split(strings.Join(values, ","), ",") // a proxy may have joined them
	for _, text := range texts[:min(len(texts), maxReceipts)] {
		for i, period := range slices.Backward(keys) {
			key, _ := hex.DecodeString(period.Key)
			var p promise
			var ok bool
			if p, ok = parsePromise[receipt](key, strings.TrimSpace(text)); !ok {
				p, ok = parsePromise[changeReceipt](key, strings.TrimSpace(text))
			}
			if retired := !period.Until.IsZero(); ok && (!retired || i >= int(retiredBefore)) {
				shown = append(shown, shownPromise{p, retired})
				break
			}
		}
	}
	return shown
}

// keysRetiredBefore counts those that were retired when the pool's epoch began. Release 0.5.0 did not note that, but its epoch is that date.
func keysRetiredBefore(pool *schema.Pool, keys pki.History) uint32 {
	began := time.Unix(int64(pool.Epoch), 0)
	if timeline.Generation(pool.Epoch) > 0 || pool.Epoch == pool.FirstEpoch || began.After(time.Now()) {
		return pool.RetiredKeys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(p pki.Period) bool { return p.Until.After(began) }).Retired()
}

// signingKeys are all that have signed the pool's receipts, oldest first.
func (o Options) signingKeys() pki.History {
	current := pki.Period{Key: hex.EncodeToString(o.SigningKey.Public().(ed25519.PublicKey))}
	return append(slices.DeleteFunc(slices.Clone(o.Keys), func(p pki.Period) bool { return p.Key == current.Key }), current)
}

// findLost says what the promises have that the pool lacks, if anything. It must follow a linearizable read.
// Those of a retired key count only from the holder of an account.
func (s *server) findLost(shown []shownPromise, hasAccount bool) (lost string, err error) {
	for _, p := range shown {
		if p.retired && !hasAccount {
			continue
		}
		switch r := p.promise.(type) {
		case receipt:
			lost, err = read(s, func(l *ledger.Ledger) (string, error) { return r.lostBy(l), nil })
		case changeReceipt:
			lost, err = s.lostChange(r)
		}
		if lost != "" || err != nil {
			break
		}
	}
	return lost, err
}

func (s *server) lostChange(r changeReceipt) (lost string, err error) {
	var decided bool
	err = s.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		lost, decided = lostEpoch(r.Epoch, l)
		decided = decided || l.AuditedLately(r.AuditMark)
		return nil
	})
	if decided || err != nil {
		return lost, err
	}
	lacks, err := s.lacksAuditEntry(r.AuditMark)
	if lacks {
		return fmt.Sprintf("a change at %s, which the audit log lacks", time.Unix(r.Time, 0).UTC().Format(time.RFC3339)), nil
	}
	return "", err
}

func (s *server) lacksAuditEntry(mark ledger.AuditMark) (bool, error) {
	found, err := mark.IsIn(s.node.Replica().Store())
	return err == nil && !found && mark.Index != 0, err
}

// giveChangeReceipt is for the answer to a request that has changed something.
func (s *server) giveChangeReceipt(c *call) {
	r, err := read(s, func(l *ledger.Ledger) (changeReceipt, error) {
		return changeReceiptFor(l), nil
	})
	if err == nil && r.Index != 0 {
		c.header.Set(client.ReceiptHeader, s.sign(r))
	}
}

// lostEpoch decides on a promise of another epoch than the pool's.
func lostEpoch(epoch uint64, l *ledger.Ledger) (lost string, decided bool) {
	switch own := l.Timeline(); {
	case epoch == own.Epoch:
		return "", false
	case own.Supersedes(epoch):
		return "", true // an operator has answered for what was lost
	case own.Epoch == own.First && timeline.Generation(epoch) == 0:
		return fmt.Sprintf("epoch %d of a pool with these keys, but this one was founded in epoch %d", epoch, own.Epoch), true
	default:
		return fmt.Sprintf("epoch %d, but the pool is in epoch %d", epoch, own.Epoch), true
	}
}

// lostBy says what the receipt promises that a current ledger lacks, if anything.
func (r receipt) lostBy(l *ledger.Ledger) string {
	if lost, decided := lostEpoch(r.Epoch, l); decided {
		return lost
	}
	switch j, name := l.Job(r.Job), ledger.JobName(r.Job); {
	case j == nil:
		return fmt.Sprintf("job %s, which the pool does not have", name)
	case j.State() == schema.State_STATE_DELETED:
		return ""
	case r.Accepted > j.Accepted() || r.Screened > j.Screened():
		return fmt.Sprintf("%d accepted and %d screened shards of job %s, but the pool has %d and %d", r.Accepted, r.Screened, name, j.Accepted(), j.Screened())
	case r.Sealed && j.State() != schema.State_STATE_SEALED:
		return fmt.Sprintf("the seal of job %s, which the pool does not have", name)
	}
	return ""
}

// haltForRollback stops the pool, and returns the reason.
func (s *server) haltForRollback(ctx context.Context, holder, lost string, shown []shownPromise) (string, error) {
	reason := "it was rolled back to an earlier state. " + holder + " holds its receipt for " + lost +
		". An operator must restore the newer disks, or accept the loss with `tidepool pool new-epoch`"
	halt, err := read(s, func(l *ledger.Ledger) (*schema.Command, error) {
		own := timeline.Generation(l.Pool().Epoch)
		if slices.ContainsFunc(shown, func(p shownPromise) bool { return timeline.Generation(p.epoch()) > own }) {
			reason += ". But if a restore has replaced this pool, that would halt the restored one: stop these coordinators instead"
		}
		return haltCommand(l, reason, shown), nil
	})
	s.Logger.Error("halting the pool", "reason", reason)
	if err == nil {
		_, err = s.node.Do(ctx, halt)
	}
	return reason, err
}

// haltCommand names the latest epoch that was shown. The next must pass it to void its receipts.
func haltCommand(l *ledger.Ledger, reason string, shown []shownPromise) *schema.Command {
	halt := &schema.Command{Actor: "(receipt)", Op: &schema.Command_Halt{Halt: reason}}
	for _, p := range shown {
		if p.epoch() > l.Pool().Epoch || !l.Timeline().Continues(p.epoch()) {
			halt.ShownEpoch = max(halt.ShownEpoch, p.epoch())
		}
	}
	return halt
}
