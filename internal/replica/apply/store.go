package apply

import (
	"errors"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
)

// ErrNoStore means that this member has no store that it may serve.
var ErrNoStore = errors.New("this coordinator has not caught up")

// A Store is closed by its last user, so that a snapshot can replace it under readers.
type Store struct {
	kv.Store
	Number uint64
	dir    string
	users  atomic.Int64
	closed func(error)
}

// Share returns an open store with one user. closed hears when the last has released it.
func Share(store kv.Store, number uint64, dir string, closed func(error)) *Store {
	shared := &Store{Store: store, Number: number, dir: dir, closed: closed}
	shared.users.Store(1)
	return shared
}

// Acquire adds a user, unless the store is nil or has been closed.
func (s *Store) Acquire() bool {
	for s != nil {
		users := s.users.Load()
		if users == 0 {
			break
		}
		if s.users.CompareAndSwap(users, users+1) {
			return true
		}
	}
	return false
}

// Release ends one use of a store, which may be nil.
func (s *Store) Release() {
	if s != nil && s.users.Add(-1) == 0 {
		s.closed(s.Close())
	}
}

// Served returns the store that readers are given, if any. Any goroutine may ask, and must then acquire it.
func (r *Runner) Served() *Store { return r.served.Load() }

// Reader reads the machine's keys from whichever store is served. It is safe for concurrent use.
func (r *Runner) Reader() kv.Reader { return liveReader{runner: r} }

// A liveReader keeps a store open while it reads, and reports any damage that it meets.
type liveReader struct {
	runner *Runner
	// only, if set, is the store that a machine was loaded from. Otherwise it reads whichever is in use.
	only *Store
}

func (r liveReader) Get(key []byte) (value []byte, err error) {
	err = r.with(func(store kv.Reader) error {
		value, err = store.Get(key)
		return err
	})
	return value, err
}

func (r liveReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.ScanFrom(prefix, prefix, visit)
}

func (r liveReader) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	return r.with(func(store kv.Reader) error { return store.ScanFrom(prefix, first, visit) })
}

func (r liveReader) with(read func(kv.Reader) error) error {
	store := r.only
	if store == nil {
		r.runner.applying.RLock()
		store = r.runner.served.Load()
		r.runner.applying.RUnlock()
	}
	for !store.Acquire() {
		replaced := store
		if store = r.runner.served.Load(); store == replaced || r.only != nil {
			return ErrNoStore
		}
	}
	defer store.Release()
	err := read(checkpoint.MachineReader(store))
	if err != nil {
		r.runner.cfg.ReadFailed(store.Number, err)
	}
	return err
}
