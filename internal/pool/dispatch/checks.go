package dispatch

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A check is one more run of a sealed block, which nobody waits for. It is no lease: every forecast and draw takes its agent
// to be idle. That is true, since checks run only on an agent that has no lease, and the first lease cancels them all.
// Only those that a busy pool makes firm do not: see checkshare.go.
//
// A check stays in the line of the agent that was drawn for it, however long that one is busy. If checks went
// to whoever had time, a busy pool would leave them all to colluders.

const (
	// An agent gets checks once it has had no lease for quietSeconds, so that they do not start in each gap between two.
	quietSeconds = 1
	// Another agent is drawn if one answers no check in checkPatience times the expected time, and in leastCheckPatience
	// seconds, or heavyCheckPatience if it may have much to download. Each further one has twice as long.
	checkPatience, leastCheckPatience, heavyCheckPatience = 8, 30, 600
	// A block is left for a later round once mostCheckers have been drawn in vain.
	mostCheckers = 8
	// A check ends after mostDissents. If the block's count stands against so many, as by a vouched vote, more would only be caught too.
	mostDissents = 3
)

type check struct {
	ledger.OwedBlock
	trust.Checker
	round   *round
	agent   *agent
	drawnAt checkTime
	// behind is how long the longest of its agent's leases was then expected to take.
	behind                   float64
	checkers                 int
	dissenters               []uint32
	place                    int // in its round's open checks
	sent, firm, awaitsCredit bool
}

// A checkLine has the checks that an agent was drawn for.
type checkLine struct {
	checks []*check
	// leasedAt is when it last had a lease, and checkedAt when it last answered a check.
	leasedAt  float64
	checkedAt checkTime
}

// A checkTime is a moment by two clocks. An agent is timed for a firm check by the real one, and for any other by that of [checking].
type checkTime struct{ real, idle float64 }

func (d *Dispatcher) checkTime() checkTime { return checkTime{d.now, d.checking.clock} }

// drawChecker finds a check its next agent, or gives it up for this round.
func (d *Dispatcher) drawChecker(c *check) {
	r := c.round
	if c.Checker = (trust.Checker{}); c.checkers < mostCheckers {
		c.Checker = r.trust.DrawChecker(&c.OwedBlock, c.Tried, c.dissenters, func(m *trust.Machine) bool { return d.canRun(d.agentOf(m), c) })
	}
	if c.Machine == nil {
		r.skip(c)
		return
	}
	c.agent, c.checkers = d.agentOf(c.Machine), c.checkers+1
	if c.firm {
		r.purse.credit -= c.work()
	}
	d.lineUp(c)
	d.sendChecks(c.agent)
}

// canRun keeps two kinds of check on one block apart, since an agent knows a lease by its block.
func (d *Dispatcher) canRun(a *agent, c *check) bool {
	return a.checkOf(c.round.id, c.Span) == nil
}

func (a *agent) checkOf(job uint64, span reduce.Block) *check {
	for _, c := range a.checks {
		if c.Span == span && c.round.id == job && !c.round.ended {
			return c
		}
	}
	return nil
}

// sendChecks fills the slots of an agent that has nothing else to do, and gives it one more to start next. A busy one gets only firm checks.
func (d *Dispatcher) sendChecks(a *agent) {
	if len(a.checks) == 0 || !d.available(a) || !a.MayVote() {
		return
	}
	a.checks = slices.DeleteFunc(a.checks, func(c *check) bool {
		if c.round.ended {
			d.cancelCheck(c)
		}
		return c.round.ended
	})
	booked, isQuiet := 0, len(a.held)+len(a.owed)+len(a.uncounted) == 0 && d.now >= a.leasedAt+d.tuning.spedUp(quietSeconds) && !d.checking.paused
	for _, c := range a.checks {
		fits := isQuiet && booked <= a.Slots() || c.firm && booked < firmPerSlot*a.Slots() && !a.hasLease(c.round.id, c.Span)
		if !c.sent && !fits {
			return
		}
		if booked += a.widthOf(c.Span); !c.sent {
			c.sent = true
			d.out.Lease(a.ID(), Lease{Job: c.round.id, Span: c.Span, Ticket: c.Ticket, Engine: c.Engine})
		}
	}
}

