// Package kv is the key-value store under a replicated machine, on Pebble. It knows nothing of Raft.
//
// It has no log of its own, so the caller must be able to repeat every batch since its last flush. It reports damage
// to its files as an error, where Pebble alone would panic or miss it. The caller's keys must start with a byte of 0 or 1.
package kv

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

var (
	// ErrNotFound means that the store has no such key.
	ErrNotFound = keyvalue.ErrNotFound
	// ErrDamaged means that stored data is not what was written.
	ErrDamaged = wal.ErrDamaged
)

// Config says where a store lies.
type Config struct {
	FS  vfs.FS
	Dir string
	// FlushBytes is how much the caller writes between flushes.
	FlushBytes int
}

// A Reader reads the store.
type Reader = keyvalue.Reader

// A Writer changes the store, in the order of the calls. It copies its arguments.
type Writer = keyvalue.Writer

// A Store is the key-value store under a machine. It is safe for concurrent use.
// A crash loses only the newest batches, and none from before a Flush. Errors
// that mean wrong data on disk wrap [ErrDamaged].
type Store interface {
	Reader
	NewBatch() Batch
	// Flush makes every committed batch durable.
	Flush() error
	// View freezes the store as it is now.
	View() View
	Close() error
}

// A Batch is a set of changes that become visible together.
type Batch interface {
	Writer
	Commit() error
}

// A View is a store at one moment.
type View interface {
	Reader
	Close() error
}
