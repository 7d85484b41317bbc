package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Each change of an account's token, a revocation too, has a stamp. That is its date, or one more than the
// last stamp if the clock has not passed that. Wherever two states of the pool differ, the later stamp counts.
// A token keeps its stamp when a restored pool repeats it, so it can never outrank the change that ended it.

// RepeatActor is in the audit log for what a pool has done again after a restore or a rollback.
const RepeatActor = "(repeated)"

// tokenOf leaves only the fields that say who holds an account.
func tokenOf(a *schema.Account) *schema.Account {
	return &schema.Account{Name: a.Name, Role: a.Role, TokenHash: a.TokenHash, TokenStamp: a.TokenStamp}
}

// outranks lets a revocation win a tie. b may be nil.
func outranks(a, b *schema.Account) bool {
	return b == nil || cmp.Or(cmp.Compare(a.TokenStamp, b.TokenStamp), len(b.TokenHash)-len(a.TokenHash)) > 0
}

// latestTokens returns one for each name, in their order.
func latestTokens(lists ...[]*schema.Account) []*schema.Account {
	latest := map[string]*schema.Account{}
	for _, account := range slices.Concat(lists...) {
		if outranks(account, latest[account.Name]) {
			latest[account.Name] = tokenOf(account)
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b *schema.Account) int { return cmp.Compare(a.Name, b.Name) })
}

// stampToken leaves an account from earlier rules with none, until [StampEarlierTokens] has found it.
func (book *accountBook) stampToken(old, account *schema.Account) {
	book.outcome.changedToken = old != nil && !bytes.Equal(old.TokenHash, account.TokenHash)
	if repeated := account.TokenStamp > old.GetTokenStamp(); repeated || book.RulesVersion() < 6 {
		return
	}
	account.TokenStamp = old.GetTokenStamp()
	if old == nil || book.outcome.changedToken && old.TokenStamp != 0 {
		for _, carried := range book.pool.Carried.GetTokens() {
			if carried.Name == account.Name {
				account.TokenStamp = max(account.TokenStamp, carried.TokenStamp)
			}
		}
		account.TokenStamp = max(book.time, account.TokenStamp+1, 1)
	}
}

// HasUnstampedTokens reports whether [StampEarlierTokens] would find any.
func (book *accountBook) HasUnstampedTokens() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(book.accounts)), func(a *schema.Account) bool { return a.TokenStamp == 0 })
}

// StampEarlierTokens gives those that have none the stamps that follow from the audit log, and returns them.
func StampEarlierTokens(accounts []*schema.Account, store Reader) (stamped []*schema.Account, err error) {
	byAction := map[string]*schema.Account{}
	for _, account := range accounts {
		if account.TokenStamp == 0 {
			token := tokenOf(account)
			token.TokenStamp, stamped = max(account.Created, 1), append(stamped, token)
			byAction[fmt.Sprintf(gaveNewToken, token.Name)], byAction[fmt.Sprintf(revokedAccount, token.Name)] = token, token
		}
	}
	if len(stamped) == 0 {
		return nil, nil
	}
	return stamped, store.ScanFrom(AuditPrefix(), AuditPrefix(), func(_, stored []byte) error {
		var entry schema.AuditEntry
		err := entry.UnmarshalVT(stored)
		if entry.Actor == RepeatActor {
			entry.Time = 0 // the change itself is older
		}
		if token := byAction[entry.Action]; token != nil {
			token.TokenStamp = max(entry.Time, token.TokenStamp+1)
		}
		return err
	})
}
