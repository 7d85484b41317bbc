package dispatch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// This file is the dispatcher's part in the trust rules: who may be drawn for a block, what
// that costs, and what the ledger is told of it. The rest of the package is free to change.

const (
	// A survey meets at most surveySample agents, and is taken again after surveyLife seconds,
	// or once surveyDrift of the agents have come, gone or changed.
	surveySample = 1024
	surveyLife   = 2
	surveyDrift  = 0.05
	// A paused agent counts towards its class's share for classPatience seconds, so
	// that a coffee break elsewhere does not leave one class to confirm itself.
	classPatience = 300
	// A contested block goes to vouched machines until mostArbiters of them have voted.
	mostArbiters = 3
)

// An offer is what the trust rules remember of an agent.
type offer struct {
	class uint32
	// slots is the last number above zero. It has had none since withdrawnAt, unless it is open.
	slots       int
	open        bool
	withdrawnAt float64
}

// noteOffer follows each change of an agent's connection or capacity.
func (d *Dispatcher) noteOffer(a *agent) {
	d.offerChanges++
	hash := sha256.Sum256([]byte(a.Platform))
	a.offer.class = max(binary.BigEndian.Uint32(hash[:]), 1)
	if open := a.attached && a.Capacity.Slots > 0; open {
		a.offer.slots, a.offer.open = a.Capacity.Slots, true
	} else if a.offer.open {
		a.offer.open, a.offer.withdrawnAt = false, d.now
	}
	d.noteVouched(a)
}

func (d *Dispatcher) noteVouched(a *agent) {
	if a == nil || a.Vouched() == a.isArbiter {
		return
	}
	if a.isArbiter = a.Vouched(); a.isArbiter {
		d.arbiters = append(d.arbiters, a)
	} else {
		d.arbiters = slices.DeleteFunc(d.arbiters, func(other *agent) bool { return other == a })
	}
}

// offeredWithin reports whether the agent has offered any slot in the last seconds.
func (d *Dispatcher) offeredWithin(a *agent, seconds float64) bool {
	return a.offer.open || a.offer.slots > 0 && d.now < a.offer.withdrawnAt+seconds
}

func (a *agent) asMember() draw.Member {
	return draw.Member{Capacity: a.speed * float64(a.offer.slots), Owner: a.Owner(), Class: a.offer.class, Paused: !a.offer.open}
}

// A survey holds the odds of one job's draws.
type survey struct {
	odds         *draw.Odds
	takenAt      float64
	offerChanges int
}

// odds returns the job's odds, from a survey of the agents that can run it.
func (d *Dispatcher) odds(w *work) *draw.Odds {
	s := &w.survey
	if s.odds != nil && d.now < s.takenAt+surveyLife && float64(d.offerChanges-s.offerChanges) <= surveyDrift*float64(len(d.everyone.agents)) {
		return s.odds
	}
	*s = survey{d.surveyOf(w.roster.agents, w), d.now, d.offerChanges}
	if w.crew != nil {
		// One office may fill a crew. Its class is no larger in the fleet for that, and others can be let in to check it.
		s.odds.TakeDominant(d.surveyOf(w.fleet(), w))
	}
	return s.odds
}

// fleet returns the attached agents that may see the job, in its crew or not.
func (w *work) fleet() []*agent {
	if w.crew != nil {
		return w.crew.from.agents
	}
	return w.roster.agents
}

func (d *Dispatcher) surveyOf(agents []*agent, w *work) *draw.Odds {
	// Steps of a large prime meet every agent once, in an order that follows no pattern of the list.
	const step = 1_000_003
	members, met := make([]draw.Member, 0, min(len(agents), surveySample)), 0
	for at := 0; met < len(agents) && len(members) < surveySample; met++ {
		at = (at + step) % len(agents)
		if a := agents[at]; d.countsForClass(a, w) {
			members = append(members, a.asMember())
		}
	}
	return draw.Survey(members, met < len(agents), drawLoad)
}

func (d *Dispatcher) countsForClass(a *agent, w *work) bool {
	return a.MayVote() && d.offeredWithin(a, classPatience) && (a.mayRun(w) || !a.offer.open)
}

