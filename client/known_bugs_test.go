//go:build knownbugs

package client

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestKnownBug_far_client_fails_beside_a_dead_gateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 1999 * time.Millisecond
		var c *Client
		far := farAway(roundTrip)
		c = play(func(r *http.Request) (int, io.Reader) {
			if r.Host == "frozen" {
				return 0, nil
			}
			go c.greet(roundTrip)
			return far(r)
		}).client("frozen", "far")
		if _, err := c.Me(t.Context()); err != nil {
			t.Errorf("over a round trip of 2 s: %v", err)
		}
		time.Sleep(time.Minute)
	})
}

func TestKnownBug_late_answer_delays_a_refusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := play(func(*http.Request) (int, io.Reader) { return 0, nil }).client("frozen")
		c.greet(2 * time.Second)
		began := time.Now()
		if _, err := c.Me(t.Context()); time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
