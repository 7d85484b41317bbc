package replica

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func (n *Node) startRaft() {
	// The store may have been flushed before the log's state was synced.
	n.state.Commit = max(n.state.Commit, n.applied.Applied.Index)
	if n.state.Term < n.applied.KnownIn {
		n.state.Term, n.state.Vote = n.applied.KnownIn, raft.None
	}
	n.lastIndex, _ = n.log.LastIndex()
	n.election, n.lag = election{ledTerm: n.state.Term}, lag{}
	n.storage = storage{Log: n.log, n: n}
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.state.ID,
		Storage:                   &n.storage,
		Applied:                   n.applied.Applied.Index,
		ElectionTick:              int(quorumTicks),
		HeartbeatTick:             heartbeatTicks,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             messageBytes,
		MaxCommittedSizePerReady:  applyBytes,
		MaxInflightMsgs:           inflightMessages,
		MaxInflightBytes:          inflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger,
	})
	if err != nil {
		n.fail(err)
	}
}

func (n *Node) leaveRaft() {
	n.leaveOffice()
	n.raft, n.vetted, n.election, n.fingerprints = nil, false, election{}, nil
}

// stepRaft passes a peer's message to Raft, if both disks can be trusted.
func (n *Node) stepRaft(envelope Message) {
	m := envelope.Raft
	if !n.accepts(envelope) || m.GetType() == pb.MsgApp && len(n.writes) >= maxQueuedWrites {
		return
	}
	if m.GetTerm() >= n.state.Term && !n.heed(envelope.From, m) {
		return
	}
	if m.GetType() == pb.MsgAppResp {
		n.storage.ration()
		defer n.storage.endRation()
	}
	_ = n.raft.Step(m) // it refuses only a message from a stranger
}

// heed looks at a message that is not from an earlier term, and reports whether Raft may have it.
func (n *Node) heed(from string, m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote:
		n.pledge()
	case pb.MsgAppResp:
		// An answer to a message of an earlier term has no index, and only tells the term. If its leader has been elected
		// again since, Raft would read it as "my log is empty", and send nothing but a snapshot.
		return m.GetIndex() != 0 || m.GetReject() || m.GetTerm() > n.state.Term
	case pb.MsgApp:
		if n.contradicts(m) {
			n.bearWitness()
			return false
		}
		return n.hearLeader(m.GetTerm())
	case pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetCommit() > n.lastIndex {
			n.foundOld(from)
			return false
		}
		return n.hearLeader(m.GetTerm())
	}
	return true
}

func (n *Node) accepts(m Message) bool {
	return n.vetted && m.Group == n.state.Group && m.Raft.GetTo() == n.state.ID && n.forkWith(n.peerNamed(m.From)) == 0 && n.noteMark(m.Stamp)
}

// contradicts finds a leader whose log differs where this member has applied it.
// Raft would not notice, since it never looks below its commit index.
func (n *Node) contradicts(m *pb.Message) bool {
	applied := n.applied.Applied
	differs := func(index, term uint64) bool {
		return index <= applied.Index && term > applied.Term || index == applied.Index && term != applied.Term
	}
	for _, e := range m.GetEntries() {
		if differs(e.GetIndex(), e.GetTerm()) {
			return true
		}
	}
	return differs(m.GetIndex(), m.GetLogTerm())
}

// advance acts on everything that Raft has ready.
func (n *Node) advance() {
	for n.raft != nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				n.queueAppend(m)
			case pb.MsgStorageApply:
				n.queueApply(m)
			case pb.MsgSnap:
				n.queueSnapshot(m)
			default:
				n.send(m)
			}
		}
		n.confirmReads(ready.ReadStates)
		if ready.SoftState != nil {
			n.changeLeader(ready.Lead)
		}
	}
}

func (n *Node) send(m *pb.Message) {
	if p := n.peerWithID(m.GetTo()); p != nil {
		envelope := n.envelope()
		envelope.Raft = m
		n.env.Send(p.address, envelope)
	}
}

// respond delivers what Raft held back until a lane had done its work.
func (n *Node) respond(responses []*pb.Message) {
	for _, m := range responses {
		if m.GetTo() == n.state.ID {
			_ = n.raft.Step(m) // it refuses only its own answers, after its removal
		} else {
			n.send(m)
		}
	}
}

// The node logs what operators need, by name. Of Raft's log only the panics are left.
var raftLogger = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quietLogger struct{ raft.Logger }

func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}
