package flood

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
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

// disputingPool seals every job at once, under its submission key, and disputes those that it is told to.
func disputingPool(t *testing.T, disputed func(id string) bool) *client.Client {
	answer := func(w http.ResponseWriter, id string) {
		job := client.Job{ID: id, State: client.Sealed}
		if disputed(id) {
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

func TestADisputeStopsAStudyOnceHoweverManyJobsItReaches(t *testing.T) {
	var disputed sync.Map
	runner, dir := &Pool{Client: disputingPool(t, func(id string) bool { _, is := disputed.Load(id); return is })}, t.TempDir()
	study := func() (ids []string, err error) {
		for _, label := range []string{"sound", "flows", "maps", "years"} {
			job := &Job{Path: filepath.Join(dir, label, jobFileName), File: &jobfile.Job{Contract: &contract.Contract{Shards: 1}}}
			if err := errors.Join(os.MkdirAll(filepath.Dir(job.Path), 0o755), runner.Run(t.Context(), job)); err != nil {
				return nil, err
			}
			ids = append(ids, job.Result.ID)
		}
		return ids, nil
	}
	first, err := study()
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range first[1:] {
		disputed.Store(id, true)
	}
	if _, err := study(); err == nil || !strings.Contains(err.Error(), "DISPUTED") {
		t.Fatalf("got %v", err)
	}
	if next, err := study(); err != nil || next[0] != first[0] {
		t.Fatalf("the next run has the jobs %v, after %v: %v", next, first, err)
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

// busyPool seals only jobs that have a group. For any other it calls accepted before it answers, and interrupts the run once that waits.
// It returns a way to run a study of one job, and one to list the jobs that are left running.
func busyPool(t *testing.T, accepted func(interrupt func())) (run func(shards uint64, group string), left func() []string) {
	var mu sync.Mutex
	var interrupt func()
	jobs := map[string]client.Job{}
	pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id, action, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, client.Prefix+"/jobs/"), "/")
		var sent struct{ Key, Group string }
		_ = json.NewDecoder(r.Body).Decode(&sent)
		switch {
		case sent.Key != "" && sent.Group != "":
			id, jobs[sent.Key] = sent.Key, client.Job{ID: sent.Key, State: client.Sealed, Group: sent.Group}
		case sent.Key != "":
			id, jobs[sent.Key] = sent.Key, client.Job{ID: sent.Key, State: client.Running}
			accepted(interrupt)
		case action == "cancel":
			delete(jobs, id)
		default:
			interrupt()
		}
		_ = json.NewEncoder(w).Encode(jobs[id])
	}))
	path := filepath.Join(t.TempDir(), "flows", jobFileName)
	if err := os.Mkdir(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	run = func(shards uint64, group string) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		mu.Lock()
		if interrupt = cancel; group != "" {
			interrupt = func() {}
		}
		mu.Unlock()
		job := &Job{Path: path, File: &jobfile.Job{Group: group, Contract: &contract.Contract{Shards: shards}}}
		if err := (&Pool{Client: pool}).Run(ctx, job); (err == nil) != (group != "") {
			t.Fatalf("the run in the group %q ended with %v", group, err)
		}
	}
	return run, func() (ids []string) {
		mu.Lock()
		defer mu.Unlock()
		for id, job := range jobs {
			if job.Group == "" {
				ids = append(ids, id)
			}
		}
		return ids
	}
}

func TestAGroupWithdrawsTheJobsOfEveryEarlierVersionOfAStudy(t *testing.T) {
	run, left := busyPool(t, func(func()) {})
	for _, shards := range []uint64{1, 2, 1, 3} {
		run(shards, "")
	}
	if len(left()) != 3 {
		t.Fatalf("three versions made the jobs %v", left())
	}
	if run(3, "insurer"); len(left()) > 0 {
		t.Errorf("the jobs %v run on outside the group", left())
	}
}

func TestAStudyThatMovesToAGroupLeavesNoJobRunningOutsideIt(t *testing.T) {
	jobs := map[string]client.Job{
		"running":     {State: client.Running},
		"paused":      {State: client.Paused, Group: "other"},
		"out-of-time": {State: client.Failed, WorkKept: true},
		"sealed":      {State: client.Sealed},
		"inside":      {State: client.Running, Group: "insurer"},
	}
	for group, want := range map[string][]string{"insurer": {"out-of-time", "paused", "running"}, "": nil} {
		cancels := make(chan string, len(jobs))
		routes := http.NewServeMux()
		routes.HandleFunc(client.Prefix+"/jobs/{job}/cancel", func(w http.ResponseWriter, r *http.Request) {
			cancels <- r.PathValue("job")
			_ = json.NewEncoder(w).Encode(client.Job{State: client.Cancelled})
		})
		routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			id := filepath.Base(r.URL.Path)
			job, earlier := jobs[id]
			if id == "deleted" {
				w.WriteHeader(http.StatusNotFound)
				_ = json.NewEncoder(w).Encode(client.Error{Message: "there is no such job"})
				return
			} else if !earlier {
				job = client.Job{ID: "new", State: client.Sealed}
			}
			_ = json.NewEncoder(w).Encode(job)
		})
		dir := t.TempDir()
		for _, id := range append(slices.Collect(maps.Keys(jobs)), "deleted") {
			if err := errors.Join(os.Mkdir(filepath.Join(dir, id), 0o755), os.WriteFile(filepath.Join(dir, id, idNote), []byte(id), 0o644)); err != nil {
				t.Fatal(err)
			}
		}
		job := &Job{Path: filepath.Join(dir, "running", jobFileName), File: &jobfile.Job{Group: group, Contract: &contract.Contract{Shards: 1}}}
		if err := (&Pool{Client: serve(t, routes)}).Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		var cancelled []string
		for len(cancels) > 0 {
			cancelled = append(cancelled, <-cancels)
		}
		if !slices.Equal(cancelled, want) {
			t.Errorf("the group %q cancels %v, want %v", group, cancelled, want)
		}
	}
}
