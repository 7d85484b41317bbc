package dispatch

import (
	"cmp"
	"slices"
)

// The fair share is dealt out as slots come free, and a shard may run for as long as its job's time-out.
// So an analyst who has long had less than their share gets slots back from leases that show no sign
// of ending. Those runs are lost, so the youngest go first.
//
// A lease is safe from a job until it has run twice as long as any run which that job has lost in this way.
// Otherwise two jobs of long shards could end each other's runs for ever.
//
// A stream of small jobs could do the same, in a pool so small that each needs every agent. So a job that has had to start
// again and again, and is within its share, keeps its runs until they are twice as long as any that it has lost.

const (
	reclaimInterval, agentsCountedPerSecond = 5.0, 50_000
	// An analyst must have been short for shortPatience seconds, and a lease must have run for longRun.
	shortPatience, longRun = 30, 60
	// A lease that is known to end within soonEnough seconds is left to do so. Nothing is known of one that has run farOverdue times as long as expected.
	soonEnough, farOverdue = 600, 8
	mostSetbacks           = 3
)

// setbacks counts how often a job has lost runs that had begun since it last did so. An answer sets it back to zero.
type setbacks struct {
	count int
	last  float64
}

// A slotCount finds out who has the fleet's slots. A large fleet is counted over many ticks.
type slotCount struct {
	// The next count begins at dueAt. One that is under way has yet to meet the first unmet agents of the roster.
	dueAt float64
	unmet int
	// followsAnother says that it began in time, so that those who were short at the last count have been so since.
	followsAnother bool
	slots          map[*analyst]int
	// long are the leases that show no sign of ending.
	long []*lease
}

func (d *Dispatcher) reclaim() {
	c := &d.slotCount
	if c.slots == nil {
		if d.now < c.dueAt || len(d.shares.All()) < 2 {
			return
		}
		*c = slotCount{unmet: d.everyone.Size(), followsAnother: d.now < c.dueAt+d.tuning.spedUp(reclaimInterval), slots: map[*analyst]int{}}
	}
	end := min(c.unmet, d.everyone.Size())
	c.unmet = max(end-1-int(agentsCountedPerSecond*d.pace.stride), 0)
	for _, m := range d.everyone.Machines()[c.unmet:end] {
		d.countSlots(d.agentOf(m))
	}
	if c.unmet == 0 {
		d.takeSlots()
		*c = slotCount{dueAt: d.now + d.tuning.spedUp(reclaimInterval)}
	}
}

func (d *Dispatcher) countSlots(a *agent) {
	c := &d.slotCount
	for _, l := range a.held {
		if !l.running() || l.task.work.retired {
			continue
		}
		c.slots[l.task.work.analyst] += l.width()
		// While the leader is behind, every lease seems long. So does a block that has several shards for each slot.
		isLong := !d.pace.overloaded && d.ran(l) >= d.tuning.spedUp(longRun)*float64(l.span.Size())/float64(l.width())
		if isLong && !d.endsSoon(l) {
			c.long = append(c.long, l)
		}
	}
}

// endsSoon does not fear the worst of a lease that is merely late, while others of its job still end. A rescue does, since
// a copy costs only one run. This would lose one that is nearly done.
func (d *Dispatcher) endsSoon(l *lease) bool {
	expected, ran := l.agent.expects(l.task), d.ran(l)
	left := timeLeft(expected, ran)
	if ran > farOverdue*expected || l.task.work.answeredAt < l.startedAt+expected {
		left = d.remaining(l)
	}
	return expected > 0 && left <= d.tuning.spedUp(soonEnough)
}

