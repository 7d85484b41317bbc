// Package apply runs the replicated state machine: it applies committed entries to a [Machine] and its store, and lets others read that store.
//
// It knows nothing of elections or peers. The caller gives a [Runner] a store with [Runner.Load], and then each committed entry in order
// with [Runner.Apply]. Now and then it asks for a [Runner.Checkpoint], and flushes the store, after which the log may drop the entries.
// A runner whose store fails says so, and then follows only the changes of roster, which its member needs in order to vote.
package apply

import (
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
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
	Load(r kv.Reader) error
	// Apply is deterministic, and reads only what Checkpoint wrote. A reader that starts
	// after Apply has begun finds all its writes. It may keep entry, but not
	// change it. Its result goes to the proposer, and two kinds also speak to
	// the member itself: [NotUnderstood] and [protocol.Digest].
	Apply(index uint64, entry []byte, w kv.Writer) any
	// Checkpoint writes the records changed since the last Checkpoint or Load.
	// They are stored atomically with the index of the last applied entry.
	Checkpoint(w kv.Writer)
	// Lead says that this member leads, and has applied every earlier entry.
	Lead()
	// Follow says that it no longer leads. Every proposal accepted since Lead
	// is done by then.
	Follow()
}

// A TurnTaker is a [Machine] that has other work too, and so must wait for its turn to apply anything.
// With one entry in each turn, a busy leader's log would fall ever further behind.
type TurnTaker interface {
	Machine
	// TakeTurn must call applyAll, on any goroutine, and wait for it. That calls Apply for the entries in
	// order, up to one that fails, and after each its proposal's done. None of those may read [Runner.Reader].
	// Their writes reach the reader that Load was given only some time after the turn, which is why the machine relies on
	// that reader for nothing but what Checkpoint wrote.
	TakeTurn(entries [][]byte, applyAll func())
}

// NotUnderstood is a result of [Machine.Apply] that stops the member, before the
// entry. Skipping the entry would leave it with a state of its own.
type NotUnderstood struct{ Reason error }
