package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// boot finds out what the folder holds. Nothing else runs yet.
func (n *Node) boot() error {
	if n.cfg.restoring() {
		return cmp.Or(n.cfg.checkOnlyRestored(), fmt.Errorf("a restore into %s did not finish: run the restore again, or empty the folder", n.cfg.Dir))
	}
	for _, known := range []map[string]string{n.cfg.Peers, n.cfg.Others} {
		for _, name := range slices.Sorted(maps.Keys(known)) {
			n.meet(name, known[name])
		}
	}
	// Until it is known to be sound, no file may be taken for unused.
	n.condemned = errors.New("starting")
	found, damage, err := n.bootLog()
	if err != nil {
		return err
	}
	if damage == nil && n.state.Store != 0 {
		if damage = n.bootStore(found); damage != nil && !errors.Is(damage, ErrDamaged) {
			return damage
		}
	}
	if damage != nil && n.alone() {
		return damage
	}
	n.do(func() {
		n.condemned = nil
		switch {
		case damage != nil:
			n.condemn(damage)
		case n.state.Doubt == doubtDiffered:
			n.condemn(errDiffered)
		case n.state.Doubt == doubtOld:
			n.condemn(errOld)
		case n.state.Doubt == doubtCopied:
			n.condemn(errCopied)
		case n.state.Group != 0:
			n.startRaft()
			n.addChore(n.removeUnused)
		}
		n.greetAll()
	})
	return nil
}

// bootLog reads the log, and records this boot in it before any peer hears of it.
func (n *Node) bootLog() (found wal.Found, damage, err error) {
	if n.log, found, err = n.cfg.openLog(); err != nil || found.Damage != nil {
		return found, found.Damage, err
	}
	if found.State != nil {
		if n.state, n.marks, damage = decodeState(found.State); damage != nil {
			return found, damage, nil
		}
	} else if stores, err := n.cfg.storeNumbers(); err != nil {
		return found, nil, err
	} else if len(stores) > 0 {
		return found, fmt.Errorf("%s is %w: it has a store, but no log", n.cfg.Dir, ErrDamaged), nil
	}

	n.wentBack = n.isBehindTally()
	if n.state.Group == 0 && (n.state.ID == 0 || found.Copied) {
		n.state.ID = n.newID() // the original of a blank copy may have voted since
	} else if found.Copied || n.wentBack {
		n.state.Doubt = max(n.state.Doubt, doubtCopied)
	}
	n.state.Boots++
	n.writesAtBoot = n.state.Writes
	n.durable = n.state
	if err := n.log.Rotate(encodeState(n.state, n.marks)); err != nil {
		return found, nil, err
	}
	n.keepTally(n.state)
	return found, nil, nil
}

func (n *Node) bootStore(found wal.Found) error {
	store, at, err := n.openOwnStore()
	if errors.Is(err, ErrDamaged) {
		// A store that is past the hole, and yet not in the log, shows that the log has lost its end too.
		if base, _ := n.log.Span(); found.Shortened != nil && at.Applied.Index < base.Index {
			err = holeError{found.Shortened}
		}
		return n.bootWithoutStore(err, found.Note, at)
	} else if err != nil {
		return err
	}
	if found.Shortened != nil {
		n.cfg.Logger.Warn("the log has lost entries that the store has no more need of", "because", found.Shortened)
	}
	n.adopt(store, at)
	if noted, err := decodeCheckpoint(found.Note); err != nil || !n.log.Holds(noted.Applied) { // 0.5.0 kept none
		n.log.SetNote(at.encode())
		if err := n.log.Rotate(encodeState(n.state, n.marks)); err != nil {
			return err
		}
	}
	return n.readHistory()
}

// openOwnStore also returns a checkpoint that does not fit the log.
func (n *Node) openOwnStore() (*sharedStore, checkpoint, error) {
	store, err := n.openShared(n.state.Store, false)
	if err != nil {
		return nil, checkpoint{}, err
	}
	at, err := readCheckpoint(store, n.log)
	if err != nil {
		store.release()
		return nil, at, fmt.Errorf("%s: %w", n.cfg.storeDir(n.state.Store), err)
	}
	return store, at, nil
}

// adopt hands a store, or none, to the machine.
func (n *Node) adopt(store *sharedStore, at checkpoint) {
	n.applied, n.dispatched, n.bootHistory = at, at.Applied.Index, History{}
	n.compactedTo = 0
	n.learnRoster(at.Roster)
	n.addTask(func() { n.runner.load(store, at) })
}
