package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	// maxJSONBytes holds the largest contract, even with every character escaped.
	maxJSONBytes = 1 << 20
	// A page of a list is built under the ledger's lock, so it stays small.
	defaultPageSize = 100
	maxPageSize     = 1000
)

// A call is one request, and who made it.
type call struct {
	*http.Request
	response http.ResponseWriter
	rights   rights
	// end cancels the request's context, with a refusal as its cause.
	end         context.CancelCauseFunc
	credentials credentials
	// account is a copy, set once the request has passed the gate.
	account *schema.Account
	// sharedJob is the other analyst's job that it reads, if any.
	sharedJob atomic.Uint64
	// lists is how many of a set's jobs it wants in its answer.
	lists listing
	// bodyHash is set once a JSON body has been read.
	bodyHash contract.Hash
	// changed is set once its command has been committed, and closed once the ledger has been told that none will be.
	changed, closed bool
	// leaveRoom, if set, frees the room that its answer has taken, and leaveChanges its turn to make a change.
	leaveRoom, leaveChanges func()
	// header is added to the answer's. Signs of life read the response's own, from other goroutines.
	header http.Header
	// confirming is set while the gate waits for a majority to confirm the leader.
	confirming atomic.Bool
	// signing is held while a sign of life is sent.
	signing      sync.Mutex
	stopBusyLife func()
}

func (c *call) byOperator() bool { return c.account.GetRole() == schema.Role_ROLE_OPERATOR }

// read calls visit under the ledger's lock: copy and leave. The gate's
// linearizable read came after the request arrived, so this needs no other.
func read[T any](s *server, visit func(*ledger.Ledger) (T, error)) (T, error) {
	return readBoth(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (T, error) { return visit(l) })
}

// check is [read] for a visit that only refuses.
func (s *server) check(visit func(*ledger.Ledger) error) error {
	return s.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error { return visit(l) })
}

// readBoth is [read] for a visit that needs the dispatcher too.
func readBoth[T any](s *server, visit func(*ledger.Ledger, *dispatch.Dispatcher) (T, error)) (result T, err error) {
	err = s.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) (err error) {
		result, err = visit(l, d)
		return err
	})
	return result, err
}

// decode reads the body as JSON, and refuses an unknown field by name.
func (c *call) decode(limit int64, into any) error {
	// Given the response, the reader would set a header while [call.showLife] reads them.
	var body bytes.Buffer
	decoder := json.NewDecoder(io.TeeReader(http.MaxBytesReader(nil, c.Body, limit), &body))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return invalid("%.100s cannot be the JSON %.100s", cmp.Or(mismatch.Field, "the body"), mismatch.Value)
	} else if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return refuse(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes", limit)
	} else if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal
	} else if err != nil {
		return invalid("the body is not the JSON that is expected: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return invalid("the body goes on after its JSON object")
	}
	if !jsontext.Value(body.Bytes()).IsValid() { // package json would take the last of two, and replace such bytes
		return invalid("the body has a name twice in one object, or text that is not UTF-8")
	}
	if key := misspeltField(body.Bytes(), reflect.TypeOf(into)); key != "" {
		return invalid("the body has the unknown field %.100q: names are in lower case", key)
	}
	c.bodyHash = sha256.Sum256(body.Bytes())
	return nil
}

// checkQuery refuses one of which [call.parameter] would drop a part, since a filter that is ignored matches everything.
func (c *call) checkQuery() error {
	parameters, err := url.ParseQuery(c.URL.RawQuery)
	if err != nil {
		return invalid("the query is malformed: %.100v. Write %% as %%25, and ; as %%3B", err)
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return invalid("the query has %.40q more than once", name)
		}
		if _, err := strconv.ParseBool(cmp.Or(values[0], "false")); err != nil && slices.Contains(switches, name) {
			return invalid("%s is %.40q, but must be true or false", name, values[0])
		}
	}
	c.lists, err = listingOf(c)
	return err
}

func (c *call) parameter(name string) string { return c.URL.Query().Get(name) }

// switches are the query parameters that are true or false.
var switches = []string{"accept_loss", "brief", "disputed", "outputs", "partial", "private", "raw", "sets"}

// isOn reads one of the switches. It takes True and 1 too, as other languages write them.
func (c *call) isOn(name string) bool {
	on, _ := strconv.ParseBool(c.parameter(name))
	return on
}

// number reads a query parameter that is zero if absent, and never negative.
func (c *call) number(name string, most float64) (float64, error) {
	text := cmp.Or(c.parameter(name), "0")
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(n) || n < 0 || n > most {
		return 0, invalid("%s is %.40q, but must be a number from 0 to %.0f", name, text, most)
	}
	return n, nil
}

// allowOnly is for a request in which a misspelt parameter would do harm.
func (c *call) allowOnly(parameters ...string) error {
	for name := range c.URL.Query() {
		if !slices.Contains(parameters, name) {
			return invalid("this request has no parameter %.40q", name)
		}
	}
	return nil
}

// paging reads where a page of a list starts, and its size. It refuses all but the list's filters, since a misspelt one would match everything.
func (c *call) paging(filters ...string) (after string, size int, err error) {
	if err := c.allowOnly(append(filters, "after", "limit")...); err != nil {
		return "", 0, err
	}
	limit, err := c.number("limit", maxPageSize)
	return c.parameter("after"), cmp.Or(int(limit), defaultPageSize), err
}

func timeOf(unix int64) time.Time {
	if unix == 0 {
		return time.Time{}
	}
	return time.Unix(unix, 0).UTC()
}
