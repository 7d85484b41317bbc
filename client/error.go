package client

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tidepool-compute/tidepool/contract"
)

// Error is the pool's refusal of a request, and the body of every HTTP error.
type Error struct {
	// Status is the HTTP status. 503 means that the request had no effect,
	// and 502 or 504 that it may have had one.
	Status  int    `json:"-"`
	Message string `json:"error"`
	// Missing lists the files to upload before a submission can succeed.
	Missing []contract.Hash `json:"missing,omitempty"`
	// SpentID says that an earlier try with the same [RequestHeader] was refused, for a reason that no longer holds.
	SpentID bool `json:"spent_id,omitempty"`
	// RetryAfter is how many seconds a pool that works, but has more than it can take, asks its caller to stay away.
	RetryAfter float64 `json:"retry_after,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// passing reports whether the same request may succeed later.
func (e *Error) passing() bool {
	return e.Status == http.StatusTooManyRequests || e.Status > http.StatusNotImplemented && e.Status <= http.StatusGatewayTimeout
}

// Decides reports whether the refusal ends a request for good, with all its copies that have the same [RequestHeader].
func (e *Error) Decides() bool {
	return !e.passing() && e.Status != http.StatusUnauthorized && e.Status != http.StatusLocked && e.Status != http.StatusInternalServerError
}

// ErrNeedsChunks refuses a download of unknown length over HTTP/1.0.
var ErrNeedsChunks = &Error{Status: http.StatusHTTPVersionNotSupported, Message: "this download needs HTTP/1.1: over HTTP/1.0, one that broke off would look whole"}

// ErrUnavailable means that no gateway led to a coordinator with a majority in time.
var ErrUnavailable = errors.New("the pool is unavailable")

// UnknownOutcomeError means that contact was lost while a change was under way.
type UnknownOutcomeError struct {
	// Key is set for a submission. Submitting again with it makes at most one job.
	Key string
	Err error
}

func (e *UnknownOutcomeError) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("%v; the change may or may not have been made", e.Err)
	}
	return fmt.Sprintf("%v; the job may or may not have been made: retry with --key %s to get exactly one", e.Err, e.Key)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Err }
