package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A pool that is never idle must check its seals too. So once checks have been left for long, the work that agents do
// for jobs earns credit, which makes some checks firm. A firm check takes its turn among its agent's leases, and none cancels it.
// Its agent was drawn as any other, so a busy pool is no kinder to colluders than an idle one.

// Checks wait checkGrace seconds for idle machines, so that a burst of jobs has the whole fleet.
const checkGrace = 600

// An agent holds up to firmPerSlot firm checks beside its leases. A small machine is drawn nearly as often as a large one, and would fall behind with fewer.
const firmPerSlot = 3

// checkShares is the work that each kind of check gets for each second of the jobs' own. Jobs thus keep 60% of the fleet or more.
// A pair takes two runs and is owed one, so third votes keep up with any load.
var checkShares = [...]float64{schema.CheckKind_CHECK_KIND_THIRD_VOTE: 1.0 / 2, schema.CheckKind_CHECK_KIND_SECOND_ENGINE: 1.0 / 6}

// A small job's sample is all of it, on a slower compiler, and so costs up to twice what the job did. Most pools have idle
// hours for that. If checks have been left for [Tuning.LongestCheckWait], the sample gets catchUpShare until none is left.
const catchUpShare = 4

// A purse pays for one kind of check in the jobs of one group, or of none. Only the machines that may run those earn its credit.
type purse struct {
	group string
	payer schema.CheckKind
	// credit is the seconds of work that may be made firm, and unfunded are the checks that wait for it.
	credit   float64
	unfunded []*check
}

func (s *checking) purseFor(group string, kind schema.CheckKind) *purse {
	for _, p := range s.purses {
		if p.group == group && p.payer == payerOf(kind) {
			return p
		}
	}
	s.purses = append(s.purses, &purse{group: group, payer: payerOf(kind)})
	return s.purses[len(s.purses)-1]
}

func (d *Dispatcher) catchesUp() bool {
	return d.checking.leftFor >= d.tuning.spedUp(d.tuning.LongestCheckWait)
}

// isBehindWithChecks reports whether an agent should start no fresh block. By taking turns with leases, checks get only about half of its time.
func (d *Dispatcher) isBehindWithChecks(a *agent) bool {
	most := firmPerSlot * a.Slots()
	return len(a.checks) > most && d.catchesUp() && a.checks[most].firm && !a.checks[most].round.ended
}

func (d *Dispatcher) checkShare(payer schema.CheckKind) float64 {
	if payer == schema.CheckKind_CHECK_KIND_SECOND_ENGINE && d.catchesUp() {
		return catchUpShare
	}
	return checkShares[payer]
}

// payerOf returns the kind whose share pays for another. No block is owed both a third vote and a fourth.
func payerOf(kind schema.CheckKind) schema.CheckKind {
	if kind == schema.CheckKind_CHECK_KIND_FOURTH_VOTE {
		return schema.CheckKind_CHECK_KIND_THIRD_VOTE
	}
	return kind
}

func (d *Dispatcher) checksAreOverdue() bool {
	return d.checking.leftFor >= d.tuning.spedUp(checkGrace)
}

// takeOverWait goes on counting from the seals that earlier leaders left unchecked. It takes the date, in Unix seconds.
func (d *Dispatcher) takeOverWait(date int64) {
	s, jobs := &d.checking, d.ledger.JobsToCheck(math.MaxUint64, mostRounds)
	if s.tookOverOn = date; len(jobs) == mostRounds { // the oldest may be far behind these
		s.leftFor = d.tuning.spedUp(checkGrace)
	}
	s.inheritWait(jobs)
}

func (s *checking) inheritWait(unchecked []*ledger.Job) {
	for _, j := range unchecked {
		s.leftFor = max(s.leftFor, float64(s.tookOverOn-j.Ended()))
	}
}

// fundChecks follows the answer to a lease. It saves no more than one answer from each slot would earn.
func (d *Dispatcher) fundChecks(l *lease) {
	if !d.checksAreOverdue() {
		return
	}
	// Checks are priced by the ledger's costs, and a leader's own drift away from those.
	work := cmp.Or(l.task.work.job.ShardSeconds()*float64(l.span.Size()), l.work)
	for _, p := range d.checking.purses {
		if p.group != "" && p.group != l.agent.Group() {
			continue
		}
		slots := d.everyone.census.meanSlots * float64(d.roster(p.group).Size())
		if share := d.checkShare(p.payer); p.credit < share*max(work, 1)*slots {
			p.credit += share * work
		}
	}
}

// spendCredit makes some checks firm, first those that have waited longest. Each is drawn for afresh. Its agent may have
// long gone, and to keep only those that have stayed would favour colluders.
func (d *Dispatcher) spendCredit(p *purse) {
	for ; len(p.unfunded) > 0; p.unfunded[0], p.unfunded = nil, p.unfunded[1:] {
		switch c := p.unfunded[0]; {
		case !c.isOpen() || c.sent:
			c.awaitsCredit = false
		case p.credit <= 0:
			return
		default:
			c.firm, c.checkers = true, c.checkers-1
			d.passOn(c)
		}
	}
}

// endFirmness is for a check that got no answer. It pays for all the time that it may have held slots, or checks that hang could stop the pool.
func (d *Dispatcher) endFirmness(c *check) {
	if !c.firm {
		return
	}
	if c.sent && c.agent.stoppedAt == never {
		c.round.purse.credit -= (d.now - c.drawnAt.real) * float64(c.agent.widthOf(c.Span))
	}
	c.firm, c.awaitsCredit = false, false
}

func (c *check) isOpen() bool { return c.place < len(c.round.open) && c.round.open[c.place] == c }

// lineUp adds a check to its agent's line, where the firm ones come first.
func (d *Dispatcher) lineUp(c *check) {
	a, at := c.agent, len(c.agent.checks)
	for c.firm && at > 0 && !a.checks[at-1].firm {
		at--
	}
	a.checks, c.drawnAt, c.behind = slices.Insert(a.checks, at, c), d.checkTime(), 0
	for _, l := range a.held {
		c.behind = max(c.behind, l.work/a.timedSpeed)
	}
}

// work returns how many seconds the check takes on one slot of an ordinary machine.
func (c *check) work() float64 {
	j := c.round.job
	return cmp.Or(j.ShardSeconds(), 1) * c.Engine.SlowerThan(j.UsualEngine()) * float64(c.Span.Size())
}
