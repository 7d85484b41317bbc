package ledger

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A ledger that goes back in time would let in all whom it had shut out since. So it lists those
// for other servers to keep, and can say which commands would make a later ledger's list true again.

// Revocations are all that operators have shut out.
type Revocations struct {
	// Accounts are those that have lost a token, and Operators all that can operate.
	Accounts  []AccountTokens `json:"accounts,omitempty"`
	Operators []AccountTokens `json:"operators,omitempty"`
	// Invitations has the hashes of their secrets, and Machines their public keys.
	Invitations [][]byte `json:"invitations,omitempty"`
	Machines    [][]byte `json:"machines,omitempty"`
	Gateways    []string `json:"gateways,omitempty"`
}

// AccountTokens has the hash of an account's token, if it has one, and the starts of its former ones'.
type AccountTokens struct {
	Name    string   `json:"name"`
	Current []byte   `json:"current,omitempty"`
	Former  []uint64 `json:"former,omitempty"`
}

// mostFormerTokens is over two years of a token that is replaced daily.
const mostFormerTokens = 1000

func (book *accountBook) keepFormerTokens(old, account *schema.Account) {
	former := old.GetFormerTokens()
	book.outcome.endedToken = isHash(old.GetTokenHash()) && !bytes.Equal(old.TokenHash, account.TokenHash)
	if book.outcome.endedToken && book.RulesVersion() >= 6 {
		former = append(slices.Clip(former), binary.BigEndian.Uint64(old.TokenHash))
	}
	account.FormerTokens = former[max(len(former)-mostFormerTokens, 0):]
}

// noteKeys knows a gateway by its name only under the keys that gave it that name.
func (c *clerk) noteKeys(keys string) {
	if c.pool.Keys != "" && c.pool.Keys != keys {
		c.pool.Gateways, c.pool.RevokedGateways = nil, nil
	}
	c.pool.Keys = keys
}

func (c *clerk) changesRevocations(command *schema.Command) bool {
	switch command.Op.(type) {
	case *schema.Command_Ban, *schema.Command_KeyBan, *schema.Command_RevokeGateway, *schema.Command_NewEpoch:
		return true
	}
	return c.outcome.endedToken || canOperate(command.GetPutAccount()) || command.GetPutInvitation().GetRevoked()
}

// LastRevocation returns the log index at which [Ledger.Revocations] or the epoch last changed since the ledger was loaded, or zero.
func (c *clerk) LastRevocation() uint64 { return c.lastRevocation }

// Revocations returns a list that no later command changes.
func (l *Ledger) Revocations() Revocations {
	r := Revocations{Machines: slices.Clone(l.pool.BannedKeys), Gateways: slices.Clone(l.pool.RevokedGateways)}
	for _, account := range l.Accounts() {
		if len(account.FormerTokens) > 0 || len(account.TokenHash) == 0 {
			r.Accounts = append(r.Accounts, AccountTokens{account.Name, account.TokenHash, account.FormerTokens})
		}
		if canOperate(account) {
			r.Operators = append(r.Operators, AccountTokens{Name: account.Name, Current: account.TokenHash})
		}
	}
	for _, invitation := range l.Invitations() {
		if invitation.Revoked {
			r.Invitations = append(r.Invitations, invitation.Hash)
		}
	}
	for _, w := range l.NotableWorkers() {
		if w.Banned() {
			r.Machines = append(r.Machines, w.PublicKey())
		}
	}
	slices.SortFunc(r.Machines, bytes.Compare)
	return r
}

// CommandsToRepeat returns those that shut out whatever a later state's list has, and this ledger lets in.
func (l *Ledger) CommandsToRepeat(later Revocations) []*schema.Command {
	var commands []*schema.Command
	for _, account := range l.accountsAfter(later) {
		commands = append(commands, &schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}})
	}
	for _, hash := range later.Invitations {
		if invitation := l.invitation(hash).CloneVT(); invitation != nil && !invitation.Revoked {
			invitation.Revoked = true
			commands = append(commands, &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
		}
	}
	for _, key := range later.Machines {
		switch w := l.WorkerByKey(key); {
		case w == nil && !l.KeyBanned(key):
			commands = append(commands, &schema.Command{Op: &schema.Command_KeyBan{KeyBan: &schema.KeyBan{PublicKey: key, Banned: true}}})
		case w != nil && !w.Banned():
			commands = append(commands, &schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(w.id), Banned: true}}})
		}
	}
	for _, name := range later.Gateways {
		if !slices.Contains(l.pool.RevokedGateways, name) {
			commands = append(commands, &schema.Command{Op: &schema.Command_RevokeGateway{RevokeGateway: name}})
		}
	}
	return commands
}

// accountsAfter gives each account whose token was ended the one that took its place, if any.
// If that would leave no operator, the later ones are added first.
func (l *Ledger) accountsAfter(later Revocations) (changed []*schema.Account) {
	after := maps.Clone(l.accounts)
	for _, tokens := range later.Accounts {
		if account := l.Account(tokens.Name).CloneVT(); tokens.ended(account.GetTokenHash()) {
			account.TokenHash = tokens.Current
			changed, after[account.Name] = append(changed, account), account
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(after)), canOperate) {
		return changed
	}
	var heirs []*schema.Account
	for _, operator := range later.Operators {
		heirs = append(heirs, &schema.Account{Name: operator.Name, Role: schema.Role_ROLE_OPERATOR, TokenHash: operator.Current})
	}
	return append(heirs, changed...)
}

func (t AccountTokens) ended(hash []byte) bool {
	revokedUnderEarlierRules := len(t.Current)+len(t.Former) == 0
	return isHash(hash) && (revokedUnderEarlierRules || slices.Contains(t.Former, binary.BigEndian.Uint64(hash)))
}
