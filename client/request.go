package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/race"
)

// maxErrorBytes holds the hashes of all a job's files.
const maxErrorBytes = 1 << 20

// LifeHeader asks for the interim answer 102, a few times a second, while the pool does long work for a request.
const LifeHeader = "Tidepool-Show-Life"

// LifeAsTold is the value of [LifeHeader] from a client that heeds [NextLifeHeader].
const LifeAsTold = "as-told"

// LifeOfOldCommands is its value from the commands of 0.7.0 and before.
const LifeOfOldCommands = "yes"

// NextLifeHeader is in an interim answer, and gives the most seconds until the next.
const NextLifeHeader = "Tidepool-Next-Life"

// ResumeHeader has the size and the SHA-256 of the start of an export that the
// client has. An answer that leaves that out has the header too.
const ResumeHeader = "Tidepool-Resume"

// RequestHeader has a random id, which is the same in every try of one change. Of those tries at most
// one takes effect, and none after another has had its answer.
const RequestHeader = "Tidepool-Request"

// OnceHeader is in the answers of a pool, to say that it heeds [RequestHeader].
const OnceHeader = "Tidepool-Once"

var (
	errSilent  = errors.New("no answer in time")
	errCrowded = errors.New("it has more callers than it can take")
)

// A request is one call, which may take several attempts.
type request struct {
	method, path string
	// id is for [RequestHeader].
	id string
	// body is sent as JSON, and upload as it is.
	body   any
	upload *upload
	// result receives the answer's JSON, and download its bytes.
	result   any
	download *download
	// onMoved, if set, hears whenever bytes move.
	onMoved func()
	// onLife, if set, hears of each sign of life, which only a leader gives.
	onLife func()
	// bulk marks a request whose answer may be slow even from a healthy pool.
	bulk bool
	// lively marks a long request during which the pool shows signs of life.
	lively bool
	// once marks a request that must not be repeated if it may have had its effect.
	once bool
	// removes marks a request that had something to remove, and whose repeat finds nothing if the pool did not keep its id.
	removes bool
	// openedLate, if set, hears of a connection that has opened after its attempt was given up.
	openedLate *atomic.Pointer[func(gateway string)]
}

// An upload is a body that each attempt reads afresh.
type upload struct {
	size uint64
	open func() (io.ReadCloser, error)
}

// An outcome is how one attempt ended.
type outcome struct {
	err error
	// final means that another attempt would be useless or harmful.
	final bool
	// uncertain means that the pool may have acted on the request.
	uncertain bool
	// busy means that the pool works and asks us to come back, so patience starts again.
	busy bool
	// stayAway is how long it has asked us to wait first.
	stayAway time.Duration
	// lastLife, if not nil, is when the leader last showed that it had the request in hand.
	lastLife *time.Time
}

// attempt sends the effort's request to one gateway.
func (c *Client) attempt(ctx context.Context, gateway string, e *effort) outcome {
	if c.permit.unspent.Load() {
		if got := c.offerPermit(ctx, gateway, e.silence()); !got.final {
			return got
		}
	}
	if e.lively {
		return c.exchange(ctx, gateway, e.request, livelySilence)
	}
	if !e.bulk {
		return c.quickExchange(ctx, gateway, e.request, e.silence())
	}
	// A quick request goes first, to refuse as soon as other calls do. An upload has just followed one.
	if e.upload == nil || e.attempts > 0 {
		if got := c.askLeader(ctx, gateway, e.silence()); !got.final {
			got.uncertain = false // the bulk request has not been sent
			return got
		}
	}
	if e.upload == nil {
		return c.watched(ctx, gateway, e.request)
	}
	// It may fill a slow link, and no question beside it would then be answered in time.
	return c.exchange(ctx, gateway, e.request, bulkSilence)
}

// quickExchange is for a request that is answered soon, unless its body is on a slow link, or the leader has others ahead of it.
func (c *Client) quickExchange(ctx context.Context, gateway string, r request, silence time.Duration) outcome {
	var lastLife atomic.Pointer[time.Time]
	r.onLife = func() { lastLife.Store(new(time.Now())) }
	got := c.exchange(ctx, gateway, r, silence)
	got.lastLife = lastLife.Load()
	return got
}

// askLeader makes the cheapest request that needs a gateway to reach the leader.
func (c *Client) askLeader(ctx context.Context, gateway string, silence time.Duration) outcome {
	return c.exchange(ctx, gateway, request{method: http.MethodGet, path: "/me"}, silence)
}

