package dispatch

// One long run in four meets a pause or a slower speed. A large job ends with the block whose runs have met the most of those,
// one after another, while the fleet idles. So such blocks also go to candidates that their draws have passed over, all at once.
// Those are paid for, and a spare never leads to a draw, so it adds no candidate. See journal/the-long-tail.md.

const (
	// A block has up to mostSpares that should still end in time, on agents that would take up to spareSlowness times what its run has left.
	mostSpares, spareSlowness = 3, 3
	// Until idleForSpares of the slots idle, it must have sparedWork times the mean, and its run must need sparedTime of the deadline.
	idleForSpares, sparedWork, sparedTime = 0.6, 2, 0.3
)

// addSpare may give the lease's block to one more agent. The lease should end in so many seconds.
// A spare is late from the start, so the block does not count on it, and nobody is drawn to rescue it.
func (d *Dispatcher) addSpare(l *lease, finish float64) {
	t, w := l.task, l.task.work
	if !w.outlook.longEnd || l.late || len(t.passedOver) == 0 || d.pace.steps > d.pace.stepLimit+stepsToFinish {
		return
	}
	isAtRisk := t.measured >= sparedWork*t.meanSeconds() && finish >= sparedTime*w.outlook.deadline
	if !isAtRisk && w.roster.census.idleShare < idleForSpares || d.soundSpares(t) >= mostSpares {
		return
	}
	other := d.chooseAgain(t)
	if other.Machine() == nil || d.finishOn(d.agentOf(other.Machine()), t, d.workToPlace(t)) > spareSlowness*finish {
		t.passOver(other)
		return
	}
	spare := d.owe(other, t)
	spare.late, spare.spare = true, true
	t.spares++
}

func (d *Dispatcher) soundSpares(t *task) (count int) {
	for _, l := range t.leases {
		if l.spare && l.agent.stoppedAt == never && d.ran(l) <= knownSlack*l.agent.expects(t) {
			count++
		}
	}
	return count
}
