package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

const (
	// patience outlasts a fail-over, and lets a command refuse within five seconds.
	patience = 4200 * time.Millisecond
	// quickSilence leaves time to try elsewhere when a gateway or leader has frozen.
	quickSilence = 2 * time.Second
	// bulkSilence allows for a pool that must first read or store gigabytes.
	bulkSilence = 30 * time.Second
	// busyPatience bounds the wait for a pool that answers, but asks us to come back.
	busyPatience = 5 * time.Minute
	// retryPause is short against a fail-over, and long against a round trip.
	retryPause = 100 * time.Millisecond
	// idleTimeout closes a connection before a NAT forgets it.
	idleTimeout = 30 * time.Second
	// maxErrorBytes holds the hashes of all a job's files.
	maxErrorBytes = 1 << 20
)

var errSilent = errors.New("no answer in time")

// A request is one call, which may take several attempts.
type request struct {
	method, path string
	// body is sent as JSON, and upload as it is.
	body   any
	upload *upload
	// result receives the answer's JSON, and download its bytes.
	result   any
	download io.Writer
	// bulk marks a request whose answer may be slow even from a healthy pool.
	bulk bool
	// once marks a request that must not be repeated if it may have had its effect.
	once bool
}

// An upload is a body that each attempt reads afresh.
type upload struct {
	size   uint64
	open   func() (io.ReadCloser, error)
	onSent func(bytes uint64)
}

// do tries the gateways in turn, until one gives a final answer or patience ends.
func (c *Client) do(ctx context.Context, r request) error {
	began := time.Now()
	deadline, uncertain := began.Add(patience), false
	var last error
	strangers := 0 // if no gateway is the pool's, waiting will not help
	for attempts := 1; ; attempts++ {
		gateway := c.gateway.Load()
		silence := min(quickSilence, time.Until(deadline))
		if r.bulk {
			silence = bulkSilence
		}
		address := c.config.Gateways[gateway]
		got := c.attempt(ctx, address, r, silence)
		if got.final {
			return got.err
		}
		if errors.Is(got.err, pki.ErrUntrusted) || errors.Is(got.err, pki.ErrExpired) {
			if strangers++; strangers == attempts && attempts == len(c.config.Gateways) {
				return fmt.Errorf("gateway %s: %w", address, got.err)
			}
		}
		// A timeout cut short by the deadline says less than the failure before it.
		if last == nil || silence >= quickSilence || !errors.Is(got.err, errSilent) {
			last = fmt.Errorf("%w: gateway %s: %w", ErrUnavailable, address, got.err)
		}
		uncertain = uncertain || got.uncertain && r.method != http.MethodGet
		if got.alive && time.Since(began) < busyPatience {
			deadline = time.Now().Add(patience)
		}
		c.passOver(gateway)
		if attempts%len(c.config.Gateways) == 0 {
			pause(ctx)
		}
		if ctx.Err() != nil {
			last = ctx.Err()
		} else if time.Now().Before(deadline) && (!r.once || !uncertain) {
			continue
		}
		if uncertain {
			return &UnknownOutcomeError{Err: last}
		}
		return last
	}
}

// passOver moves on from a gateway that failed, unless another call has done so.
func (c *Client) passOver(gateway int64) {
	c.gateway.CompareAndSwap(gateway, (gateway+1)%int64(len(c.config.Gateways)))
}

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(retryPause/2 + rand.N(retryPause)):
	}
}

// An outcome is how one attempt ended.
type outcome struct {
	err error
	// final means that another attempt would be useless or harmful.
	final bool
	// uncertain means that the pool may have acted on the request.
	uncertain bool
	// alive means that the pool was at work until just now, so patience starts again.
	alive bool
}

