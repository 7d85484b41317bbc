package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/apply"
)

// openShared opens a store for one user, who must not hold the node's lock.
func (n *Node) openShared(number uint64, create bool) (*apply.Store, error) {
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
	store, err := n.env.OpenStore(n.folder.StoreDir(number), create)
	if err != nil {
		closed(nil)
		return nil, err
	}
	return apply.Share(store, number, n.folder.StoreDir(number), closed), nil
}

// removeUnused deletes old log segments, and stores that were replaced or never finished.
func (n *Node) removeUnused() error {
	numbers, err := n.folder.StoreNumbers()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		n.mu.Lock()
		// Files that are in doubt stay until a leader has admitted their successor.
		unused := n.condemned == nil && !n.openStores[number] && number != n.durable.Store && number != n.state.Store
		n.mu.Unlock()
		if unused {
			err = errors.Join(err, n.cfg.FS.RemoveAll(n.folder.StoreDir(number)))
		}
	}
	return errors.Join(err, n.log.RemoveUnused())
}

// Store reads the machine's keys. It is safe for concurrent use. Outside a
// leader's machine it may lag, or fail with [ErrNoStore].
func (n *Node) Store() Reader { return n.runner.Reader() }
