package dispatch

import (
	"fmt"
	"slices"
)

// A leaseState names the list of its agent that a lease is in. A lease may skip states, but never goes back.
type leaseState uint8

const (
	made leaseState = iota // and in no list yet
	owed
	held
	uncounted
	ended
)

// list returns nil for the states that have none.
func (a *agent) list(state leaseState) *[]*lease {
	switch state {
	case owed:
		return &a.owed
	case held:
		return &a.held
	case uncounted:
		return &a.uncounted
	default:
		return nil
	}
}

// moveTo gives a lease a later state, and puts it at a place in that state's list. Nothing else changes a state or an
// agent's list, and the lease is looked up here and now. So the two cannot disagree, whatever its caller has done since picking it.
func (l *lease) moveTo(state leaseState, at int) {
	a := l.agent
	if state <= l.state {
		panic(fmt.Sprintf("worker %d's lease of %v cannot go from state %d to %d", a.ID(), l.span, l.state, state))
	}
	if l.state == owed {
		a.takeOwed(l)
	} else if from := a.list(l.state); from != nil {
		*from = without(*from, l)
	}

	l.state = state
	if state == ended {
		l.task.leases = without(l.task.leases, l)
		return
	}
	to := a.list(state)
	*to = slices.Insert(*to, at, l)
	if state == owed {
		a.owedWork += l.work
	}
}

func (a *agent) takeOwed(l *lease) {
	a.owedWork -= l.work
	if a.owed[0] == l && len(a.owed) > a.Slots() {
		a.owed[0], a.owed = nil, a.owed[1:] // a long line is not moved up for each lease
	} else {
		a.owed = without(a.owed, l)
	}
	if len(a.owed) == 0 {
		a.owedWork = 0 // whatever rounding has left
	}
}

func without(leases []*lease, l *lease) []*lease {
	at := slices.Index(leases, l)
	return slices.Delete(leases, at, at+1)
}
