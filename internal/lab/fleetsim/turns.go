package fleetsim

import "time"

// turns are the steps that wait for a leader whose time is not free, in the order that they came.
type turns struct {
	waiting queue[func()]
	busy    bool
	// A tick or a frame that has its place in line needs no second.
	tickWaits, frameWaits bool
	// spent is the leader's time since its last tick.
	spent time.Duration
}

// eventsInTurn returns how many events are taken before it is the turn of anything else. A real
// leader takes 256 from each gateway, and a benchmark has one of those for 10,000 agents.
func (l *leader) eventsInTurn() int { return 1 + 256*len(l.sim.seats)/10_000 }

// inTurn takes a step once the leader is free, and keeps it busy for the votes and looks that the step took.
func (l *leader) inTurn(step func() (votes int)) {
	perVote, t := l.sim.config.Delays.Vote, &l.turns
	if perVote <= 0 || !l.sim.begun {
		step()
		return
	}
	t.waiting.push(func() {
		before := l.looks()
		// A vote is handled twice: when it comes, and when it is committed.
		took := time.Duration(step())*perVote/2 + l.timeOfLooks(before)
		t.spent += took
		l.sim.After(took, l.nextTurn)
	})
	if !t.busy {
		l.nextTurn()
	}
}

func (l *leader) nextTurn() {
	if l.turns.busy = l.turns.waiting.peek() != nil; l.turns.busy {
		l.turns.waiting.pop()()
	}
}

// timeOfLooks returns what the looks at leases have taken since there were so many.
func (l *leader) timeOfLooks(before float64) time.Duration {
	const looksPerVote = 160 // as in a real leader's profile
	return scale(l.sim.config.Delays.Vote, max(l.looks()-before, 0)/looksPerVote)
}

func (l *leader) looks() float64 {
	if d := l.sim.Dispatcher(); d != nil {
		return d.Steps()
	}
	return 0
}
