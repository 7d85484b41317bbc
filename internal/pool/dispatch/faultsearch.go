package dispatch

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A faultSearch looks for machines that share a caught worker's bug, before two of them meet on a block.
//
//  1. It narrows: the liar and others run parts of the block, to find the smallest range that shows the lie.
//  2. It widens: that range goes to a sample of the fleet, and to all if one of them repeats the lie.
//
// These runs are probes, which are no votes, so a search convicts nobody. Whoever repeats
// the lie is leased the whole block, and the ledger weighs that answer as it does any dissent.
type faultSearch struct {
	work     *work
	catch    ledger.Catch
	blockLie []byte // the answer that was caught
	begun    bool
	retries  int
	// mayBePassing says that it is for a slip, which its worker has yet to repeat. isResumed says that it may have been begun before.
	mayBePassing, isResumed bool

	// span is the smallest range so far on which the liar answered lie.
	span reduce.Block
	lie  []byte
	// parts are those of span that may yet show the lie. It is nil unless the search is narrowing.
	parts map[reduce.Block]*part

	// It has yet to consider so many unasked workers, from the id next on: for its sample, or for certain once the lie was repeated.
	next, unasked int
	repeated      bool
	asked         map[*agent]bool
	heard         int
	suspects      []*agent // have repeated the lie, and await their lease of the block
	// So many of those have since given the block's right answer, and so many another.
	cleared, wrong int

	awaited  []*task // for parts, and for suspects
	deadline float64
}

// A part holds the answers so far for a part of a search's range.
type part struct{ liars, others []byte }

const (
	// A range is narrowed to one of 2^narrowLevels parts at a time. Each goes to
	// the liar and to partWitnesses others, in case one has gone.
	narrowLevels, partWitnesses = 4, 2
	// A large range that some part's runs have left open is narrowed again, up to narrowingRetries times.
	narrowingRetries = 2
	// The block goes to firstSuspects at a time, and to one more for each that gets it wrong.
	firstSuspects = 32
	// One in sampleOneIn workers gets the range, but at least leastSample of them: that
	// finds a bug that one in 500 shares six times in seven, whatever the fleet's size.
	sampleOneIn, leastSample = 40, 1000
	// A long job spends up to sampleCredit of its credit on a larger sample, since each
	// machine that a search misses may use up some of the job's risk budget.
	sampleCredit = 0.125
	// Workers on the liar's platform, if it is rare, are samePlatformBoost times as likely to get it.
	samePlatformBoost = 4
	// A search has told all that it will once enoughHeard of its probes are answered,
	// or after probePatience times their expected time.
	enoughHeard, probePatience = 0.9, 3
	// The searches' share of the fleet's time is saved up for at most longestSaving seconds.
	longestSaving = 24 * 3600
	// While the leader is short, they also get only probedShare of its planned votes. A small share of a huge fleet's time is more probes than it can count.
	// Those that a seal waits for have awaitedShare besides, and those of a job that is not all cut go earlySlowing times as slowly.
	probedShare, awaitedShare, earlySlowing = 1.0 / 8, 1.0 / 4, 2
	// A new leader has met even a huge fleet within rollCallSeconds.
	rollCallSeconds = 15
)

func (d *Dispatcher) fundSearches(seconds float64) {
	rate := d.tuning.SearchShare * d.everyone.census.capacity
	d.searchFunds = min(d.searchFunds+rate*seconds, rate*d.tuning.spedUp(longestSaving))
	d.probesDue = min(d.probesDue+probedShare*d.pace.planned*seconds, probedShare*d.pace.planned*longestUntended)
	d.awaitedDue = min(d.awaitedDue+awaitedShare*d.pace.planned*seconds, awaitedShare*d.pace.planned*longestUntended)
}

// dueFor returns the count of the probes that a leader which is short may send for a search.
func (d *Dispatcher) dueFor(s *faultSearch) *float64 {
	if s.isAwaited() && d.awaitedDue >= 1 {
		return &d.awaitedDue
	}
	return &d.probesDue
}

// isAwaited reports whether every shard of its job has been accepted. Its probes then go ahead of other leases.
func (s *faultSearch) isAwaited() bool { return s != nil && s.work.votedAt != never }

// searchCredit returns what the job's remaining time will add to the funds.
func (d *Dispatcher) searchCredit(w *work) float64 {
	return d.tuning.SearchShare * w.roster.census.capacity * min(w.outlook.horizon, d.tuning.spedUp(longestSaving))
}

