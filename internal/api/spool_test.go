package api

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"
)

// A slowRecorder takes 100 kB a second, and hangs up after so many bytes.
type slowRecorder struct {
	recorder
	patience int
}

func (r slowRecorder) Write(p []byte) (int, error) {
	if time.Sleep(time.Duration(len(p)) * 10 * time.Microsecond); r.Body.Len() > r.patience {
		return 0, io.ErrClosedPipe
	}
	return r.recorder.Write(p)
}

func TestASlowReaderGivesBackItsMemoryLongBeforeItHasAll(t *testing.T) {
	const size = 1900 << 10
	newOutputs := func() *[size]byte {
		outputs := new([size]byte)
		_, _ = rand.NewChaCha8([32]byte{}).Read(outputs[:])
		return outputs
	}
	for name, each := range map[string]struct {
		disk, patience int
		givesBack      bool
	}{"slow": {size, size, true}, "with a full disk": {300 << 10, size, false}, "hanging up": {size, size * 3 / 4, true}} {
		synctest.Test(t, func(t *testing.T) {
			s, got := new(server), slowRecorder{recorder{httptest.NewRecorder()}, each.patience}
			s.spools.folder, s.spools.limit = t.TempDir(), func() int64 { return 2 * int64(each.disk) } // of which an analyst may have half
			left, ended := make(chan bool, 1), make(chan any)
			c := &call{Request: httptest.NewRequest(http.MethodGet, "/root", nil), response: got, leaveRoom: func() { left <- true }}
			outputs := newOutputs()
			held, files := weak.Make(outputs), make(chan download, 1)
			files <- download{write: copying(bytes.NewReader(outputs[:]))}
			s.Logger = slog.New(slog.DiscardHandler)
			go func() {
				defer func() { ended <- recover() }()
				s.writeDownload(c, <-files)
			}()
			time.Sleep(2 * spoolAfter)
			if runtime.GC(); (len(left) == 1) != each.givesBack || (held.Value() == nil) != each.givesBack {
				t.Errorf("%s: it has left the room: %v, and freed its outputs: %v", name, len(left) == 1, held.Value() == nil)
			}
			aborted := <-ended != nil
			if aborted != (each.patience < size) || !aborted && !bytes.Equal(got.Body.Bytes(), newOutputs()[:]) || s.spools.taken != 0 {
				t.Errorf("%s: %d bytes came, %d stay on the disk, and it was cut short: %v", name, got.Body.Len(), s.spools.taken, aborted)
			}
		})
	}
}

func TestOneAnalystLeavesTheOthersRoomToSpool(t *testing.T) {
	all, piece := &spools{folder: t.TempDir(), limit: func() int64 { return 12 }}, []byte("x")
	fill := func(analyst string) (s *spool) {
		s = &spool{spools: all, to: io.Discard, analyst: analyst}
		for s.open(); s.store(piece); {
			continue
		}
		t.Cleanup(func() { _ = s.drain() })
		return s
	}
	first := fill("ann")
	if got := [...]int64{first.size.Load(), fill("ann").size.Load(), fill("bob").size.Load()}; got != [...]int64{6, 0, 3} {
		t.Errorf("ann's two downloads and bob's took %v", got)
	}
	if _ = first.drain(); fill("ann").size.Load() == 0 {
		t.Error("a download that has ended keeps its share")
	}
}
