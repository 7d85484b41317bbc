package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	sessionCookie = "tidepool_session"
	// pageHeader must come with a cookie on any request that changes something. A browser lets another
	// site add it only with our leave, which we never give. SameSite would not stop another local port.
	pageHeader = "Tidepool-Page"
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
	if err != nil || now.Unix() >= expires || len(account.GetTokenHash()) == 0 || !hmac.Equal([]byte(cookie), []byte(session(l, account, expires))) {
		return nil
	}
	return account
}

func (c *call) setSession(value string, maxAge int) {
	http.SetCookie(c.response, &http.Cookie{
		Name: sessionCookie, Value: value, MaxAge: maxAge, HttpOnly: true, Secure: true, SameSite: http.SameSiteStrictMode,
	})
}

func (s *server) signIn(c *call) (any, error) {
	return read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (any, error) {
		c.setSession(session(l, c.account, time.Now().Add(sessionLife).Unix()), int(sessionLife.Seconds()))
		return viewAccount(c.account), nil
	})
}

// signOut ends all the account's sessions, so that a copy of the cookie is worthless too.
func (s *server) signOut(c *call) (any, error) {
	if _, err := s.do(c, &schema.Command{Op: &schema.Command_SignOut{SignOut: c.account.Name}}); err != nil {
		return nil, err
	}
	c.setSession("", -1)
	return struct{}{}, nil
}

func (s *server) getMe(c *call) (any, error) { return viewAccount(c.account), nil }
