package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// A ledger that goes back in time would let in all whom it had shut out since. So it lists those for other servers to keep.
// A list from writes that the ledger lacks only ever takes rights away: every token that it does not have, and all that it has
// revoked or banned. It spares only what was granted in a later generation than its own, since it cannot have known of that.

// RepeatActor is in the audit log for what a pool has done again after a restore or a rollback.
const RepeatActor = "(repeated)"

// Revocations are all that operators have shut out.
type Revocations struct {
	// Tokens has that of each account, which is none if it is revoked.
	Tokens []*schema.Account `json:"tokens,omitempty"`
	// Invitations has the hashes of their secrets, and Machines their public keys.
	Invitations [][]byte `json:"invitations,omitempty"`
	Machines    [][]byte `json:"machines,omitempty"`
	// Keys were banned before they joined.
	Keys     [][]byte `json:"keys,omitempty"`
	Gateways []string `json:"gateways,omitempty"`
	// BanStamps are only for a leader of release 0.7.0.
	BanStamps []*schema.BanStamp `json:"ban_stamps,omitempty"`
}

// carry keeps the revoked invitations that this history has no record for, so that the pool's list never gets shorter.
func (book *accountBook) carry(news *schema.Carried) {
	carried := &schema.Carried{Invitations: slices.Concat(book.pool.Carried.GetInvitations(), news.Invitations)}
	if book.RulesVersion() <= stampRules {
		carried.Tokens = book.carryStamps(news.Tokens)
	}
	book.pool.Carried = carried
}

// noteBan is for a command that bans a machine or lifts its ban.
func (book *workerBook) noteBan(key []byte, wasBanned, isBanned bool, stamp int64) {
	switch version := book.RulesVersion(); {
	case version == stampRules && (wasBanned || isBanned):
		book.stampBan(key, stamp)
	case version > stampRules:
		book.pool.Pardons = slices.DeleteFunc(book.pool.Pardons, func(p *schema.Pardon) bool { return bytes.Equal(p.PublicKey, key) })
		if !isBanned {
			book.pool.Pardons = append(book.pool.Pardons, &schema.Pardon{PublicKey: bytes.Clone(key), Epoch: book.pool.Epoch})
		}
	}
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
	return c.outcome.changedToken || command.GetPutInvitation().GetRevoked()
}

// LastRevocation returns the log index at which [Ledger.Revocations] or the epoch last changed since the ledger was loaded, or zero.
func (c *clerk) LastRevocation() uint64 { return c.lastRevocation }

// RevokedInHalt reports whether an operator has changed that list since the pool halted, and since the ledger was loaded.
func (c *clerk) RevokedInHalt() bool { return c.revokedInHalt }

// Revocations returns a list that no later command changes.
func (l *Ledger) Revocations() Revocations {
	r := Revocations{
		Invitations: slices.Clone(l.pool.Carried.GetInvitations()),
		Keys:        slices.Clone(l.pool.BannedKeys), Gateways: slices.Clone(l.pool.RevokedGateways), BanStamps: slices.Clone(l.pool.BanStamps),
	}
	for _, account := range l.Accounts() {
		r.Tokens = append(r.Tokens, tokenOf(account))
	}
	for _, invitation := range l.Invitations() {
		if invitation.Revoked {
			r.Invitations = append(r.Invitations, invitation.Hash)
		}
	}
	for _, w := range l.NotableWorkers() {
		if w.isBannedOnPurpose() {
			r.Machines = append(r.Machines, w.PublicKey())
		}
	}
	slices.SortFunc(r.Machines, bytes.Compare)
	return r
}

// AsOfNow is for a list from the ledger's own past. It leaves out the tokens and bans that may have changed since.
// The rest is news only if a restore has lost records to damage.
func (l *Ledger) AsOfNow(earlier Revocations) Revocations {
	earlier.Tokens, earlier.Keys = l.Revocations().Tokens, nil
	earlier.Machines = slices.DeleteFunc(slices.Clone(earlier.Machines), func(key []byte) bool { return l.WorkerByKey(key) != nil })
	return earlier
}

