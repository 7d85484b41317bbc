package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

// All that a member has promised is in its log: its term, its vote, and the entries that its store has yet to make
// durable. So damage to anything else costs it no vote, and a majority of damaged members still elects a leader.
//
// Damage to older entries is mended by dropping them. A damaged store is replaced by the leader's, under the same id.
// Until then the member is a lost copy. If it has the longest log, it leads until a sounder one has that log too.

// damageFound is what is known against this member's files, since it started.
type damageFound struct {
	// The first three are about the store with this number, and lapse when that is replaced.
	store uint64
	protocol.Damage
	spoilsSnapshots bool

	// The log is to be trimmed through an index, once the store no longer needs it.
	checkingLog, trimDue bool
	trimThrough          uint64
}

func (n *Node) damage() protocol.Damage {
	if n.damaged.store != n.state.Store {
		return protocol.Damage{}
	}
	return n.damaged.Damage
}

// damageOf goes by what a coordinator last said.
func (n *Node) damageOf(name string) protocol.Damage {
	if p := n.peers.Named(name); n.peers.Present(p) {
		return p.Hello.Damage
	} else if name == n.cfg.Name {
		return n.damage()
	}
	return protocol.Damage{}
}

func (n *Node) harm() protocol.Harm { return n.damage().Harm }

func (n *Node) maySendSnapshot() bool {
	return n.harm() == protocol.Unharmed || n.harm() == protocol.Flawed && !n.damaged.spoilsSnapshots
}

// StoreFailed takes a failure of the store in dir, after which the machine cannot go on with it.
func (n *Node) StoreFailed(dir string, err error) {
	n.do(func() {
		if !errors.Is(err, ErrDamaged) {
			n.fail(err)
		} else if dir == n.folder.StoreDir(n.state.Store) {
			n.noteHarm(protocol.Broken, err)
		}
	})
}

// StoreFlawed takes what a reader or a check has met in the store in dir.
func (n *Node) StoreFlawed(dir string, err error) {
	if errors.Is(err, ErrDamaged) {
		n.do(func() {
			if dir == n.folder.StoreDir(n.state.Store) {
				n.noteHarm(protocol.Flawed, err)
			}
		})
	}
}

func (n *Node) noteFlaw(store uint64, err error) { n.StoreFlawed(n.folder.StoreDir(store), err) }

func (n *Node) noteHarm(harm protocol.Harm, err error) {
	switch {
	case harm <= n.harm() || n.stopped != nil:
		return
	case harm == protocol.Broken && n.peers.Alone():
		n.fail(err)
		return
	case n.peers.Alone():
		n.cfg.Logger.Error("this coordinator may not start again: back up the pool now", "error", err)
	default:
		n.cfg.Logger.Warn("this coordinator keeps its vote, and waits for a copy of a sound one's store", "because", err)
	}
	n.damaged.store, n.damaged.Damage, n.damaged.spoilsSnapshots = n.state.Store, protocol.Damage{Harm: harm, Why: err.Error()}, false
	if number := n.state.Store; harm == protocol.Broken {
		n.resign()
		n.addTask(func() { n.runner.Abandon(number) })
	}
	n.greetAll()
}

// bootWithoutStore goes on from the checkpoint that the log keeps, since Raft needs a roster. It returns the damage if
// the log may lack a promise: if that checkpoint is lost too, or the store's own is later and yet not in the log.
func (n *Node) bootWithoutStore(damage error, note []byte, stored checkpoint.Checkpoint) error {
	noted, err := checkpoint.Decode(note)
	if err != nil || !n.log.Holds(noted.Applied) || stored.Applied.Index > noted.Applied.Index {
		return damage
	}
	at, err := noted.Through(n.log, n.state.Commit, n.state.Term) // whose roster may be long out of date
	if err != nil {
		return err
	}
	if n.adopt(nil, at); n.peers.Alone() {
		return damage
	}
	n.do(func() { n.noteHarm(protocol.Broken, damage) })
	return nil
}

// CheckStore reads all of the store's files, and has any damage mended. If there is none, it withdraws an earlier flaw.
// pace hears of each read, and may wait. It is only for a real store.
func (n *Node) CheckStore(pace func(bytes int) error) error {
	store := n.runner.Served()
	if !store.Acquire() {
		return ErrNoStore
	}
	defer store.Release()
	err := store.Store.(*kv.Pebble).CheckFiles(func(bytes int) error {
		if n.runner.Served() != store {
			return ErrNoStore // or its files could not be deleted
		}
		return pace(bytes)
	})
	n.noteFlaw(store.Number, err)
	n.do(func() {
		switch {
		case store.Number != n.state.Store || n.harm() != protocol.Flawed:
		case err == nil:
			n.damaged.Damage = protocol.Damage{}
		case errors.Is(err, ErrDamaged):
			n.damaged.Why = err.Error() // it names the file, which a reader that met the flaw first may not have
		}
	})
	return err
}

// CheckLog reads the whole log, and has any damage mended. pace hears of each read, and may wait.
func (n *Node) CheckLog(pace func(bytes int) error) error {
	through, err := n.log.Check(pace)
	if errors.Is(err, ErrDamaged) {
		n.do(func() {
			n.cfg.Logger.Warn("dropping the start of the log", "because", err, "through", through)
			n.damaged.trimDue, n.damaged.trimThrough = true, through
			n.addTask(n.flush)
		})
	}
	return err
}

func (n *Node) checkLogSoon() {
	if n.damaged.checkingLog || n.damaged.trimDue {
		return
	}
	n.damaged.checkingLog = true
	n.addChore(func() error {
		_ = n.CheckLog(func(int) error { return nil }) // it deals with damage, and the next check meets any other error again
		n.do(func() { n.damaged.checkingLog = false })
		return nil
	})
}

// trimLog drops damaged entries once a flush has made them needless, and reports whether it does.
func (n *Node) trimLog(flushed checkpoint.Checkpoint) bool {
	if !n.damaged.trimDue || flushed.Applied.Index < n.damaged.trimThrough {
		return false
	}
	n.damaged.trimDue = false
	// More may have been written behind a damaged header meanwhile.
	n.addCompaction(write{compact: n.damaged.trimThrough, trim: true, then: n.checkLogSoon}, flushed)
	return true
}
