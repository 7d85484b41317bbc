package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Source is what a group can be restored from: a backup, or the folder of a stopped coordinator.
type Source struct {
	Path string
	// Unusable says why the source has no store to restore from. Its log may still continue another's.
	Unusable error

	at     checkpoint
	chunks *chunkReader // of a backup, until they have been read
	// The histories go as far as it knows to be committed, and to its end. They are empty if it cannot be opened.
	committed, logged History

	// The rest is for a folder.
	lock  io.Closer
	log   *wal.Log
	state state
	store Store
}

// OpenBackup reads the start of a backup.
func OpenBackup(path string, backup io.Reader) (*Source, error) {
	chunks, at, err := openStream(backup)
	if err != nil {
		return nil, fmt.Errorf("cannot read the backup %s: %w", path, err)
	}
	return &Source{Path: path, at: at, chunks: chunks, committed: at.history(), logged: at.history()}, nil
}

// OpenSurvivor opens the folder of a stopped coordinator, and changes nothing in it. Damage is no error: it makes the source unusable.
func OpenSurvivor(cfg Config, dir string) (*Source, error) {
	cfg.Dir = dir
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	s := &Source{Path: dir}
	if stores, _ := cfg.storeNumbers(); len(stores) == 0 && !cfg.hasRest() || cfg.restoring() {
		return nil, fmt.Errorf("%s is not the data folder of a coordinator", dir)
	}
	// Nothing is written there, so a disk that is full or read-only can do without the lock.
	if lock, err := cfg.lockDir(); err == nil {
		s.lock = lock
	} else if !slices.ContainsFunc([]error{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, fs.ErrPermission}, func(e error) bool { return errors.Is(err, e) }) {
		return nil, err
	}
	cfg.FS = kv.ReadOnlyFS{FS: cfg.FS}
	s.Unusable = s.openFolder(cfg)
	return s, nil
}