// takeSlots acts on a count that has ended.
func (d *Dispatcher) takeSlots() {
	c, budget := &d.slotCount, leasesPerCall
	for _, a := range d.shares.All() {
		a.Party.slots = c.slots[a.Party]
	}
	youngestFirst := func(a, b *lease) int { return cmp.Compare(b.startedAt, a.startedAt) }
	for _, next := range slices.Clone(d.shares.All()) {
		short := next.Party
		if !c.followsAnother || d.surplus(short) >= 0 || short.shortSince == 0 {
			short.shortSince = d.now
		}
		if d.now-short.shortSince < d.tuning.spedUp(shortPatience) {
			continue
		}
		if !slices.IsSortedFunc(c.long, youngestFirst) {
			slices.SortStableFunc(c.long, youngestFirst)
		}
		for i := 0; i < len(c.long) && budget > 0 && d.surplus(short) < 0; i++ {
			taken := d.takeSlot(short, c.long[i])
			if taken {
				budget--
			}
		}
	}
}

// surplus returns how many more slots the analyst has than their share.
func (d *Dispatcher) surplus(a *analyst) float64 {
	return float64(a.slots) - a.Fraction()*float64(d.everyone.census.slots)
}

// takeSlot ends a long lease, if an analyst who is short has a use for its slot.
func (d *Dispatcher) takeSlot(short *analyst, long *lease) bool {
	a, holder := long.agent, long.task.work.analyst
	if !long.running() || long.task.work.retired || holder == short || !d.available(a) || !a.MayVote() {
		return false
	}
	// A run that is on time will free its slot by itself. It is lost only for an analyst who could not even begin.
	if expected := a.expects(long.task); expected > 0 && d.overdueBy(long, expected) <= 0 && short.slots > 0 {
		return false
	}
	loser := long.task.work
	if loser.setbacks.count >= mostSetbacks && d.ran(long) < 2*loser.lostRun && d.surplus(holder) < 1 {
		return false
	}
	outlasted := func(w *work) bool { return w.analyst == short && d.ran(long) >= 2*w.lostRun }
	kept := func(l *lease) bool { return !l.running() && outlasted(l.task.work) }
	// In a small pool, a quorum may need this very agent, however little its holder has.
	waits := (slices.ContainsFunc(a.held, kept) || slices.ContainsFunc(a.owed, kept)) && (d.surplus(holder) >= 1 || short.slots == 0)
	fresh := slices.IndexFunc(short.inTurn, func(w *work) bool {
		return outlasted(w) && w.hasFreshWork() && w.roster.census.idleShare < idleEnough && d.mayTake(a, w) && !d.mustAwaitConfirmers(a, w)
	})
	if !waits && (fresh < 0 || d.surplus(holder) < 1 && short.slots > 0) {
		return false
	}

	var wanting *work
	if !waits {
		wanting = short.inTurn[fresh]
	}
	holder.slots, short.slots = holder.slots-long.width(), short.slots+long.width()
	loser.lostRun = max(loser.lostRun, d.ran(long))
	if long.startedAt >= loser.setbacks.last {
		loser.setbacks = setbacks{loser.setbacks.count + 1, d.now}
	}
	for _, w := range holder.work { // or the holder would have the slot again between a vote and its confirmation
		w.rests[a.ID()] = rest{since: d.now, until: d.now + d.tuning.spedUp(longRun), offers: a.offers}
	}
	long.charge(max(long.charged, d.ran(long)*a.SpeedNow()*float64(long.width())))
	behind := slices.DeleteFunc(slices.Concat(a.owed, a.held), func(l *lease) bool { return l.running() || l.task.work.analyst != holder })
	for _, l := range append(behind, long) {
		d.giveBack(l)
	}
	if wanting != nil && wanting.hasFreshWork() && !wanting.retired {
		d.send(d.assign(a, d.cut(wanting, wanting.uncut.next(), 0)))
	}
	d.wantFill(a)
	return true
}

// giveBack withdraws a lease. A block that nobody has voted on then waits for its analyst's turn, as fresh work does.
func (d *Dispatcher) giveBack(l *lease) {
	t := l.task
	d.withdraw(l)
	if t.place >= 0 && !t.side && t.trouble == nil && len(t.leases) == 0 && !t.work.job.Block(t.span).Exists() {
		d.dropTask(t)
		t.work.uncut.add(wholeGap(t.span))
		d.offer(t.work)
	}
	d.supply(t)
}
