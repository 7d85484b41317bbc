package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Source is what a group can be restored from: a backup, or the folder of a stopped coordinator.
type Source struct {
	Path string
	// Unusable says why the source has no store to restore from. Its log may still continue another's.
	// The caller sets it if a [Draft] shows that, and sets Lossy if the store will do only for want of a better.
	Unusable error
	Lossy    bool

	// at is the store's checkpoint if that is dated, and otherwise the log's copy of an earlier one.
	at    checkpoint
	dated bool
	// The histories go as far as it knows to be committed, and to its end. They are empty if it cannot be opened.
	committed, logged History
	// snapshot reads a backup's from its start.
	snapshot func() (*chunkReader, error)

	// The rest is for a folder.
	lock  io.Closer
	log   wal.Remains
	state state
	store Store
	// origin is the empty store with which the group was founded. A log that reaches back to it needs no other.
	origin *Source
}

// OpenBackup reads the start of a backup's snapshot. It calls open again for each reading of the records but the first.
// Damage is no error: it makes the source unusable.
func OpenBackup(path string, open func() (io.Reader, error)) *Source {
	start := func() (*chunkReader, checkpoint, error) {
		backup, err := open()
		if err != nil {
			return nil, checkpoint{}, err
		}
		return openStream(backup)
	}
	unread, at, err := start()
	if err != nil {
		return &Source{Path: path, Unusable: fmt.Errorf("cannot read the backup %s: %w", path, err)}
	}
	return &Source{Path: path, at: at, dated: true, committed: at.history(), logged: at.history(), snapshot: func() (chunks *chunkReader, err error) {
		if chunks, unread = unread, nil; chunks == nil {
			chunks, _, err = start()
		}
		return chunks, err
	}}
}

// OpenSurvivor opens the folder of a stopped coordinator, and changes nothing in it. Damage is no error: it makes the source unusable.
func OpenSurvivor(cfg Config, dir string) (*Source, error) {
	cfg.Dir = dir
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	s := &Source{Path: dir}
	logs, _ := cfg.FS.List(cfg.logDir())
	if stores, _ := cfg.storeNumbers(); len(stores)+len(logs) == 0 && !cfg.hasRest() || cfg.restoring() {
		return nil, fmt.Errorf("%s is not the data folder of a coordinator", dir)
	}
	// Nothing is written there, so a disk that is full or read-only can do without the lock.
	if lock, err := cfg.lockDir(); err == nil {
		s.lock = lock
	} else if !slices.ContainsFunc([]error{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, fs.ErrPermission}, func(e error) bool { return errors.Is(err, e) }) {
		return nil, err
	}
	cfg.FS = kv.ReadOnlyFS{FS: cfg.FS}
	s.log = wal.Salvage(cfg.FS, cfg.logDir())
	s.state, _, _ = decodeState(s.log.State) // without one, nothing of the log was read
	s.Unusable = s.openStore(cfg)
	s.readHistories()
	return s, nil
}

// openStore takes the one that the log names. If the log's end is lost, a later one may have replaced that, so it takes the newest.
func (s *Source) openStore(cfg Config) (failed error) {
	numbers, _ := cfg.storeNumbers()
	if len(numbers) == 0 || !s.log.Open && slices.Contains(numbers, s.state.Store) {
		numbers = []uint64{s.state.Store}
	}
	for _, number := range numbers {
		store, err := openPebble(cfg, cfg.storeDir(number), false, func(error) {})
		if err != nil {
			failed = err
			continue
		}
		at, err := checkpointIn(store)
		if err != nil {
			failed = fmt.Errorf("%s: %w", cfg.storeDir(number), err)
		}
		// Even one without a checkpoint has values that another store may lack.
		if s.store == nil || at.Applied.Index > s.at.Applied.Index {
			store, s.store, s.at = s.store, store, at
		}
		if store != nil {
			_ = store.Close() // nothing was written
		}
	}
	if s.dated = s.at.Applied.Index > 0; s.dated {
		return nil
	}
	return failed
}

// readHistories goes as far as the log can be read, from the store's checkpoint or else from the log's own copy of one.
func (s *Source) readHistories() {
	if !s.dated {
		s.at, _ = decodeCheckpoint(s.log.Note)
	}
	if !s.log.Open && s.logEnd().Index < s.at.Applied.Index {
		s.log.Open, s.log.Damage = true, fmt.Errorf("its log is cut short: it ends at entry %d, and its store has entry %d", s.logEnd().Index, s.at.Applied.Index)
	}
	committed, logged := s.at, s.at
	for _, stretch := range s.log.Stretches {
		if stretch.Holds(s.at.Applied) {
			committed, _ = atCommit(s.at, stretch, s.state)
			logged, _ = atCommit(committed, stretch, state{Commit: s.end().Index})
		}
	}
	s.committed, s.logged = committed.history(), logged.history()
	s.origin = &Source{Path: s.Path, at: checkpoint{Applied: founding, Roster: s.at.Roster}, state: s.state}
}

