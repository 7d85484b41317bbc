package poolsim

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A history is what all coordinators have done with the log, seen from outside.
type history struct {
	// digests covers, for each index, that entry and all before it.
	digests map[uint64]uint32
	// states has the ledger's digest at each entry that asked for one.
	states       map[uint64]replica.Digest
	acknowledged uint64 // the highest index
}

func newHistory() history {
	return history{digests: map[uint64]uint32{}, states: map[uint64]replica.Digest{}}
}

// A watch stands between a node and its machine, and checks what each promises the other.
type watch struct {
	p *process
	// applied and digest are checkpointed with the machine's own records.
	applied uint64
	digest  uint32

	leading bool
	pending int
	lost    bool // a proposal of this leadership has failed
	// heardFrom is when the newest message that came from each peer was sent.
	heardFrom map[string]time.Duration
}

var watchKey = []byte("\xfewatch")

func (w *watch) heard(from string, sentAt time.Duration) {
	w.heardFrom[from] = max(w.heardFrom[from], sentAt)
}

func (w *watch) Load(r replica.Reader) error {
	w.applied, w.digest = 0, 0
	if saved, err := r.Get(watchKey); err == nil {
		w.applied, w.digest = binary.BigEndian.Uint64(saved), binary.BigEndian.Uint32(saved[8:])
	} else if !errors.Is(err, replica.ErrNotFound) {
		return err
	}
	if w.p.app == nil { // the power failed while it started
		return nil
	}
	return w.p.app.Load(r)
}

func (w *watch) Apply(index uint64, entry []byte, store replica.Writer) any {
	s := w.p.s
	w.applied, w.digest = index, crc32.Update(w.digest^uint32(index), crc32.IEEETable, entry)
	if digest, known := s.history.digests[index]; known && digest != w.digest {
		s.violate("promise 2: %s applied another history up to entry %d than was applied before", w.p.name, index)
	}
	s.history.digests[index] = w.digest
	result := w.p.app.Apply(index, entry, store)
	if state, compared := result.(replica.Digest); compared {
		if other, known := s.history.states[index]; known && other != state {
			s.violate("promise 2: %s has another state at entry %d than a coordinator had before", w.p.name, index)
		}
		s.history.states[index] = state
	}
	return result
}

func (w *watch) Checkpoint(store replica.Writer) {
	store.Set(watchKey, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, w.applied), w.digest))
	w.p.app.Checkpoint(store)
}

func (w *watch) Lead() {
	if w.leading {
		w.p.s.violate("%s was told twice that it leads", w.p.name)
	}
	w.p.s.checkTimeline(w.p)
	w.p.s.count("leadership")
	w.p.s.note("%s leads, at entry %d", w.p.name, w.applied)
	w.leading, w.lost = true, false
	w.p.app.Lead()
}

func (w *watch) Follow() {
	if !w.leading {
		w.p.s.violate("%s was told twice that it follows", w.p.name)
	}
	w.p.s.note("%s no longer leads", w.p.name)
	w.leading = false
	w.p.app.Follow()
}

func (w *watch) Propose(entry []byte, done func(any, error)) {
	s, asked, size := w.p.s, w.p.s.now, w.p.s.size
	w.pending++
	w.p.node.Propose(entry, func(result any, err error) {
		w.pending--
		if err == nil {
			w.checkAnswer("acknowledged a write", asked, size)
			if w.lost {
				s.violate("%s applied a proposal after losing an earlier one", w.p.name)
			}
			s.history.acknowledged = max(s.history.acknowledged, w.applied)
		}
		w.lost = w.lost || errors.Is(err, replica.ErrUnknown)
		if done != nil {
			done(result, err)
		}
	})
}

func (w *watch) Read(done func(error)) {
	s, asked, size, acknowledged := w.p.s, w.p.s.now, w.p.s.size, w.p.s.history.acknowledged
	w.p.node.Read(func(err error) {
		if err == nil {
			if w.applied < acknowledged {
				s.violate("promise 4: %s was read at entry %d, after entry %d was acknowledged", w.p.name, w.applied, acknowledged)
			}
			w.checkAnswer("answered a read", asked, size)
		}
		done(err)
	})
}

func (w *watch) Status() replica.Status { return w.p.node.Status() }

// checkSynced requires a member that promises something to have synced its log.
func (w *watch) checkSynced(m *pb.Message) {
	const proofBytes = 17 // the empty frame that follows each sync
	if kind := m.GetType(); kind != pb.MsgAppResp && kind != pb.MsgVoteResp || m.GetReject() || !w.p.running() {
		return
	}
	var newest string
	for name := range w.p.disk.live {
		if strings.HasSuffix(name, ".log") {
			newest = max(newest, name)
		}
	}
	if log := w.p.disk.live[newest]; len(log.data)-log.synced > proofBytes {
		w.p.s.violate("promise 2: %s sent %v before syncing %s", w.p.name, m.GetType(), newest)
	}
}

// checkAnswer requires a majority to have spoken since the request. size is that of the group when it was asked,
// since a leader that is paused while the group grows has its majority already, and only answers late.
func (w *watch) checkAnswer(did string, asked time.Duration, size int) {
	voices := 1
	for _, sentAt := range w.heardFrom {
		if sentAt >= asked {
			voices++
		}
	}
	if !w.leading || 2*voices <= size {
		w.p.s.violate("promise 5: %s %s with %d of %d coordinators", w.p.name, did, voices, size)
	}
}