func (d *Dispatcher) isExposed(w *ledger.Worker) bool {
	a := d.agent(w.ID())
	return a != nil && a.exposed
}

// needsSearch leaves out a machine that has never been right: it cannot earn the trust that would make its like dangerous.
// It also leaves out a catch on an assigned engine, where no machine's vote could repeat the lie, and one whose search is logged as over.
func (d *Dispatcher) needsSearch(c ledger.Catch) bool {
	return c.Job.Running() && !d.isExposed(c.Worker) && c.Worker.ConfirmedShards() > 0 && c.Verdict.Engine == 0 && c.Verdict.Index > c.Job.CatchesSearchedThrough()
}

// followCatch starts a search, and reports whether the catch tells a running job of a fault that no search had found.
func (d *Dispatcher) followCatch(c ledger.Catch) (isNewFault bool) {
	w := d.workByID[c.Job.ID()]
	if w == nil || !d.needsSearch(c) {
		return false
	}
	if s, isNew := d.searchFor(w, c); isNew {
		d.beginSearch(s)
	}
	return true
}

// searchFor finds or makes the search for a lie. It returns nil if searches are off.
func (d *Dispatcher) searchFor(w *work, c ledger.Catch) (s *faultSearch, isNew bool) {
	lie := c.Job.Block(c.Span).AnswerOf(c.Worker).GetHash()
	if at := slices.IndexFunc(w.searches, func(s *faultSearch) bool { return s.catch.Span == c.Span && bytes.Equal(s.blockLie, lie) }); at >= 0 {
		return w.searches[at], false
	}
	if d.tuning.SearchShare == 0 {
		return nil, false
	}
	s = &faultSearch{work: w, catch: c, blockLie: lie, span: c.Span, lie: lie, asked: map[*agent]bool{}}
	w.searches, w.lastCatch = append(w.searches, s), max(w.lastCatch, c.Verdict.Index)
	return s, true
}

// awaitsLiar reports whether a search had better wait until its liar can narrow it. Otherwise a thousand others each run the whole range.
// A new leader meets its agents in turn. And while a large block's job goes on, a pause as long as the block costs it nothing.
func (d *Dispatcher) awaitsLiar(s *faultSearch) bool {
	liar := d.agent(s.catch.Worker.ID())
	if liar == nil || !liar.Connected() {
		return s.span.Level > 0 && d.now < d.ledSince+rollCallSeconds
	}
	pause := d.now - liar.stoppedAt
	return s.isLarge() && !s.isAwaited() && 0 <= pause && pause < float64(s.span.Size())*s.work.shardSeconds()
}

func (s *faultSearch) isLarge() bool { return s.span.Level > narrowLevels }

func (d *Dispatcher) beginSearch(s *faultSearch) {
	if !d.started || d.awaitsLiar(s) {
		return
	}
	if !d.hasSavings && s.catch.Verdict.Time != 0 { // a new leader gets what one leader would have saved since the first worker joined
		d.hasSavings = true
		d.fundSearches(max(float64(s.catch.Verdict.Time-d.ledger.Worker(1).Joined())-(d.now-d.ledSince), 0))
	}
	s.begun = true
	if s.mayBePassing {
		d.repeatSlip(s)
	} else {
		d.narrow(s)
	}
}

// narrow has the liar and others run each part of the search's range.
func (d *Dispatcher) narrow(s *faultSearch) {
	d.stopNarrowing(s)
	s.parts = map[reduce.Block]*part{}
	level := s.span.Level - min(s.span.Level, narrowLevels)
	for start := s.span.Start; start < s.span.End(); start += 1 << level {
		span := reduce.Block{Start: start, Level: level}
		s.parts[span] = &part{}
		sent := d.probe(s, d.agent(s.catch.Worker.ID()), span, true)
		if !sent {
			d.widen(s)
			return
		}
		for range partWitnesses {
			trial := &task{work: s.work, span: span, region: s.work.regionOf(start), side: true, search: s}
			s.work.trust.Open(&trial.Block, span)
			other := d.choose(trial).Machine()
			if other != nil {
				d.probe(s, d.agentOf(other), span, true)
			}
		}
	}
	s.deadline = d.probeDeadline(s, s.span, min(s.catch.Worker.Speed(), s.work.roster.census.medianSpeed))
}

