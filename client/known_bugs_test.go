//go:build knownbugs

package client

import (
	"io"
	"net/http"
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
