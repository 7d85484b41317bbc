package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// Restore fills the empty folder of one stopped coordinator. It keeps every entry
// of the salvage, committed or not. That stages a new group, with a seat for each of
// cfg.Peers, whose first entries are first. The others start empty, and join after [Node.Confirm].
func Restore(cfg Config, from Salvage, first ...[]byte) error {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	openStore := func(dir string, create bool) (Store, error) { return openPebble(cfg, dir, create, func(error) {}) }
	return RestoreIn(Env{OpenStore: openStore, Rand: newRand()}, cfg, from, first...)
}

// RestoreIn is [Restore] with a simulator's store and dice.
func RestoreIn(env Env, cfg Config, from Salvage, first ...[]byte) error {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	entries, former, err := from.entries()
	if err != nil {
		return err
	}
	return cfg.restore(env, from.Store, from.checkpoint(), former, entries, first)
}

// BeginRestore marks an empty folder, so that no coordinator starts on it until a restore has succeeded.
// Call it before anything that may fail, such as opening the backup. [Restore] does so too.
func BeginRestore(cfg Config) error {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	lock, err := cfg.beginRestore()
	if err != nil {
		return err
	}
	return lock.Close()
}

func (c Config) beginRestore() (lock io.Closer, err error) {
	if stores, _ := c.storeNumbers(); len(stores) > 0 && !c.restoring() {
		return nil, c.errNotEmpty()
	}
	if lock, err = c.lockDir(); err != nil {
		return nil, err
	}
	if c.restoring() {
		err = c.clearUnfinishedRestore()
	} else if err = c.checkBlank(); err == nil {
		err = c.markRestoring(0)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (c Config) checkBlank() error {
	_, found, err := c.openLog()
	if s, _, _ := decodeState(found.State); s.Group != 0 || found.Damage != nil || c.hasRest() {
		return c.errNotEmpty()
	}
	return err
}

func (c Config) hasRest() bool {
	files, _ := c.FS.List(c.FS.PathJoin(c.Dir, c.RestFolder))
	return c.RestFolder != "" && len(files) > 0
}

func (c Config) restore(env Env, from *Source, at checkpoint, former map[string]string, salvaged, added [][]byte) error {
	lock, err := c.beginRestore()
	if err != nil {
		return err
	}
	defer lock.Close()
	log, _, err := c.openLog()
	if err != nil {
		return err
	}
	defer log.Close()

	at.Applied.Term = max(at.Applied.Term, at.KnownIn) + 1
	at.KnownIn = at.Applied.Term
	s := state{
		Group: newID(env.Rand), ID: newID(env.Rand), Store: newID(env.Rand), AdmittedAt: at.Applied.Index,
		Term: at.Applied.Term, Commit: at.Applied.Index,
	}
	at.Roster = c.restoredRoster(at, former, s)
	if err := c.markRestoring(s.Store); err != nil {
		return err
	}
	if err := c.restoreStore(env, s, at, from, salvaged); err != nil {
		return errors.Join(fmt.Errorf("cannot restore the pool: %w", err), c.clearUnfinishedRestore())
	}
	if err := restoreLog(log, s, at.Applied, salvaged, added); err != nil {
		return err
	}
	return c.unmarkRestoring()
}

// restoringFile is in a folder from before a restore's first record until after its
// last. No coordinator starts there meanwhile. It has the number of the store that the
// restore writes, or zero while there is none, since an operator may put other data back beside it.
const restoringFile = "RESTORING"

func (c Config) restoring() bool {
	_, err := c.FS.Stat(c.FS.PathJoin(c.Dir, restoringFile))
	return err == nil
}

func (c Config) markRestoring(store uint64) error {
	file, err := c.FS.OpenReadWrite(c.FS.PathJoin(c.Dir, restoringFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(appendWords(nil, store), 0)
	return errors.Join(err, file.Sync(), file.Close(), wal.SyncDir(c.FS, c.Dir))
}

// checkOnlyRestored fails if a marked folder holds data that its restore did not write.
func (c Config) checkOnlyRestored() error {
	file, err := c.FS.Open(c.FS.PathJoin(c.Dir, restoringFile))
	if err != nil {
		return err
	}
	defer file.Close()
	var own uint64
	_ = binary.Read(file, binary.LittleEndian, &own) // it may be empty
	stores, err := c.storeNumbers()
	if slices.ContainsFunc(stores, func(number uint64) bool { return number != own }) || own == 0 && c.checkBlank() != nil {
		return fmt.Errorf("%s is marked by a restore that did not finish, but holds other data: move that away, or if you have put it back to use it, delete %s", c.Dir, restoringFile)
	}
	return err
}

func (c Config) unmarkRestoring() error {
	return errors.Join(c.FS.Remove(c.FS.PathJoin(c.Dir, restoringFile)), wal.SyncDir(c.FS, c.Dir))
}

// clearUnfinishedRestore leaves the mark: without it the folder would pass for that of a new pool.
func (c Config) clearUnfinishedRestore() error {
	if err := c.checkOnlyRestored(); err != nil {
		return err
	}
	stores, err := c.storeNumbers()
	for _, number := range stores {
		err = errors.Join(err, c.FS.RemoveAll(c.storeDir(number)))
	}
	if c.hasRest() {
		err = errors.Join(err, c.FS.RemoveAll(c.FS.PathJoin(c.Dir, c.RestFolder)))
	}
	if err = errors.Join(err, c.FS.RemoveAll(c.logDir()), wal.SyncDir(c.FS, c.Dir)); err != nil {
		return err
	}
	return c.markRestoring(0)
}

func (c Config) errNotEmpty() error {
	return fmt.Errorf("%s holds a coordinator's data: move it away first", c.Dir)
}

// restoreLog gives the added entries a term of their own, or they would pass for more of the source's last [Reign].
func restoreLog(log *wal.Log, s state, base wal.Position, salvaged, added [][]byte) error {
	if err := log.Reset(base, encodeState(s, nil)); err != nil {
		return err
	}
	var entries []*pb.Entry
	for i, data := range slices.Concat(salvaged, added) {
		if i == len(salvaged) {
			s.Term++
		}
		entries = append(entries, &pb.Entry{Index: new(base.Index + 1 + uint64(i)), Term: new(s.Term), Data: data})
	}
	return log.Append(entries, encodeState(s, nil))
}

func (c Config) restoredRoster(from checkpoint, former map[string]string, s state) Roster {
	roster := Roster{At: from.Applied, KnownIn: from.Applied.Term, Restored: true, Former: former, Replaces: c.Replaces}
	roster.Replaced, roster.ReplacedEpochs = from.Roster.Replaced, from.Roster.ReplacedEpochs
	roster = roster.withSeat(Seat{Name: c.Name, Address: c.Address, Voter: s.ID})
	for name, address := range c.Peers {
		if name != c.Name {
			roster = roster.withSeat(Seat{Name: name, Address: address})
		}
	}
	return roster
}

// A Draft is a store that a restore has filled, before its folder counts.
type Draft struct {
	// Reader has the machine's records at the index Applied. The machine will next get the Entries, but for empty ones, and then the added ones.
	Reader
	Applied uint64
	Entries [][]byte
	// Group is the restored one's number.
	Group uint64
	// Gaps are what the source could not give, and Damage is the cause of the first.
	Gaps   keyvalue.Gaps
	Damage error

	store Store
}

// Change lets the machine make up for the gaps.
func (d Draft) Change(change func(Writer)) error {
	batch := d.store.NewBatch()
	change(machineWriter{batch})
	return batch.Commit()
}

// EndLogAt gives up the entries from a place on.
func (d Draft) EndLogAt(place int) { clear(d.Entries[place:]) }

// Disown says that the store has lost some of what its history had. It then passes for the continuation of no earlier backup, and so replaces none.
func (d Draft) Disown() error {
	at, err := checkpointIn(d.store)
	if err != nil {
		return err
	}
	at.Reigns = nil
	batch := d.store.NewBatch()
	at.writeTo(batch)
	return batch.Commit()
}

func (c Config) restoreStore(env Env, s state, at checkpoint, from *Source, entries [][]byte) error {
	store, err := env.OpenStore(c.storeDir(s.Store), true)
	if err != nil {
		return err
	}
	draft := Draft{Reader: machineReader{store}, Applied: at.Applied.Index, Entries: entries, Group: s.Group, store: store}
	err = c.fillStore(store, at, c.copyOf(from.Records, func(gap keyvalue.Gap, damage error) error {
		draft.Gaps, draft.Damage = append(draft.Gaps, gap), cmp.Or(draft.Damage, damage)
		if c.RestoreRest == nil {
			return damage
		}
		return nil
	}))
	if err == nil && c.RestoreRest != nil {
		err = errors.Join(c.RestoreRest(draft), store.Flush())
	}
	return errors.Join(err, store.Close())
}
