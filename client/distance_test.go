package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// greet has the client open a connection, and wait for its first answer.
func (c *Client) greet(roundTrip time.Duration) {
	near, far := net.Pipe()
	conn, _ := c.distance.measuring(func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(roundTrip)
		return near, nil
	})(context.Background(), "", "")
	time.AfterFunc(roundTrip, func() { _, _ = far.Write([]byte{0}) })
	_, _ = conn.Read([]byte{0})
}

func TestAPoolSecondsAwayAnswers(t *testing.T) {
	for gateways := 1; gateways <= 3; gateways++ {
		for roundTrip := 649 * time.Millisecond; roundTrip < farthestRoundTrip; roundTrip += 50 * time.Millisecond { // so that no two timers tie
			synctest.Test(t, func(t *testing.T) {
				c := farAway(roundTrip).client([]string{"a", "b", "c"}[:gateways]...)
				go c.greet(roundTrip)
				if _, err := c.Cancel(t.Context(), "1"); err != nil {
					t.Errorf("%d gateways at %v: %v", gateways, roundTrip, err)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

func TestAGatewayThatOnceAnsweredLateDelaysNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := play(func(*http.Request) (int, io.Reader) { return 0, nil }).client("frozen")
		c.greet(time.Millisecond)
		c.distance.note(time.Minute, false)
		began := time.Now()
		if _, err := c.Me(t.Context()); !errors.Is(err, ErrUnavailable) || time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAFarClientGetsPastAFrozenGateway(t *testing.T) {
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

// converse has the client open a connection at once, as to a proxy, and get its answers after those times.
func (c *Client) converse(waits ...time.Duration) {
	near, far := net.Pipe()
	defer far.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	conn, _ := c.distance.measuring(func(context.Context, string, string) (net.Conn, error) { return near, nil })(context.Background(), "", "")
	for _, wait := range waits {
		time.AfterFunc(wait, func() { _, _ = far.Write([]byte{0}) })
		_, _ = conn.Read([]byte{0})
		_, _ = conn.Write([]byte{0})
	}
}

func TestALateFirstAnswerDelaysNoRefusal(t *testing.T) {
	for gateways := 1; gateways <= 3; gateways++ {
		for frozen := 99 * time.Millisecond; frozen < 6*time.Second; frozen += 100 * time.Millisecond {
			for _, waits := range [][]time.Duration{{frozen}, {frozen, time.Millisecond}} {
				synctest.Test(t, func(t *testing.T) {
					began := time.Now()
					c := play(func(r *http.Request) (int, io.Reader) {
						if wait.For(r.Context(), frozen+2*time.Millisecond-time.Since(began)) {
							httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
						}
						return 0, nil
					}).client([]string{"a", "b", "c"}[:gateways]...)
					go c.converse(waits...)
					go c.converse(waits...)
					if _, err := c.Me(t.Context()); !errors.Is(err, ErrUnavailable) || time.Since(began) > 5*time.Second {
						t.Errorf("%d gateways that answer in %v: after %v, %v", gateways, waits, time.Since(began), err)
					}
					time.Sleep(time.Minute)
				})
			}
		}
	}
}

func TestAFarPoolAnswersThroughAProxyNearby(t *testing.T) {
	for roundTrip := 649 * time.Millisecond; roundTrip < 2*time.Second; roundTrip += 50 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := farAway(roundTrip).client("a")
			go c.converse(roundTrip, roundTrip)
			if _, err := c.Cancel(t.Context(), "1"); err != nil {
				t.Errorf("at %v: %v", roundTrip, err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAFarClientTakesThePoolsRefusalInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 1500 * time.Millisecond
		c := play(func(*http.Request) (int, io.Reader) {
			time.Sleep(roundTrip)
			return http.StatusServiceUnavailable, http.NoBody
		}).client("a")
		c.greet(roundTrip)
		began := time.Now()
		if _, err := c.Me(t.Context()); !errors.Is(err, ErrUnavailable) || time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAWaitForALeaderConfirmsNoLateAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Client)
		time.AfterFunc(quickSilence, func() { c.converse(550 * time.Millisecond) })
		if c.converse(1500*time.Millisecond, 2*time.Second); c.distance.delay() > 0 {
			t.Errorf("a refusal may come %v late", c.distance.delay())
		}
	})
}
