package api

import (
	"io"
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
