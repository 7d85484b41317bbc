package operator

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"regexp"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Shares stay within a range in which the fair share's arithmetic is exact enough.
const minShare, maxShare = 0.001, 1000

// accountName is safe in a path, a cookie and a shell, and has no look-alikes from other scripts.
var accountName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// A halt is ended only by a token that the lost writes knew of too (see [receipt.LaterOperators]), and a new one is none of those.
var errNoHandOver = refuse.With(http.StatusConflict, "a halted pool gives no operator a token, and lets none revoke their own: run `tidepool pool new-epoch` first")

// ListAccounts answers GET /accounts.
func (s *Server) ListAccounts(*gate.Call) (any, error) {
	return gate.Read(s.gate, func(l *ledger.Ledger) (list client.AccountList, _ error) {
		stored := l.StoredBytes()
		for _, account := range l.Accounts() {
			view := show.Account(account)
			view.StoredBytes = stored[account.Name]
			list.Accounts = append(list.Accounts, view)
		}
		return list, nil
	})
}

func checkShare(share float64) error {
	if share < minShare || share > maxShare {
		return refuse.Invalid("share is %g, but must be from %g to %d", share, minShare, maxShare)
	}
	return nil
}

// AddAccount answers POST /accounts.
func (s *Server) AddAccount(c *gate.Call, wanted client.NewAccount) (any, error) {
	account := &schema.Account{Name: wanted.Name, Share: cmp.Or(wanted.Share, 1), Created: time.Now().Unix()}
	if !accountName.MatchString(wanted.Name) {
		return nil, refuse.Invalid("the name %.80q must be at most 64 ASCII letters, digits and _ . @ -, and start with a letter or digit", wanted.Name)
	}
	if wanted.Role == client.Operator {
		account.Role = schema.Role_ROLE_OPERATOR
	} else if wanted.Role != "" && wanted.Role != client.Analyst {
		return nil, refuse.Invalid(`role is %.40q, but must be "analyst" or "operator"`, wanted.Role)
	}
	if err := checkShare(account.Share); err != nil {
		return nil, err
	}
	s.editing.Lock()
	defer s.editing.Unlock()
	if existing, err := s.readAccount(wanted.Name); err != nil {
		return nil, err
	} else if existing != nil {
		return nil, refuse.With(http.StatusConflict, "the account %q exists: `tidepool account token` gives it a new token", wanted.Name)
	}
	return s.putAccount(c, account, newToken(account))
}

// newToken gives the account a token of 130 random bits, too many to need a slow hash.
func newToken(account *schema.Account) string {
	token := rand.Text()
	hash := contract.HashOf([]byte(token))
	account.TokenHash = hash[:]
	return token
}

func (s *Server) readAccount(name string) (*schema.Account, error) {
	return gate.Read(s.gate, func(l *ledger.Ledger) (*schema.Account, error) {
		return l.Account(name).CloneVT(), nil
	})
}

func (s *Server) putAccount(c *gate.Call, account *schema.Account, token string) (any, error) {
	view := show.Account(account)
	view.Token = token
	// This comes first, since nothing may fail once a token has been replaced.
	err := s.gate.Check(func(l *ledger.Ledger) error {
		view.StoredBytes = l.StoredBytes()[account.Name]
		leaves := account.Name == c.Account.Name && len(account.TokenHash) == 0
		if l.Pool().Halted != "" && account.Role == schema.Role_ROLE_OPERATOR && (token != "" || leaves) {
			return errNoHandOver
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return view, c.DoWithSecret(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}}, token)
}

// editAccount changes the account in the request's path. edit returns any token that it made.
func (s *Server) editAccount(c *gate.Call, edit func(*schema.Account) (token string)) (any, error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	account, err := s.readAccount(c.PathValue("name"))
	if err != nil {
		return nil, err
	} else if account == nil {
		return nil, refuse.With(http.StatusNotFound, "there is no account %.80q", c.PathValue("name"))
	}
	return s.putAccount(c, account, edit(account))
}

// ChangeAccount answers PATCH /accounts/{name}.
func (s *Server) ChangeAccount(c *gate.Call, change client.AccountChange) (any, error) {
	if err := checkShare(change.Share); err != nil && (change.Share != 0 || change.QuotaBytes == 0) {
		return nil, err
	}
	return s.editAccount(c, func(account *schema.Account) string {
		account.Share, account.QuotaBytes = cmp.Or(change.Share, account.Share), cmp.Or(change.QuotaBytes, account.QuotaBytes)
		return ""
	})
}

// RenewToken answers POST /accounts/{name}/token.
func (s *Server) RenewToken(c *gate.Call) (any, error) {
	if c.PathValue("name") == c.Account.Name {
		return nil, refuse.With(http.StatusConflict, "a lost answer would lock you out: have another operator renew your token")
	}
	return s.editAccount(c, newToken)
}

// RevokeToken answers DELETE /accounts/{name}/token.
func (s *Server) RevokeToken(c *gate.Call) (any, error) {
	return s.editAccount(c, func(account *schema.Account) string {
		account.TokenHash = nil
		return ""
	})
}
