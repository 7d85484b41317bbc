package gate

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/receipt"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Rights say who may use a route.
type Rights uint8

// The rights, which may be joined.
const (
	Analysts Rights = 1 << iota
	Operators
	// Page lets the web page's session cookie stand in for a token.
	Page
)

// These refuse a request at the gate.
var (
	errNoToken      = refuse.With(http.StatusUnauthorized, "this needs a token, sent as \"Authorization: Bearer TOKEN\"")
	errTooFast      = refuse.With(http.StatusTooManyRequests, "too many requests: slow down")
	ErrDoubted      = refuse.With(http.StatusServiceUnavailable, "the coordinators' states differ, and no majority shows which is right: an operator must see `tidepool doctor`")
	errRevokedLater = refuse.With(http.StatusUnauthorized, "the pool was rolled back, and this token was revoked in the writes that it has lost, or was made since: "+
		"use another operator's, put back the newer disks, or restore the pool from a data folder")
)

// credentials are a token, or else the web page's session.
type credentials struct {
	hasToken  bool
	tokenHash contract.Hash
	cookie    *http.Cookie
}

func credentialsOf(r *http.Request) credentials {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	cookie, _ := r.Cookie(sessionCookie)
	return credentials{strings.EqualFold(scheme, "Bearer"), contract.HashOf([]byte(token)), cookie}
}

// account returns whose they are, or nil.
func (c credentials) account(l *ledger.Ledger) *schema.Account {
	switch {
	case c.hasToken:
		return l.AccountByToken(c.tokenHash)
	case c.cookie != nil:
		return sessionAccount(l, c.cookie.Value, time.Now())
	}
	return nil
}

// Admit lets a request through to its handler, and sets its account. A handler that has waited long calls it again.
func (c *Call) Admit() error {
	hasToken, tokenHash := c.credentials.hasToken, c.credentials.tokenHash
	if !hasToken && (c.credentials.cookie == nil || c.rights&Page == 0) {
		return errNoToken
	}
	if !hasToken && c.Method != http.MethodGet && c.Header.Get(pageHeader) == "" {
		return errNoToken
	}
	if !c.gate.limits.Allow(tokenHash, c.Request) {
		return errTooFast
	}

	var halted, lost string
	var epoch uint64
	var retiredKeys uint32
	var shown []receipt.Shown
	var account *schema.Account
	err := c.gate.node.Read(c.Context(), func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		halted, epoch, retiredKeys = l.Pool().Halted, l.Pool().Epoch, l.Pool().RetiredKeys
		account = c.credentials.account(l).CloneVT()
		return nil
	})
	// Receipts come first: a rollback may have taken their holder's account too.
	if err == nil && halted == "" {
		shown = receipt.ShownIn(c.Header.Values(client.ReceiptHeader), receipt.SigningKeys(c.gate.signingKey, c.gate.keys), retiredKeys)
		lost, err = c.gate.findLost(shown, account != nil)
	}
	if err == nil && lost != "" {
		halted, err = c.gate.haltForRollback(c.Context(), "A client", lost, shown)
	}
	switch {
	case err != nil:
		return err
	case account == nil:
		c.gate.limits.Forget(tokenHash)
		return refuse.ErrBadToken
	case c.gate.laterOperators.Exclude(epoch, account):
		return errRevokedLater
	case hasToken:
		c.gate.limits.Know(tokenHash)
	}
	c.Account = account
	c.Reply.Header().Set(client.OnceHeader, "yes")
	if c.rights&Operators == 0 && c.gate.node.Replica().Doubted() {
		return ErrDoubted
	}
	return permit(account, c.rights, halted)
}

func permit(account *schema.Account, allowed Rights, halted string) error {
	switch operator := account.Role == schema.Role_ROLE_OPERATOR; {
	case operator && allowed&Operators == 0:
		return refuse.With(http.StatusForbidden, "%s is an operator, and this needs an analyst's token: `tidepool account add` makes one", account.Name)
	case !operator && allowed&Analysts == 0:
		return refuse.With(http.StatusForbidden, "%s is an analyst, and this needs an operator's token", account.Name)
	case halted != "" && allowed&Operators == 0:
		// What a halted pool knows of jobs may be less than it once promised.
		return fmt.Errorf("%w: %s", ledger.ErrHalted, halted)
	}
	return nil
}

// AdmitStranger is for a request that needs no account. It applies only the rate limit.
func (g *Gate) AdmitStranger(r *http.Request) error {
	if !g.limits.Allow(contract.Hash{}, r) {
		return errTooFast
	}
	return nil
}
