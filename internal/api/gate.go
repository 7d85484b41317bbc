package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/web/folder"
)

var (
	errNoToken  = refuse(http.StatusUnauthorized, "this needs a token, sent as \"Authorization: Bearer TOKEN\"")
	errBadToken = refuse(http.StatusUnauthorized, "the pool does not know this token: it is wrong, or was revoked, or a restore has ended it")
	errTooFast  = busy("too many requests: slow down")
	errDoubted  = refuse(http.StatusServiceUnavailable, "the coordinators' states differ, and no majority shows which is right: an operator must see `tidepool doctor`")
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
func (c credentials) account(l *ledger.Ledger, date time.Time) *schema.Account {
	switch {
	case c.hasToken:
		return l.AccountByToken(c.tokenHash)
	case c.cookie != nil:
		return sessionAccount(l, c.cookie.Value, date)
	}
	return nil
}

// admit lets a request through to its route, and sets its account.
func (s *server) admit(c *call) error {
	hasToken, tokenHash := c.credentials.hasToken, c.credentials.tokenHash
	if !hasToken && (c.credentials.cookie == nil || c.rights&page == 0) {
		return errNoToken
	}
	if !hasToken && c.Method != http.MethodGet && c.Header.Get(pageHeader) == "" {
		return errNoToken
	}
	if !s.limits.allow(tokenHash, c.Request) {
		return errTooFast
	}

	var halted, lost string
	var epoch uint64
	var retiredKeys uint32
	var shown []shownPromise
	var account *schema.Account
	c.confirming.Store(true)
	err := s.node.ConfirmLead(c.Context())
	if c.confirming.Store(false); err != nil {
		return err
	}
	err = s.check(func(l *ledger.Ledger) error {
		halted, epoch, retiredKeys = l.Pool().Halted, l.Pool().Epoch, keysRetiredBefore(l.Pool(), s.Keys)
		account = c.credentials.account(l, s.node.Date()).CloneVT()
		return nil
	})
	// Receipts come first: a rollback may have taken their holder's account too. A call that passes again has shown them.
	if err == nil && halted == "" && c.account == nil {
		shown = promisesIn(c.Header.Values(client.ReceiptHeader), s.signingKeys(), retiredKeys)
		lost, err = s.findLost(shown, account != nil)
	}
	if err == nil && lost != "" {
		halted, err = s.haltForRollback(c.Context(), "A client", lost, shown)
	}
	switch {
	case err != nil:
		return err
	case account == nil:
		s.limits.forget(tokenHash)
		return errBadToken
	case s.laterOperators.exclude(epoch, account):
		return errRevokedLater
	case hasToken:
		s.limits.know(tokenHash)
	}
	c.account = account
	c.header.Set(client.OnceHeader, "yes")
	if c.rights&operators == 0 && s.node.Replica().Doubted() {
		return errDoubted
	}
	return permit(account, c.rights, halted)
}

func permit(account *schema.Account, allowed rights, halted string) error {
	switch operator, office := account.Role == schema.Role_ROLE_OPERATOR, account.Role == schema.Role_ROLE_OFFICE; {
	case office && allowed&offices == 0:
		return refuse(http.StatusForbidden, "%s is an office, which can only see its machines and set their terms: see `tidepool office --help`", account.Name)
	case !office && allowed == offices:
		return refuse(http.StatusForbidden, "this needs an office's token: `tidepool account add NAME --role office` makes one")
	case operator && allowed&operators == 0:
		return refuse(http.StatusForbidden, "%s is an operator, and this needs an analyst's token: `tidepool account add` makes one", account.Name)
	case !operator && !office && allowed&analysts == 0:
		return refuse(http.StatusForbidden, "%s is an analyst, and this needs an operator's token", account.Name)
	case halted != "" && allowed&operators == 0:
		// What a halted pool knows of jobs may be less than it once promised.
		return fmt.Errorf("%w: %s", ledger.ErrHalted, halted)
	}
	return nil
}

const (
	sessionCookie = "tidepool_session"
	// pageHeader must come with a cookie on any request that changes something. A browser lets another
	// site add it only with our leave, which we never give. SameSite would not stop another local port.
	pageHeader = client.PageHeader
	// sessionLife is a working day.
	sessionLife = 12 * time.Hour
)

// session returns the cookie "expiry:MAC:name". The MAC covers the token's hash and the
// count of sign-outs, so a session ends with either, and the pool stores no sessions.
func session(l *ledger.Ledger, account *schema.Account, expires int64) string {
	mac := hmac.New(sha256.New, l.Pool().Secret)
	fmt.Fprintf(mac, "tidepool/2/session/%d/%x/%d/%s", expires, account.TokenHash, account.SignOuts, account.Name)
	return fmt.Sprintf("%d:%x:%s", expires, mac.Sum(nil), account.Name)
}

// sessionAccount returns whose cookie it is, or nil.
func sessionAccount(l *ledger.Ledger, cookie string, now time.Time) *schema.Account {
	fields := strings.SplitN(cookie, ":", 3)
	expires, err := strconv.ParseInt(fields[0], 10, 64)
	account := l.Account(fields[len(fields)-1])
	isDatedAhead := expires > now.Add(2*sessionLife).Unix() // by clocks that were wrong
	if err != nil || now.Unix() >= expires || isDatedAhead || len(account.GetTokenHash()) == 0 || !hmac.Equal([]byte(cookie), []byte(session(l, account, expires))) {
		return nil
	}
	return account
}

func (c *call) setSession(value string, maxAge int, inFolder bool) {
	cookie := &http.Cookie{Name: sessionCookie, Value: value, MaxAge: maxAge, HttpOnly: true, Secure: true, SameSite: http.SameSiteStrictMode}
	if inFolder {
		folder.Confine(cookie, c.Request, c.header)
	}
	c.header.Add("Set-Cookie", cookie.String())
}

func (s *server) signIn(c *call) (any, error) {
	return read(s, func(l *ledger.Ledger) (any, error) {
		inFolder := c.Header.Get(pageHeader) != ""
		c.setSession(session(l, c.account, s.node.Date().Add(sessionLife).Unix()), int(sessionLife.Seconds()), inFolder)
		return viewAccount(c.account), nil
	})
}

// signOut ends all the account's sessions, so that a copy of the cookie is worthless too.
func (s *server) signOut(c *call) (any, error) {
	if _, err := s.do(c, &schema.Command{Op: &schema.Command_SignOut{SignOut: c.account.Name}}); err != nil {
		return nil, err
	}
	c.setSession("", -1, true)
	return struct{}{}, nil
}

func (s *server) getMe(c *call) (any, error) { return viewAccount(c.account), nil }
