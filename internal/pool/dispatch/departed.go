package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

const (
	// An agent is forgotten once it has been away for forgetAfter seconds. If it comes back, it is met as a new leader would meet it.
	forgetAfter      = 3600
	forgottenPerTick = 1024
	// An absent agent with leases is looked at every checkOfAbsent seconds, and so at most absentPerSecond are.
	checkOfAbsent, absentPerSecond = 1, 20_000
)

// A departure is one end of a connection. They are listed in the order of their times.
type departure struct {
	agent *agent
	at    float64
}

// noteDeparture lists an agent only once, however often it comes and goes.
func (d *Dispatcher) noteDeparture(a *agent) {
	if !a.isListedAsGone {
		a.isListedAsGone, d.departures = true, append(d.departures, departure{a, d.now})
	}
}

// visitAbsent is for the agents that have gone, and that no straggler check has come to in time. Those checks give way to
// votes, so on a busy leader their round can take minutes. That suits a copy of a slow run, but not work that nobody is doing.
func (d *Dispatcher) visitAbsent() {
	for most := absentPerSecond * d.pace.stride; most > 0 && len(d.absent) > 0 && d.now >= d.absent[0].at+checkOfAbsent; most-- {
		a := d.absent[0].agent
		d.absent[0], d.absent, a.isListedAsAbsent = departure{}, d.absent[1:], false
		isNeglected := func(l *lease) bool { return !l.late && d.now-a.visitedAt > 2*d.checkPeriod(l.task.work) }
		if !a.Connected() && (slices.ContainsFunc(a.held, isNeglected) || slices.ContainsFunc(a.owed, isNeglected)) {
			d.visit(a)
		}
		d.noteAbsent(a)
	}
}

func (d *Dispatcher) noteAbsent(a *agent) {
	if !a.isListedAsAbsent && !a.Connected() && len(a.held)+len(a.owed) > 0 {
		a.isListedAsAbsent, d.absent = true, append(d.absent, departure{a, d.now})
	}
}

func (d *Dispatcher) noteAbsences() {
	if d.now >= max(d.absencesNotedAt, d.ledSince)+trust.AbsencePeriod {
		d.absences, d.absencesNotedAt = append(d.absences, d.referee.Absences()...), d.now
	}
}

// forgetDeparted keeps a leader's memory in step with its fleet, and not with all the machines that it has ever met.
func (d *Dispatcher) forgetDeparted() {
	if len(d.hungry) > 2*d.everyone.Size()+forgottenPerTick { // on an idle pool no offer goes round them
		d.hungry = slices.Clone(slices.DeleteFunc(d.hungry, func(a *agent) bool {
			a.isHungry = a.Connected()
			return !a.isHungry
		}))
	}
	for range forgottenPerTick {
		if len(d.departures) == 0 || d.now < d.departures[0].at+d.tuning.spedUp(forgetAfter) {
			return
		}
		a := d.departures[0].agent
		d.departures[0], d.departures, a.isListedAsGone = departure{}, d.departures[1:], false
		switch isAwaited := len(a.held)+len(a.owed)+len(a.uncounted)+len(a.checks) > 0 || a.Vouched(); {
		case a.Connected():
		case isAwaited || d.now < a.stoppedAt+d.tuning.spedUp(forgetAfter):
			d.noteDeparture(a)
		default:
			d.agents[a.ID()] = nil
			d.referee.Forget(&a.Machine)
		}
	}
}
