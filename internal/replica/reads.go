package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

type confirmedReads struct {
	index uint64
	done  []func(error)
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
