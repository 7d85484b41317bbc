package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Under version 6 of the rules, each change of a token or a ban has a stamp, which is roughly its date. This program decides
// nothing by them. It keeps them up only because coordinators of release 0.7.0 do, and their states must be equal to its own.
const stampRules = 6

// tokenOf leaves only the fields that say who holds an account.
func tokenOf(a *schema.Account) *schema.Account {
	return &schema.Account{Name: a.Name, Role: a.Role, TokenHash: a.TokenHash, TokenStamp: a.TokenStamp, Lapsed: a.Lapsed}
}

func (book *accountBook) stampToken(old, account *schema.Account) {
	if repeated := account.TokenStamp > old.GetTokenStamp(); repeated {
		return
	}
	account.TokenStamp = old.GetTokenStamp()
	if old == nil || !bytes.Equal(old.TokenHash, account.TokenHash) && old.TokenStamp != 0 {
		for _, carried := range book.pool.Carried.GetTokens() {
			if carried.Name == account.Name {
				account.TokenStamp = max(account.TokenStamp, carried.TokenStamp)
			}
		}
		account.TokenStamp = max(book.time, account.TokenStamp+1, 1)
	}
}

// carryStamps returns the tokens that the pool carries from now on.
func (book *accountBook) carryStamps(news []*schema.Account) (carried []*schema.Account) {
	outranks := func(a, b *schema.Account) bool {
		return b == nil || cmp.Or(cmp.Compare(a.TokenStamp, b.TokenStamp), len(b.TokenHash)-len(a.TokenHash)) > 0
	}
	latest := map[string]*schema.Account{}
	for _, token := range slices.Concat(book.pool.Carried.GetTokens(), news) {
		if outranks(token, latest[token.Name]) {
			latest[token.Name] = tokenOf(token)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(latest)) {
		switch token, account := latest[name], book.accounts[name]; {
		case !outranks(token, account):
		case account != nil && bytes.Equal(account.TokenHash, token.TokenHash):
			account.TokenStamp = token.TokenStamp
			book.save(nameKey(accountKind, name), account)
		default:
			carried = append(carried, token)
		}
	}
	return carried
}

// stampBan takes the stamp that a repeated ban has had, or zero.
func (book *workerBook) stampBan(key []byte, repeated int64) {
	next := &schema.BanStamp{PublicKey: bytes.Clone(key), Stamp: max(book.time, 1)}
	if at := slices.IndexFunc(book.pool.BanStamps, func(s *schema.BanStamp) bool { return bytes.Equal(s.PublicKey, key) }); at >= 0 {
		next.Stamp = max(next.Stamp, book.pool.BanStamps[at].Stamp+1)
		book.pool.BanStamps = slices.Delete(book.pool.BanStamps, at, at+1)
	}
	next.Stamp = cmp.Or(repeated, next.Stamp)
	book.pool.BanStamps = append(book.pool.BanStamps, next)
}

// dropStamps comes as the rules rise from version 6.
func (c *clerk) dropStamps() {
	c.pool.BanStamps = nil
	if c.pool.Carried != nil {
		c.pool.Carried.Tokens = nil
	}
}
