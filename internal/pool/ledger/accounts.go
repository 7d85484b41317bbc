package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Account returns the analyst or operator with a name, or nil.
func (l *Ledger) Account(name string) *schema.Account { return l.accounts[name] }

// AccountByToken returns the account whose token has a hash, or nil.
func (l *Ledger) AccountByToken(hash contract.Hash) *schema.Account { return l.tokens[hash] }

// Accounts returns all accounts, by name.
func (l *Ledger) Accounts() []*schema.Account {
	return slices.SortedFunc(maps.Values(l.accounts), func(a, b *schema.Account) int { return cmp.Compare(a.Name, b.Name) })
}

// An invitationID is the start of the hash of an invitation's secret.
type invitationID [8]byte

// InvitationByID returns the invitation whose hash starts with the 8 bytes of id, or nil.
func (l *Ledger) InvitationByID(id []byte) *schema.Invitation {
	if len(id) != len(invitationID{}) {
		return nil
	}
	return l.invitations[invitationID(id)]
}

// invitation returns the invitation whose secret has a hash, or nil.
func (l *Ledger) invitation(hash []byte) *schema.Invitation {
	if found := l.invitations[invitationID(hash)]; bytes.Equal(found.GetHash(), hash) {
		return found
	}
	return nil
}

// Invitations returns all invitations, oldest first.
func (l *Ledger) Invitations() []*schema.Invitation {
	return slices.SortedFunc(maps.Values(l.invitations), func(a, b *schema.Invitation) int {
		return cmp.Or(cmp.Compare(a.Created, b.Created), bytes.Compare(a.Hash, b.Hash))
	})
}

// ShareOf returns an account's weight in the fair share.
func ShareOf(account *schema.Account) float64 { return cmp.Or(account.GetShare(), 1) }

func canOperate(account *schema.Account) bool {
	return account.GetRole() == schema.Role_ROLE_OPERATOR && len(account.GetTokenHash()) > 0
}

func (l *Ledger) putAccount(account *schema.Account) error {
	if account.GetName() == "" || len(account.TokenHash) != 0 && !isHash(account.TokenHash) {
		return refuse("an account needs a name, and a token's hash")
	}
	old := l.accounts[account.Name]
	if canOperate(old) && !canOperate(account) {
		another := func(a *schema.Account) bool { return a != old && canOperate(a) }
		if !slices.ContainsFunc(l.Accounts(), another) {
			return refuse("%q is the last operator: add another first", account.Name)
		}
	}
	if isHash(old.GetTokenHash()) {
		delete(l.tokens, contract.Hash(old.TokenHash))
	}
	account.Created, account.SignOuts = cmp.Or(old.GetCreated(), l.time), old.GetSignOuts()
	l.indexAccount(account)
	l.save(nameKey(accountKind, account.Name), account)
	return nil
}

func (l *Ledger) signOut(name string) {
	if account := l.accounts[name]; account != nil {
		account.SignOuts++
		l.save(nameKey(accountKind, name), account)
	}
}

func (l *Ledger) indexAccount(account *schema.Account) {
	l.accounts[account.Name] = account
	if isHash(account.TokenHash) {
		l.tokens[contract.Hash(account.TokenHash)] = account
	}
}

func (l *Ledger) putInvitation(invitation *schema.Invitation) error {
	if invitation.Owner == "" || !isHash(invitation.Hash) {
		return refuse("an invitation needs an owner, and a secret's hash")
	}
	old := l.invitation(invitation.Hash)
	invitation.Uses, invitation.Created = old.GetUses(), cmp.Or(old.GetCreated(), l.time)
	l.indexInvitation(invitation)
	l.save(nameKey(invitationKind, invitation.Hash), invitation)
	return nil
}

func (l *Ledger) indexInvitation(invitation *schema.Invitation) {
	l.invitations[invitationID(invitation.Hash)] = invitation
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
