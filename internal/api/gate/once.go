package gate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A client that hears no answer sends its request again, perhaps through another gateway and to another leader, and the first
// copy may still be on its way. So each change carries an id, and the ledger records the id with the change, in one entry.
// A refusal is recorded too. Otherwise a client could be told "no", and a late copy could then take effect.

// withdrawHeader marks a copy of a request that its sender no longer wants. It has no effect, and
// is answered as any other copy is: so it shows whether one has taken effect, and lets none do so later.
const withdrawHeader = "Tidepool-Withdraw"

var (
	errSecretShownOnce = refuse.With(http.StatusConflict, "its secret is shown only once: make another with a new request")
	errWithdrawn       = refuse.With(http.StatusConflict, "the request was withdrawn")
)

// requestKey stands for all copies of a change that has an id, and is nil for other requests. It covers
// what is asked, so an id that is used again for something else does no harm. A JSON body must
// have been read. A report counts by its length alone, since it may be refused before it is read.
func (c *Call) requestKey() []byte {
	id := c.Header.Get(client.RequestHeader)
	if id == "" || c.Method == http.MethodGet {
		return nil
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %s %q %v %d", c.Account.Name, id, c.Method, c.URL.RequestURI(), c.BodyHash, c.reportLength()))
	return key[:16]
}

func (c *Call) reportLength() int64 {
	if c.Method != http.MethodPut {
		return 0
	}
	return max(c.ContentLength, 0)
}

// Origin returns what has the ledger refuse a command if the caller's token has been revoked by then.
func (c *Call) Origin(request []byte) *schema.Origin {
	return &schema.Origin{TokenHash: c.Account.TokenHash, Request: request}
}

// Do commits the one command that carries out a request, unless another copy of that has had its answer.
func (c *Call) Do(command *schema.Command) (ledger.Outcome, error) {
	if c.rights&Page != 0 && c.Header.Get(withdrawHeader) != "" {
		return ledger.Outcome{}, errWithdrawn
	}
	command.Origin = c.Origin(c.requestKey())
	outcome, err := c.commit(command)
	c.changed = c.changed || err == nil
	if err == nil && mayEndRights(command) {
		c.gate.endRevoked(c)
	}
	return outcome, err
}

// commit logs a command in the caller's name. It waits for the outcome even if
// the caller has gone, so that the next edit starts from it.
func (c *Call) commit(command *schema.Command) (ledger.Outcome, error) {
	if err := c.Revoked(); err != nil {
		return ledger.Outcome{}, err
	}
	command.Actor = c.Account.Name
	defer c.gate.changes.ring()
	return c.gate.node.Do(context.WithoutCancel(c.Context()), command)
}

// DoWithSecret is [Call.Do] for a command with the hash of a new secret, which would be void in a repeat.
func (c *Call) DoWithSecret(command *schema.Command, secret string) error {
	outcome, err := c.Do(command)
	if outcome.Repeated && secret != "" {
		return TookEffectBefore(errSecretShownOnce)
	}
	return err
}

// TookEffectBefore answers a repeat that cannot be given what its first copy got.
func TookEffectBefore(refusal *client.Error) error {
	return refuse.With(refusal.Status, "an earlier try of this request took effect, but %s", refusal.Message)
}

// closeRequest is for a request that is about to be answered. If it has been refused, or needed no command,
// the ledger has yet to hear of it, and another copy could still take effect. It returns the error to answer with.
func (c *Call) closeRequest(answer error) error {
	origin := c.Origin(c.requestKey())
	if len(origin.GetRequest()) == 0 || c.changed || c.closed {
		return answer
	}
	var refusal *client.Error
	if answer != nil {
		refusal = refuse.For(answer, c.gate.logger)
		if !refusal.Decides() {
			return refusal
		}
	}
	origin.Refused, c.closed = answer != nil, true
	outcome, err := c.commit(&schema.Command{Origin: origin, Op: &schema.Command_Note{}})
	switch {
	case errors.Is(err, replica.ErrNotLeader) && answer == nil:
		return replica.ErrUnknown // it may be this request that ended the lead
	case err != nil && !errors.Is(err, ledger.ErrRefusedBefore):
		return err
	case answer != nil && outcome.Repeated:
		return Repeat{outcome.Job, refusal}
	}
	return answer
}

// A Repeat is a copy of a request that took effect. It was refused only since that has changed things, as by using up a quota.
type Repeat struct {
	Job     uint64 // that the first copy made, if any
	Refusal *client.Error
}

func (r Repeat) Error() string { return r.Refusal.Message }

// Once does a deed that is no command of the ledger, unless another copy of its request has had its answer.
func (c *Call) Once(deed func() error) error {
	key := c.requestKey()
	if key == nil {
		return deed()
	}
	end, err := c.gate.deeds.begin(c.Context(), string(key))
	if err != nil {
		return err
	}
	defer end()
	switch earlier, err := Read(c.gate, func(l *ledger.Ledger) (*schema.Request, error) { return l.Request(key), nil }); {
	case earlier.GetRefused():
		return ledger.ErrRefusedBefore
	case earlier != nil || err != nil:
		return err
	}
	return c.closeRequest(deed())
}

// deeds keeps the copies of one request apart. For each that is under way, it has a channel that is closed at its end.
type deeds struct{ underWay sync.Map }

// begin waits until no other copy of the request is under way.
func (d *deeds) begin(ctx context.Context, key string) (end func(), err error) {
	ended := make(chan struct{})
	for {
		other, mustWait := d.underWay.LoadOrStore(key, ended)
		if !mustWait {
			return func() { d.underWay.Delete(key); close(ended) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Note adds a line to the audit log for what is no command of the ledger. It
// comes before the deed, which may end this node's leadership.
func (c *Call) Note(format string, args ...any) error {
	_, err := c.commit(&schema.Command{Origin: c.Origin(nil), Op: &schema.Command_Note{Note: fmt.Sprintf(format, args...)}})
	return err
}
