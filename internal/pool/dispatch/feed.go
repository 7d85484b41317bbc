package dispatch

import "math"

// leasesPerCall keeps a new job or a fault search on a large fleet from holding up all else.
const leasesPerCall = 2048

// An agent is hungry if it had room when there was nothing for it. It sends nothing that would
// prompt another try, so all such agents are offered fresh work in turn.
type feeding struct {
	hungry []*agent
	toFeed float64 // how many of them are due for an offer
	// anyUncut is false only if no job has fresh work.
	anyUncut bool
	// period is the shortest time in which some job wants them all to have an offer. It holds until periodUntil.
	period, periodUntil float64
}

func (f *feeding) markHungry(a *agent) {
	if !a.isHungry && a.Connected() && a.hasRoom() {
		a.isHungry, f.hungry = true, append(f.hungry, a)
	}
}

// feedAllSoon is for when there may be work for all who have room.
func (f *feeding) feedAllSoon() { f.toFeed = float64(len(f.hungry)) }

// offerWork begins that at once. Those that it does not reach get their offers at the next ticks.
func (d *Dispatcher) offerWork() {
	d.feedAllSoon()
	d.feed(leasesPerCall)
}

// notePaceOfOffers has the hungry agents offered work several times in one of the job's shards.
func (d *Dispatcher) notePaceOfOffers(w *work) {
	period := max(w.outlook.shardTime/checksPerShard, retryInterval)
	hasUse := w.hasFreshWork() || len(w.waiting) > 0 // probation may bring back the voters that it lacks
	if hasUse && (period <= d.period || d.now >= d.periodUntil) {
		d.period, d.periodUntil = period, d.now+longestUntended
	}
}

func (d *Dispatcher) feedInTurn(elapsed float64) {
	d.anyUncut = d.total.behind > 0 || d.anyHasFreshWork()
	if d.anyUncut {
		d.toFeed += float64(len(d.hungry)) * elapsed / max(d.period, retryInterval)
	}
	d.toFeed = min(d.toFeed, float64(len(d.hungry)))
	d.feed(leasesPerSecond * d.pace.stride)
}

// feed makes offers that come to about so many leases.
func (d *Dispatcher) feed(leases float64) {
	count := whole(min(d.toFeed, math.Ceil(leases/d.everyone.census.meanSlots)), len(d.hungry))
	if count == 0 || !d.anyUncut {
		return
	}
	batch := d.hungry[:count]
	d.hungry, d.toFeed = d.hungry[count:], d.toFeed-float64(count)
	d.random.Shuffle(count, func(i, k int) { batch[i], batch[k] = batch[k], batch[i] })
	for _, a := range batch {
		a.isHungry = false
		d.wantFill(a)
	}
}
