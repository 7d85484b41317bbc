// Package gate is what every request with an account passes, on its way in and out. So no handler can forget a check.
//
// On the way in come a rate limit, a linearizable read, the caller's receipts, its credentials and its role. A node that does not
// lead a majority thus answers nothing. While a call lasts, it is cut off if it loses its rights. On the way out, a change is
// recorded so that no copy of its request takes effect again, and its caller gets a receipt.
//
// A handler has three duties. It reads the ledger with [Read] or [Gate.Check], and copies what it keeps. It shows a job only to
// one who [MayRead] it. It checks all that it can before its one [Call.Do], so that a refusal leaves nothing half done.
package gate

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/limit"
	"github.com/tidepool-compute/tidepool/internal/api/receipt"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A Gate is safe for concurrent use.
type Gate struct {
	node       *coordinator.Coordinator
	signingKey ed25519.PrivateKey
	keys       pki.History
	logger     *slog.Logger
	limits     *limit.Rates
	// calls has each *Call that is under way as a key.
	calls sync.Map
	deeds deeds
	// changes is rung after each command.
	changes        bell
	laterOperators receipt.LaterOperators
}

// New takes the key that signs the pool's receipts, and the history of its keys.
func New(node *coordinator.Coordinator, signingKey ed25519.PrivateKey, keys pki.History, logger *slog.Logger) *Gate {
	return &Gate{node: node, signingKey: signingKey, keys: keys, logger: logger, limits: limit.NewRates()}
}

// A Call is one request, and who made it.
type Call struct {
	*exchange.Exchange
	// Account is a copy, set once the request has been admitted.
	Account *schema.Account

	gate   *Gate
	rights Rights
	// end cancels the request's context, with a refusal as its cause.
	end         context.CancelCauseFunc
	credentials credentials
	// sharedJob is the other analyst's job that it reads, if any.
	sharedJob atomic.Uint64
	// changed is set once its command has been committed, and closed once the ledger has been told that none will be.
	changed, closed bool
	// release, if set, frees the memory that its answer has reserved.
	release func()
}

// A Handler returns what to send as JSON, or an [exchange.Download].
type Handler = func(*Call) (any, error)

// Guard puts a handler behind the gate. answerRepeat stands in for it, if an earlier copy of the request has taken effect and this one was refused.
func (g *Gate) Guard(rights Rights, serve Handler, answerRepeat func(*Call, Repeat) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &Call{gate: g, rights: rights, credentials: credentialsOf(r)}
		c.Exchange, c.end = exchange.New(w, r)
		defer c.end(nil)
		g.calls.Store(c, nil) // before it is admitted, so that no revocation falls between the two
		defer g.calls.Delete(c)
		defer c.ReleaseMemory()

		var answer any
		err := c.Admit()
		if err == nil {
			answer, err = serve(c)
			err = c.closeRequest(err)
		}
		if repeated, ok := errors.AsType[Repeat](err); ok {
			answer, err = answerRepeat(c, repeated)
		}
		if revoked := c.Revoked(); revoked != nil && !c.changed && !errors.Is(err, replica.ErrUnknown) {
			err = revoked
		}
		if c.changed && err == nil {
			g.giveChangeReceipt(c)
		}
		if c.changed && errors.Is(err, replica.ErrNotLeader) {
			err = replica.ErrUnknown // the change was made, and only its answer is lost
		}

		if err != nil {
			g.WriteError(w, err)
		} else if file, ok := answer.(exchange.Download); ok {
			c.WriteDownload(file, g.logger)
		} else {
			exchange.WriteJSON(w, http.StatusOK, answer)
		}
	})
}

// WriteError answers with the refusal for an error.
func (g *Gate) WriteError(w http.ResponseWriter, err error) { exchange.WriteError(w, err, g.logger) }

// Sign returns a receipt as its holder will show it.
func (g *Gate) Sign(p receipt.Promise) string { return receipt.Sign(g.signingKey, p) }

// ReserveMemory calls reserve, unless the call holds a reservation already. That lasts until the answer has been sent, or [Call.ReleaseMemory].
func (c *Call) ReserveMemory(reserve func() (release func(), err error)) (err error) {
	if c.release == nil {
		c.release, err = reserve()
	}
	return err
}

// ReleaseMemory ends the call's reservation, if it has one.
func (c *Call) ReleaseMemory() {
	if c.release != nil {
		c.release()
		c.release = nil
	}
}

// Read calls visit under the ledger's lock: copy and leave. The gate's
// linearizable read came after the request arrived, so this needs no other.
func Read[T any](g *Gate, visit func(*ledger.Ledger) (T, error)) (T, error) {
	return ReadBoth(g, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (T, error) { return visit(l) })
}

// Check is [Read] for a visit that only refuses.
func (g *Gate) Check(visit func(*ledger.Ledger) error) error {
	return g.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error { return visit(l) })
}

// ReadBoth is [Read] for a visit that needs the dispatcher too.
func ReadBoth[T any](g *Gate, visit func(*ledger.Ledger, *dispatch.Dispatcher) (T, error)) (result T, err error) {
	err = g.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) (err error) {
		result, err = visit(l, d)
		return err
	})
	return result, err
}
