package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// Read implements [Log].
//
// Raft would have it wait until the machine holds all that is committed, which under load is many
// entries more. But an entry has no effect that a caller could know of until a leader has applied it.
// This leader applied all of its predecessors' before it began to serve, and the round of
// heartbeats shows that it had no successor. So its machine already holds whatever anyone has seen.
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
			o.readsConfirmed, o.readsAsked = append(o.readsConfirmed, o.readsAsked...), nil
			n.env.Wake(ReadLane)
			n.askForReads()
		}
	}
}
