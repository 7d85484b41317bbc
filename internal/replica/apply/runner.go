package apply

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// Config is what a [Runner] needs of its member.
type Config struct {
	// Name is the member's. FlushBytes of entries are applied between two flushes.
	Name       string
	FlushBytes int
	// StoreFailed hears that the machine cannot go on with the store of a number.
	StoreFailed func(number uint64, err error)
	// ReadFailed hears of each error that a reader meets, since it may be damage.
	ReadFailed func(number uint64, err error)
	// Failed hears of a change of roster that cannot be read.
	Failed func(error)
}

// A Runner owns a machine and its store. Its methods are for one goroutine at a time, but for those that say otherwise.
type Runner struct {
	cfg     Config
	machine Machine
	store   *Store
	sound   bool                  // the machine is loaded, and the store has had all its writes
	at      checkpoint.Checkpoint // what a checkpoint taken now would say
	writes  kv.Batch              // of entries that have been applied, until they are committed

	checkpointed, flushed uint64                 // indexes
	appliedBytes          int                    // of entries, since the load
	fingerprints          []protocol.Fingerprint // of the entries that are being applied

	// The rest is shared with other goroutines.
	served atomic.Pointer[Store]
	// applying is held until an entry's writes are committed, so that the machine's
	// memory is never ahead of what readers find.
	applying   sync.RWMutex
	index      atomic.Uint64
	storing    atomic.Bool
	hasApplied atomic.Bool
}

// NewRunner returns one that has no store yet.
func NewRunner(cfg Config, machine Machine) *Runner { return &Runner{cfg: cfg, machine: machine} }

// Load replaces the store and the machine's memory. It takes over the caller's use of the store, which may be nil.
func (r *Runner) Load(store *Store, at checkpoint.Checkpoint) {
	old := r.store
	r.store, r.sound, r.at = store, store != nil, at
	r.checkpointed, r.flushed, r.appliedBytes = at.Applied.Index, 0, 0
	r.served.Store(store)
	r.index.Store(0)
	old.Release()
	if store == nil {
		return
	}
	if err := r.machine.Load(liveReader{r, store}); err != nil {
		r.check(fmt.Errorf("loading %s: %w", store.dir, err))
	}
	r.index.Store(at.Applied.Index)
}

func (r *Runner) check(err error) {
	if err != nil {
		r.sound = false
		r.cfg.StoreFailed(r.store.Number, err)
	}
}

// Abandon stops the machine, if it still runs on the store of a number.
func (r *Runner) Abandon(number uint64) {
	if r.store != nil && r.store.Number == number {
		r.sound = false
		r.served.Store(nil)
	}
}

// At is how far the runner has come, with or without a store.
func (r *Runner) At() checkpoint.Checkpoint { return r.at }

// Index is the last entry that the machine holds. Any goroutine may ask.
func (r *Runner) Index() uint64 { return r.index.Load() }

// Storing reports that the runner is waiting for its store. Any goroutine may ask.
func (r *Runner) Storing() bool { return r.storing.Load() }

// TakeProgress reports whether an entry has been applied since the last call. Any goroutine may ask.
func (r *Runner) TakeProgress() bool { return r.hasApplied.Swap(false) }

// Checkpoint has the machine write its changes, so that the store holds just what [Runner.At] says.
// It returns the store, or nil if that is not sound.
func (r *Runner) Checkpoint() *Store {
	if r.sound && r.checkpointed != r.at.Applied.Index {
		batch := r.store.NewBatch()
		r.machine.Checkpoint(checkpoint.MachineWriter(batch))
		r.at.Save(batch)
		r.check(r.commit(batch))
		r.checkpointed = r.at.Applied.Index
	}
	if !r.sound {
		return nil
	}
	return r.store
}

// BeginFlush says that the caller will flush the last checkpoint, and reports whether that is a new one.
func (r *Runner) BeginFlush() (needed bool) {
	needed, r.flushed = r.flushed != r.checkpointed, r.checkpointed
	return needed
}

