package api

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"regexp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Shares stay within a range in which the fair share's arithmetic is exact enough.
const minShare, maxShare = 0.001, 1000

// accountName is safe in a path, a cookie and a shell, and has no look-alikes from other scripts.
var accountName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

func viewAccount(account *schema.Account) client.Account {
	view := client.Account{Name: account.Name, Role: client.Operator, Revoked: len(account.TokenHash) == 0, Lapsed: account.Lapsed, Created: timeOf(account.Created)}
	if account.Role == schema.Role_ROLE_ANALYST {
		view.Role, view.Share, view.QuotaBytes = client.Analyst, ledger.ShareOf(account), ledger.QuotaOf(account)
	}
	if account.Role == schema.Role_ROLE_OFFICE {
		view.Role, view.Owner = client.Office, account.Owner
	}
	return view
}

func (s *server) listAccounts(*call) (any, error) {
	return read(s, func(l *ledger.Ledger) (list client.AccountList, _ error) {
		stored := l.StoredBytes()
		for _, account := range l.Accounts() {
			view := viewAccount(account)
			view.StoredBytes = stored[account.Name]
			list.Accounts = append(list.Accounts, view)
		}
		return list, nil
	})
}

func checkShare(share float64) error {
	if share < minShare || share > maxShare {
		return invalid("share is %g, but must be from %g to %d", share, minShare, maxShare)
	}
	return nil
}

func (s *server) addAccount(c *call, wanted client.NewAccount) (any, error) {
	account := &schema.Account{Name: wanted.Name, Share: cmp.Or(wanted.Share, 1), Created: s.node.Date().Unix()}
	if !accountName.MatchString(wanted.Name) {
		return nil, invalid("the name %.80q must be at most 64 ASCII letters, digits and _ . @ -, and start with a letter or digit", wanted.Name)
	}
	switch {
	case wanted.Role == client.Office:
		if err := makeOffice(account, wanted.Owner); err != nil {
			return nil, err
		}
	case wanted.Owner != "":
		return nil, invalid(`only an account with the role "office" has an owner`)
	case wanted.Role == client.Operator:
		account.Role = schema.Role_ROLE_OPERATOR
	case wanted.Role != "" && wanted.Role != client.Analyst:
		return nil, invalid(`role is %.40q, but must be "analyst", "operator" or "office"`, wanted.Role)
	}
	if err := checkShare(account.Share); err != nil {
		return nil, err
	}
	end, err := s.beginEdit(c)
	if err != nil {
		return nil, err
	}
	defer end()
	if existing, err := s.readAccount(wanted.Name); err != nil {
		return nil, err
	} else if existing != nil {
		return nil, refuse(http.StatusConflict, "the account %q exists: `tidepool account token` gives it a new token", wanted.Name)
	}
	return s.putAccount(c, account, newToken(account))
}

// newToken gives the account a token of 130 random bits, too many to need a slow hash.
func newToken(account *schema.Account) string {
	token := rand.Text()
	hash := contract.HashOf([]byte(token))
	account.TokenHash, account.Lapsed = hash[:], false
	return token
}

func (s *server) readAccount(name string) (*schema.Account, error) {
	return read(s, func(l *ledger.Ledger) (*schema.Account, error) {
		return l.Account(name).CloneVT(), nil
	})
}

func (s *server) putAccount(c *call, account *schema.Account, token string) (any, error) {
	view := viewAccount(account)
	view.Token = token
	// This comes first, since nothing may fail once a token has been replaced.
	err := s.check(func(l *ledger.Ledger) error {
		view.StoredBytes = l.StoredBytes()[account.Name]
		leaves := account.Name == c.account.Name && len(account.TokenHash) == 0
		if l.Pool().Halted != "" && (token != "" || leaves) {
			return errNoHandOver
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return view, s.doWithSecret(c, &schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}}, token)
}

// editAccount changes the account in the request's path. edit returns any token that it made.
func (s *server) editAccount(c *call, edit func(*schema.Account) (token string)) (any, error) {
	end, err := s.beginEdit(c)
	if err != nil {
		return nil, err
	}
	defer end()
	account, err := s.readAccount(c.PathValue("name"))
	if err != nil {
		return nil, err
	} else if account == nil {
		return nil, refuse(http.StatusNotFound, "there is no account %.80q", c.PathValue("name"))
	}
	return s.putAccount(c, account, edit(account))
}

func (s *server) changeAccount(c *call, change client.AccountChange) (any, error) {
	if err := checkShare(change.Share); err != nil && (change.Share != 0 || change.QuotaBytes == 0) {
		return nil, err
	}
	return s.editAccount(c, func(account *schema.Account) string {
		account.Share, account.QuotaBytes = cmp.Or(change.Share, account.Share), cmp.Or(change.QuotaBytes, account.QuotaBytes)
		return ""
	})
}

func (s *server) renewToken(c *call) (any, error) {
	if c.PathValue("name") == c.account.Name {
		return nil, refuse(http.StatusConflict, "a lost answer would lock you out: have another operator renew your token")
	}
	return s.editAccount(c, newToken)
}

func (s *server) revokeToken(c *call) (any, error) {
	return s.editAccount(c, func(account *schema.Account) string {
		account.TokenHash, account.Lapsed = nil, false
		return ""
	})
}
