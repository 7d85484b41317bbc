package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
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
		c.distance.note(time.Minute)
		began := time.Now()
		if _, err := c.Me(t.Context()); !errors.Is(err, ErrUnavailable) || time.Since(began) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