// Close releases a folder.
func (s *Source) Close() (err error) {
	if s.store != nil {
		err = s.store.Close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// Records visits the machine's records in the source's store, in order. It tells lack of each range that it cannot read.
func (s *Source) Records(visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error {
	if s.store != nil {
		return machineReader{s.store}.salvage(visit, lack)
	} else if s.snapshot == nil {
		return s.Unusable
	}
	chunks, err := s.snapshot()
	if err != nil {
		return lack(keyvalue.Gap{}, err)
	}
	return chunks.salvage(visit, lack)
}

// EachSoundRecord is [Source.Records] for a caller that takes whatever there is.
func (s *Source) EachSoundRecord(visit func(key, value []byte)) {
	_ = s.Records(func(key, value []byte) error { visit(key, value); return nil }, func(keyvalue.Gap, error) error { return nil })
}

// IsTwinOf reports that two sources' stores were written at the same entry of one history.
func (s *Source) IsTwinOf(other *Source) bool {
	return s != other && s.dated && s.at.Applied == other.at.Applied && s.sharesGroupWith(other) && !s.partsFrom(other)
}

// Damage returns what is known against the source's store and its log.
func (s *Source) Damage() error {
	if s.Unusable != nil && s.log.Damage != nil {
		return fmt.Errorf("%w; %w", s.Unusable, s.log.Damage)
	}
	return cmp.Or(s.Unusable, s.log.Damage)
}

func (s *Source) logEnd() (end wal.Position) {
	if count := len(s.log.Stretches); count > 0 {
		_, end = s.log.Stretches[count-1].Span()
	}
	return end
}

// end is the last entry that the source is known to have had, committed or not. It leaves out the one
// that a restore has added, if nothing follows that. Such a folder has only what it was restored from.
func (s *Source) end() wal.Position {
	end := slices.MaxFunc([]wal.Position{s.at.Applied, s.logEnd()}, comparePositions)
	before := wal.Position{Index: end.Index - 1, Term: s.at.Applied.Term}
	isUnstarted := s.at.Roster.staged() && s.at.Roster.At == s.at.Applied && end.Term > before.Term
	if isUnstarted && slices.ContainsFunc(s.log.Stretches, func(stretch *wal.Log) bool { return stretch.Holds(before) }) {
		return before
	}
	return end
}

// sharesGroupWith goes by the disks' ids where it must, since a backup does not name its group. No id outlasts a restore.
func (s *Source) sharesGroupWith(other *Source) bool {
	if s.state.Group != 0 && other.state.Group != 0 {
		return s.state.Group == other.state.Group
	}
	return slices.ContainsFunc(s.diskIDs(), func(id uint64) bool { return id != 0 && slices.Contains(other.diskIDs(), id) })
}

func (s *Source) diskIDs() []uint64 {
	ids := []uint64{s.state.ID}
	for _, seat := range s.at.Roster.Seats {
		ids = append(ids, seat.Voter, seat.Learner)
	}
	return ids
}

// comparePositions ranks as an election would. A restore raises the term, so it comes after the source that it was made from.
func comparePositions(a, b wal.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// historyBeside leaves a group's uncommitted entries to the election's rule. Between two groups all count, since a disk hears of commits late.
func (s *Source) historyBeside(other *Source) History {
	if s.sharesGroupWith(other) {
		return s.committed
	}
	return s.logged
}

// MayLack reports that another source may have committed entries which this one has not.
func (s *Source) MayLack(other *Source) bool {
	ours, theirs := s.historyBeside(other), other.historyBeside(s)
	unrelated := ours.Through > 0 && theirs.Through > 0 && !s.sharesGroupWith(other) && !ours.overlaps(theirs)
	return unrelated || ours.compare(theirs) != 0 || theirs.Through > s.end().Index
}

// partsFrom reports that the later of the two does not continue the earlier.
func (s *Source) partsFrom(other *Source) bool {
	if comparePositions(s.end(), other.end()) < 0 {
		return other.MayLack(s)
	}
	return s.MayLack(other)
}
