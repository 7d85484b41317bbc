package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func refuse(status int, format string, args ...any) *client.Error {
	return &client.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error { return refuse(http.StatusBadRequest, format, args...) }

// invalidIf blames the request for another package's complaint, if there is one.
func invalidIf(err error) error {
	if err == nil {
		return nil
	}
	return invalid("%v", err)
}

// refusalFor gives every error its status. Clients rely on 503 meaning that nothing changed.
func (s *server) refusalFor(err error) *client.Error {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal
	}
	status := http.StatusInternalServerError
	switch {
	case errors.Is(err, objects.ErrFull):
		return refuse(http.StatusInsufficientStorage, "%v: delete old jobs, or ask an operator to make room", objects.ErrFull)
	case errors.Is(err, replica.ErrNotLeader), errors.Is(err, coordinator.ErrNotStored):
		status = http.StatusServiceUnavailable
	case errors.Is(err, replica.ErrUnknown), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		status = http.StatusBadGateway
	case errors.Is(err, replica.ErrDamaged), errors.Is(err, replica.ErrNoStore):
		// This coordinator gives up its disk and its lead, so the next try meets a sound one.
		s.Logger.Error("a request met a damaged disk", "error", err)
		return refuse(http.StatusBadGateway, "the leader found its disk damaged, and has stopped serving it")
	case errors.Is(err, ledger.ErrRevoked):
		return errBadToken
	case errors.Is(err, ledger.ErrRefusedBefore):
		return &client.Error{Status: http.StatusConflict, Message: err.Error(), SpentID: true}
	case errors.Is(err, ledger.ErrHalted):
		status = http.StatusLocked
	case errors.Is(err, ledger.ErrNoSuchJob):
		status = http.StatusNotFound
	case errors.As(err, new(ledger.Refusal)), errors.Is(err, replica.ErrRefused), errors.Is(err, coordinator.ErrFileLost):
		status = http.StatusConflict
	default:
		s.Logger.Error("a request failed", "error", err)
	}
	return refuse(status, "%v", err)
}

func (s *server) writeError(w http.ResponseWriter, err error) {
	refusal := s.refusalFor(err)
	switch refusal.Status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", strconv.Itoa(max(int(refusal.RetryAfter), 1)))
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, refusal.Status, refusal)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	var text bytes.Buffer
	_ = json.NewEncoder(&text).Encode(body) // the API's own types
	w.Header().Set("Content-Length", strconv.Itoa(text.Len()))
	w.WriteHeader(status)
	_, _ = text.WriteTo(w) // it fails only if the client has gone
}
