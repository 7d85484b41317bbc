// Package exchange is the HTTP of one request and its answer. It knows nothing of a pool.
//
// Most of it is about time. A client takes a few seconds of silence for a dead gateway, so a handler that may be slow calls
// [Exchange.ShowLife], and a [Download] that is made slowly trickles. In turn a client that stops sending or reading
// is cut off, since it holds the leader's memory.
package exchange

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
)

const (
	// MaxJSONBytes holds the largest contract, even with every character escaped.
	MaxJSONBytes = 1 << 20
	// DefaultPageSize is small, since a page of a list is built under the ledger's lock.
	DefaultPageSize = 100
	maxPageSize     = 1000
)

// An Exchange is one request and its response.
type Exchange struct {
	*http.Request
	// Reply is not called Response, since a request has a field of that name.
	Reply http.ResponseWriter
	// BodyHash is set once a JSON body has been read.
	BodyHash contract.Hash
}

// New begins an exchange. The caller must call end. If it gives a refusal as the cause, no more of the body is read, and no more of a download sent.
func New(w http.ResponseWriter, r *http.Request) (c *Exchange, end context.CancelCauseFunc) {
	ctx, end := context.WithCancelCause(r.Context())
	c = &Exchange{Request: r.WithContext(ctx), Reply: w}
	c.Body = guardedBody{r.Body, c}
	return c, end
}

// Decode reads the body as JSON, and refuses an unknown field by name.
func (c *Exchange) Decode(limit int64, into any) error {
	// Given the response, the reader would set a header while [Exchange.ShowLife] reads them.
	sum := sha256.New()
	decoder := json.NewDecoder(io.TeeReader(http.MaxBytesReader(nil, c.Body, limit), sum))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return refuse.Invalid("%.100s cannot be the JSON %.100s", cmp.Or(mismatch.Field, "the body"), mismatch.Value)
	} else if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return refuse.With(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes", limit)
	} else if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal
	} else if err != nil {
		return refuse.Invalid("the body is not the JSON that is expected: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return refuse.Invalid("the body goes on after its JSON object")
	}
	sum.Sum(c.BodyHash[:0])
	return nil
}

// Parameter reads a query parameter.
func (c *Exchange) Parameter(name string) string { return c.URL.Query().Get(name) }

// Number reads a query parameter that is zero if absent, and never negative.
func (c *Exchange) Number(name string, most float64) (float64, error) {
	text := cmp.Or(c.Parameter(name), "0")
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(n) || n < 0 || n > most {
		return 0, refuse.Invalid("%s is %.40q, but must be a number from 0 to %.0f", name, text, most)
	}
	return n, nil
}

// Paging reads where a page of a list starts, and its size.
func (c *Exchange) Paging() (after string, size int, err error) {
	limit, err := c.Number("limit", maxPageSize)
	return c.Parameter("after"), cmp.Or(int(limit), DefaultPageSize), err
}

// lifeInterval is well within the silence after which a client tries another gateway.
const lifeInterval = 400 * time.Millisecond

// ShowLife sends interim answers until stop is called, if the client has asked for them.
// So it can tell long work, or a slow link, from a frozen gateway. Nothing else may use the response meanwhile.
func (c *Exchange) ShowLife() (stop func()) {
	if c.Header.Get(client.LifeHeader) == "" {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stopping:
				return
			case <-time.After(lifeInterval):
				c.Reply.WriteHeader(http.StatusProcessing)
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

// Revoked returns why the call has lost its rights, or nil.
func (c *Exchange) Revoked() error {
	if refusal, ok := errors.AsType[*client.Error](context.Cause(c.Context())); ok {
		return refusal
	}
	return nil
}

// WriteError answers with the refusal for an error.
func WriteError(w http.ResponseWriter, err error, logger *slog.Logger) {
	refusal := refuse.For(err, logger)
	switch refusal.Status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	WriteJSON(w, refusal.Status, refusal)
}

// WriteJSON answers with a body whose length it states.
func WriteJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	var text bytes.Buffer
	_ = json.NewEncoder(&text).Encode(body) // the API's own types
	w.Header().Set("Content-Length", strconv.Itoa(text.Len()))
	w.WriteHeader(status)
	_, _ = text.WriteTo(w) // it fails only if the client has gone
}
