package ledger

import (
	"errors"
	"fmt"
	"iter"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

// Nearly any rule or view may have to read a job or a worker from the store. If such a read returned
// nothing when it failed, "there is no such job" would pass for the truth, and a catch would skip a job
// that the liar voted in. So a failed read never returns. It panics, and [Reading] makes an error of that.

// An UnreadableError says that the store did not give a record which the ledger needed.
type UnreadableError struct{ error }

func (e UnreadableError) Unwrap() error { return e.error }

// Reading calls use, which may call any view of a ledger. It cuts use short with an [UnreadableError] if the
// store fails. A view that is cut short leaves the ledger sound.
func Reading(use func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case UnreadableError:
			err = cause
		default:
			panic(cause)
		}
	}()
	use()
	return nil
}

// Err says why a command was cut short, or why the ledger was given up. It is then of no use, and must be loaded afresh.
func (l *Ledger) Err() error { return l.unreadable }

// GiveUp is for a caller that cannot go on without what it has failed to read.
func (l *Ledger) GiveUp(err error) {
	if l.unreadable == nil {
		l.unreadable = err
	}
}

func mustHaveRead(key []byte, err error) {
	if err != nil {
		panic(UnreadableError{fmt.Errorf("ledger record %q: %w", key, err)})
	}
}

// consultsStore reports whether the store may have jobs and workers that are not in memory.
func (c *clerk) consultsStore() bool { return c.indexed && c.stored != nil }

// find returns the value of a key that the store may lack.
func (c *clerk) find(key []byte) (value []byte, found bool) {
	if !c.consultsStore() {
		return nil, false
	}
	value, err := c.stored.Get(key)
	if errors.Is(err, keyvalue.ErrNotFound) {
		return nil, false
	}
	mustHaveRead(key, err)
	return value, true
}

// get returns the value of a key that the store must have.
func (c *clerk) get(key []byte) []byte {
	value, err := c.stored.Get(key)
	mustHaveRead(key, err)
	return value
}

func (c *clerk) read(key []byte, r record) { mustHaveRead(key, r.UnmarshalVT(c.get(key))) }

var errEnough = errors.New("the scan has gone far enough")

// scan yields the rest of each key with a prefix, from the key first on, and its value. Both are good only until the next.
func (c *clerk) scan(prefix, first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(rest, value []byte) bool) {
		if !c.consultsStore() {
			return
		}
		err := c.stored.ScanFrom(prefix, first, func(key, value []byte) error {
			if !yield(key[len(prefix):], value) {
				return errEnough
			}
			return nil
		})
		if !errors.Is(err, errEnough) {
			mustHaveRead(prefix, err)
		}
	}
}
