package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An accountBook has the analysts, operators and offices, and the invitations that machines join with.
type accountBook struct {
	*clerk
	accounts    map[string]*schema.Account
	tokens      map[contract.Hash]*schema.Account
	invitations map[invitationID]*schema.Invitation
	offices     map[string]*schema.Account // by [foldOwnerName]
}

func newAccountBook(c *clerk) accountBook {
	return accountBook{c, map[string]*schema.Account{}, map[contract.Hash]*schema.Account{}, map[invitationID]*schema.Invitation{}, map[string]*schema.Account{}}
}

// Account returns the analyst or operator with a name, or nil.
func (book *accountBook) Account(name string) *schema.Account { return book.accounts[name] }

// AccountByToken returns the account whose token has a hash, or nil.
func (book *accountBook) AccountByToken(hash contract.Hash) *schema.Account { return book.tokens[hash] }

// Accounts returns all accounts, by name.
func (book *accountBook) Accounts() []*schema.Account {
	return slices.SortedFunc(maps.Values(book.accounts), func(a, b *schema.Account) int { return cmp.Compare(a.Name, b.Name) })
}

// An invitationID is the start of the hash of an invitation's secret.
type invitationID [8]byte

// InvitationByID returns the invitation whose hash starts with the 8 bytes of id, or nil.
func (book *accountBook) InvitationByID(id []byte) *schema.Invitation {
	if len(id) != len(invitationID{}) {
		return nil
	}
	return book.invitations[invitationID(id)]
}

// invitation returns the invitation whose secret has a hash, or nil.
func (book *accountBook) invitation(hash []byte) *schema.Invitation {
	if found := book.invitations[invitationID(hash)]; bytes.Equal(found.GetHash(), hash) {
		return found
	}
	return nil
}

// Invitations returns all invitations, oldest first.
func (book *accountBook) Invitations() []*schema.Invitation {
	return slices.SortedFunc(maps.Values(book.invitations), func(a, b *schema.Invitation) int {
		return cmp.Or(cmp.Compare(a.Created, b.Created), bytes.Compare(a.Hash, b.Hash))
	})
}

// ShareOf returns an account's weight in the fair share.
func ShareOf(account *schema.Account) float64 { return cmp.Or(account.GetShare(), 1) }

func canOperate(account *schema.Account) bool {
	return account.GetRole() == schema.Role_ROLE_OPERATOR && len(account.GetTokenHash()) > 0
}

func (book *accountBook) putAccount(account *schema.Account) error {
	if account.GetName() == "" || len(account.TokenHash) != 0 && !isHash(account.TokenHash) {
		return refuse("an account needs a name, and a token's hash")
	}
	old := book.accounts[account.Name]
	if canOperate(old) && !canOperate(account) {
		another := func(a *schema.Account) bool { return a != old && canOperate(a) }
		if !slices.ContainsFunc(book.Accounts(), another) {
			return refuse("%q is the last operator: add another first", account.Name)
		}
	}
	if isHash(old.GetTokenHash()) {
		delete(book.tokens, contract.Hash(old.TokenHash))
	}
	book.outcome.newToken = old != nil && isHash(account.TokenHash) && !bytes.Equal(old.TokenHash, account.TokenHash)
	account.Created, account.SignOuts = cmp.Or(old.GetCreated(), book.time), old.GetSignOuts()
	book.outcome.changedToken = old == nil || old.Lapsed != account.Lapsed || !bytes.Equal(old.TokenHash, account.TokenHash)
	switch version := book.RulesVersion(); {
	case version == stampRules:
		book.stampToken(old, account)
	case version > stampRules && book.outcome.changedToken:
		account.TokenStamp, account.TokenEpoch = 0, book.pool.Epoch
	}
	book.indexAccount(account)
	book.save(nameKey(accountKind, account.Name), account)
	return nil
}

func (book *accountBook) signOut(name string) {
	if account := book.accounts[name]; account != nil {
		account.SignOuts++
		book.save(nameKey(accountKind, name), account)
	}
}

func (book *accountBook) indexAccount(account *schema.Account) {
	book.accounts[account.Name] = account
	if account.Role == schema.Role_ROLE_OFFICE {
		book.offices[foldOwnerName(account.Owner)] = account
	}
	if isHash(account.TokenHash) {
		book.tokens[contract.Hash(account.TokenHash)] = account
	}
}

func (book *accountBook) putInvitation(invitation *schema.Invitation) error {
	if invitation.Owner == "" || !isHash(invitation.Hash) {
		return refuse("an invitation needs an owner, and a secret's hash")
	}
	old := book.invitation(invitation.Hash)
	invitation.Uses, invitation.Created = old.GetUses(), cmp.Or(old.GetCreated(), book.time)
	book.indexInvitation(invitation)
	book.save(nameKey(invitationKind, invitation.Hash), invitation)
	return nil
}

func (book *accountBook) indexInvitation(invitation *schema.Invitation) {
	book.invitations[invitationID(invitation.Hash)] = invitation
}

func (book *accountBook) useInvitation(invitation *schema.Invitation) {
	invitation.Uses++
	book.save(nameKey(invitationKind, invitation.Hash), invitation)
}

// CheckInvitation returns why an invitation, which may be nil, admits nobody at a Unix time, or nil.
func CheckInvitation(invitation *schema.Invitation, time int64) error {
	switch {
	case invitation == nil:
		return refuse("this pool does not know the invitation")
	case invitation.Revoked:
		return refuse("the invitation was revoked")
	case invitation.Expires != 0 && time >= invitation.Expires:
		return refuse("the invitation has expired")
	case invitation.Uses >= invitation.MaxUses:
		return refuse("the invitation is used up")
	}
	return nil
}

func isHash(b []byte) bool { return len(b) == len(contract.Hash{}) }
