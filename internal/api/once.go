package api

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// withdrawHeader marks a copy of a request that its sender no longer wants. It has no effect, and
// is answered as any other copy is: so it shows whether one has taken effect, and lets none do so later.
const withdrawHeader = "Tidepool-Withdraw"

var (
	errSecretShownOnce = refuse(http.StatusConflict, "its secret is shown only once: make another with a new request")
	errWithdrawn       = refuse(http.StatusConflict, "the request was withdrawn")
)

// requestKey stands for all copies of a change that has an id, and is nil for other requests. It covers
// what is asked, so an id that is used again for something else does no harm. A JSON body must
// have been read. A report counts by its length alone, since it may be refused before it is read.
func (c *call) requestKey() []byte {
	id := c.Header.Get(client.RequestHeader)
	if id == "" || c.Method == http.MethodGet {
		return nil
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %s %q %v %d", c.account.Name, id, c.Method, c.URL.RequestURI(), c.bodyHash, c.reportLength()))
	return key[:16]
}

func (c *call) reportLength() int64 {
	if c.Method != http.MethodPut {
		return 0
	}
	return max(c.ContentLength, 0)
}

// origin returns what has the ledger refuse a command if the caller's token has been revoked by then.
func (c *call) origin(request []byte) *schema.Origin {
	return &schema.Origin{TokenHash: c.account.TokenHash, Request: request}
}

// do commits the one command that carries out a request, unless another copy of that has had its answer.
func (s *server) do(c *call, command *schema.Command) (ledger.Outcome, error) {
	if c.rights&page != 0 && c.Header.Get(withdrawHeader) != "" {
		return ledger.Outcome{}, errWithdrawn
	}
	command.Origin = c.origin(c.requestKey())
	outcome, err := s.commit(c, command)
	c.changed = c.changed || err == nil
	if err == nil && mayEndRights(command) {
		s.endRevoked(c)
	}
	return outcome, err
}

// doWithSecret is [server.do] for a command with the hash of a new secret, which would be void in a repeat.
func (s *server) doWithSecret(c *call, command *schema.Command, secret string) error {
	outcome, err := s.do(c, command)
	if outcome.Repeated && secret != "" {
		return tookEffectBefore(errSecretShownOnce)
	}
	return err
}

func tookEffectBefore(refusal *client.Error) error {
	return refuse(refusal.Status, "an earlier try of this request took effect, but %s", refusal.Message)
}

// closeRequest is for a request that is about to be answered. If it has been refused, or needed no command,
// the ledger has yet to hear of it, and another copy could still take effect. It returns the error to answer with.
func (s *server) closeRequest(c *call, answer error) error {
	origin := c.origin(c.requestKey())
	if len(origin.GetRequest()) == 0 || c.changed || c.closed {
		return answer
	}
	var refusal *client.Error
	if answer != nil {
		refusal = s.refusalFor(answer)
		if !refusal.Decides() {
			return refusal
		}
	}
	origin.Refused, c.closed = answer != nil, true
	outcome, err := s.commit(c, &schema.Command{Origin: origin, Op: &schema.Command_Note{}})
	switch {
	case errors.Is(err, replica.ErrNotLeader) && answer == nil:
		return replica.ErrUnknown // it may be this request that ended the lead
	case err != nil && !errors.Is(err, ledger.ErrRefusedBefore):
		return err
	case answer != nil && outcome.Repeated:
		return repeat{outcome.Job, refusal}
	}
	return answer
}

// A repeat is a copy of a request that took effect. It was refused only since that has changed things, as by using up a quota.
type repeat struct {
	job     uint64 // that the first copy made, if any
	refusal *client.Error
}

func (r repeat) Error() string { return r.refusal.Message }

// answerRepeat gives what the first copy got, if it can.
func (s *server) answerRepeat(c *call, r repeat) (any, error) {
	if c.Method == http.MethodDelete && strings.HasPrefix(c.URL.Path, client.Prefix+"/coordinators/") {
		return s.readPool()
	} else if c.Method == http.MethodDelete {
		return struct{}{}, nil
	}
	named, _ := ledger.ParseJobName(c.PathValue("job"))
	job, err := s.answerJob(c, cmp.Or(r.job, named))
	if _, noJob := errors.AsType[*client.Error](err); noJob {
		return nil, tookEffectBefore(r.refusal)
	}
	return job, err
}

// once does an operator's deed that is no command of the ledger, unless another copy of its request has had its answer.
func (s *server) once(c *call, deed func() error) error {
	key := c.requestKey()
	if key == nil {
		return deed()
	}
	release, err := s.lines.tries.join(c.Context(), string(key))
	if err != nil {
		return err
	}
	defer release()
	switch earlier, err := read(s, func(l *ledger.Ledger) (*schema.Request, error) { return l.Request(key), nil }); {
	case earlier.GetRefused():
		return ledger.ErrRefusedBefore
	case earlier != nil || err != nil:
		return err
	}
	return s.closeRequest(c, deed())
}
