package api

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

var (
	errNoToken  = refuse(http.StatusUnauthorized, "this needs a token, sent as \"Authorization: Bearer TOKEN\"")
	errBadToken = refuse(http.StatusUnauthorized, "the pool does not know this token: it is wrong, or was revoked")
	errTooFast  = refuse(http.StatusTooManyRequests, "too many requests: slow down")
)

// admit lets a request through to its route, and sets its account.
func (s *server) admit(c *call) error {
	scheme, token, _ := strings.Cut(c.Header.Get("Authorization"), " ")
	hasToken := strings.EqualFold(scheme, "Bearer")
	cookie, _ := c.Cookie(sessionCookie)
	if !hasToken && (cookie == nil || c.rights&page == 0) {
		return errNoToken
	}
	if !hasToken && c.Method != http.MethodGet && c.Header.Get(pageHeader) == "" {
		return errNoToken
	}
	tokenHash := contract.HashOf([]byte(token))
	if !s.limits.allow(tokenHash, c.Request) {
		return errTooFast
	}

	// The receipt comes first: a rollback may have taken its holder's account too.
	shown, hasReceipt := parseReceipt(s.SigningKey, c.Header.Get(client.ReceiptHeader))
	var halted, lost string
	var account *schema.Account
	err := s.node.Read(c.Context(), func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		if halted = l.Pool().Halted; hasReceipt && halted == "" {
			lost = shown.lostBy(l)
		}
		if hasToken {
			account = l.AccountByToken(tokenHash).CloneVT()
		} else {
			account = sessionAccount(l, cookie.Value, time.Now()).CloneVT()
		}
		return nil
	})
	if err == nil && lost != "" {
		halted, err = s.haltForRollback(c, lost)
	}
	switch {
	case err != nil:
		return err
	case account == nil:
		s.limits.forget(tokenHash)
		return errBadToken
	case hasToken:
		s.limits.know(tokenHash)
	}
	c.account = account
	return permit(account, c.rights, halted)
}

func permit(account *schema.Account, allowed rights, halted string) error {
	switch operator := account.Role == schema.Role_ROLE_OPERATOR; {
	case operator && allowed&operators == 0:
		return refuse(http.StatusForbidden, "%s is an operator, and this needs an analyst's token: `tidepool account add` makes one", account.Name)
	case !operator && allowed&analysts == 0:
		return refuse(http.StatusForbidden, "%s is an analyst, and this needs an operator's token", account.Name)
	case halted != "" && allowed&operators == 0:
		// What a halted pool knows of jobs may be less than it once promised.
		return fmt.Errorf("%w: %s", ledger.ErrHalted, halted)
	}
	return nil
}
