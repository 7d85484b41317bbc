package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/share"
)

type account = share.Account[*analyst]

// An analyst is a party to the fair share.
type analyst struct {
	account
	name string
	// work has all of its jobs that have one, and inTurn those that fresh blocks are cut from, by rank.
	work, inTurn []*work
	// slots is how many its leases had when they were last counted. It has had less than its fraction since shortSince.
	slots      int
	shortSince float64
	precedent  precedent
	// expressPaidAt is when the small jobs that have gone ahead will have been made up for.
	expressPaidAt float64
}

type fairShare struct {
	shares   share.Table[*analyst] // of those with work
	accounts map[string]*analyst
	// lastCost is that of a shard of the last fresh work. A shard of unknown cost is charged as much, until it has run for longer.
	lastCost  float64
	slotCount slotCount
}

// An analyst who has had no work may be served burstShare of a shard on every
// slot ahead of the others, so that a small job starts all at once.
const burstShare = 1.0 / 16

// isExtra reports whether a further lease of the task would be one more than its job's assurance takes when all goes well.
// The pool pays for those, and for its own checks: an analyst cannot help it if liars or slow machines meet one job and not another.
func (t *task) isExtra() bool {
	runs := quorum.Trusted
	if t.work.job.Strict() {
		runs = quorum.Full
	}
	return t.side || t.firstIndex != 0 && t.Heard()+len(t.leases) >= runs
}

// charge sets what a lease costs its analyst.
func (l *lease) charge(seconds float64) {
	if l.extra {
		return
	}
	l.task.work.analyst.Charge(seconds-l.charged, l.task.fraction)
	l.charged = seconds
}

func (d *Dispatcher) enlist(w *work) {
	name := w.job.Order().Analyst
	a := d.accounts[name]
	if a == nil {
		a = &analyst{name: name}
		a.Party, d.accounts[name] = a, a
	}
	if len(a.work) == 0 {
		d.shares.Join(&a.account)
		a.shortSince = 0
	}
	w.analyst, a.work = a, append(a.work, w)
}

func (d *Dispatcher) discharge(w *work) {
	a := w.analyst
	a.work = slices.DeleteFunc(a.work, func(other *work) bool { return other == w })
	if len(a.work) == 0 {
		d.shares.Leave(&a.account)
	}
}

func (a *analyst) hasFreshWork() bool { return slices.ContainsFunc(a.inTurn, (*work).hasFreshWork) }

func (f *fairShare) anyHasFreshWork() bool {
	return slices.ContainsFunc(f.shares.All(), func(a *account) bool { return a.Party.hasFreshWork() })
}

func (d *Dispatcher) weighAnalysts() {
	const lately = 8 // shards' times
	terms := share.Terms{Lately: d.now - max(lately*d.lastCost, retryInterval), Burst: burstShare * d.everyone.census.capacity * d.lastCost}
	d.shares.Weigh(terms, func(a *analyst) (float64, bool) { return ledger.ShareOf(d.ledger.Account(a.name)), a.hasFreshWork() })
}
