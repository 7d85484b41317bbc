package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func randomFile(seed byte) []byte {
	file := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(file)
	return file
}

// serving is a gateway that sends some bytes for each download, and then ends as it is told.
func serving(some []byte, end http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == healthPath || strings.HasSuffix(r.URL.Path, "/me") {
			running(w, r)
			return
		}
		_, _ = w.Write(some)
		_ = http.NewResponseController(w).Flush()
		end(w, r)
	}
}

func finish(http.ResponseWriter, *http.Request) {}

// freezingAfter is a gateway that sends some bytes of a download, and then never answers anything.
func freezingAfter(some []byte) http.HandlerFunc {
	var froze atomic.Bool
	serve := serving(some, func(w http.ResponseWriter, r *http.Request) {
		froze.Store(true)
		frozen(w, r)
	})
	return func(w http.ResponseWriter, r *http.Request) {
		if froze.Load() {
			frozen(w, r)
		} else {
			serve(w, r)
		}
	}
}

// resuming has a gateway leave out the start that the client has, or refuse another, as the API does.
func resuming(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		rest := &resumedAnswer{ResponseWriter: w}
		if _, err := fmt.Sscan(r.Header.Get(client.ResumeHeader), &rest.had, &rest.hash); err != nil {
			handler(w, r)
			return
		}
		w.Header().Set(client.ResumeHeader, fmt.Sprint(rest.had))
		if handler(rest, r); rest.had > 0 {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	}
}

// A resumedAnswer holds its bytes back until they start as the client's do.
type resumedAnswer struct {
	http.ResponseWriter
	had   int
	hash  string
	start []byte
}

func (a *resumedAnswer) Write(p []byte) (int, error) {
	if a.had > 0 {
		a.start = append(a.start, p...)
		if len(a.start) < a.had || contract.HashOf(a.start[:a.had]).String() != a.hash {
			return len(p), nil
		}
		p, a.had = a.start[a.had:], 0
	}
	return a.ResponseWriter.Write(p)
}

func (a *resumedAnswer) FlushError() error {
	if a.had > 0 {
		return nil
	}
	return http.NewResponseController(a.ResponseWriter).Flush()
}

// export gives up before the silence that a slow answer is allowed has passed.
func export(t *testing.T, handlers ...http.HandlerFunc) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	for i, handler := range handlers {
		handlers[i] = resuming(handler)
	}
	var file bytes.Buffer
	err := must(client.New(gateways(t, handlers...))).Export(ctx, "1", &file)
	return file.Bytes(), err
}

func TestAnExportGoesOnThroughOtherGateways(t *testing.T) {
	t.Parallel()
	file := randomFile(1)
	got, err := export(t, freezingAfter(file[:100_000]), serving(file[:50_000], hangUp), serving(file[:200_000], hangUp), serving(file, finish))
	if err != nil || !bytes.Equal(got, file) {
		t.Fatalf("got %d bytes and %v", len(got), err)
	}
}

func TestAnExportGoesOnForAsLongAsItGetsFurther(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	file := randomFile(1)
	var sent atomic.Int64
	got, err := export(t, serving(nil, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Second)
		if size := int(sent.Add(30_000)); size < len(file) {
			serving(file[:size], hangUp)(w, r)
		}
		_, _ = w.Write(file)
	}))
	if err != nil || !bytes.Equal(got, file) {
		t.Fatalf("got %d bytes and %v", len(got), err)
	}
}

func TestAnExportThatGetsNoFurtherIsRefused(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if _, err := export(t, serving(randomFile(1), hangUp)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestAnExportIsRefusedOnceEveryGatewayHasFrozen(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if _, err := export(t, freezingAfter(randomFile(1)), frozen, frozen); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestASlowAnswerFromALiveGatewayIsAwaited(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	file := randomFile(1)
	var downloads atomic.Int64
	slow := func(w http.ResponseWriter, _ *http.Request) {
		downloads.Add(1)
		time.Sleep(5 * time.Second)
		_, _ = w.Write(file[100:])
	}
	if got, err := export(t, serving(file[:100], slow)); err != nil || !bytes.Equal(got, file) || downloads.Load() != 1 {
		t.Fatalf("got %d bytes and %v, in %d downloads", len(got), err, downloads.Load())
	}
}

func TestAnExportIsNeverSplicedFromTwoFiles(t *testing.T) {
	t.Parallel()
	file := randomFile(1)
	for _, other := range [][]byte{randomFile(2), file[:10]} {
		got, err := export(t, serving(file[:100_000], hangUp), serving(other, finish))
		if err == nil || !strings.Contains(err.Error(), "other bytes") || !bytes.HasPrefix(file, got) {
			t.Errorf("got %d bytes and %v", len(got), err)
		}
	}
}

func TestAnExportThatStartsOverIsNotAppended(t *testing.T) {
	t.Parallel()
	file, got := randomFile(1), new(bytes.Buffer)
	pool := must(client.New(gateways(t, serving(file[:100_000], hangUp), serving(file, finish))))
	if err := pool.Export(t.Context(), "1", got); !errors.Is(err, client.ErrChanged) || !bytes.HasPrefix(file, got.Bytes()) {
		t.Errorf("got %d bytes and %v", got.Len(), err)
	}
}

func TestABackupThatBreaksOffFails(t *testing.T) {
	t.Parallel()
	file := randomFile(1)
	pool := must(client.New(gateways(t, serving(file[:100_000], hangUp), serving(file, finish))))
	if err := pool.Backup(t.Context(), new(bytes.Buffer)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

// cancelling is a file whose first bytes end a call.
type cancelling context.CancelFunc

func (cancel cancelling) Write(p []byte) (int, error) {
	time.AfterFunc(time.Millisecond, cancel)
	return len(p), nil
}

// This gateway ends its answer cleanly once the client hangs up, and now and then that end arrives first.
func TestAnExportThatWasGivenUpNeverSucceeds(t *testing.T) {
	t.Parallel()
	pool := must(client.New(gateways(t, serving([]byte("the start"), frozen))))
	for range 100 {
		ctx, cancel := context.WithCancel(t.Context())
		err := pool.Export(ctx, "1", cancelling(cancel))
		if cancel(); !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
	}
}