// attempt sends r to one gateway, and gives up once no byte has moved for silence.
func (c *Client) attempt(ctx context.Context, gateway string, r request, silence time.Duration) outcome {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(silence, func() { cancel(errSilent) })
	defer watchdog.Stop()
	moved := func() { watchdog.Reset(silence) }

	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	message, err := c.encode(httptrace.WithClientTrace(ctx, trace), gateway, r, moved)
	if err != nil {
		return outcome{err: err, final: true}
	}
	response, err := c.http.Do(message)
	if err != nil {
		if wrapped, ok := errors.AsType[*url.Error](err); ok {
			err = wrapped.Err
		}
		return outcome{err: err, uncertain: connected.Load()}
	}
	defer response.Body.Close()
	body := &watchedReader{ReadCloser: response.Body, moved: moved}
	if response.StatusCode >= http.StatusMultipleChoices {
		return refusal(response.StatusCode, body)
	}
	if r.download != nil {
		_, err := io.Copy(r.download, body)
		return outcome{err: err, final: true}
	}
	text, err := io.ReadAll(body)
	if err != nil {
		return outcome{err: err, uncertain: true}
	}
	if r.result != nil {
		err = json.Unmarshal(text, r.result)
	}
	return outcome{err: err, final: true}
}

func (c *Client) encode(ctx context.Context, gateway string, r request, moved func()) (*http.Request, error) {
	var body io.Reader
	if r.body != nil {
		text, err := json.Marshal(r.body)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(text)
	} else if r.upload != nil && r.upload.size > 0 {
		file, err := r.upload.open()
		if err != nil {
			return nil, err
		}
		body = &watchedReader{ReadCloser: file, moved: moved, onTotal: r.upload.onSent}
	}
	message, err := http.NewRequestWithContext(ctx, r.method, "https://"+gateway+Prefix+r.path, body)
	if err != nil {
		return nil, err
	}
	if r.upload != nil {
		message.ContentLength = int64(r.upload.size)
	}
	message.Header.Set("Authorization", "Bearer "+c.config.Token)
	if receipt := c.lastReceipt(); receipt != "" {
		message.Header.Set(ReceiptHeader, receipt)
	}
	return message, nil
}

func refusal(status int, body io.Reader) outcome {
	refused := &Error{Status: status}
	if json.NewDecoder(io.LimitReader(body, maxErrorBytes)).Decode(refused) != nil || refused.Message == "" {
		refused.Message = fmt.Sprintf("HTTP %d %s", status, http.StatusText(status))
	}
	return outcome{
		err:       refused,
		final:     !refused.passing(),
		uncertain: status == http.StatusBadGateway || status == http.StatusGatewayTimeout,
		alive:     status == http.StatusTooManyRequests,
	}
}

// watchedReader reports each read, so that a slow transfer is not taken for a dead one.
type watchedReader struct {
	io.ReadCloser
	moved   func()
	onTotal func(uint64)
	total   uint64
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	r.total += uint64(n)
	r.moved()
	if r.onTotal != nil {
		r.onTotal(r.total)
	}
	return n, err
}

// call does a request whose answer is a T.
func call[T any](ctx context.Context, c *Client, r request) (T, error) {
	var result T
	r.result = &result
	err := c.do(ctx, r)
	return result, err
}

// download copies the answer to w. A quick request goes first, to refuse as
// soon as other calls do and to find a gateway that works.
func (c *Client) download(ctx context.Context, path string, w io.Writer) error {
	if _, err := c.Me(ctx); err != nil {
		return err
	}
	return c.do(ctx, request{method: http.MethodGet, path: path, download: w, bulk: true})
}

// query encodes the pairs of names and values whose values are not zero.
func query(pairs ...any) string {
	values := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		if value := pairs[i+1]; !reflect.ValueOf(value).IsZero() {
			values.Set(fmt.Sprint(pairs[i]), fmt.Sprint(value))
		}
	}
	return "?" + values.Encode()
}

// segment escapes a user's word for a path. An empty word or a dot would name another endpoint.
func segment(word string) string {
	return "/" + strings.ReplaceAll(url.PathEscape(cmp.Or(word, " ")), ".", "%2E")
}
