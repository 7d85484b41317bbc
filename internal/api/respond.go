package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

func refuse(status int, format string, args ...any) *client.Error {
	return &client.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error { return refuse(http.StatusBadRequest, format, args...) }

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
	case errors.Is(err, ledger.ErrHalted):
		status = http.StatusLocked
	case errors.Is(err, ledger.ErrNoSuchJob):
		status = http.StatusNotFound
	case errors.As(err, new(ledger.Refusal)), errors.Is(err, replica.ErrRefused):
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
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, refusal.Status, refusal)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // it fails only if the client has gone
}

// A download is an answer that is streamed.
type download struct {
	contentType string
	// filename, if not empty, makes a browser save the file and not show it.
	filename string
	write    func(io.Writer) error
}

// downloadBuffer is how much of a download can fail and still get a proper refusal.
const downloadBuffer = 64 << 10

// downloadPatience is how long a client may take over a MiB. Until it has all, it holds memory, or a backup's files.
const downloadPatience = time.Minute

func (s *server) writeDownload(w http.ResponseWriter, file download) {
	w.Header().Set("Content-Type", file.contentType)
	if file.filename != "" {
		w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": file.filename}))
	}
	sent := &startedWriter{Writer: &wait.Impatient{To: w, SetDeadline: http.NewResponseController(w).SetWriteDeadline, Patience: downloadPatience}}
	buffered := bufio.NewWriterSize(sent, downloadBuffer)
	err := file.write(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil && sent.started {
		// Only a broken connection tells the client that the file is not whole.
		s.Logger.Warn("a download was cut short", "file", file.filename, "error", err)
		panic(http.ErrAbortHandler)
	} else if err != nil {
		w.Header().Del("Content-Disposition")
		s.writeError(w, err)
	}
}

type startedWriter struct {
	io.Writer
	started bool
}

func (w *startedWriter) Write(p []byte) (int, error) {
	w.started = true
	return w.Writer.Write(p)
}
