package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// An office is what a member keeps only while Raft has it as leader.
type office struct {
	// serving runs from Machine.Lead to Machine.Follow.
	serving   bool
	opening   bool // the machine lane has been asked to start serving
	term      uint64
	proposals []proposal

	// Reads wait for the next round of heartbeats, then for its answer, then for the machine.
	readsWaiting, readsAsked []func(error)
	readsConfirmed           []confirmedReads
	readRound                uint64

	successor  uint64 // set while draining, before a handover
	drainUntil int64

	changing     bool // a change of roster is under way
	requests     []rosterRequest
	recentCommit uint64

	slowDisk, stalledTicks int64
}

type proposal struct {
	index uint64
	done  func(any, error)
}

type confirmedReads struct {
	index uint64
	done  []func(error)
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

// Read implements [Log].
func (n *Node) Read(done func(err error)) {
	n.do(func() {
		if !n.office.open() {
			n.addTask(func() { done(ErrNotLeader) })
			return
		}
		n.office.readsWaiting = append(n.office.readsWaiting, done)
		n.askForReads()
	})
}

// askForReads keeps one round of heartbeats under way, however many reads wait.
func (n *Node) askForReads() {
	if o := &n.office; len(o.readsAsked) == 0 && len(o.readsWaiting) > 0 {
		o.readsAsked, o.readsWaiting = o.readsWaiting, nil
		o.readRound = n.newID()
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, o.readRound))
	}
}

// askAgainForReads is for a changed roster, which may never answer the round under way.
func (n *Node) askAgainForReads() {
	o := &n.office
	o.readsAsked, o.readsWaiting = nil, append(o.readsAsked, o.readsWaiting...)
	n.askForReads()
}

func (n *Node) confirmReads(rounds []raft.ReadState) {
	o := &n.office
	for _, round := range rounds {
		if binary.LittleEndian.Uint64(round.RequestCtx) == o.readRound && len(o.readsAsked) > 0 {
			o.readsConfirmed = append(o.readsConfirmed, confirmedReads{round.Index, o.readsAsked})
			o.readsAsked = nil
			n.releaseReads()
			n.askForReads()
		}
	}
}

// releaseReads queues the reads whose entries are on the machine lane ahead of them.
func (n *Node) releaseReads() {
	for o := &n.office; len(o.readsConfirmed) > 0 && o.readsConfirmed[0].index <= n.dispatched; {
		reads := o.readsConfirmed[0].done
		o.readsConfirmed = o.readsConfirmed[1:]
		n.addTask(func() {
			var err error
			if !n.runner.sound {
				err = ErrNotLeader
			}
			for _, done := range reads {
				done(err)
			}
		})
	}
}

// settled reports that this leader has applied its whole log, and is staying.
func (n *Node) settled() bool {
	return n.leads() && n.applied.Applied.Index == n.lastIndex && n.raft.BasicStatus().LeadTransferee == raft.None
}

func (n *Node) mayServe() bool {
	return !n.office.serving && !n.applied.Roster.Restored && n.settled()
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
		reads := slices.Concat(was.readsAsked, was.readsWaiting)
		for _, confirmed := range was.readsConfirmed {
			reads = append(reads, confirmed.done...)
		}
		for _, done := range reads {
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
	if n.holdsGroupBack() && n.handOver() {
		n.cfg.Logger.Warn("handing over the leadership, because this coordinator's disk is slow or full")
	}
	n.govern()
}

// holdsGroupBack finds a leader whose heartbeats flow while its disk does not.
func (n *Node) holdsGroupBack() bool {
	const slowWeight, slowLimit, stallLimit = 4, 4 * second, 2 * second
	o := &n.office
	// Only what the followers have committed without it shows that they are faster.
	if stored, _ := n.log.LastIndex(); n.writeDue != idle && n.now > n.writeDue && n.state.Commit > stored {
		o.slowDisk += slowWeight
	} else {
		o.slowDisk = max(o.slowDisk-1, 0)
	}
	if o.serving && n.dispatched > n.applied.Applied.Index {
		o.stalledTicks++
	}
	return o.slowDisk >= slowLimit || o.stalledTicks >= stallLimit
}

// HandOver asks the best-placed voter to lead, once proposals have drained. It
// reports false if this member does not lead, or no other could.
func (n *Node) HandOver() (started bool) {
	n.do(func() { started = n.leads() && (n.office.successor != raft.None || n.handOver()) })
	return started
}

func (n *Node) handOver() bool {
	o := &n.office
	if o.successor != raft.None {
		return false
	}
	var furthest uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		seat := n.applied.Roster.seatOf(id)
		if seat.Voter == id && progress.Match > furthest && n.keepsUp(id, progress) {
			o.successor, furthest = id, progress.Match
		}
	})
	o.drainUntil = n.now + drainTicks
	return o.successor != raft.None
}

// keepsUp reports that another member is present, and has nearly the whole log.
func (n *Node) keepsUp(id uint64, progress tracker.Progress) bool {
	p := n.peerWithID(id)
	return n.fellow(p, Fit) && p.stamp.ID == id && progress.Match >= max(n.office.recentCommit, n.applied.Roster.At.Index)
}
