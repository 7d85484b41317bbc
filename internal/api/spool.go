package api

import (
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A download of large outputs holds a part of the [readingRoom] until all of it has been made. So if its client
// is slow, the rest is made at once into a file, and sent from there.
const (
	spoolAfter = 5 * time.Second
	spoolPiece = 256 << 10
	// All such files may take one part in spoolShare of the room that no job has booked, up to maxSpoolBytes.
	spoolShare, maxSpoolBytes = 4, 16 << 30
)

// spoolBytes returns what they may take now.
func (s *server) spoolBytes() int64 {
	free, _ := read(s, func(l *ledger.Ledger) (uint64, error) { return roomOf(l, s.node.Health()).Unbooked(), nil })
	return int64(min(free/spoolShare, maxSpoolBytes))
}

// spools is what all slow downloads share.
type spools struct {
	folder string
	limit  func() int64

	mu        sync.Mutex
	taken     int64
	byAnalyst map[string]int64
}

// book lets an analyst take no more than stays free, so that none can leave the others nothing. It always takes bytes back.
func (all *spools) book(analyst string, bytes, allowance int64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	own := all.byAnalyst[analyst] + bytes
	if bytes > 0 && own > allowance-all.taken-bytes {
		return false
	}
	if all.byAnalyst == nil {
		all.byAnalyst = map[string]int64{}
	}
	all.taken, all.byAnalyst[analyst] = all.taken+bytes, own
	return true
}

// write calls produce, and has the call give up its outputs as soon as that ends. It returns once all is sent.
func (all *spools) write(c *call, to io.Writer, produce func(io.Writer) error) (err error) {
	s := &spool{spools: all, to: to, analyst: c.account.GetName(), holdsOutputs: func() bool { return c.leaveRoom != nil }, due: time.Now().Add(spoolAfter)}
	defer func() {
		c.releaseOutputs()
		if unsent := s.drain(); err == nil {
			err = unsent
		}
	}()
	return produce(s)
}

// A spool passes bytes on at its client's pace while it has no file. So a full disk only makes others wait.
type spool struct {
	*spools
	to           io.Writer
	analyst      string
	holdsOutputs func() bool
	due          time.Time

	file      *os.File
	allowance int64
	size      atomic.Int64
	grown     chan struct{}
	sending   sync.WaitGroup
	unsent    atomic.Pointer[error]
}

func (s *spool) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, spoolPiece) {
		if s.file == nil && s.holdsOutputs() && time.Now().After(s.due) {
			s.open()
		}
		if s.file == nil || !s.store(piece) {
			if err = s.drain(); err == nil {
				_, err = s.to.Write(piece)
			}
		}
		if err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

func (s *spool) open() {
	s.due = time.Now().Add(spoolAfter)
	file, err := os.CreateTemp(s.folder, ".download-*")
	if err != nil {
		return
	}
	_ = os.Remove(file.Name()) // so that no crash leaves it behind, where the system allows that
	s.file, s.allowance, s.grown = file, s.limit(), make(chan struct{}, 1)
	s.sending.Go(func() {
		var sent int64
		buffer := make([]byte, spoolPiece)
		for range s.grown {
			n, err := io.CopyBuffer(s.to, io.NewSectionReader(file, sent, s.size.Load()-sent), buffer)
			if sent += n; err != nil {
				s.unsent.Store(&err)
				return
			}
		}
	})
}

func (s *spool) store(piece []byte) bool {
	size := int64(len(piece))
	if s.unsent.Load() != nil || !s.book(s.analyst, size, s.allowance) {
		return false
	}
	if _, err := s.file.Write(piece); err != nil {
		s.book(s.analyst, -size, s.allowance)
		return false
	}
	s.size.Add(size)
	select {
	case s.grown <- struct{}{}:
	default:
	}
	return true
}

// drain waits until the file has been sent, and gives it up.
func (s *spool) drain() error {
	if s.file != nil {
		close(s.grown)
		s.sending.Wait()
		_, _ = s.file.Close(), os.Remove(s.file.Name())
		s.file = nil
		s.book(s.analyst, -s.size.Swap(0), s.allowance)
	}
	if err := s.unsent.Load(); err != nil {
		return *err
	}
	return nil
}
