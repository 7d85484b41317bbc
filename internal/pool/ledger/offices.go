package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// An office is an account that sets the terms of one owner's machines. The terms outlast its token, since
// a restore or a revocation must not set those machines working in office hours.

// OfficeOf returns the account that sets a worker's terms, or nil.
func (book *accountBook) OfficeOf(w *Worker) *schema.Account {
	if !book.HasOffices() {
		return nil
	}
	return book.offices[foldOwnerName(w.OwnerName())]
}

// HasLatestTerms reports whether an office, which may be nil, has set its terms since the pool can last have lost a change of them.
func (l *Ledger) HasLatestTerms(office *schema.Account) bool {
	return office.GetTermsSetBeforeEpoch() == l.pool.Epoch+1 && !l.pool.Restoring && l.pool.Halted == ""
}

// HasOffices reports whether any account is an office's.
func (book *accountBook) HasOffices() bool { return len(book.offices) > 0 }

// SeenAt returns when a leader last noted that an office's machine was connected, in Unix seconds, or zero.
func (w *Worker) SeenAt() int64 { return w.record.SeenAt }

// putAnyAccount keeps an office's terms as they are, so that an operator's edit undoes no change of the office's.
func (l *Ledger) putAnyAccount(account *schema.Account) error {
	if account.GetRole() != schema.Role_ROLE_OFFICE {
		return l.putAccount(account)
	}
	old := l.offices[foldOwnerName(account.Owner)]
	switch {
	case old == nil && l.accounts[account.Name] != nil:
		return refuse("the account %q exists", account.Name)
	case old != nil && old.Name != account.Name:
		return refuse("the machines of %q have the office account %q: `tidepool account token` gives it a new token", account.Owner, old.Name)
	case old != nil:
		account.Terms, account.TermsSetBeforeEpoch = old.Terms, old.TermsSetBeforeEpoch
	}
	err := l.putAccount(account)
	if err == nil && old == nil {
		l.announceTerms(account)
	}
	return err
}

func (l *Ledger) setTerms(name, terms string) error {
	account := l.accounts[name]
	if account.GetRole() != schema.Role_ROLE_OFFICE {
		return refuse("%q is not an office's account", name)
	}
	if account.Terms != terms || !l.HasLatestTerms(account) {
		account.Terms, account.TermsSetBeforeEpoch = terms, l.pool.Epoch+1
		l.save(nameKey(accountKind, name), account)
		l.announceTerms(account)
	}
	return nil
}

func (l *Ledger) announceTerms(office *schema.Account) {
	if id, known := l.ownerID(office.Owner); known {
		l.outcome.AgentTerms, l.outcome.OnlyOwner = true, &id
	}
}

func (book *workerBook) noteSighting(sighting *schema.Sighting) {
	for _, id := range sighting.Workers {
		if w := book.Worker(WorkerID(id)); w != nil {
			w.record.SeenAt = sighting.Time
			book.saveWorker(w)
		}
	}
}
