package api

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// A recorder takes deadlines, as a connection does.
type recorder struct{ *httptest.ResponseRecorder }

func (recorder) SetWriteDeadline(time.Time) error { return nil }

func TestADownloadThatIsMadeSlowlyIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := recorder{httptest.NewRecorder()}
		c := &call{Request: httptest.NewRequest(http.MethodGet, "/backup", nil), response: got}
		new(server).writeDownload(c, download{write: func(w io.Writer) error {
			for second := range 60 {
				if _, err := io.WriteString(w, "x"); err != nil {
					return err
				}
				if unsent := second - got.Body.Len(); unsent > 10 || got.Body.Len() > 0 && !got.Flushed {
					t.Fatalf("after %d s, the bytes of %d s have not been sent", second, unsent)
				}
				time.Sleep(time.Second)
			}
			return nil
		}})
		if got.Body.Len() != 60 {
			t.Errorf("%d bytes came", got.Body.Len())
		}
	})
}

// A timedRecorder notes the longest time in which no byte was flushed.
type timedRecorder struct {
	recorder
	flushed int
	last    time.Time
	silence time.Duration
}

func (r *timedRecorder) Flush() {
	if r.Body.Len() > r.flushed {
		r.flushed, r.last, r.silence = r.Body.Len(), time.Now(), max(r.silence, time.Since(r.last))
	}
}

func TestADownloadIsNotSilentWhileOneObjectIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got, want := &timedRecorder{recorder: recorder{httptest.NewRecorder()}, last: time.Now()}, new(bytes.Buffer)
		c := &call{Request: httptest.NewRequest(http.MethodGet, "/backup", nil), response: got}
		new(server).writeDownload(c, download{write: func(w io.Writer) error {
			random := rand.NewChaCha8([32]byte{})
			for _, size := range []int64{100, 1 << 20, downloadBuffer, 40, 100_000} {
				if _, err := io.CopyN(io.MultiWriter(w, want), random, size); err != nil {
					return err
				}
				time.Sleep(5 * time.Minute) // as the largest object may take
			}
			return nil
		}})
		if got.Flush(); got.silence > 20*time.Second || !bytes.Equal(got.Body.Bytes(), want.Bytes()) {
			t.Errorf("%d of %d bytes came, with %v of silence", got.Body.Len(), want.Len(), got.silence)
		}
	})
}
