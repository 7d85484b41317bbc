package api

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// receiptContext keeps a receipt's signature from passing for a seal's, and carries the format's version.
const receiptContext = "tidepool/1/receipt/"

// A receipt is what the pool has told a client of a job. None of it can become
// less true, so a pool that knows less has lost acknowledged writes.
//
// As text it is, in URL-safe base 64: the fields in order and big-endian, then
// the pool's signature of receiptContext and those bytes.
type receipt struct {
	Epoch, Job         uint64
	Accepted, Screened uint64
	Sealed             bool
}

func receiptFor(l *ledger.Ledger, j *ledger.Job) receipt {
	return receipt{l.Pool().Epoch, j.ID(), j.Accepted(), j.Screened(), j.State() == schema.State_STATE_SEALED}
}

func (r receipt) sign(key ed25519.PrivateKey) string {
	message, _ := binary.Append([]byte(receiptContext), binary.BigEndian, r) // it fails only for a type without a fixed size
	return base64.RawURLEncoding.EncodeToString(append(message, ed25519.Sign(key, message)...)[len(receiptContext):])
}

// parseReceipt returns false for anything but a receipt of this pool, which is then ignored.
func parseReceipt(key ed25519.PrivateKey, text string) (r receipt, ok bool) {
	size := binary.Size(r)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) != size+ed25519.SignatureSize {
		return r, false
	}
	if !ed25519.Verify(key.Public().(ed25519.PublicKey), append([]byte(receiptContext), raw[:size]...), raw[size:]) {
		return r, false
	}
	_, err = binary.Decode(raw, binary.BigEndian, &r)
	return r, err == nil
}

// lostBy says what the receipt promises that a current ledger lacks, if anything.
func (r receipt) lostBy(l *ledger.Ledger) string {
	switch j, name := l.Job(r.Job), ledger.JobName(r.Job); {
	case r.Epoch < l.Pool().Epoch && l.Pool().Epoch == l.Pool().FirstEpoch:
		return "a pool with these keys from before this one was founded"
	case r.Epoch < l.Pool().Epoch:
		return "" // an operator has answered for what was lost before this epoch
	case r.Epoch > l.Pool().Epoch:
		return fmt.Sprintf("epoch %d, but the pool is in epoch %d", r.Epoch, l.Pool().Epoch)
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
func (s *server) haltForRollback(c *call, lost string) (string, error) {
	reason := "it was rolled back to an earlier state. A client holds its receipt for " + lost +
		". An operator must restore the newer disks, or accept the loss with `tidepool pool new-epoch`"
	s.Logger.Error("halting the pool", "reason", reason)
	_, err := s.node.Do(c.Context(), &schema.Command{Actor: "(receipt)", Op: &schema.Command_Halt{Halt: reason}})
	return reason, err
}