func (d *Dispatcher) stopNarrowing(s *faultSearch) {
	for _, t := range s.awaited {
		if len(t.leases) > 0 && t.leases[0].state != uncounted {
			d.dropTask(t)
		}
	}
	s.awaited, s.parts = nil, nil
}

// widen has the search go through the fleet, from a random agent. A liar that another search has exposed needs no sample of its own.
func (d *Dispatcher) widen(s *faultSearch) {
	if s.parts != nil {
		d.stopNarrowing(s)
	}
	if s.repeated || !d.isExposed(s.catch.Worker) {
		s.next, s.unasked = d.random.IntN(max(len(d.agents), 1)), len(d.agents)
	}
}

func (d *Dispatcher) probeDeadline(s *faultSearch, span reduce.Block, speed float64) float64 {
	const steps = 4 // each of them a round trip and a commit
	return d.now + probePatience*float64(span.Size())*s.work.shardSeconds()/speed + steps*latency
}

// probe gives an agent a side task, and reports whether it could. Its answer is a vote unless isProbe is set.
func (d *Dispatcher) probe(s *faultSearch, a *agent, span reduce.Block, isProbe bool) bool {
	if a == nil || !d.available(a) || !d.mayTake(a, s.work) || a.hasLease(s.work.id, span) {
		return false
	}
	t := s.work.list(&task{span: span, side: true, search: s, pressing: s.parts != nil || s.mayBePassing || !isProbe})
	if t.pressing {
		s.awaited = append(s.awaited, t)
	}
	due, price := d.dueFor(s), 1.0
	if s.work.uncut.shards > 0 {
		price = earlySlowing
	}
	d.searchFunds, *due = d.searchFunds-t.seconds(), max(*due-price, 1-price)
	grant := t.Probe(&a.Machine)
	if !isProbe {
		grant = t.Assign(&a.Machine)
	}
	l := d.newLease(t, grant)
	l.urgent = t.urgent()
	l.moveTo(owed, 0)
	d.wantFill(a)
	return true
}

func (d *Dispatcher) hearProbe(s *faultSearch, l *lease, v *schema.Vote) {
	switch {
	case s.isMistaken():
	case !v.Probe:
		s.hearSuspect(l.agent, v)
	case s.mayBePassing:
		d.hearSlipAgain(s, v)
	case s.parts != nil:
		d.hearPart(s, l, v)
	case l.span == s.span && l.agent.Worker != s.catch.Worker:
		s.heard++
		if bytes.Equal(v.Hash, s.lie) {
			d.suspect(s, l.agent)
		}
	}
}

func (d *Dispatcher) suspect(s *faultSearch, a *agent) {
	a.exposed, s.suspects = true, append(s.suspects, a)
	s.deadline = max(s.deadline, d.probeDeadline(s, s.catch.Span, a.Speed()))
	if !s.repeated {
		s.repeated = true
		d.widen(s)
	}
}

func (s *faultSearch) hearSuspect(a *agent, v *schema.Vote) {
	if !bytes.Equal(v.Hash, s.work.job.Block(s.catch.Span).Winner().GetHash()) {
		s.wrong++
		return
	}
	s.cleared, a.exposed = s.cleared+1, false
	if s.isMistaken() {
		for other := range s.asked {
			other.exposed = other.exposed && !other.MayVote()
		}
		s.suspects, s.unasked = nil, 0
		clear(s.asked)
	}
}

// isMistaken reports that it has taken the truth for the lie, as it does if the liar was right on a part and the
// machine beside it was wrong. Every sound machine then seems a suspect, and all would vote on the one block.
func (s *faultSearch) isMistaken() bool { return s.cleared >= firstSuspects/2+s.wrong }

func (d *Dispatcher) hearPart(s *faultSearch, l *lease, v *schema.Vote) {
	p, answer := s.parts[l.span], append([]byte{}, v.Hash...) // empty for a failure
	switch {
	case p == nil:
		return
	case l.agent.Worker == s.catch.Worker:
		p.liars = answer
	default:
		p.others = answer
	}

	switch {
	case p.liars == nil || p.others == nil:
	case bytes.Equal(p.liars, p.others):
		// A lie that its own teller does not repeat was a passing fault, which no other machine shares.
		delete(s.parts, l.span)
		if len(s.parts) == 0 {
			d.stopNarrowing(s)
		}
	case l.span.Level > 0:
		s.span, s.lie = l.span, p.liars
		d.narrow(s)
	default:
		s.span, s.lie = l.span, p.liars
		d.widen(s)
	}
}

