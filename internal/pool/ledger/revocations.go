package ledger

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A ledger that goes back in time would let in all whom it had shut out since. So it lists those
// for other servers to keep, and can say which commands would make a later ledger's list true again.

// Revocations are all that operators have shut out.
type Revocations struct {
	// Tokens has the latest of each account, which is none if that is revoked.
	Tokens []*schema.Account `json:"tokens,omitempty"`
	// Invitations has the hashes of their secrets, and Machines their public keys.
	Invitations [][]byte `json:"invitations,omitempty"`
	Machines    [][]byte `json:"machines,omitempty"`
	// Keys were banned before they joined.
	Keys     [][]byte `json:"keys,omitempty"`
	Gateways []string `json:"gateways,omitempty"`
	// BanStamps are for Machines and Keys, and for those that were let in again.
	BanStamps []*schema.BanStamp `json:"ban_stamps,omitempty"`
}

// carry keeps what another history knows and this one has no record for, so that the pool's list never gets shorter.
func (book *accountBook) carry(news *schema.Carried) {
	carried := &schema.Carried{Invitations: slices.Concat(book.pool.Carried.GetInvitations(), news.Invitations)}
	for _, token := range latestTokens(book.pool.Carried.GetTokens(), news.Tokens) {
		switch account := book.accounts[token.Name]; {
		case !outranks(token, account):
		case account != nil && bytes.Equal(account.TokenHash, token.TokenHash):
			account.TokenStamp = token.TokenStamp
			book.save(nameKey(accountKind, account.Name), account)
		default:
			carried.Tokens = append(carried.Tokens, token)
		}
	}
	book.pool.Carried = carried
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
	case *schema.Command_Ban, *schema.Command_KeyBan, *schema.Command_RevokeGateway, *schema.Command_NewEpoch, *schema.Command_Carry:
		return true
	}
	return c.outcome.changedToken || canOperate(command.GetPutAccount()) || command.GetPutInvitation().GetRevoked()
}

// LastRevocation returns the log index at which [Ledger.Revocations] or the epoch last changed since the ledger was loaded, or zero.
func (c *clerk) LastRevocation() uint64 { return c.lastRevocation }

// RevokedInHalt reports whether an operator has changed that list since the pool halted, and since the ledger was loaded.
func (c *clerk) RevokedInHalt() bool { return c.revokedInHalt }

// Revocations returns a list that no later command changes. stamped is from [StampEarlierTokens].
func (l *Ledger) Revocations(stamped []*schema.Account) Revocations {
	r := Revocations{
		Tokens: latestTokens(l.Accounts(), stamped, l.pool.Carried.GetTokens()), Invitations: slices.Clone(l.pool.Carried.GetInvitations()),
		Keys: slices.Clone(l.pool.BannedKeys), Gateways: slices.Clone(l.pool.RevokedGateways), BanStamps: slices.Clone(l.pool.BanStamps),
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

// WithoutPardons is for a list from the ledger's own past. It leaves out the bans that may have been lifted since.
// The rest is news only if a restore has lost records to damage.
func (l *Ledger) WithoutPardons(earlier Revocations) Revocations {
	earlier.Keys, earlier.Machines = nil, slices.DeleteFunc(slices.Clone(earlier.Machines), func(key []byte) bool { return l.WorkerByKey(key) != nil })
	return earlier
}

// CommandsToRepeat returns those that shut out whatever another state's list has, and this ledger lets in.
// From version 6 of the rules on, the ledger's own list then has all of the other.
func (l *Ledger) CommandsToRepeat(later Revocations, stamped []*schema.Account) []*schema.Command {
	var commands []*schema.Command
	news := l.newsIn(later, stamped)
	for _, account := range l.accountsAfter(news.Tokens) {
		commands = append(commands, &schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}})
	}
	for _, hash := range later.Invitations {
		if invitation := l.invitation(hash).CloneVT(); invitation != nil && !invitation.Revoked {
			invitation.Revoked = true
			commands = append(commands, &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
		}
	}
	own, theirs := stampsByKey(l.pool.BanStamps), stampsByKey(later.BanStamps)
	for _, key := range slices.Concat(later.Machines, later.Keys) {
		w, stamp := l.WorkerByKey(key), theirs[string(key)]
		kept := max(stamp, 1) // or a ban of earlier rules would be stamped as new
		if l.RulesVersion() < 6 {
			stamp, kept = 0, 0
		}
		// A later ban is repeated over an earlier one too, or its stamp would be lost with the list that this ledger's replaces.
		isBanned := l.KeyBanned(key) || w != nil && w.Banned()
		switch {
		case stamp < own[string(key)], stamp == own[string(key)] && isBanned:
		case w == nil:
			commands = append(commands, &schema.Command{Op: &schema.Command_KeyBan{KeyBan: &schema.KeyBan{PublicKey: key, Banned: true, Stamp: kept}}})
		default:
			commands = append(commands, &schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(w.id), Banned: true, Stamp: kept}}})
		}
	}
	for _, name := range later.Gateways {
		if !slices.Contains(l.pool.RevokedGateways, name) {
			commands = append(commands, &schema.Command{Op: &schema.Command_RevokeGateway{RevokeGateway: name}})
		}
	}
	if news.SizeVT() > 0 && l.RulesVersion() >= 6 {
		commands = append(commands, &schema.Command{Op: &schema.Command_Carry{Carry: news}})
	}
	return commands
}

func (l *Ledger) newsIn(later Revocations, stamped []*schema.Account) *schema.Carried {
	news, known := &schema.Carried{}, map[string]*schema.Account{}
	for _, token := range latestTokens(l.Accounts(), stamped, l.pool.Carried.GetTokens()) {
		known[token.Name] = token
	}
	for _, token := range later.Tokens {
		if outranks(token, known[token.Name]) {
			news.Tokens = append(news.Tokens, token)
		}
	}
	for _, hash := range later.Invitations {
		isIt := func(carried []byte) bool { return bytes.Equal(carried, hash) }
		if l.invitation(hash) == nil && !slices.ContainsFunc(l.pool.Carried.GetInvitations(), isIt) {
			news.Invitations = append(news.Invitations, hash)
		}
	}
	return news
}

// accountsAfter gives each account its later token, if any. If that would leave no operator, those that only
// other histories had are added. If there are none, the operators stay, since the ledger refuses to lose its last.
func (l *Ledger) accountsAfter(tokens []*schema.Account) []*schema.Account {
	after := maps.Clone(l.accounts)
	var given, ended []*schema.Account
	for _, token := range tokens {
		account := l.Account(token.Name).CloneVT()
		if account == nil {
			continue
		}
		account.TokenHash, account.TokenStamp = token.TokenHash, token.TokenStamp
		if account.Role != token.Role { // the name was given out twice
			account.TokenHash = nil
		}
		switch after[account.Name] = account; {
		case bytes.Equal(account.TokenHash, l.Account(token.Name).TokenHash):
		case isHash(account.TokenHash):
			given = append(given, account)
		default:
			ended = append(ended, account)
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(after)), canOperate) {
		heirs := slices.DeleteFunc(latestTokens(l.pool.Carried.GetTokens(), tokens), func(token *schema.Account) bool {
			return !canOperate(token) || after[token.Name] != nil
		})
		if given = append(given, heirs...); len(heirs) == 0 {
			ended = slices.DeleteFunc(ended, func(a *schema.Account) bool { return a.Role == schema.Role_ROLE_OPERATOR })
		}
	}
	changed := slices.Concat(given, ended)
	for _, account := range changed {
		if l.RulesVersion() < 6 {
			account.TokenStamp = 0
		}
	}
	return changed
}
