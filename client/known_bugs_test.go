//go:build knownbugs

package client

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

func TestKnownBug_far_client_refuses_late(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := play(func(*http.Request) (int, io.Reader) { return 0, nil }).client("frozen")
		c.greet(2 * time.Second)
		began := time.Now()
		if _, err := c.Me(t.Context()); time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestKnownBug_starved_pool_refuses_late(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		c := play(func(r *http.Request) (int, io.Reader) {
			for trace := httptrace.ContextClientTrace(r.Context()); time.Since(began) < quickSilence; {
				time.Sleep(quickSilence * 2 / 3)
				_ = trace.Got1xxResponse(http.StatusProcessing, nil)
			}
			return 0, nil
		}).client("starved")
		if _, err := c.Me(t.Context()); time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