// suspendChecks frees an agent's slots for a lease, but for its firm checks of other blocks. Its checks stay in its line.
func (d *Dispatcher) suspendChecks(l *lease) {
	a := l.agent
	for i := 0; i < len(a.checks) && (a.checks[i].sent || a.checks[i].firm); i++ {
		if c := a.checks[i]; !c.firm || c.round.ended || l.isFor(c.round.id, c.Span) {
			d.cancelCheck(c)
		}
	}
}

// forgetSentChecks is for a new connection. The agent is told to drop those that it reports, as with any probe.
func (a *agent) forgetSentChecks() {
	for _, c := range a.checks {
		c.sent = false
	}
}

func (d *Dispatcher) cancelCheck(c *check) {
	if c.sent && c.agent.Connected() {
		d.out.Cancel(c.agent.ID(), c.round.id, c.Span)
	}
	c.sent = false
}

func (c *check) leaveAgent() {
	at := slices.Index(c.agent.checks, c)
	c.agent.checks, c.sent = slices.Delete(c.agent.checks, at, at+1), false
}

// passOn is for a check that its agent has not upheld.
func (d *Dispatcher) passOn(c *check) {
	c.leaveAgent()
	d.drawChecker(c)
}

// hearCheck takes an answer if it is to a check.
func (d *Dispatcher) hearCheck(a *agent, answer Answer, proof trust.Proof) (taken bool) {
	c := a.checkOf(answer.Lease.Job, answer.Lease.Span)
	if c == nil || !bytes.Equal(c.Ticket, answer.Lease.Ticket) {
		return false
	}
	switch v, r := answer.vote(), c.round; {
	case answer.Abstains || !a.MayVote():
		d.passOn(c)
	case c.IsUpheldBy(v.Hash):
		a.checkedAt = d.checkTime()
		c.leaveAgent()
		r.uphold(c, d.ledger.Pool().Applied)
	default:
		// The check goes on, since this dissent is void if its agent is caught on another block.
		v.Failure = v.Failure.CloneVT()
		r.trust.StampDissent(v, proof, c.Checker)
		r.report.Dissents, c.dissenters = append(r.report.Dissents, c.Dissent(v)), append(c.dissenters, uint32(a.ID()))
		if c.leaveAgent(); len(c.dissenters) < mostDissents {
			d.drawChecker(c)
		} else {
			r.finish(c)
		}
	}
	d.sendChecks(a)
	return true
}

// releaseCheck is for an agent that gives one back.
func (d *Dispatcher) releaseCheck(a *agent, job uint64, span reduce.Block) {
	if c := a.checkOf(job, span); c != nil && c.sent {
		d.passOn(c)
	}
}

// visitCheck starts a check whose agent has come to be quiet, or draws another agent for one that is overdue.
func (d *Dispatcher) visitCheck(c *check) {
	a := c.agent
	if !a.MayVote() || a.Left() || d.isOverdue(c) {
		d.endFirmness(c)
		d.cancelCheck(c)
		d.passOn(c)
		return
	}
	d.sendChecks(a)
	if p := c.round.purse; p != nil && !c.sent && !c.awaitsCredit {
		c.awaitsCredit, p.unfunded = true, append(p.unfunded, c)
	}
}

func (d *Dispatcher) isOverdue(c *check) bool {
	if c.firm {
		return d.now >= c.agent.stoppedAt+max(d.tuning.spedUp(leastCheckPatience), c.work()) ||
			d.now >= max(c.drawnAt.real, c.agent.checkedAt.real)+d.patienceWith(c)+checkPatience*c.behind
	}
	return d.checking.clock >= max(c.drawnAt.idle, c.agent.checkedAt.idle)+d.patienceWith(c)
}

func (d *Dispatcher) patienceWith(c *check) float64 {
	least := d.tuning.spedUp(leastCheckPatience)
	if c.round.heavy {
		least = d.tuning.spedUp(heavyCheckPatience)
	}
	return max(least, checkPatience*c.work()/c.agent.timedSpeed/float64(c.agent.widthOf(c.Span))) * math.Exp2(float64(c.checkers-1))
}