// askMore sends out some more probes, as far as the funds go. A new leader may begin hundreds of searches, so they share one call's worth.
func (d *Dispatcher) askMore(s *faultSearch) {
	credit, most := d.searchCredit(s.work), len(s.asked)+1+leasesPerCall/len(s.work.searches)
	for ; s.unasked > 0 && len(s.asked) < most && (*d.dueFor(s) >= 1 || !d.pace.isShort()); s.unasked-- {
		if d.searchFunds+credit <= 0 {
			s.unasked = 0
			return
		}
		s.next = (s.next + 1) % len(d.agents)
		a := d.agents[s.next]
		if a == nil || !a.Connected() || !s.repeated && !d.isInSample(s, a) || !a.MayVote() || s.asked[a] {
			continue
		}
		sent := d.probe(s, a, s.span, true)
		if sent {
			s.asked[a], s.deadline = true, d.probeDeadline(s, s.span, s.work.roster.census.medianSpeed/2)
		}
	}
}

func (d *Dispatcher) isInSample(s *faultSearch, a *agent) bool {
	w, agents := s.work, s.work.roster.Size()
	affordable := sampleCredit * d.searchCredit(w) / (float64(s.span.Size()) * cmp.Or(w.shardSeconds(), math.MaxFloat32))
	chance := max(1.0/sampleOneIn, max(leastSample, affordable)/float64(agents))
	liar := d.agent(s.catch.Worker.ID())
	if liar != nil && a.Claims().Platform == liar.Claims().Platform && w.roster.census.platforms[a.Claims().Platform]*samePlatformBoost < agents {
		chance *= samePlatformBoost
	}
	return d.random.Float64() < chance
}

func (d *Dispatcher) advanceSearches(w *work) {
	for _, s := range w.searches {
		// A suspect's probe may be on the very block, so this waits until that is counted.
		s.suspects = slices.DeleteFunc(s.suspects, func(a *agent) bool {
			return !a.Connected() || !a.MayVote() || len(s.awaited) < firstSuspects+s.wrong && d.probe(s, a, s.catch.Span, false)
		})
		s.awaited = slices.DeleteFunc(s.awaited, func(t *task) bool { return t.place < 0 })
		switch {
		case !s.begun:
			d.beginSearch(s)
		case s.parts != nil && len(s.awaited) == 0 && s.isLarge() && s.retries < narrowingRetries: // a pause has ended its probes
			s.begun, s.parts, s.retries = false, nil, s.retries+1
		case s.parts != nil && (len(s.awaited) == 0 || d.now > s.deadline):
			d.widen(s)
		default:
			d.askMore(s)
		}
	}
	w.searches = slices.DeleteFunc(w.searches, func(s *faultSearch) bool { return s.heard >= len(s.asked) && !s.isBusy() })
}

// isBusy reports whether the search may yet void some votes.
func (s *faultSearch) isBusy() bool {
	return !s.begun || s.parts != nil || s.unasked+len(s.suspects)+len(s.awaited) > 0 || float64(s.heard) < enoughHeard*float64(len(s.asked))
}

func (d *Dispatcher) holdsSeal(s *faultSearch) bool {
	return s.isBusy() && (!s.begun || d.now <= s.deadline || s.unasked > 0)
}

// Searching reports whether a job should wait to be sealed, because a fault search may yet void some of its votes.
// A paused job has no searches. They begin again when it is resumed.
func (d *Dispatcher) Searching(job uint64) bool {
	if w := d.workByID[job]; w != nil {
		return slices.ContainsFunc(w.searches, d.holdsSeal)
	}
	j := d.ledger.Job(job)
	return j != nil && d.tuning.SearchShare > 0 && slices.ContainsFunc(append(d.ledger.CatchesIn(j), d.ledger.SlipsIn(j)...), d.needsSearch)
}

// SearchedThrough returns a log index up to which all catches in a job have had their searches.
func (d *Dispatcher) SearchedThrough(job uint64) uint64 {
	w := d.workByID[job]
	if w == nil {
		return 0
	}
	index := d.ledger.Pool().Applied
	for _, s := range w.searches {
		if d.holdsSeal(s) {
			index = min(index, s.catch.Verdict.Index-1)
		}
	}
	return index
}
