package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica/apply"
	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// boot finds out what the folder holds. Nothing else runs yet.
func (n *Node) boot() error {
	if n.folder.Restoring() {
		return cmp.Or(n.folder.CheckOnlyRestored(), fmt.Errorf("a restore into %s did not finish: run the restore again, or empty the folder", n.cfg.Dir))
	}
	for _, known := range []map[string]string{n.cfg.Peers, n.cfg.Others} {
		for _, name := range slices.Sorted(maps.Keys(known)) {
			n.peers.Meet(name, known[name])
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
	if damage != nil && n.peers.Alone() {
		return damage
	}
	n.do(func() {
		n.condemned = nil
		switch {
		case damage != nil:
			n.condemn(damage)
		case n.state.Doubt == folder.DoubtDiffered:
			n.condemn(errDiffered)
		case n.state.Doubt == folder.DoubtOld:
			n.condemn(errOld)
		case n.state.Doubt == folder.DoubtCopied:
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
	if n.log, found, err = n.folder.OpenLog(); err != nil || found.Damage != nil {
		return found, found.Damage, err
	}
	if found.State != nil {
		var marks []rollback.Mark
		if n.state, marks, damage = folder.DecodeState(found.State); damage != nil {
			return found, damage, nil
		}
		n.marks = rollback.LoadMarks(marks)
	} else if stores, err := n.folder.StoreNumbers(); err != nil {
		return found, nil, err
	} else if len(stores) > 0 {
		return found, fmt.Errorf("%s is %w: it has a store, but no log", n.cfg.Dir, ErrDamaged), nil
	}

	behind := n.counters.Check(n.state.Progress())
	if n.state.Group == 0 && (n.state.ID == 0 || found.Copied) {
		n.state.ID = n.newID() // the original of a blank copy may have voted since
	} else if found.Copied || behind {
		n.state.Doubt = max(n.state.Doubt, folder.DoubtCopied)
	}
	n.state.Boots++
	n.writesAtBoot = n.state.Writes
	n.durable = n.state
	if err := n.log.Rotate(folder.EncodeState(n.state, n.marks.All())); err != nil {
		return found, nil, err
	}
	n.counters.KeepBoot(n.state.Progress())
	return found, nil, nil
}

func (n *Node) bootStore(found wal.Found) error {
	store, at, err := n.openOwnStore()
	if errors.Is(err, ErrDamaged) {
		return n.bootWithoutStore(cmp.Or(found.Shortened, err), found.Note, at)
	} else if err != nil {
		return err
	}
	if found.Shortened != nil {
		n.cfg.Logger.Warn("the log has lost entries that the store has no more need of", "because", found.Shortened)
	}
	n.adopt(store, at)
	if noted, err := checkpoint.Decode(found.Note); err != nil || !n.log.Holds(noted.Applied) { // 0.5.0 kept none
		n.log.SetNote(at.Encode())
		if err := n.log.Rotate(folder.EncodeState(n.state, n.marks.All())); err != nil {
			return err
		}
	}
	return n.readHistory()
}

// openOwnStore also returns a checkpoint that does not fit the log.
func (n *Node) openOwnStore() (*apply.Store, checkpoint.Checkpoint, error) {
	store, err := n.openShared(n.state.Store, false)
	if err != nil {
		return nil, checkpoint.Checkpoint{}, err
	}
	at, err := checkpoint.Read(store, n.log)
	if err != nil {
		store.Release()
		return nil, at, fmt.Errorf("%s: %w", n.folder.StoreDir(n.state.Store), err)
	}
	return store, at, nil
}

// adopt hands a store, or none, to the machine.
func (n *Node) adopt(store *apply.Store, at checkpoint.Checkpoint) {
	n.applied, n.dispatched, n.bootHistory = at, at.Applied.Index, rollback.History{}
	n.compactedTo = 0
	n.learnRoster(at.Roster)
	n.addTask(func() { n.runner.Load(store, at) })
}