// exchange sends r once, and gives up when no byte has moved for silence.
func (c *Client) exchange(ctx context.Context, gateway string, r request, silence time.Duration) outcome {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Connecting gets only its share of patience, so that frozen gateways leave time for the last.
	began, share := time.Now(), max(patience/time.Duration(len(c.config.Gateways)), leastSilence)
	watchdog := time.AfterFunc(min(silence, share), func() { cancel(errSilent) })
	defer watchdog.Stop()
	moved := func() {
		watchdog.Reset(silence + c.distance.delay())
		if r.onMoved != nil {
			r.onMoved()
		}
	}

	var way atomic.Int32
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if !way.CompareAndSwap(connecting, connected) && way.Load() == abandoned {
			got.Conn.Close() // the caller has been told that nothing was sent
		}
		watchdog.Reset(c.distance.timeForAnswer(ctx, time.Since(began), silence))
	}}
	// Far from the pool, no gateway connects within its share. But a connection goes on being
	// made once its attempt has been given up, so the next attempt takes the first that opens.
	trace.TLSHandshakeDone = func(_ tls.ConnectionState, err error) {
		if err == nil && way.Load() == abandoned {
			c.gateway.Store(int64(slices.Index(c.config.Gateways, gateway)))
			if r.openedLate != nil {
				(*r.openedLate.Load())(gateway)
			}
		}
	}
	if r.openedLate != nil {
		r.openedLate.Store(new(func(other string) {
			if other != gateway && way.Load() == connecting {
				cancel(errSilent)
			}
		}))
	}
	trace.Got1xxResponse = func(_ int, header textproto.MIMEHeader) error {
		moved()
		if next, err := strconv.ParseFloat(header.Get(NextLifeHeader), 64); err == nil && next > 0 {
			watchdog.Reset(seconds(next) + silence + c.distance.delay())
		}
		if r.onLife != nil {
			r.onLife()
		}
		return nil
	}
	message, err := c.encode(httptrace.WithClientTrace(ctx, trace), gateway, r, moved)
	if err != nil {
		return outcome{err: err, final: true}
	}
	if c.config.CoordinatorPin == "" { // outside a tunnel, no sign of life comes while the body is in buffers on its way
		silence += min(time.Duration(message.ContentLength/slowestLink), bulkSilence/time.Second) * time.Second
	}
	response, err := c.send(message)
	if err != nil {
		return unanswered(err, !way.CompareAndSwap(connecting, abandoned))
	}
	defer response.Body.Close()
	c.receipts.keep(lastChange, keptReceipt{text: response.Header.Get(ReceiptHeader)})
	body := &watchedReader{ReadCloser: response.Body, ctx: ctx, moved: moved}
	if response.StatusCode >= http.StatusMultipleChoices {
		return refusal(response.StatusCode, body)
	}
	if r.download != nil {
		return r.download.receive(body, response.Header.Get(ResumeHeader) != "")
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

// unanswered is for an attempt that got no answer of the API, though it may have been sent.
func unanswered(err error, sent bool) outcome {
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	got := outcome{err: err, uncertain: sent}
	if refused, ok := errors.AsType[*pki.TunnelRefusal](err); ok {
		got.stayAway = seconds(refused.RetryAfter)
	} else if pki.IsCrowded(err) {
		got.err, got.stayAway = errCrowded, firstRest
	}
	got.busy = got.stayAway > 0
	return got
}

// How far a request has come on its way.
const (
	connecting = iota
	connected
	abandoned
)

// send returns as soon as the message's context ends. The HTTP client would first close the connection, and wait for
// each goroutine that uses it. In a process that is short of processor time, that makes a refusal seconds late.
func (c *Client) send(message *http.Request) (*http.Response, error) {
	type reply struct {
		response *http.Response
		err      error
	}
	ctx, replies := message.Context(), make(chan reply)
	go func() {
		response, err := c.http.Do(message.WithContext(race.TakingTurns(ctx)))
		select {
		case replies <- reply{response, err}:
		case <-ctx.Done():
			if err == nil {
				response.Body.Close()
			}
		}
	}()
	select {
	case got := <-replies:
		if got.err != nil {
			return nil, got.err
		}
		if date, err := http.ParseTime(got.response.Header.Get("Date")); err == nil {
			c.clockAhead.Store(int64(time.Since(date).Truncate(time.Second)))
		}
		return got.response, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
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
		body = &watchedReader{ReadCloser: file, ctx: ctx, moved: moved}
	}
	message, err := http.NewRequestWithContext(ctx, r.method, "https://"+gateway+Prefix+r.path, body)
	if err != nil {
		return nil, err
	}
	if r.upload != nil {
		message.ContentLength = int64(r.upload.size)
	}
	message.Header.Set("Authorization", "Bearer "+c.config.Token)
	message.Header.Set(LifeHeader, LifeAsTold)
	if r.id != "" {
		message.Header.Set(RequestHeader, r.id)
	}
	if d := r.download; d != nil && d.written > 0 {
		message.Header.Set(ResumeHeader, fmt.Sprintf("%d %x", d.written, d.sum.Sum(nil)))
	}
	c.receipts.show(message.Header)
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
		busy:      status == http.StatusTooManyRequests || refused.RetryAfter > 0,
		stayAway:  seconds(refused.RetryAfter),
	}
}

func seconds(asked float64) time.Duration {
	return time.Duration(min(asked, lastRest.Seconds()) * float64(time.Second))
}

// watchedReader reports each read, so that a slow transfer is not taken for a dead one.
type watchedReader struct {
	io.ReadCloser
	ctx    context.Context
	moved  func()
	broken bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	// A server may end its answer because we hung up, and that end can still reach us.
	if errors.Is(err, io.EOF) && r.ctx.Err() != nil {
		err = context.Cause(r.ctx)
	}
	r.broken = err != nil && !errors.Is(err, io.EOF)
	r.moved()
	return n, err
}

// call does a request whose answer is a T.
func call[T any](ctx context.Context, c *Client, r request) (T, error) {
	var result T
	r.result = &result
	err := c.do(ctx, r)
	return result, err
}

// query encodes the pairs of names and values whose values are not zero.
func query(pairs ...any) string {
	values := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		if value := pairs[i+1]; !reflect.ValueOf(value).IsZero() {
			values.Set(fmt.Sprint(pairs[i]), fmt.Sprint(value))
		}
	}
	return strings.TrimSuffix("?"+values.Encode(), "?")
}

// segment escapes a user's word for a path. An empty word or a dot would name another endpoint.
func segment(word string) string {
	return "/" + strings.ReplaceAll(url.PathEscape(cmp.Or(word, " ")), ".", "%2E")
}
