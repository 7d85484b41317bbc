package replica

import (
	"errors"
	"sync/atomic"
)

// A sharedStore is closed by its last user, so that a snapshot can replace it under readers.
type sharedStore struct {
	Store
	number uint64
	users  atomic.Int64
	closed func(error)
}

func (s *sharedStore) acquire() bool {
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

func (s *sharedStore) release() {
	if s != nil && s.users.Add(-1) == 0 {
		s.closed(s.Close())
	}
}

// openShared opens a store for one user, who must not hold the node's lock.
func (n *Node) openShared(number uint64, create bool) (*sharedStore, error) {
	n.do(func() { n.openStores[number] = true })
	closed := func(err error) {
		if err != nil {
			n.cfg.Logger.Warn("closing a store failed", "error", err)
		}
		n.do(func() {
			delete(n.openStores, number)
			n.addChore(n.removeUnused)
		})
	}
	store, err := n.env.OpenStore(n.cfg.storeDir(number), create)
	if err != nil {
		closed(nil)
		return nil, err
	}
	shared := &sharedStore{Store: store, number: number, closed: closed}
	shared.users.Store(1)
	return shared, nil
}

// removeUnused deletes old log segments, and stores that were replaced or never finished.
func (n *Node) removeUnused() error {
	numbers, err := n.cfg.storeNumbers()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		n.mu.Lock()
		// Files that are in doubt stay until a leader has admitted their successor.
		unused := n.condemned == nil && !n.openStores[number] && number != n.durable.Store && number != n.state.Store
		n.mu.Unlock()
		if unused {
			err = errors.Join(err, n.cfg.FS.RemoveAll(n.cfg.storeDir(number)))
		}
	}
	return errors.Join(err, n.log.RemoveUnused())
}

// Store reads the machine's keys. It is safe for concurrent use. Outside a
// leader's machine it may lag, or fail with [ErrNoStore].
func (n *Node) Store() Reader { return liveReader{n: n} }

// A liveReader keeps a store open while it reads, and reports any damage that it meets.
type liveReader struct {
	n *Node
	// only, if set, is the store that a machine was loaded from. Otherwise it reads whichever is in use.
	only *sharedStore
}

func (r liveReader) Get(key []byte) (value []byte, err error) {
	err = r.with(func(store Reader) error {
		value, err = store.Get(key)
		return err
	})
	return value, err
}

func (r liveReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.ScanFrom(prefix, prefix, visit)
}

func (r liveReader) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	return r.with(func(store Reader) error { return store.ScanFrom(prefix, first, visit) })
}

func (r liveReader) with(read func(Reader) error) error {
	store := r.only
	if store == nil {
		r.n.applying.RLock()
		store = r.n.served.Load()
		r.n.applying.RUnlock()
	}
	for !store.acquire() {
		replaced := store
		if store = r.n.served.Load(); store == replaced || r.only != nil {
			return ErrNoStore
		}
	}
	defer store.release()
	err := read(machineReader{store})
	r.n.noteFlaw(store, err)
	return err
}

func (n *Node) noteFlaw(store *sharedStore, err error) {
	n.StoreFlawed(n.cfg.storeDir(store.number), err)
}
