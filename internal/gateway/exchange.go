package gateway

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// An exchange is an HTTP request and its response, which ends if its peer stops
// sending or reading. A server's own time-outs would also end those that are only long.
type exchange struct {
	http.ResponseWriter
	control *http.ResponseController
	limits  *limits
	in, out pace
	stalled atomic.Bool // the request's body did
	// bodyEnded is set once no more of the request's body is to come. The server has then lifted the read deadline.
	bodyEnded atomic.Bool
	// showedLife is set once an interim 102 has been sent.
	showedLife atomic.Bool
	// hangUp, if set, closes a tunnel's other side, once its caller has gone.
	hangUp func()

	mu sync.Mutex
	// over keeps a late call from setting a deadline after an abort, or on the connection's next request.
	over bool
}

// newExchange returns the writer and the request to use in place of w and r. The caller must call finish.
func (g *Gateway) newExchange(w http.ResponseWriter, r *http.Request) (*exchange, *http.Request) {
	e := &exchange{ResponseWriter: w, control: http.NewResponseController(w), limits: &g.limits}
	e.bodyEnded.Store(r.ContentLength == 0)
	if r.ContentLength != 0 {
		r = r.WithContext(r.Context()) // a copy: the server looks at the type of its own body
		r.Body = &exchangeBody{ReadCloser: r.Body, exchange: e}
	}
	return e, r
}

func (e *exchange) allow(setDeadline func(time.Time) error, wait time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.over {
		_ = setDeadline(time.Now().Add(wait)) // fails only if the connection has
	}
}

func (e *exchange) Write(p []byte) (int, error) {
	e.allow(e.control.SetWriteDeadline, e.limits.writeStall)
	return e.out.time(func() (int, error) { return e.ResponseWriter.Write(p) })
}

// WriteHeader may pass on a coordinator's sign of life, long after the server's own time-out. nginx takes
// that for the start of an answer which lasts until the connection ends, and reads no further request, so it must end.
// It also stops sending the request's body, so no sign passes before that has come.
func (e *exchange) WriteHeader(status int) {
	if status == http.StatusProcessing {
		if !e.bodyEnded.Load() {
			return
		}
		e.showedLife.Store(true)
	} else if status >= http.StatusOK && e.showedLife.Load() {
		e.Header().Set("Connection", "close")
	}
	e.allow(e.control.SetWriteDeadline, e.limits.writeStall)
	e.ResponseWriter.WriteHeader(status)
}

// FlushError is what [http.ResponseController] calls.
func (e *exchange) FlushError() error {
	e.allow(e.control.SetWriteDeadline, e.limits.writeStall)
	_, err := e.out.time(func() (int, error) { return 0, e.control.Flush() })
	return err
}

// Hijack hands a tunnel its connection, whose peer is held to the same pace as any other.
// The coordinator ends a tunnel that is idle.
func (e *exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffer, err := e.control.Hijack()
	return exchangeConn{conn, e}, buffer, err
}

type exchangeConn struct {
	net.Conn
	exchange *exchange
}

func (c exchangeConn) Read(p []byte) (int, error) {
	n, err := c.exchange.in.time(func() (int, error) { return c.Conn.Read(p) })
	if err != nil && c.exchange.hangUp != nil { // the proxy would keep both sockets until the leader hangs up too
		c.exchange.hangUp()
	}
	return n, err
}

func (c exchangeConn) Write(p []byte) (int, error) {
	e := c.exchange
	e.allow(c.SetWriteDeadline, e.limits.writeStall)
	n, err := e.out.time(func() (int, error) { return c.Conn.Write(p) })
	e.in.credit(n, uptime()) // a read is always under way, though a client that takes an answer has nothing to say
	return n, err
}

func (e *exchange) behind(now time.Duration) time.Duration {
	return max(e.in.behind(now), e.out.behind(now))
}

// abort fails the reads and writes that are under way, and all later ones.
func (e *exchange) abort() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.over {
		_, _ = e.control.SetReadDeadline(time.Now()), e.control.SetWriteDeadline(time.Now())
	}
	e.over = true
}

// finish leaves the server time to send what it has buffered.
func (e *exchange) finish() {
	e.allow(e.control.SetWriteDeadline, e.limits.writeStall)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.over = true
}

type exchangeBody struct {
	io.ReadCloser
	exchange *exchange
}

func (b *exchangeBody) Read(p []byte) (int, error) {
	e := b.exchange
	if !e.bodyEnded.Load() {
		e.allow(e.control.SetReadDeadline, e.limits.readStall)
	}
	n, err := e.in.time(func() (int, error) { return b.ReadCloser.Read(p) })
	if err != nil {
		e.bodyEnded.Store(true)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		e.stalled.Store(true)
	}
	return n, err
}

func (b *exchangeBody) Close() error {
	b.exchange.bodyEnded.Store(true)
	return b.ReadCloser.Close()
}
