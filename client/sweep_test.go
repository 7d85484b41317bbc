package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// noSuchEndpoint is how a pool answers that takes variants only one by one.
var noSuchEndpoint = answer(http.StatusNotFound, client.Error{Message: "the API has no endpoint"})

func TestACancelledSweepIsNotCalledSubmitted(t *testing.T) {
	another := func(http.ResponseWriter, *http.Request) { t.Error("the refused sweep made a job") }
	pool := must(client.New(gateways(t, inTurn(running, noSuchEndpoint, answer(http.StatusOK, client.Job{ID: "1", State: client.Cancelled}), another))))
	if _, err := pool.SubmitSweep(t.Context(), "s", []jobfile.Variant{{Job: jobFile(t)}, {Job: jobFile(t)}}, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "another id") {
		t.Errorf("got %v", err)
	}
}

func TestASweepIsSentAgainIfItsOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	var firstCall atomic.Pointer[string]
	pool := must(client.New(gateways(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/variants") {
			running(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		call := r.Header.Get(client.RequestHeader)
		if firstCall.CompareAndSwap(nil, &call); call == *firstCall.Load() {
			panic(http.ErrAbortHandler)
		}
		answer(http.StatusOK, json.RawMessage(`{"job": "1", "members": {}}`))(w, r)
	})))
	if _, err := pool.SubmitSweep(t.Context(), "s", []jobfile.Variant{{Job: jobFile(t)}}, client.SubmitOptions{}); err != nil {
		t.Error(err)
	}
}

// A listing of a large folder for each of 500 variants would take minutes.
func TestASweepListsSharedInputsBeforeItsFirstVariantAndNotForEach(t *testing.T) {
	file := jobFile(t)
	pool := must(client.New(gateways(t, func(w http.ResponseWriter, r *http.Request) {
		for _, path := range file.InputPaths {
			_ = os.Remove(path) // which a further listing would show
		}
		if strings.HasSuffix(r.URL.Path, "/variants") {
			noSuchEndpoint(w, r)
		} else {
			running(w, r)
		}
	})))
	variants := []jobfile.Variant{{Job: file}, {Job: file}}
	if _, err := pool.SubmitSweep(t.Context(), "s", variants, client.SubmitOptions{}); err != nil {
		t.Error(err)
	}
	if _, err := pool.SubmitSweep(t.Context(), "t", variants, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("got %v", err)
	}
}

func TestAnInputThatGrowsAfterItWasHashedMakesNoJob(t *testing.T) {
	file := jobFile(t)
	for _, path := range file.InputPaths {
		if err := os.WriteFile(path, []byte("terrain, and more"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := must(client.New(gateways(t, running))).Submit(t.Context(), file, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("got %v", err)
	}
}

func TestOutputsKnowWhetherTheyAreSums(t *testing.T) {
	terms := jobFile(t).Contract
	terms.Outputs = []contract.Output{{Name: "a.mean", Type: contract.F64, Length: 3, Reduce: contract.Max}}
	outputs := answer(http.StatusOK, json.RawMessage(`{"job": "1", "outputs": {"a.mean": [[1, 2, 3]]}}`))
	pool := func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/contract") {
			answer(http.StatusOK, terms)(w, r)
		} else {
			outputs(w, r)
		}
	}
	job, err := must(client.New(gateways(t, pool))).Outputs(t.Context(), "1")
	if err != nil || job.Outputs["a.mean"].MayBeSum() {
		t.Errorf("got %+v, %v", job.Outputs, err)
	}
}
