package api

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

// A silenceMeter is a response that notes how long its client has to wait for any sign.
type silenceMeter struct {
	http.ResponseWriter
	mu      sync.Mutex
	heard   time.Time
	longest time.Duration
}

func (m *silenceMeter) WriteHeader(int) { m.Flush() }

func (m *silenceMeter) Flush() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heard, m.longest = time.Now(), max(m.longest, time.Since(m.heard))
}

func TestADownloadFromASlowBucketIsNeverSilentForLong(t *testing.T) {
	for _, eachRead := range []time.Duration{19 * time.Second, 39 * time.Second, 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			meter := &silenceMeter{ResponseWriter: httptest.NewRecorder(), heard: time.Now()}
			c := &call{Request: &http.Request{Header: http.Header{client.LifeHeader: {"yes"}}}, response: meter}
			err := writePromptly(bufio.NewWriter(meter), http.NewResponseController(meter), livelyUntilItBegins(c, func(w io.Writer) (err error) {
				for range 3 {
					time.Sleep(eachRead)
					_, err = w.Write(make([]byte, 100))
				}
				return err
			}))
			if meter.Flush(); err != nil || meter.longest > longestSilence+downloadDelay {
				t.Errorf("with reads of %v it was silent for %v: %v", eachRead, meter.longest, err)
			}
		})
	}
}
