package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A write is one item on the disk lane. Neighbours that only append share a sync.
type write struct {
	state   state // as it was when the write was queued
	entries []*pb.Entry
	sync    bool
	// reset empties the log, to go on from store, which is at that checkpoint.
	reset *checkpoint
	// Without a reset, a store takes the place of a damaged one.
	store *sharedStore
	// compact is an index that the flushed store has made needless. With trim, the log drops it however little that frees.
	compact uint64
	trim    bool
	// at is the checkpoint of the store that is flushed, or that takes a damaged one's place.
	at checkpoint

	// These follow once the write is durable. The responses are void if raft has been replaced.
	raft      *raft.RawNode
	responses []*pb.Message
	then      func()
}

func (w write) startsSegment() bool { return w.reset != nil || w.compact != 0 || w.trim }

func (w write) bytes() (total int) {
	for _, e := range w.entries {
		total += len(e.GetData())
	}
	return total
}

// A write is slow past 0.1 s and 20 MB/s. A busy disk with large batches is not.
const slowWriteTicks, slowBytesPerTick = second / 10, 20e6 / int(second)

func (n *Node) addWrite(w write) {
	w.state, w.raft = n.state, n.raft
	add(n, DiskLane, &n.writes, w)
}

func (n *Node) diskBusy() bool { return len(n.writes) > 0 || n.writeDue != idle }

func (n *Node) queueAppend(m *pb.Message) {
	w := write{entries: m.GetEntries(), responses: m.GetResponses(), sync: len(m.GetEntries()) > 0}
	if m.Term != nil {
		newBallot := m.GetTerm() != n.state.Term || m.GetVote() != n.state.Vote
		n.state.Term, n.state.Vote, n.state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
		if newBallot {
			w.sync = true
			n.standLater()
		}
	}
	if m.GetSnapshot() != nil {
		w.reset, w.store, w.sync = new(n.snapshot.at), n.snapshot.store, true
		n.snapshot.store = nil
		n.state.Store, n.lastIndex = w.store.number, w.reset.Applied.Index
		n.snapshot.restored = w.reset.Applied.Index
	}
	if count := len(w.entries); count > 0 {
		n.lastIndex = w.entries[count-1].GetIndex()
	}
	if w.sync {
		n.state.Writes++
	}
	if w.sync || len(w.responses) > 0 {
		n.addWrite(w)
	}
}

// saveHints stores the peers' marks and the commit index, if no other write will.
func (n *Node) saveHints() {
	if (n.marksDirty || n.state.Commit != n.durable.Commit) && n.raft != nil && !n.diskBusy() {
		n.addWrite(write{sync: true})
	}
}

func (n *Node) workDisk() {
	n.mu.Lock()
	batch := n.takeBatch()
	if len(batch) == 0 {
		n.mu.Unlock()
		return
	}
	var merged write
	for _, w := range batch {
		w.entries = append(merged.entries, w.entries...)
		w.sync = w.sync || merged.sync
		merged = w
	}
	if merged.sync {
		n.marksDirty = false
	}
	encoded := encodeState(merged.state, n.marks)
	n.writeDue = n.now + slowWriteTicks + int64(merged.bytes()/slowBytesPerTick)
	n.mu.Unlock()

	err, synced := n.persist(merged, encoded), merged.sync || merged.reset != nil
	if err != nil {
		merged.store.release()
	} else if synced {
		n.keepTally(merged.state)
	}
	n.do(func() {
		n.writeDue = idle
		if err != nil {
			n.fail(err)
			return
		}
		if synced {
			n.durable = merged.state
		}
		for _, w := range batch {
			n.finishWrite(w)
		}
		if len(n.writes) > 0 {
			n.env.Wake(DiskLane)
		}
	})
}

// takeBatch takes one write that starts a segment, or as many appends as fill one.
func (n *Node) takeBatch() []write {
	if n.stopped != nil {
		return nil
	}
	count, bytes := 0, 0
	for _, w := range n.writes {
		alone := w.startsSegment() || w.store != nil
		if count > 0 && (alone || bytes >= n.cfg.Sizes.Segment) {
			break
		}
		count++
		if alone {
			break
		}
		bytes += w.bytes()
	}
	batch := n.writes[:count]
	if n.writes = n.writes[count:]; len(n.writes) == 0 {
		n.writes = nil
	}
	return batch
}

func (n *Node) persist(w write, state []byte) error {
	switch {
	case w.reset != nil:
		// Raft is given a snapshot by itself, so no entries come with it.
		n.log.SetNote(w.reset.encode())
		return n.log.Reset(w.reset.Applied, state)
	case w.trim:
		n.log.SetNote(w.at.encode())
		return n.log.Trim(w.compact, state)
	case w.compact != 0:
		n.log.SetNote(w.at.encode())
		return n.log.Compact(w.compact, state)
	case w.sync:
		return n.log.Append(w.entries, state)
	}
	return nil
}

func (n *Node) finishWrite(w write) {
	if w.reset != nil {
		n.adopt(w.store, *w.reset)
	} else if w.store != nil {
		n.adopt(w.store, w.at)
	}
	if w.startsSegment() {
		n.addChore(n.removeUnused)
	}
	if w.raft == n.raft && n.raft != nil {
		n.respond(w.responses)
	}
	if w.then != nil && n.stopped == nil {
		w.then()
	}
}