// A need is what the ledger's last count of a task's block says that it lacks, and who has voted.
type need struct {
	firstClass, firstOwner        uint32
	missingOwners, missingVouched int
	otherClass, contested         bool
	// closable is the backers that a closing would rest on, or zero if none would help.
	closable int
	// arbiters are the vouched workers whose votes are counted.
	arbiters []ledger.WorkerID
	// A closing has been proposed, and is not proposed again before closeAgainAt.
	closeAgainAt float64
}

func needOf(count *ledger.Count) need {
	n := need{
		firstClass: count.FirstClass, missingOwners: count.MissingOwners, missingVouched: count.MissingVouched,
		otherClass: count.NeedsClass, contested: count.Contested(),
	}
	if count.First >= 0 && len(count.Voters) > 0 { // a block that lacks only its value lists no voters
		n.firstOwner = count.Voters[count.First].Worker.Owner()
	}
	if count.NeedsFreshDraw {
		n.missingOwners = 1
	}
	if count.Closable {
		n.closable = count.Backers
	}
	for _, v := range count.Voters {
		if v.Worker.Vouched() && v.Role != quorum.Uncounted {
			n.arbiters = append(n.arbiters, v.Worker.ID())
		}
	}
	return n
}

// urn holds the agents that may be drawn for the task's next lease.
func (d *Dispatcher) urn(t *task) draw.Urn[*agent] {
	odds, kind, toChecker := d.odds(t.work), d.kindOfDraw(t), d.awaitsChecker(t)
	u := draw.Urn[*agent]{
		Agents: t.work.roster.agents, Random: d.random,
		Weight: func(a *agent) float64 {
			if d.samplesInAll++; toChecker && a.Owner() != t.work.roster.census.dominant {
				return 0
			}
			return odds.Weight(a.asMember(), kind)
		},
	}
	arbitrate, avoidClass := d.wantsArbiter(t), d.avoidsClass(t)
	if arbitrate {
		u.Agents = d.arbiters
	}
	u.Eligible = func(a *agent) bool {
		if arbitrate {
			return d.mayArbitrate(a, t)
		}
		// Among so few owners no choice helps a plotter, so the overloaded are passed over for nothing.
		if avoidClass && a.offer.class == t.need.firstClass || odds.Owners <= draw.FewOwners && a.swamped() {
			return false
		}
		return d.mayBack(a, t) && !slices.Contains(t.backers, a.Owner())
	}
	u.Looks, u.Price = d.looksOf(t)
	// On a lopsided fleet one look may cost more than a job ever has. Its blocks then
	// get one for its whole allowance, but so seldom that the risk is what they pay for.
	if allowance, priced := t.work.job.Allowance(); priced && u.Price > allowance && t.chances > 0 && d.random.IntN(u.Price) < allowance {
		u.Price = allowance
	}
	if d.watcher != nil {
		u.OnLook = d.watch(t, u)
	}
	return u
}

func (d *Dispatcher) kindOfDraw(t *task) draw.Kind {
	if t.chances == 0 {
		return draw.ForFullQuorum
	}
	return draw.PairKind(d.machines.of(t.need.firstOwner))
}

// looksOf returns the count of the task's looks and what each adds, or nil if it has no vote to confirm.
func (d *Dispatcher) looksOf(t *task) (looks *draw.Looks, price int) {
	switch _, priced := t.work.job.Allowance(); {
	case t.firstIndex == 0:
		return nil, 0
	case !priced:
		return &t.looks, 1
	}
	return &t.looks, d.odds(t.work).Price(draw.PairKind(d.machines.of(t.need.firstOwner)), t.need.firstClass)
}

// look counts an agent that has come to the task other than by a sample.
func (d *Dispatcher) look(t *task) int {
	u := draw.Urn[*agent]{Agents: t.work.roster.agents}
	u.Looks, u.Price = d.looksOf(t)
	u.Look()
	return t.looks.Total()
}

// avoidsClass reports whether the task's next lease must go to another class than its first vote's.
func (d *Dispatcher) avoidsClass(t *task) bool {
	if !t.need.otherClass || d.odds(t.work).Dominant(t.need.firstClass) {
		return false
	}
	return t.missing == 1 || !slices.ContainsFunc(t.leases, func(l *lease) bool { return !l.late && l.agent.offer.class != t.need.firstClass })
}

