// Package refuse makes the API's errors. A client decides by the status alone whether to send a request again, so each
// status is a promise: 503 means that nothing changed, and 502 that nobody knows. [For] is the one place that chooses it for another package's error.
package refuse

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// ErrBadToken does not say whether the token ever existed.
var ErrBadToken = With(http.StatusUnauthorized, "the pool does not know this token: it is wrong, or was revoked")

// With returns a refusal with any status.
func With(status int, format string, args ...any) *client.Error {
	return &client.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// Invalid blames the request.
func Invalid(format string, args ...any) error { return With(http.StatusBadRequest, format, args...) }

// InvalidIf blames the request for another package's complaint, if there is one.
func InvalidIf(err error) error {
	if err == nil {
		return nil
	}
	return Invalid("%v", err)
}

// CheckText holds all that people name to the job file's rule for a name.
func CheckText(what, text string) error { return InvalidIf(jobfile.CheckLabel(what, text)) }

// For gives every error its status. It logs those that are the pool's own fault.
func For(err error, logger *slog.Logger) *client.Error {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal
	}
	status := http.StatusInternalServerError
	switch {
	case errors.Is(err, objects.ErrFull):
		return With(http.StatusInsufficientStorage, "%v: delete old jobs, or ask an operator to make room", objects.ErrFull)
	case errors.Is(err, replica.ErrNotLeader), errors.Is(err, coordinator.ErrNotStored):
		status = http.StatusServiceUnavailable
	case errors.Is(err, replica.ErrUnknown), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		status = http.StatusBadGateway
	case errors.Is(err, replica.ErrDamaged), errors.Is(err, replica.ErrNoStore):
		// This coordinator gives up its disk and its lead, so the next try meets a sound one.
		logger.Error("a request met a damaged disk", "error", err)
		return With(http.StatusBadGateway, "the leader found its disk damaged, and has stopped serving it")
	case errors.Is(err, ledger.ErrRevoked):
		return ErrBadToken
	case errors.Is(err, ledger.ErrRefusedBefore):
		return &client.Error{Status: http.StatusConflict, Message: err.Error(), SpentID: true}
	case errors.Is(err, ledger.ErrHalted):
		status = http.StatusLocked
	case errors.Is(err, ledger.ErrNoSuchJob):
		status = http.StatusNotFound
	case errors.As(err, new(ledger.Refusal)), errors.Is(err, replica.ErrRefused):
		status = http.StatusConflict
	default:
		logger.Error("a request failed", "error", err)
	}
	return With(status, "%v", err)
}
