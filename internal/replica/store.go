package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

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

// OpenStore opens the store in dir, which must exist unless create is set.
type OpenStore func(dir string, create bool) (Store, error)

// The machine's keys are stored behind one byte, which leaves room for the checkpoint's.
var checkpointKey = []byte{0}

const machineSpace = 1

func machineKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), machineSpace), key...)
}

// A checkpoint says which entries the machine's stored records include.
type checkpoint struct {
	Version int          `json:"version"`
	Applied wal.Position `json:"applied"`
	// KnownIn is a term by which Applied was committed. Whoever relies on that
	// must be in it, or could tell an earlier leader that their logs agree.
	KnownIn uint64 `json:"known_in"`
	Roster  Roster `json:"roster"`
}

const checkpointVersion = 1

func decodeCheckpoint(data []byte) (c checkpoint, err error) {
	if err := json.Unmarshal(data, &c); err != nil {
		return c, fmt.Errorf("its checkpoint is %w: %w", ErrDamaged, err)
	}
	if c.Version != checkpointVersion {
		return c, fmt.Errorf("its checkpoint has format %d, and this program reads format %d", c.Version, checkpointVersion)
	}
	return c, nil
}

func (c checkpoint) writeTo(batch Writer) {
	c.Version = checkpointVersion
	batch.Set(checkpointKey, mustJSON(c))
}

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

const storePrefix = "store-"

func (c Config) storeDir(number uint64) string {
	return c.FS.PathJoin(c.Dir, fmt.Sprintf("%s%016x", storePrefix, number))
}

func (c Config) storeNumbers() ([]uint64, error) {
	names, err := c.FS.List(c.Dir)
	var numbers []uint64
	for _, name := range names {
		digits, isStore := strings.CutPrefix(name, storePrefix)
		if number, err := strconv.ParseUint(digits, 16, 64); isStore && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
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
func (n *Node) Store() Reader { return liveReader{n} }

type liveReader struct{ n *Node }

func (r liveReader) Get(key []byte) (value []byte, err error) {
	err = r.with(func(store Reader) error {
		value, err = store.Get(key)
		return err
	})
	return value, err
}

func (r liveReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.with(func(store Reader) error { return store.Scan(prefix, visit) })
}

func (r liveReader) with(read func(Reader) error) error {
	r.n.applying.RLock()
	store := r.n.served.Load()
	r.n.applying.RUnlock()
	for !store.acquire() {
		replaced := store
		if store = r.n.served.Load(); store == replaced {
			return ErrNoStore
		}
	}
	defer store.release()
	err := read(machineReader{store})
	r.n.noteDamage(store, err)
	return err
}

// StoreFailed takes a failure of the background work of the store in dir.
func (n *Node) StoreFailed(dir string, err error) {
	n.do(func() {
		if dir == n.cfg.storeDir(n.state.Store) || !errors.Is(err, ErrDamaged) {
			n.fail(err)
		}
	})
}

// noteDamage gives up a store that a reader has found damaged.
func (n *Node) noteDamage(store *sharedStore, err error) {
	if errors.Is(err, ErrDamaged) {
		n.StoreFailed(n.cfg.storeDir(store.number), err)
	}
}

type machineReader struct{ store Reader }

func (r machineReader) Get(key []byte) ([]byte, error) { return r.store.Get(machineKey(key)) }

func (r machineReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.store.Scan(machineKey(prefix), func(key, value []byte) error { return visit(key[1:], value) })
}

type machineWriter struct{ batch Writer }

func (w machineWriter) Set(key, value []byte)      { w.batch.Set(machineKey(key), value) }
func (w machineWriter) Delete(key []byte)          { w.batch.Delete(machineKey(key)) }
func (w machineWriter) DeletePrefix(prefix []byte) { w.batch.DeletePrefix(machineKey(prefix)) }