// wantsArbiter reports whether the task's next lease should go to a vouched machine.
func (d *Dispatcher) wantsArbiter(t *task) bool {
	wanted := t.need.missingVouched
	if t.need.contested && len(t.need.arbiters) < mostArbiters {
		wanted = max(wanted, 1)
	}
	if wanted == 0 {
		return false
	}
	for _, l := range t.leases {
		if !l.late && l.agent.isArbiter && t.need.missingVouched < t.missing {
			wanted--
		}
	}
	return wanted > 0 && slices.ContainsFunc(d.arbiters, func(a *agent) bool { return d.mayArbitrate(a, t) })
}

// mayLease reports whether the agent could be given the task, whoever else has voted on it.
func (d *Dispatcher) mayLease(a *agent, t *task) bool {
	return d.available(a) && a.MayVote() && d.mayTake(a, t.work) &&
		!slices.Contains(t.voided, a.ID()) && !t.trouble.bars(a) && !a.holdsTwinOf(t)
}

// mayArbitrate does not ask about owners, since all the vouched machines may have one.
func (d *Dispatcher) mayArbitrate(a *agent, t *task) bool {
	return d.mayLease(a, t) && !slices.Contains(t.need.arbiters, a.ID()) &&
		!slices.ContainsFunc(t.leases, func(l *lease) bool { return l.agent == a })
}

// mayBack reports whether the agent's owner has yet to have its say, and could help by it.
func (d *Dispatcher) mayBack(a *agent, t *task) bool {
	onlyVouchedHelp := t.need.missingVouched == t.missing && t.missing > 0 && t.work.job.Order().Vouched
	return !onlyVouchedHelp && d.mayLease(a, t) && !slices.Contains(t.barred, a.Owner()) && !t.isLeasedTo(a)
}

// isLeasedTo reports whether the agent has the task, or another of its owner's that is still expected to answer.
func (t *task) isLeasedTo(a *agent) bool {
	return slices.ContainsFunc(t.leases, func(l *lease) bool { return l.agent == a || l.agent.Owner() == a.Owner() && !l.late })
}

// lastResort reports whether the agent's vote would give the task part of what it lacks, for when the urn
// is empty. It may be a new owner of the wrong class, a backer once more, or a backer's machine of another class.
func (d *Dispatcher) lastResort(a *agent, t *task) bool {
	if d.mayBack(a, t) {
		return !d.avoidsClass(t) || t.need.missingOwners > len(t.leases) || d.otherClassesAreOutvoted(t)
	}
	return d.avoidsClass(t) && a.offer.class != t.need.firstClass && d.mayLease(a, t) && !t.isLeasedTo(a) &&
		t.work.job.Block(t.span).AnswerOf(a.Worker) == nil
}

// attest adds to a vote what the ledger cannot know of the fleet.
func (d *Dispatcher) attest(v *schema.Vote, a *agent) {
	j, w := d.ledger.Job(v.Job), d.workByID[v.Job]
	if j == nil || j.Contract() == nil {
		return
	}
	v.Class = a.offer.class
	if j.Runs() == 0 {
		agents, slots := len(d.attached(j.Order().Group)), 0.0
		if w != nil {
			slots = float64(w.roster.census.slots) * w.analyst.fraction
		}
		v.Allowance = new(uint32(draw.Allowance(j.Unsettled(), agents, int(slots))))
	}
	if w == nil {
		v.ArbiterAtHand = len(d.arbiters) > 0
		return
	}
	v.Dominant, v.Stake = d.odds(w).Dominant(v.Class), uint32(d.stake(v, a, w))
	if len(d.arbiters) > 0 {
		t := cmp.Or(w.taskAt(ledger.SpanOf(v)), &task{work: w, span: ledger.SpanOf(v)})
		v.ArbiterAtHand = slices.ContainsFunc(d.arbiters, func(other *agent) bool { return other != a && d.couldArbitrate(other, t) })
	}
}

// couldArbitrate is true also of one that is running the task, or has been gone for only a moment.
func (d *Dispatcher) couldArbitrate(a *agent, t *task) bool {
	return d.isPresent(a, t.work) && !slices.Contains(t.need.arbiters, a.ID()) && !slices.Contains(t.voided, a.ID()) && !t.trouble.bars(a)
}
