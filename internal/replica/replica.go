// Package replica keeps one state machine on several disks, with Raft.
//
// Everything goes through one log and is applied into one key-value store, so
// an entry that has been applied anywhere is on a majority of disks, and a
// member that has caught up holds all the bulk data too.
//
// A [Node] is one member, without goroutines, clocks or sockets. Package host runs it on a real disk and network, and the
// simulator runs it from a seed. The caller supplies a [Machine], changes it only by proposing entries to the [Log], and
// shows its state to a client only after a [Log.Read].
//
// Raft is safe only while no member forgets a promise, and real disks are emptied, damaged and put back from copies.
// So besides driving Raft, a node decides whether its disk may take part at all. Read its files in this order:
//
//   - The lock, the tick and the lanes of slow work: node.go, boot.go.
//   - Consensus: raft.go, election.go, leadership.go, reads.go, membership.go.
//   - The lanes' work: disk.go, applying.go, flush.go, snapshot.go.
//   - Whether the disk may vote: hellos.go, recovery.go, history.go, agreement.go, damage.go, mending.go.
//   - How a group begins: founding.go, staging.go, note.go.
//   - When a leader gives way: givingway.go, handover.go.
//
// The node ties together the packages below, each of which has its own state, and knows nothing of the node:
//
//	roster      who belongs to the group
//	protocol    the messages between members
//	peers       what the others have last said
//	election    when to give a leader up, and when to stand
//	fitness     when a leader should give way
//	rollback    evidence that a disk has gone back in time
//	agreement   evidence that a machine's state differs from the others'
//	apply       the machine, and the store that it runs on
//	folder      the data folder, with its log (wal), its store (kv) and that store's checkpoint
//	snapshot    a whole store as one stream
//	restore     a new group from backups or surviving folders
package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/apply"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// MaxEntryBytes bounds one proposal, so that no entry holds up the log for long.
const MaxEntryBytes = protocol.MaxEntryBytes

var (
	// ErrNotFound means that the store has no such key.
	ErrNotFound = kv.ErrNotFound
	// ErrNotLeader means that the request had no effect, and never will.
	ErrNotLeader = errors.New("this coordinator is not the leader")
	// ErrUnknown means that leadership was lost while the request was under way.
	ErrUnknown = apply.ErrUnknown
	// ErrTooLarge refuses an entry of more than MaxEntryBytes. That is the
	// caller's bug, and later proposals go on.
	ErrTooLarge = errors.New("log entry is too large")
	// ErrRefused marks an operator's request that makes no sense, or is not safe now.
	ErrRefused = errors.New("refused")
	// ErrDamaged means that stored data is not what was written.
	ErrDamaged = wal.ErrDamaged
	// ErrNoStore means that this member has no store that it may serve.
	ErrNoStore = apply.ErrNoStore
)

// These are defined in the packages below, so that a machine and a simulator need only this one.
type (
	// A Machine is the replicated state.
	Machine = apply.Machine
	// A TurnTaker is a machine that has other work too.
	TurnTaker = apply.TurnTaker
	// NotUnderstood is a machine's result that stops its member.
	NotUnderstood = apply.NotUnderstood
	// A Digest is a machine's result that must be the same on every member.
	Digest = protocol.Digest

	// A Reader reads the store.
	Reader = kv.Reader
	// A Writer changes the store.
	Writer = kv.Writer
	// A Store is the key-value store under a machine.
	Store = kv.Store
	// A Batch is a set of changes that become visible together.
	Batch = kv.Batch
	// A View is a store at one moment.
	View = kv.View
)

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
