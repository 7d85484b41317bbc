package replica

// behindTicks is how far a member may lag, and still count as caught up.
const behindTicks = 5 * second

// A lag measures how long a member takes to apply what its leader has. Raft does not tell it:
// a heartbeat carries no commit index beyond the follower's own log.
type lag struct {
	// goal is what the leader had applied at the tick since.
	goal  uint64
	since int64
	// met is set once a goal has been reached in time.
	met, aiming bool
}

func (n *Node) tickLag() {
	l, leader := &n.lag, n.leaderPeer()
	switch {
	case n.leads():
		*l = lag{met: true}
	case l.aiming && n.machineAt.Load() < l.goal:
		l.met = l.met && n.now-l.since < behindTicks
	case n.present(leader):
		met := l.met || l.aiming && n.now-l.since < behindTicks
		*l = lag{goal: leader.hello.Applied, since: n.now, met: met, aiming: true}
	}
}

func (n *Node) behind() bool {
	return n.harm() == Broken || !n.leads() && (!n.lag.met || n.snapshot.receiving)
}