// CommandsToRepeat returns those that shut out whatever a list of some epoch does, and this ledger lets in.
// The ledger's own list then has all of the other.
func (l *Ledger) CommandsToRepeat(list Revocations, epoch uint64) []*schema.Command {
	isLater := func(granted uint64) bool { return timeline.Generation(granted) > timeline.Generation(epoch) }
	commands := slices.Concat(l.tokensToEnd(list.Tokens, isLater), l.invitationsToRevoke(list.Invitations), l.bansToRepeat(slices.Concat(list.Machines, list.Keys), isLater))
	for _, name := range list.Gateways {
		if !slices.Contains(l.pool.RevokedGateways, name) {
			commands = append(commands, &schema.Command{Op: &schema.Command_RevokeGateway{RevokeGateway: name}})
		}
	}
	return commands
}

// tokensToEnd spares the operators if none would be left, since the ledger refuses to lose its last.
func (l *Ledger) tokensToEnd(tokens []*schema.Account, isLater func(epoch uint64) bool) (commands []*schema.Command) {
	listed := map[string]*schema.Account{}
	for _, token := range tokens {
		listed[token.Name] = token
	}
	stands := func(a *schema.Account) bool {
		return isHash(a.TokenHash) && (isLater(a.TokenEpoch) || bytes.Equal(a.TokenHash, listed[a.Name].GetTokenHash()))
	}
	hasOperator := slices.ContainsFunc(l.Accounts(), func(a *schema.Account) bool { return canOperate(a) && stands(a) })
	for _, account := range l.Accounts() {
		token := listed[account.Name]
		wasRevoked := token != nil && len(token.TokenHash) == 0 && !token.Lapsed
		losesToken := isHash(account.TokenHash) && !stands(account) && (hasOperator || !canOperate(account))
		isNoLongerDue := account.Lapsed && wasRevoked
		if !losesToken && !isNoLongerDue {
			continue
		}
		account = account.CloneVT()
		account.TokenHash, account.TokenEpoch, account.Lapsed = nil, 0, !wasRevoked && l.RulesVersion() > stampRules
		commands = append(commands, &schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}})
	}
	return commands
}

func (l *Ledger) invitationsToRevoke(hashes [][]byte) (commands []*schema.Command) {
	carried, news := map[string]bool{}, &schema.Carried{}
	for _, hash := range l.pool.Carried.GetInvitations() {
		carried[string(hash)] = true
	}
	for _, hash := range hashes {
		switch invitation := l.invitation(hash).CloneVT(); {
		case invitation == nil && !carried[string(hash)]:
			news.Invitations = append(news.Invitations, hash)
		case invitation != nil && !invitation.Revoked:
			invitation.Revoked = true
			commands = append(commands, &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
		}
	}
	if len(news.Invitations) > 0 && l.RulesVersion() >= stampRules {
		commands = append(commands, &schema.Command{Op: &schema.Command_Carry{Carry: news}})
	}
	return commands
}

func (l *Ledger) bansToRepeat(keys [][]byte, isLater func(epoch uint64) bool) (commands []*schema.Command) {
	pardoned := map[string]bool{}
	for _, pardon := range l.pool.Pardons {
		pardoned[string(pardon.PublicKey)] = isLater(pardon.Epoch)
	}
	for _, key := range keys {
		switch w := l.WorkerByKey(key); {
		case pardoned[string(key)], l.KeyBanned(key):
		case w == nil:
			commands = append(commands, &schema.Command{Op: &schema.Command_KeyBan{KeyBan: &schema.KeyBan{PublicKey: key, Banned: true}}})
		case !w.isBannedOnPurpose():
			commands = append(commands, &schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(w.id), Banned: true}}})
		}
	}
	return commands
}
