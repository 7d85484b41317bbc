package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

const (
	// An agent is forgotten once it has been away for forgetAfter seconds. If it comes back, it is met as a new leader would meet it.
	forgetAfter      = 3600
	forgottenPerTick = 1024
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
