package fleetsim

import "slices"

// A leader whose time is not free takes seconds to meet a large fleet. So the gateway introduces its machines as a
// real one does: those with an answer at once, and the others as fast as the leader replies. Answers follow the welcome.

const (
	// The leader may owe replies to one in rollCallRounds of the fleet.
	rollCallRounds = 16
	// It meets a machine, or adopts one of its leases, in 1/meetingsPerVote of a vote's time, as in a real leader's profile.
	meetingsPerVote = 8
)

type rollCall struct {
	waiting     []*machine
	repliesOwed int
	isUnderWay  bool
}

func (l *leader) beginRollCall() {
	l.watchDraws()
	l.rollCall = rollCall{waiting: slices.Clone(l.sim.machines), isUnderWay: true}
	for _, m := range l.sim.machines {
		if slices.ContainsFunc(m.runs, (*run).finished) {
			l.introduce(m)
		}
	}
	l.callMore()
}

func (l *leader) introduce(m *machine) {
	if !m.attached && !m.silent && l.core.Ledger().Worker(m.id) != nil {
		m.awaitsWelcome = true
		l.rollCall.repliesOwed++
		m.connect()
	}
}

// noteWelcome is for a machine that has been introduced.
func (l *leader) noteWelcome(m *machine) {
	m.awaitsWelcome = false
	if l.rollCall.repliesOwed--; !m.frozen() {
		m.repeatAnswers()
	}
	l.callMore()
}

func (l *leader) callMore() {
	call := &l.rollCall
	for ; len(call.waiting) > 0 && call.repliesOwed <= len(l.sim.seats)/rollCallRounds; call.waiting = call.waiting[1:] {
		l.introduce(call.waiting[0])
	}
	if call.isUnderWay && len(call.waiting) == 0 {
		call.isUnderWay = false
		l.inTurn(l.endRollCall)
	}
}

// endRollCall waits behind the introductions.
func (l *leader) endRollCall() (votes int) {
	switch {
	case l.link == nil:
	case l.rollCall.repliesOwed > 0:
		l.sim.After(l.sim.config.Delays.Tick, func() { l.inTurn(l.endRollCall) })
	default:
		l.report()
	}
	return 0
}
