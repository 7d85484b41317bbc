package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A restored ledger cannot know which rights were taken away after its backup, so all of them lapse.
// Nothing gives one back but a new word of whoever may grant it. What had been granted is noted, to make that easy.

// endRights leaves the pool with one token, which is that of the operator who has restored it.
// That operator takes the place of any account of the same name.
func (l *Ledger) endRights(operator *schema.Account) error {
	if operator.GetName() == "" || !canOperate(operator) || !isHash(operator.TokenHash) {
		return refuse("a restored pool needs an operator with a token")
	}
	clear(l.tokens)
	for _, account := range l.Accounts() {
		account.TokenHash, account.Lapsed = nil, account.Lapsed || isHash(account.TokenHash)
		l.save(nameKey(accountKind, account.Name), account)
	}
	for _, invitation := range l.Invitations() {
		if invitation.Uses < invitation.MaxUses { // no clock decides whether it has expired
			invitation.Revoked = true
			l.save(nameKey(invitationKind, invitation.Hash), invitation)
		}
	}
	l.endShares()
	l.suspendMachinesRights()
	l.pool.Restoring = true
	return l.putAccount(operator)
}

// endUnlistedRights is for an epoch that ends a halt, and so gives up some writes. Gateways keep a list of the other rights.
func (l *Ledger) endUnlistedRights() {
	if l.pool.Halted != "" && l.RulesVersion() > stampRules {
		l.endShares()
		l.suspendMachinesRights()
	}
}

// dateRestoredToken comes as an epoch begins. A restore makes its operator's token before it knows its epoch.
func (l *Ledger) dateRestoredToken() {
	if !l.pool.Restoring {
		return
	}
	l.pool.Restoring = false
	for _, account := range l.tokens {
		account.TokenEpoch = l.pool.Epoch
		l.save(nameKey(accountKind, account.Name), account)
	}
}

func (l *Ledger) endShares() {
	for j := range l.jobsWhose(func(r *schema.Job) bool { return len(r.Settings.GetSharedWith()) > 0 }) {
		l.noteReaders(j, nil)
		j.record.Settings.SharedWith = nil
		l.saveJob(j)
	}
	for _, id := range l.setIDs() {
		if s := l.Set(id); s != nil && len(s.record.Settings.GetSharedWith()) > 0 {
			s.record.Settings.SharedWith, s.record.AddedReaders = nil, nil
			l.saveSet(s)
		}
	}
}

func (l *Ledger) suspendMachinesRights() {
	l.pool.Pardons = nil
	for _, w := range slices.Clone(l.Workers()) {
		r, pardoned := w.record, w.BannedAt() > 0 && !w.Banned()
		if !r.Vouched && r.Group == "" && !pardoned {
			continue
		}
		had := &schema.Unconfirmed{Vouched: r.Vouched, Group: r.Group, Pardoned: pardoned}
		if earlier := r.Unconfirmed; earlier != nil {
			had.Vouched, had.Group, had.Pardoned = had.Vouched || earlier.Vouched, cmp.Or(had.Group, earlier.Group), had.Pardoned || earlier.Pardoned
		}
		l.setVouched(w, false)
		r.Group, r.Banned, r.Unconfirmed = "", r.Banned || pardoned, had
		l.saveWorker(w)
	}
}

// Unconfirmed returns what the worker had before a restore, and gets back only if an operator confirms it, or nil.
func (w *Worker) Unconfirmed() *schema.Unconfirmed { return w.record.Unconfirmed }

// AwaitsConfirmation is false for a machine that has left, or that an operator has banned.
func (w *Worker) AwaitsConfirmation() bool {
	return w.Unconfirmed() != nil && !w.Left() && !w.isBannedOnPurpose()
}

func (w *Worker) isBannedOnPurpose() bool { return w.Banned() && !w.Unconfirmed().GetPardoned() }

// UnconfirmedWorkers returns those that await confirmation, in the order in which they joined.
func (book *workerBook) UnconfirmedWorkers() []*Worker {
	waiting := slices.DeleteFunc(slices.Clone(book.notable), func(w *Worker) bool { return !w.AwaitsConfirmation() })
	slices.SortFunc(waiting, func(a, b *Worker) int { return cmp.Compare(a.id, b.id) })
	return waiting
}

// decide is for an operator's newer word on one of the worker's rights, which no confirmation may undo.
func (w *Worker) decide(forget func(*schema.Unconfirmed)) {
	if u := w.record.Unconfirmed; u != nil {
		if forget(u); u.SizeVT() == 0 {
			w.record.Unconfirmed = nil
		}
	}
}

func (l *Ledger) confirm(id WorkerID) error {
	w := l.Worker(id)
	if w == nil {
		return refuse("there is no worker %d", id)
	}
	had := w.Unconfirmed()
	if !w.AwaitsConfirmation() {
		return refuse("worker %d has nothing to confirm, or is banned, or has left", w.Number())
	}
	if had.Pardoned {
		w.record.Banned = false
		l.noteBan(w.PublicKey(), true, false, 0)
		l.reviewVotesOf(w)
	}
	w.record.Group, w.record.Unconfirmed = cmp.Or(had.Group, w.Group()), nil
	l.setVouched(w, w.Vouched() || had.Vouched)
	l.saveWorker(w)
	l.outcome.Worker = id
	return nil
}
