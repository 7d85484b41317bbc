package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An office is what a member keeps only while Raft has it as leader.
type office struct {
	// serving runs from Machine.Lead to Machine.Follow.
	serving   bool
	opening   bool // the machine lane has been asked to start serving
	term      uint64
	proposals []proposal

	// Reads wait for the next round of heartbeats, then for its answer, then for their lane.
	readsWaiting, readsAsked, readsConfirmed []func(error)
	readRound                                uint64

	successor  uint64 // set while draining, before a handover
	drainUntil int64

	changing     bool // a change of roster is under way
	requests     []rosterRequest
	recentCommit uint64

	duty         duty
	misplacement misplacement
	slowDisk     int64
	// Ticks since entries were last applied, while some waited; and those of them spent in the store.
	stalledTicks, storingTicks int64
}

type proposal struct {
	index uint64
	done  func(any, error)
}

func (o *office) open() bool { return o.serving && o.successor == raft.None }

// Propose implements [Log].
func (n *Node) Propose(entry []byte, done func(result any, err error)) {
	if done == nil {
		done = func(any, error) {}
	}
	n.do(func() {
		o := &n.office
		switch {
		case len(entry) > MaxEntryBytes:
			n.addTask(func() { done(nil, ErrTooLarge) })
		case !o.open():
			n.addTask(func() { done(nil, ErrNotLeader) })
		default:
			o.proposals = append(o.proposals, proposal{n.lastIndex + 1, done})
			if n.raft.Propose(entry) != nil {
				n.resign() // so that no later proposal follows the gap
			}
		}
	})
}

// takeCommitted takes the proposals that are among the entries.
func (o *office) takeCommitted(entries []*pb.Entry) []proposal {
	first, count := entries[0].GetIndex(), 0
	for _, p := range o.proposals {
		if i := p.index - first; i >= uint64(len(entries)) || entries[i].GetTerm() != o.term {
			break
		}
		count++
	}
	taken := slices.Clone(o.proposals[:count])
	clear(o.proposals[:count])
	o.proposals = o.proposals[count:]
	return taken
}

// settled reports that this leader has applied its whole log, and is staying.
func (n *Node) settled() bool {
	return n.leads() && n.applied.Applied.Index == n.lastIndex && n.raft.BasicStatus().LeadTransferee == raft.None
}

func (n *Node) mayServe() bool {
	return !n.office.serving && !n.applied.Roster.Restored && n.differences == 0 && n.harm() != Broken && n.settled() && !n.owesNote()
}

// startServing goes through the machine lane, so that Lead comes after the last Follow.
func (n *Node) startServing() {
	if n.office.opening || !n.mayServe() {
		return
	}
	n.office.opening = true
	resignations := n.resignations
	n.addTask(func() {
		var serving bool
		n.do(func() {
			n.office.opening = false
			if serving = resignations == n.resignations && n.mayServe(); serving {
				n.office.serving, n.office.term = true, n.state.Term
			}
		})
		if serving {
			n.runner.machine.Lead()
		}
	})
}

// resign stops serving, and finishes every request that is not yet committed.
func (n *Node) resign() {
	was := n.office
	n.office = office{changing: was.changing}
	if !was.serving {
		return
	}
	n.resignations++
	n.addTask(func() {
		for _, p := range was.proposals {
			p.done(nil, ErrUnknown)
		}
		for _, done := range slices.Concat(was.readsConfirmed, was.readsAsked, was.readsWaiting) {
			done(ErrNotLeader)
		}
		for _, request := range was.requests {
			request.done(ErrUnknown)
		}
		n.runner.machine.Follow()
	})
}

func (n *Node) leaveOffice() {
	n.resign()
	n.office.changing = false
}

func (n *Node) tickOffice() {
	n.raft.Tick()
	if n.advance(); !n.leads() {
		n.cfg.Logger.Warn("stepping down", "because", "no majority has answered")
		return
	}
	o := &n.office
	if n.now%(2*helloTicks) == 0 {
		o.recentCommit = n.state.Commit
	}
	if o.successor != raft.None && (len(o.proposals) == 0 || n.now >= o.drainUntil) {
		successor := o.successor
		n.resign()
		n.raft.TransferLeader(successor)
		return
	}
	if why := n.holdsGroupBack(); why != "" && n.handOver() {
		n.cfg.Logger.Warn("handing over the leadership", "because", why)
	}
	if n.harm() != Unharmed && n.handOverTo(n.isSounder) {
		n.cfg.Logger.Warn("handing over the leadership", "because", "this coordinator's store is damaged")
	}
	n.govern()
	n.tellReplaced()
	n.tickDuty()
	n.tickPlacement()
}
