package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Snapshot is the whole store at one entry, on its way to a peer or a backup.
type Snapshot struct {
	prefix []byte // for a peer: the message that announces it, after its length
	at     checkpoint
	view   View
	finish func(error)
}

// Stream writes the snapshot, which may take long.
func (s *Snapshot) Stream(w io.Writer) error {
	if _, err := w.Write(s.prefix); err != nil {
		return err
	}
	return writeStream(w, s.at, allOrNothing(machineReader{s.view}))
}

// salvage writes all of the snapshot that can be read. It returns the damage of each range that it has left out.
func (s *Snapshot) salvage(w io.Writer) (flaws []error, err error) {
	err = writeStream(w, s.at, func(visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error {
		return machineReader{s.view}.salvage(visit, func(gap keyvalue.Gap, damage error) error {
			flaws = append(flaws, damage)
			return lack(gap, damage)
		})
	})
	return flaws, err
}

// Finish says how the transfer ended, and frees the snapshot.
func (s *Snapshot) Finish(err error) { s.finish(err) }

// takeSnapshot runs on the machine lane, so the store holds nothing past its checkpoint.
func (r *runner) takeSnapshot(finished func(error)) *Snapshot {
	if r.checkpoint(); !r.sound || !r.store.acquire() {
		return nil
	}
	n, store, view := r.n, r.store, r.store.View()
	return &Snapshot{at: r.at, view: view, finish: func(err error) {
		if err := errors.Join(err, view.Close()); errors.Is(err, ErrDamaged) {
			n.noteFlaw(store, err)
			n.do(func() { n.damaged.spoilsSnapshots = n.damaged.spoilsSnapshots || n.damaged.store == store.number })
		}
		store.release()
		finished(err)
	}}
}

// Backup passes done a snapshot with every entry that a read would find.
func (n *Node) Backup(done func(*Snapshot, error)) {
	n.Read(func(err error) {
		n.do(func() {
			if !n.office.serving { // its store may be replaced before the machine lane comes to this
				err = ErrNotLeader
			}
			n.addTask(func() {
				var s *Snapshot
				if err == nil {
					if s = n.runner.takeSnapshot(func(error) {}); s == nil {
						err = ErrNoStore
					}
				}
				done(s, err)
			})
		})
	})
}

func (n *Node) queueSnapshot(m *pb.Message) {
	owner := n.raft
	n.sendSnapshot(m, func(err error) {
		status := raft.SnapshotFinish
		if err != nil {
			status = raft.SnapshotFailure
		}
		if n.raft == owner && n.state.Term == m.GetTerm() {
			n.raft.ReportSnapshot(m.GetTo(), status)
		}
	})
}

// sendSnapshot calls done under the node's lock.
func (n *Node) sendSnapshot(m *pb.Message, done func(error)) {
	owner := n.raft
	current := func() bool { return n.raft == owner && n.state.Term == m.GetTerm() }
	finished := func(err error) {
		if err != nil {
			n.cfg.Logger.Warn("sending a snapshot failed", "error", err)
		}
		n.do(func() { done(err) })
	}
	n.addTask(func() {
		s := n.runner.takeSnapshot(finished)
		if s == nil {
			finished(ErrNoStore)
			return
		}
		err := ErrNotLeader
		n.do(func() {
			if p := n.peerWithID(m.GetTo()); p != nil && current() {
				envelope := n.envelope()
				envelope.Raft, m.Snapshot = m, s.at.snapshot()
				if s.prefix, err = appendSized(nil, envelope); err == nil {
					n.env.SendSnapshot(p.address, s)
				}
			}
		})
		if err != nil {
			s.Finish(err)
		}
	})
}

// A receivedSnapshot is a peer's store, built beside this member's own.
type receivedSnapshot struct {
	receiving bool
	// refusesUntil is a tick, and stays set from a snapshot that did not fit until one does.
	refusesUntil int64
	// store is on offer during one step of Raft, which takes it or leaves it.
	store *sharedStore
	at    checkpoint
	// restored is the index of the last one that Raft took.
	restored uint64
}

// ReceiveSnapshot stores what a peer's [Snapshot.Stream] wrote, and offers it to Raft.
func (n *Node) ReceiveSnapshot(r io.Reader) error {
	m, err := readMessage(r, new(bytes.Buffer))
	if err != nil {
		return err
	}
	var number uint64
	n.do(func() {
		if m.Raft.GetType() == pb.MsgSnap && !n.snapshot.receiving && n.now >= n.snapshot.refusesUntil && n.accepts(m) {
			n.snapshot.receiving, number = true, n.newID()
		}
	})
	if number == 0 {
		return errors.New("this coordinator takes no snapshot now")
	}
	defer n.do(func() { n.snapshot.receiving = false })

	n.cfg.Logger.Info("receiving a snapshot", "from", m.From)
	chunks, at, err := openStream(r)
	if err != nil {
		return fmt.Errorf("snapshot from %s: %w", m.From, err)
	}
	n.do(func() {
		if n.history().compare(at.history()) != 0 {
			n.bearWitness()
			err = errWitness
		}
	})
	if err != nil {
		return fmt.Errorf("refused a snapshot from %s: %w", m.From, err)
	}
	store, err := n.buildStore(number, at, n.cfg.copyOf(chunks.scanWhole, nil))
	if errors.Is(err, errNoRoom) {
		n.do(n.makeRoom)
	}
	if err != nil {
		return fmt.Errorf("snapshot from %s: %w", m.From, err)
	}
	n.withStore(store, func() bool {
		n.snapshot.store, n.snapshot.at, n.snapshot.refusesUntil = store, at, 0
		n.stepRaft(m)
		n.advance()
		taken := n.snapshot.store == nil
		n.snapshot.store = nil
		return taken || n.takeInPlaceOfDamaged(store, at)
	})
	return nil
}

// withStore runs a step that may take over the caller's use of a store.
func (n *Node) withStore(store *sharedStore, step func() (taken bool)) {
	taken := false
	n.do(func() { taken = n.stopped == nil && step() })
	if !taken {
		store.release()
	}
}

// buildStore makes a durable store. It counts for nothing until the log names it.
func (n *Node) buildStore(number uint64, at checkpoint, fill func(Store) error) (*sharedStore, error) {
	store, err := n.openShared(number, true)
	if err != nil {
		return nil, err
	}
	if err := n.cfg.fillStore(store, at, fill); err != nil {
		store.release()
		return nil, err
	}
	return store, nil
}

func (c Config) fillStore(store Store, at checkpoint, fill func(Store) error) error {
	if err := fill(store); err != nil {
		return err
	}
	batch := store.NewBatch()
	at.writeTo(batch)
	if err := batch.Commit(); err != nil {
		return err
	}
	if err := store.Flush(); err != nil {
		return err
	}
	return wal.SyncDir(c.FS, c.Dir)
}
