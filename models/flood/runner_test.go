package flood

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// disputingPool seals every job at once, under its submission key, and disputes the first.
func disputingPool(t *testing.T) *client.Client {
	var first sync.Once
	var disputed string
	answer := func(w http.ResponseWriter, id string) {
		first.Do(func() { disputed = id })
		job := client.Job{ID: id, State: client.Sealed}
		if id == disputed {
			job.Dispute = &client.Dispute{Shards: 1}
		}
		_ = json.NewEncoder(w).Encode(job)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+client.Prefix+"/jobs", func(w http.ResponseWriter, r *http.Request) {
		var options client.SubmitOptions
		_ = json.NewDecoder(r.Body).Decode(&options)
		answer(w, options.Key)
	})
	for _, path := range []string{"", "/outputs"} {
		routes.HandleFunc("GET "+client.Prefix+"/jobs/{job}"+path, func(w http.ResponseWriter, r *http.Request) { answer(w, r.PathValue("job")) })
	}

	return serve(t, routes)
}

// A test that calls serve is not parallel: the others' floods would keep its answers waiting past a client's patience.
func serve(t *testing.T, routes http.Handler) *client.Client {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.NewIdentity(pki.Gateway, "g")
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(routes)
	server.Listener = tls.NewListener(server.Listener, identity.PublicTLS())
	server.Start()
	t.Cleanup(server.Close)
	pool, err := client.New(client.Config{Gateways: []string{server.Listener.Addr().String()}, CAPin: string(authority.Pin()), Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	return pool
}

func TestADisputedJobFailsTheStudyAndIsNotReused(t *testing.T) {
	runner := &Pool{Client: disputingPool(t)}
	job := &Job{Path: t.TempDir() + "/job.toml", File: &jobfile.Job{Contract: &contract.Contract{Shards: 1}}}
	if err := runner.Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "DISPUTED") {
		t.Fatalf("got %v", err)
	}
	if err := runner.Run(t.Context(), job); err != nil || job.Result.Dispute != nil {
		t.Fatalf("the next run gave %+v, %v", job.Result, err)
	}
}

func TestAJobThatRanOutOfTimeGoesOnWithALongerLimit(t *testing.T) {
	var resumed atomic.Bool
	runner := &Pool{Client: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var change client.Change
		if _ = json.NewDecoder(r.Body).Decode(&change); change.Timeout == "2h0m0s" && change.Paused != nil && !*change.Paused {
			resumed.Store(true)
		}
		job := client.Job{ID: "1", State: client.Failed, WorkKept: true}
		if resumed.Load() {
			job = client.Job{ID: "1", State: client.Sealed}
		}
		_ = json.NewEncoder(w).Encode(job)
	}))}
	job := &Job{Path: t.TempDir() + "/job.toml", File: &jobfile.Job{Timeout: time.Hour, Contract: &contract.Contract{Shards: 1}}}
	if err := runner.Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "raise pool.timeout") {
		t.Fatalf("got %v", err)
	}
	if _, err := os.Stat(job.note(poolNote)); err != nil {
		t.Errorf("the job is forgotten: %v", err)
	}
	if job.File.Timeout *= 2; runner.Run(t.Context(), job) != nil {
		t.Error("the job did not go on")
	}
}

func TestProgressHearsThatAPoolsJobHasEnded(t *testing.T) {
	var told uint64
	sealed := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Job{ID: "1", State: client.Sealed})
	})
	runner := &Pool{Client: serve(t, sealed), Progress: func(_ *Job, done uint64, _ string) { told = done }}
	job := &Job{Path: t.TempDir() + "/job.toml", File: &jobfile.Job{Contract: &contract.Contract{Shards: 7}}}
	if err := runner.Run(t.Context(), job); err != nil || told != 7 {
		t.Errorf("the last news was of %d shards of 7 (%v)", told, err)
	}
}
