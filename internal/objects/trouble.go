package objects

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"
)

// An access is one way to use a shelf. Each can fail while the others work.
type access string

const (
	writing  access = "store"
	reading  access = "read"
	listing  access = "list"
	reaching access = "reach"
	deleting access = "delete"
)

// A trouble is how the last access of its kind failed.
type trouble struct {
	err error
	at  time.Time
	// evident says that it is a want of room, which the disk's space shows. That of inodes or of a quota is not.
	evident bool
}

// troubleMemory is how long a failure is reported by a coordinator that may never try the same again.
const troubleMemory = time.Minute

func (s *Store) noteTrouble(kind access, err error) {
	if errors.Is(err, errNotLeading) {
		return
	}
	evident := errors.Is(err, ErrFull)
	if _, refused := errors.AsType[syscall.Errno](err); evident && refused {
		space, _ := s.Folder.Space()
		evident = space.Room() == 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil && s.troubles[kind].err == nil {
		s.Logger.Warn("cannot "+string(kind)+" objects", "error", err)
	}
	s.troubles[kind] = trouble{err, time.Now(), evident}
}

func (s *Store) describeTrouble() string {
	if err := s.checkAddress(); err != nil {
		return err.Error()
	}
	inCharge := s.inCharge()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, kind := range []access{reaching, writing, reading, listing, deleting} {
		t := s.troubles[kind]
		if current := inCharge && kind != reading && kind != deleting || time.Since(t.at) < troubleMemory; t.err != nil && current && !t.evident {
			return t.err.Error()
		}
	}
	return ""
}

// A watchdog refuses one kind of access while an earlier one is long overdue. A disk heeds no deadline,
// so each further try would keep its bytes and a thread for as long as the disk hangs.
type watchdog struct{ overdue atomic.Int64 }

var errHung = errors.New("its disk hangs")

func (w *watchdog) unlessHung(patience time.Duration, access func() error) error {
	if w.overdue.Load() > 0 {
		return errHung
	}
	// Twice the patience, so that a bucket's own deadline comes first.
	late := time.AfterFunc(2*patience, func() { w.overdue.Add(1) })
	err := access()
	if !late.Stop() {
		w.overdue.Add(-1)
	}
	return err
}