func (s *Source) openFolder(cfg Config) error {
	if _, err := cfg.FS.Stat(cfg.logDir()); err != nil {
		return err
	}
	log, found, err := cfg.openLog()
	if err = errors.Join(err, found.Damage); err != nil {
		return err
	}
	if s.state, _, err = decodeState(found.State); err != nil {
		return err
	}
	s.log = log
	if s.store, err = openPebble(cfg, cfg.storeDir(s.state.Store), false, func(error) {}); err != nil {
		return err
	}
	if s.at, err = readCheckpoint(s.store, log); err != nil {
		return fmt.Errorf("%s: %w", cfg.storeDir(s.state.Store), err)
	}
	// As far as it can be read: a restore that needs the rest fails then.
	committed, _ := atCommit(s.at, log, s.state)
	logged, _ := atCommit(committed, log, state{Commit: s.end().Index})
	s.committed, s.logged = committed.history(), logged.history()
	return nil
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

// SkipSnapshot leaves a backup's reader at whatever follows its snapshot.
func (s *Source) SkipSnapshot() error {
	for s.chunks != nil {
		if chunk, err := s.chunks.read(); err != nil {
			return err
		} else if len(chunk) == 0 {
			s.chunks = nil
		}
	}
	return nil
}

// withRecords gives the store's records to use, as a snapshot has them.
func (s *Source) withRecords(use func(*chunkReader) error) error {
	if chunks := s.chunks; chunks != nil {
		s.chunks = nil
		return use(chunks)
	}
	snapshot, sink := io.Pipe()
	streamed := make(chan error)
	go func() { streamed <- sink.CloseWithError(writeStream(sink, s.at, machineReader{s.store})) }()
	chunks, _, err := openStream(snapshot)
	if err == nil {
		err = use(chunks)
	}
	return errors.Join(err, snapshot.Close(), <-streamed)
}

// end is the last entry that the source has, committed or not.
func (s *Source) end() wal.Position {
	if s.log == nil {
		return s.at.Applied
	}
	last, _ := s.log.LastIndex()
	term, _ := s.log.Term(last)
	return wal.Position{Index: last, Term: term}
}

// sharesGroupWith goes by the disks' ids where it must, since a backup does not name its group. No id outlasts a restore.
func (s *Source) sharesGroupWith(other *Source) bool {
	if s.log != nil && other.log != nil {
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

// compareEnds ranks as an election would. A restore raises the term, so it comes after the source that it was made from.
func compareEnds(a, b *Source) int {
	return cmp.Or(cmp.Compare(a.end().Term, b.end().Term), cmp.Compare(a.end().Index, b.end().Index))
}

// historyBeside leaves a group's uncommitted entries to the election's rule. Between two groups all count, since a disk hears of commits late.
func (s *Source) historyBeside(other *Source) History {
	if s.sharesGroupWith(other) {
		return s.committed
	}
	return s.logged
}

// mayLack reports that another source may have committed entries which this one has not.
func (s *Source) mayLack(other *Source) bool {
	ours, theirs := s.historyBeside(other), other.historyBeside(s)
	unrelated := ours.Through > 0 && theirs.Through > 0 && !s.sharesGroupWith(other) && !ours.overlaps(theirs)
	return unrelated || ours.compare(theirs) != 0 || theirs.Through > s.end().Index
}

// partsFrom reports that the later of the two does not continue the earlier.
func (s *Source) partsFrom(other *Source) bool {
	if compareEnds(s, other) < 0 {
		return other.mayLack(s)
	}
	return s.mayLack(other)
}

// A Salvage is the newest state that some sources hold between them: the store of one, and the entries after it in the log of one.
type Salvage struct {
	Store, Log *Source
	// Newer, if set, has later entries, but its store is unusable and its log continues no other.
	Newer *Source
	// Unranked are the sources whose age is unknown, since they cannot be read.
	Unranked []*Source
	// Parted are the sources that may have committed entries of another history, as after a restore or a rollback.
	Parted []*Source
}

// Newest finds every entry that was committed on any of the sources, or says which have more.
// Where histories part, it keeps to that of the first usable source.
func Newest(sources ...*Source) (Salvage, error) {
	var found Salvage
	first := slices.IndexFunc(sources, func(s *Source) bool { return s.Unusable == nil })
	ranked := slices.DeleteFunc(slices.Clone(sources), func(s *Source) bool { return first < 0 || s.partsFrom(sources[first]) })
	slices.SortStableFunc(ranked, func(a, b *Source) int { return compareEnds(b, a) })
	for _, found.Log = range ranked {
		for _, found.Store = range ranked {
			if found.Log.continues(found.Store) && found.Store.Unusable == nil && (len(sources) == 1 || found.Store.readsWell()) {
				if found.Log.end() != ranked[0].end() {
					found.Newer = ranked[0]
				}
				found.noteLeftOut(sources)
				return found, nil
			}
		}
	}
	var failures []error
	for _, s := range sources {
		failures = append(failures, s.Unusable)
	}
	return Salvage{}, errors.Join(failures...)
}

// continues reports that the source's log has all that follows another's store.
func (s *Source) continues(store *Source) bool {
	return s == store || s.log != nil && s.sharesGroupWith(store) && s.log.Holds(store.at.Applied)
}

func (s *Salvage) noteLeftOut(sources []*Source) {
	for _, other := range sources {
		switch {
		case other == s.Newer:
		case s.Log.mayLack(other) || s.Store.historyBeside(other).compare(other.historyBeside(s.Store)) != 0:
			s.Parted = append(s.Parted, other)
		case other.Unusable != nil && !other.sharesGroupWith(s.Log):
			s.Unranked = append(s.Unranked, other)
		}
	}
}

// readsWell finds a folder's damage while another source can still be chosen.
func (s *Source) readsWell() bool {
	if s.store != nil {
		s.Unusable = machineReader{s.store}.Scan(nil, func(_, _ []byte) error { return nil })
	}
	return s.Unusable == nil
}

// entries leaves changes of roster empty, so that the other entries keep their indexes. It returns the
// group's addresses apart, by name: those of the last roster that is known to be committed, and of any later one.
func (s Salvage) entries() (data [][]byte, members map[string]string, err error) {
	at := s.Store.at
	members = at.Roster.addresses()
	maps.Copy(members, at.Roster.Former) // it may be a staged restore itself
	if s.Log.log == nil {
		return nil, members, nil
	}
	entries, err := s.Log.log.Entries(at.Applied.Index+1, s.Log.end().Index+1, math.MaxUint64)
	data = make([][]byte, len(entries))
	for i, e := range entries {
		if e.GetType() == pb.EntryNormal {
			data[i] = e.GetData()
			continue
		}
		if _, err := at.noteChange(e); err != nil {
			return nil, nil, err
		}
		if e.GetIndex() <= s.Log.state.Commit {
			clear(members)
		}
		maps.Copy(members, at.Roster.addresses())
	}
	return data, members, err
}
