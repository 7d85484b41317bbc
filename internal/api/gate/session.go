package gate

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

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
	if err != nil || now.Unix() >= expires || len(account.GetTokenHash()) == 0 || !hmac.Equal([]byte(cookie), []byte(session(l, account, expires))) {
		return nil
	}
	return account
}

func (c *Call) setSession(value string, maxAge int) {
	http.SetCookie(c.Reply, &http.Cookie{
		Name: sessionCookie, Value: value, MaxAge: maxAge, HttpOnly: true, Secure: true, SameSite: http.SameSiteStrictMode,
	})
}

// SignIn answers POST /session.
func (g *Gate) SignIn(c *Call) (any, error) {
	return Read(g, func(l *ledger.Ledger) (any, error) {
		c.setSession(session(l, c.Account, time.Now().Add(sessionLife).Unix()), int(sessionLife.Seconds()))
		return show.Account(c.Account), nil
	})
}

// SignOut ends all the account's sessions, so that a copy of the cookie is worthless too.
func (g *Gate) SignOut(c *Call) (any, error) {
	if _, err := c.Do(&schema.Command{Op: &schema.Command_SignOut{SignOut: c.Account.Name}}); err != nil {
		return nil, err
	}
	c.setSession("", -1)
	return struct{}{}, nil
}

// GetMe answers GET /me.
func (g *Gate) GetMe(c *Call) (any, error) { return show.Account(c.Account), nil }
