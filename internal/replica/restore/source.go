package restore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/snapshot"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Source is what a group can be restored from: a backup, or the folder of a stopped coordinator.
type Source struct {
	Path string
	// Unusable says why the source has no store to restore from. Its log may still continue another's.
	Unusable error

	at      checkpoint.Checkpoint
	records *snapshot.Reader // of a backup, until they have been read
	// The histories go as far as it knows to be committed, and to its end. They are empty if it cannot be opened.
	committed, logged rollback.History

	// The rest is for a folder.
	lock  io.Closer
	log   *wal.Log
	state folder.State
	store kv.Store
}

// OpenBackup reads the start of a backup.
func OpenBackup(path string, backup io.Reader) (*Source, error) {
	records, at, err := snapshot.Open(backup)
	if err != nil {
		return nil, fmt.Errorf("cannot read the backup %s: %w", path, err)
	}
	return &Source{Path: path, at: at, records: records, committed: at.History(), logged: at.History()}, nil
}

// OpenSurvivor opens the folder of a stopped coordinator, and changes nothing in it. Damage is no error: it makes the source unusable.
func OpenSurvivor(f folder.Folder) (*Source, error) {
	f = f.WithDefaults()
	s := &Source{Path: f.Dir}
	if stores, _ := f.StoreNumbers(); len(stores) == 0 && !f.HasRest() || f.Restoring() {
		return nil, fmt.Errorf("%s is not the data folder of a coordinator, or holds no data: check the path, and leave out a folder that is empty", f.Dir)
	}
	// Nothing is written there, so a disk that is full or read-only can do without the lock.
	if lock, err := f.Lock(); err == nil {
		s.lock = lock
	} else if !slices.ContainsFunc([]error{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, fs.ErrPermission}, func(e error) bool { return errors.Is(err, e) }) {
		return nil, err
	}
	f.FS = kv.ReadOnlyFS{FS: f.FS}
	s.Unusable = s.openFolder(f)
	return s, nil
}

func (s *Source) openFolder(f folder.Folder) error {
	if _, err := f.FS.Stat(f.LogDir()); err != nil {
		return err
	}
	log, found, err := f.OpenLog()
	if err = errors.Join(err, found.Damage); err != nil {
		return err
	}
	if s.state, _, err = folder.DecodeState(found.State); err != nil {
		return err
	}
	s.log = log
	if s.store, err = f.OpenPebble(f.StoreDir(s.state.Store), false, func(error) {}); err != nil {
		return err
	}
	if s.at, err = checkpoint.Read(s.store, log); err != nil {
		return fmt.Errorf("%s: %w", f.StoreDir(s.state.Store), err)
	}
	// As far as it can be read: a restore that needs the rest fails then.
	committed, _ := s.at.Through(log, s.state.Commit, s.state.Term)
	logged, _ := committed.Through(log, s.end().Index, 0)
	s.committed, s.logged = committed.History(), logged.History()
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
	if s.records == nil {
		return nil
	}
	if err := s.records.Skip(); err != nil {
		return err
	}
	s.records = nil
	return nil
}

// withRecords gives the store's records to use, as a snapshot has them.
func (s *Source) withRecords(use func(*snapshot.Reader) error) error {
	if records := s.records; records != nil {
		s.records = nil
		return use(records)
	}
	stream, sink := io.Pipe()
	streamed := make(chan error)
	go func() { streamed <- sink.CloseWithError(snapshot.Write(sink, s.at, checkpoint.MachineReader(s.store))) }()
	records, _, err := snapshot.Open(stream)
	if err == nil {
		err = use(records)
	}
	return errors.Join(err, stream.Close(), <-streamed)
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
