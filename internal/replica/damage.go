package replica

import (
	"errors"
)

// All that a member has promised is in its log: its term, its vote, and the entries that its store has yet to make
// durable. So damage to anything else costs it no vote, and a majority of damaged members still elects a leader.
//
// Damage to older entries is mended by dropping them. A damaged store is replaced by the leader's, under the same id.
// Until then the member is a lost copy. If it has the longest log, it leads until a sounder one has that log too.

// A Harm is how badly a store is damaged.
type Harm int

// The harms, from the least.
const (
	Unharmed Harm = iota
	// Flawed is a store with damage that the machine has not met. Every read is checked, so it can serve if no sounder one does.
	Flawed
	// Broken is a store that the machine cannot go on with. Its member applies only changes of roster.
	Broken
)

// A Damage is what a member knows against its store.
type Damage struct {
	Harm Harm   `json:"harm"`
	Why  string `json:"why"`
}

// damageFound is what is known against this member's files, since it started.
type damageFound struct {
	// The first three are about the store with this number, and lapse when that is replaced.
	store uint64
	Damage
	spoilsSnapshots bool

	// The log is to be trimmed through an index, once the store no longer needs it.
	checkingLog, trimDue bool
	trimThrough          uint64
}

func (n *Node) damage() Damage {
	if n.damaged.store != n.state.Store {
		return Damage{}
	}
	return n.damaged.Damage
}

// damageOf goes by what a coordinator last said.
func (n *Node) damageOf(name string) Damage {
	if p := n.peerNamed(name); n.present(p) {
		return p.hello.Damage
	} else if name == n.cfg.Name {
		return n.damage()
	}
	return Damage{}
}

func (n *Node) harm() Harm { return n.damage().Harm }

func (n *Node) maySendSnapshot() bool {
	return n.harm() == Unharmed || n.harm() == Flawed && !n.damaged.spoilsSnapshots
}

// StoreFailed takes a failure of the store in dir, after which the machine cannot go on with it.
func (n *Node) StoreFailed(dir string, err error) {
	n.do(func() {
		if !errors.Is(err, ErrDamaged) {
			n.fail(err)
		} else if dir == n.cfg.storeDir(n.state.Store) {
			n.noteHarm(Broken, err)
		}
	})
}

// StoreFlawed takes what a reader or a check has met in the store in dir.
func (n *Node) StoreFlawed(dir string, err error) {
	if errors.Is(err, ErrDamaged) {
		n.do(func() {
			if dir == n.cfg.storeDir(n.state.Store) {
				n.noteHarm(Flawed, err)
			}
		})
	}
}

func (n *Node) noteHarm(harm Harm, err error) {
	switch {
	case harm <= n.harm() || n.stopped != nil:
		return
	case harm == Broken && n.alone():
		n.fail(err)
		return
	case n.alone():
		n.cfg.Logger.Error("this coordinator may not start again: back up the pool now", "error", err)
	default:
		n.cfg.Logger.Warn("this coordinator keeps its vote, and waits for a copy of a sound one's store", "because", err)
	}
	n.damaged.store, n.damaged.Damage, n.damaged.spoilsSnapshots = n.state.Store, Damage{harm, err.Error()}, false
	if number := n.state.Store; harm == Broken {
		n.resign()
		n.addTask(func() { n.runner.abandon(number) })
	}
	n.greetAll()
}

// storePassed withdraws a flaw that a later check of the whole store has not found.
func (n *Node) storePassed(store *sharedStore) {
	n.do(func() {
		if store.number == n.state.Store && n.harm() == Flawed {
			n.damaged.Damage = Damage{}
		}
	})
}

// abandon stops the machine, if it still runs on that store.
func (r *runner) abandon(number uint64) {
	if r.store != nil && r.store.number == number {
		r.sound = false
		r.n.served.Store(nil)
	}
}

// bootWithoutStore goes on from the checkpoint that the log keeps, since Raft needs a roster. It returns the damage if
// the log may lack a promise: if that checkpoint is lost too, or the store's own is later and yet not in the log.
func (n *Node) bootWithoutStore(damage error, note []byte, stored checkpoint) error {
	noted, err := decodeCheckpoint(note)
	if err != nil || !n.log.Holds(noted.Applied) || stored.Applied.Index > noted.Applied.Index {
		return damage
	}
	at, err := atCommit(noted, n.log, n.state) // whose roster may be long out of date
	if err != nil {
		return err
	}
	if n.adopt(nil, at); n.alone() {
		return damage
	}
	n.do(func() { n.noteHarm(Broken, damage) })
	return nil
}

// CheckLog reads the whole log, and has any damage mended. pace hears of each read, and may wait.
func (n *Node) CheckLog(pace func(bytes int) error) error {
	through, err := n.log.Check(pace)
	if errors.Is(err, ErrDamaged) {
		n.do(func() {
			n.cfg.Logger.Warn("dropping the start of the log", "because", err, "through", through)
			n.damaged.trimDue, n.damaged.trimThrough = true, through
			n.addTask(n.runner.flush)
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
func (n *Node) trimLog(flushed checkpoint) bool {
	if !n.damaged.trimDue || flushed.Applied.Index < n.damaged.trimThrough {
		return false
	}
	n.damaged.trimDue = false
	// More may have been written behind a damaged header meanwhile.
	n.addCompaction(write{compact: n.damaged.trimThrough, trim: true, then: n.checkLogSoon}, flushed)
	return true
}
