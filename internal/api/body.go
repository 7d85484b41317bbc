package api

import (
	"errors"
	"io"
	"net/http"
	"time"
)

// bodyStall ends a request whose body has stopped coming, since it holds memory, and perhaps
// one of its analyst's turns. A gateway cannot see that inside a tunnel, nor when it is frozen itself.
const bodyStall = 30 * time.Second

// errStalled is also for a body that broke off. It decides nothing, since its sender will not hear it, and may try again.
var errStalled = refuse(http.StatusBadGateway, "the request's body stopped coming")

// endingStalls gives the body of every request a deadline, even if no handler reads it: the server then does.
func endingStalls(next http.Handler, stall time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			body := &timedBody{ReadCloser: r.Body, control: http.NewResponseController(w), stall: stall}
			body.allow()
			r = r.WithContext(r.Context()) // a copy: the server looks at the type of its own body
			r.Body = body
		}
		next.ServeHTTP(w, r)
	})
}

type timedBody struct {
	io.ReadCloser
	control *http.ResponseController
	stall   time.Duration
	// ended is set once the server has lifted the deadline, as it does at the body's end.
	ended bool
}

func (b *timedBody) allow() {
	_ = b.control.SetReadDeadline(time.Now().Add(b.stall)) // fails only if the connection has
}

func (b *timedBody) Read(p []byte) (int, error) {
	if !b.ended {
		b.allow()
	}
	n, err := b.ReadCloser.Read(p)
	b.ended = b.ended || err != nil
	if err != nil && !errors.Is(err, io.EOF) {
		err = errStalled
	}
	return n, err
}

// A guardedBody takes nothing more once its call has lost its rights.
type guardedBody struct {
	io.ReadCloser
	call *call
}

func (b guardedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if revoked := b.call.revoked(); revoked != nil {
		return 0, revoked
	}
	return n, err
}