// flushRound goes up when enough has been applied for another flush. A flush slows the log's syncs, and all
// members apply the same entries. So that they do not flush together, each shifts its flushes by its seat's share of the period.
func (r *Runner) flushRound() int {
	return (r.appliedBytes + r.at.Roster.TurnOf(r.cfg.Name, r.cfg.FlushBytes)) / r.cfg.FlushBytes
}

// A Proposal is an entry whose result somebody waits for.
type Proposal struct {
	Index uint64
	Done  func(result any, err error)
}

// ErrUnknown answers a request whose outcome this member can no longer tell.
var ErrUnknown = errors.New("leadership was lost, so the request may or may not take effect")

// An Outcome is what some entries mean for the member that has applied them.
type Outcome struct {
	At           checkpoint.Checkpoint
	Changes      []*pb.ConfChangeV2
	Fingerprints []protocol.Fingerprint
	FlushDue     bool
}

// Apply takes the next entries, a term by which they were committed, and the proposals among them, which it answers.
func (r *Runner) Apply(entries []*pb.Entry, term uint64, proposals []Proposal) (o Outcome) {
	r.at.KnownIn = term
	flushRound := r.flushRound()
	r.takeTurn(entries, func() { o.Changes = r.applyAll(entries, proposals) })
	if r.sound {
		r.index.Store(r.at.Applied.Index)
	}
	o.At, o.FlushDue = r.at, len(o.Changes) > 0 || r.flushRound() != flushRound
	o.Fingerprints, r.fingerprints = r.fingerprints, nil
	return o
}

// takeTurn commits the entries' writes after the turn, so that a slow disk holds up none of the machine's other work.
func (r *Runner) takeTurn(entries []*pb.Entry, applyAll func()) {
	taker, takesTurns := r.machine.(TurnTaker)
	if !takesTurns || !r.sound {
		applyAll()
		return
	}
	var commands [][]byte
	for _, e := range entries {
		if e.GetType() != pb.EntryConfChangeV2 && len(e.GetData()) > 0 {
			commands = append(commands, e.GetData())
		}
	}
	taker.TakeTurn(commands, applyAll)
	r.commitWrites()
}

func (r *Runner) applyAll(entries []*pb.Entry, proposals []Proposal) (changes []*pb.ConfChangeV2) {
	for _, e := range entries {
		var result any
		at := wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		switch {
		case e.GetType() == pb.EntryConfChangeV2:
			changes = append(changes, r.applyChange(e))
		case len(e.GetData()) > 0 && r.sound:
			result = r.apply(at.Index, e.GetData())
		}
		r.at.NoteTerm(e)
		r.at.Applied = at
		r.hasApplied.Store(true)
		r.appliedBytes += len(e.GetData())
		if len(proposals) > 0 && proposals[0].Index == at.Index {
			if r.sound {
				proposals[0].Done(result, nil)
			} else {
				proposals[0].Done(nil, ErrUnknown)
			}
			proposals = proposals[1:]
		}
	}
	return changes
}

func (r *Runner) apply(index uint64, entry []byte) any {
	if r.writes == nil {
		r.writes = r.store.NewBatch()
		r.applying.Lock()
	}
	result := r.machine.Apply(index, entry, checkpoint.MachineWriter(r.writes))
	if _, takesTurns := r.machine.(TurnTaker); !takesTurns {
		r.commitWrites()
	}
	switch result := result.(type) {
	case NotUnderstood:
		r.check(fmt.Errorf("cannot apply log entry %d: %w", index, result.Reason))
	case protocol.Digest:
		r.fingerprints = append(r.fingerprints, protocol.Fingerprint{Index: index, Digest: result})
	}
	return result
}

func (r *Runner) commitWrites() {
	if r.writes != nil {
		err := r.commit(r.writes)
		r.writes = nil
		r.applying.Unlock()
		r.check(err)
	}
}

func (r *Runner) commit(batch kv.Batch) error {
	r.storing.Store(true)
	defer r.storing.Store(false)
	return batch.Commit()
}

func (r *Runner) applyChange(e *pb.Entry) *pb.ConfChangeV2 {
	change, err := r.at.NoteChange(e)
	if err != nil {
		r.sound = false
		r.cfg.Failed(err)
	}
	return change
}
