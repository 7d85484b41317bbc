// Package replica keeps one state machine on several disks, with Raft.
//
// Everything goes through one log and is applied into one key-value store, so
// an entry that has been applied anywhere is on a majority of disks, and a
// member that has caught up holds all the bulk data too.
//
// A [Node] is the whole protocol, recovery included, without goroutines, clocks
// or sockets. A [Host] runs a Node on a real disk and network. The caller
// supplies a [Machine], and changes it only by proposing entries to the [Log].
//
// What touches the world is in the packages below this one: wal has the log's files, kv the
// store, ballast the way with a full disk, and link the connections between members.
package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// MaxEntryBytes bounds one proposal, so that no entry holds up the log for long.
const MaxEntryBytes = 4 << 20

var (
	// ErrNotFound means that the store has no such key.
	ErrNotFound = kv.ErrNotFound
	// ErrNotLeader means that the request had no effect, and never will.
	ErrNotLeader = errors.New("this coordinator is not the leader")
	// ErrUnknown means that leadership was lost while the request was under way.
	ErrUnknown = errors.New("leadership was lost, so the request may or may not take effect")
	// ErrTooLarge refuses an entry of more than MaxEntryBytes. That is the
	// caller's bug, and later proposals go on.
	ErrTooLarge = errors.New("log entry is too large")
	// ErrRefused marks an operator's request that makes no sense, or is not safe now.
	ErrRefused = errors.New("refused")
	// ErrDamaged means that stored data is not what was written.
	ErrDamaged = wal.ErrDamaged
	// ErrNoStore means that this member has no store that it may serve.
	ErrNoStore = errors.New("this coordinator has not caught up")
)

// A Machine is the replicated state. Its methods, and the done callbacks of
// proposals, are never called concurrently with one another.
//
// After a restart, or on a member that fell far behind, the machine is loaded
// from a checkpoint and the entries after it are applied again. The store may
// then already hold what those entries wrote, so Apply's writes must be
// idempotent, and Load must read only what Checkpoint wrote.
type Machine interface {
	// Load replaces all memory from the store. Apply and a leader may go on using r until the next Load.
	Load(r Reader) error
	// Apply is deterministic, and reads only what Checkpoint wrote. A reader that starts
	// after Apply has begun finds all its writes. It may keep entry, but not
	// change it. Its result goes to the proposer, and two kinds also speak to
	// the member itself: [NotUnderstood] and [Digest].
	Apply(index uint64, entry []byte, w Writer) any
	// Checkpoint writes the records changed since the last Checkpoint or Load.
	// They are stored atomically with the index of the last applied entry.
	Checkpoint(w Writer)
	// Lead says that this member leads, and has applied every earlier entry.
	Lead()
	// Follow says that it no longer leads. Every proposal accepted since Lead
	// is done by then.
	Follow()
}

// A Log takes requests on the leader. Neither method blocks or calls done
// before it returns, and both may be called from a [Machine] or a done callback.
type Log interface {
	// Propose appends entry, which the caller must not change afterwards. done,
	// which may be nil, gets Apply's result, ErrNotLeader or ErrUnknown.
	// Proposals apply in order and without gaps: if one is lost, so are all
	// later ones until the next Lead. Nothing is refused for load, so the caller
	// bounds the bytes that it has under way.
	Propose(entry []byte, done func(result any, err error))
	// Read is a linearizable barrier: done gets nil once the machine holds every
	// entry that any leader had applied before the call, or else ErrNotLeader. So
	// only a leader's machine may show its state. done may run during an Apply.
	Read(done func(err error))
}
