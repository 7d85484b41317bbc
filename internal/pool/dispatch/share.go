package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// An analyst is a party to the fair share. Fresh work goes to whoever has been
// served least for their share.
type analyst struct {
	name string
	// work has all of its jobs that have one, and inTurn those that fresh blocks are cut from, by rank.
	work, inTurn []*work
	// served is the work leased for it, each block's divided by its fraction when that block was cut.
	// So what it began on an idle pool is not held against it once others have come.
	served  float64
	share   float64
	lastCut float64
	// fraction is the part of the fleet that it can count on.
	fraction float64
	// slots is how many its leases had when they were last counted. It has had less than its fraction since shortSince.
	slots      int
	shortSince float64
	precedent  precedent
}

type fairShare struct {
	analysts []*analyst // those with work, least served first
	accounts map[string]*analyst
	// How far the analysts who get fresh work have been served, and the cost of a shard of the
	// last such work. A shard of unknown cost is charged as much, until it has run for longer.
	servedUpTo, lastCost float64
	slotCount            slotCount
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
	l.task.work.analyst.served += (seconds - l.charged) / l.task.fraction
	l.charged = seconds
}

func (d *Dispatcher) enlist(w *work) {
	name := w.job.Order().Analyst
	a := d.accounts[name]
	if a == nil {
		a = &analyst{name: name, share: ledger.ShareOf(d.ledger.Account(name))}
		d.accounts[name] = a
	}
	if len(a.work) == 0 {
		d.analysts, a.shortSince = append(d.analysts, a), 0
	}
	w.analyst, a.work = a, append(a.work, w)
}

func (d *Dispatcher) discharge(w *work) {
	a := w.analyst
	a.work = slices.DeleteFunc(a.work, func(other *work) bool { return other == w })
	if len(a.work) == 0 {
		d.analysts = slices.DeleteFunc(d.analysts, func(other *analyst) bool { return other == a })
	}
}

func (a *analyst) hasFreshWork() bool { return slices.ContainsFunc(a.inTurn, (*work).hasFreshWork) }

// sortAnalysts is an insertion sort, since at most a few have moved since the last.
func (d *Dispatcher) sortAnalysts() {
	for i := 1; i < len(d.analysts); i++ {
		for k := i; k > 0 && d.analysts[k].served < d.analysts[k-1].served; k-- {
			d.analysts[k], d.analysts[k-1] = d.analysts[k-1], d.analysts[k]
		}
	}
}

// weighAnalysts works out each one's fraction, against those that compete for fresh work.
func (d *Dispatcher) weighAnalysts() {
	d.advanceClock()
	total, burst := 0.0, burstShare*d.everyone.census.capacity*d.lastCost
	for _, a := range d.analysts {
		a.share = ledger.ShareOf(d.ledger.Account(a.name))
		if a.hasFreshWork() {
			total += a.share
		}
	}
	for _, a := range d.analysts {
		if a.hasFreshWork() {
			a.fraction = a.share / total
		} else {
			a.fraction = a.share / (total + a.share)
		}
		a.served = max(a.served, d.servedUpTo-burst/a.fraction) // time without work earns no more than one burst
	}
}

// advanceClock moves servedUpTo to the middle of those who have lately had fresh
// work. Neither one whom few agents can serve, nor one who is in debt, can drag it along.
func (d *Dispatcher) advanceClock() {
	const lately = 8 // shards' times
	d.sortAnalysts()
	var served []float64
	for _, a := range d.analysts {
		if a.lastCut > 0 && a.hasFreshWork() && d.now-a.lastCut < max(lately*d.lastCost, retryInterval) {
			served = append(served, a.served)
		}
	}
	if len(served) > 0 {
		d.servedUpTo = max(d.servedUpTo, served[(len(served)-1)/2])
	}
}
