package client

import (
	"context"
	"net/http"
	"time"
)

// Role is what an account may do. Analysts run jobs and operators run the pool: neither can do the other's work.
type Role string

// The roles.
const (
	Analyst  Role = "analyst"
	Operator Role = "operator"
	// Office only sees the machines of one owner, and sets their terms.
	Office Role = "office"
)

// Account is an analyst, an operator or an office.
type Account struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Owner is the one whose machines an office has.
	Owner string `json:"owner,omitempty"`
	// Share is an analyst's weight when the fleet is divided among those with work.
	Share float64 `json:"share,omitempty"`
	// QuotaBytes is the most that an analyst may store, in files, results and running jobs. StoredBytes is how much they do.
	QuotaBytes  uint64 `json:"quota_bytes,omitempty"`
	StoredBytes uint64 `json:"stored_bytes,omitempty"`
	Revoked     bool   `json:"revoked,omitempty"`
	// Lapsed says that it is revoked only because a restore or a rollback has ended its token.
	Lapsed  bool      `json:"lapsed,omitempty"`
	Created time.Time `json:"created,omitzero"`
	// Token is shown once, when it is made. The pool keeps only its hash.
	Token string `json:"token,omitempty"`
}

// NewAccount describes an account to make. The defaults are an analyst with share 1.
type NewAccount struct {
	Name  string  `json:"name"`
	Role  Role    `json:"role,omitempty"`
	Share float64 `json:"share,omitempty"`
	// Owner is for an office, and is that of its machines' invitations. The default is Name.
	Owner string `json:"owner,omitempty"`
}

// AccountChange sets an analyst's share, quota or both. Zero leaves one as it is.
type AccountChange struct {
	Share      float64 `json:"share,omitempty"`
	QuotaBytes uint64  `json:"quota_bytes,omitempty"`
}

// AccountList is all accounts, by name.
type AccountList struct {
	Accounts []Account `json:"accounts"`
}

// Me returns the account that the token belongs to.
func (c *Client) Me(ctx context.Context) (Account, error) {
	return call[Account](ctx, c, request{method: http.MethodGet, path: "/me"})
}

// Accounts lists all accounts. It is for operators, as are the calls that change them.
func (c *Client) Accounts(ctx context.Context) (AccountList, error) {
	return call[AccountList](ctx, c, request{method: http.MethodGet, path: "/accounts"})
}

// AddAccount makes an account, and returns it with its token.
func (c *Client) AddAccount(ctx context.Context, account NewAccount) (Account, error) {
	return call[Account](ctx, c, request{method: http.MethodPost, path: "/accounts", body: account, once: true})
}

// SetShare sets an analyst's weight in the fair share.
func (c *Client) SetShare(ctx context.Context, name string, share float64) (Account, error) {
	return call[Account](ctx, c, request{method: http.MethodPatch, path: "/accounts" + segment(name), body: AccountChange{Share: share}})
}

// SetQuota sets the most that an analyst may store.
func (c *Client) SetQuota(ctx context.Context, name string, bytes uint64) (Account, error) {
	return call[Account](ctx, c, request{method: http.MethodPatch, path: "/accounts" + segment(name), body: AccountChange{QuotaBytes: bytes}})
}

// NewToken gives an account a new token, and ends its old one.
func (c *Client) NewToken(ctx context.Context, name string) (Account, error) {
	return call[Account](ctx, c, request{method: http.MethodPost, path: "/accounts" + segment(name) + "/token", once: true})
}

// RevokeToken leaves an account without a token. Its jobs stay.
func (c *Client) RevokeToken(ctx context.Context, name string) (Account, error) {
	return call[Account](ctx, c, request{method: http.MethodDelete, path: "/accounts" + segment(name) + "/token"})
}
