package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

// A starvedTransport gets its connection only after its request was given up on, and is slow to notice that.
type starvedTransport struct{ t *testing.T }

func (s starvedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	time.Sleep(2 * time.Second)
	near, far := net.Pipe()
	far.Close()
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{Conn: near})
	if _, err := near.Read(nil); !errors.Is(err, io.ErrClosedPipe) {
		s.t.Error("a request that was refused can still be sent")
	}
	return nil, r.Context().Err()
}

func TestARefusalDoesNotWaitForItsConnectionToBeClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{config: Config{Gateways: []string{"g1", "g2"}}, http: &http.Client{Transport: starvedTransport{t}}}
		began := time.Now()
		_, err := c.Cancel(t.Context(), "7")
		if _, unknown := errors.AsType[*UnknownOutcomeError](err); unknown || !errors.Is(err, ErrUnavailable) || time.Since(began) > patience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}
