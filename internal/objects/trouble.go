package objects

import (
	"errors"
	"time"
)

// An access is one way to use a shelf. Each can fail while the others work.
type access string

const (
	writing access = "store"
	reading access = "read"
	listing access = "list"
)

// A trouble is how the last access of its kind failed.
type trouble struct {
	err error
	at  time.Time
}

// troubleMemory is how long a failure is reported by a coordinator that may never try the same again.
const troubleMemory = time.Minute

func (s *Store) noteTrouble(kind access, err error) {
	if errors.Is(err, errNotLeading) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil && s.troubles[kind].err == nil {
		s.Logger.Warn("cannot "+string(kind)+" objects", "error", err)
	}
	s.troubles[kind] = trouble{err, time.Now()}
}

// describeTrouble leaves out a want of room, which the disk's space shows.
func (s *Store) describeTrouble() string {
	inCharge := s.inCharge()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, kind := range []access{writing, reading, listing} {
		t := s.troubles[kind]
		if current := inCharge && kind != reading || time.Since(t.at) < troubleMemory; t.err != nil && current && !errors.Is(t.err, ErrFull) {
			return t.err.Error()
		}
	}
	return ""
}
