package flood

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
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
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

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
	job := &Job{Path: t.TempDir() + "/flows/job.toml", File: &jobfile.Job{Timeout: time.Hour, Contract: &contract.Contract{Shards: 1, Args: []string{sim.Flows}}}}
	if err := runner.Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "raise pool.timeout") {
		t.Fatalf("got %v", err)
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
	job := &Job{Path: t.TempDir() + "/flows/job.toml", File: &jobfile.Job{Contract: &contract.Contract{Shards: 7, Args: []string{sim.Flows}}}}
	if err := runner.Run(t.Context(), job); err != nil || told != 7 {
		t.Errorf("the last news was of %d shards of 7 (%v)", told, err)
	}
}

// A lazyPool has no agents, so that its jobs stay as they are.
type lazyPool struct {
	*testing.T
	*client.Client
	dir string
}

func startLazyPool(t *testing.T) lazyPool {
	pool := pooltest.Start(t, launch.Options{Coordinators: 1})
	return lazyPool{t, pooltest.Client(t, pool.Analyst), t.TempDir()}
}

func (p lazyPool) job(label string, shards uint64, group string) *Job {
	dir := filepath.Join(p.dir, label)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		p.Fatal(err)
	}
	path, err := kernels.Job{Shards: shards}.Write(dir)
	if err != nil {
		p.Fatal(err)
	}
	file, err := jobfile.Load(path)
	if err != nil {
		p.Fatal(err)
	}
	file.Group = group
	return &Job{Label: label, Path: path, File: file}
}

// interrupt runs a study of one job until the pool has that. Of what the run has written by then, only the set's key
// is kept, which it wrote before it asked the pool anything. So it is as if the run had never heard an answer.
func (p lazyPool) interrupt(job *Job) { p.interruptBeside("", job) }

func (p lazyPool) interruptBeside(twin string, job *Job) {
	ctx, cancel := context.WithCancel(p.Context())
	defer cancel()
	if err := (&Pool{Client: p.Client, Twin: twin, Progress: func(*Job, uint64, string) { cancel() }}).Run(ctx, job); !errors.Is(err, context.Canceled) {
		p.Fatal(err)
	}
	if err := os.RemoveAll(filepath.Dir(job.Path)); err != nil {
		p.Fatal(err)
	}
}

func (p lazyPool) runningGroups() (groups []string) {
	page, err := p.Jobs(p.Context(), client.JobFilter{State: client.Running})
	if err != nil {
		p.Fatal(err)
	}
	for _, job := range page.Jobs {
		groups = append(groups, job.Group)
	}
	return groups
}

func TestAGroupWithdrawsTheJobsOfEveryEarlierVersionOfAStudy(t *testing.T) {
	tier.Long(t)
	p := startLazyPool(t)
	old := p.job("of-an-earlier-release", 9, "")
	loose, err := p.Submit(t.Context(), old.File, client.SubmitOptions{})
	if err = cmp.Or(err, os.WriteFile(old.note("job.id"), []byte("\n"+loose.ID), 0o644)); err != nil {
		t.Fatal(err)
	}
	for _, shards := range []uint64{1, 2, 1, 3} {
		p.interrupt(p.job("flows", shards, ""))
	}
	if groups := p.runningGroups(); len(groups) != 4 {
		t.Fatalf("four versions made jobs in the groups %q", groups)
	}
	p.interrupt(p.job("flows", 3, "insurer"))
	if groups := p.runningGroups(); !slices.Equal(groups, []string{"insurer"}) {
		t.Errorf("jobs are running in the groups %q", groups)
	}
}

func TestAGroupWithdrawsTheJobsOfAStudysDraftToo(t *testing.T) {
	tier.Long(t)
	study := startLazyPool(t)
	draft := study
	draft.dir = filepath.Join(t.TempDir(), filepath.Base(study.dir))
	draft.interrupt(draft.job("flows", 2, ""))
	study.interruptBeside(filepath.Dir(draft.dir), study.job("flows", 3, "insurer"))
	if groups := study.runningGroups(); !slices.Equal(groups, []string{"insurer"}) {
		t.Errorf("jobs are running in the groups %q", groups)
	}
}

func TestAPoolThatCannotRegroupADraftHasItCancelled(t *testing.T) {
	var cancelled atomic.Bool
	pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cancelled.Store(filepath.Base(r.URL.Path) == "cancel"); r.Method == http.MethodPatch {
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(client.Error{Message: "this needs newer rules"})
			return
		}
		_ = json.NewEncoder(w).Encode(client.Job{ID: "1", State: client.Running})
	}))
	draft := t.TempDir()
	_, err := ownNote(t.Context(), pool, draft)
	if err = cmp.Or(err, (&Pool{Client: pool}).keepToGroup(t.Context(), draft, "insurer")); err != nil || !cancelled.Load() {
		t.Errorf("the draft was cancelled: %t: %v", cancelled.Load(), err)
	}
}

func TestAResultThatStoppedTheLastRunIsComputedAfresh(t *testing.T) {
	var afresh atomic.Int64
	sealed := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var options client.SubmitOptions
		if _ = json.NewDecoder(r.Body).Decode(&options); options.Afresh {
			afresh.Add(1)
		}
		_ = json.NewEncoder(w).Encode(client.Job{ID: "1", State: client.Sealed})
	})
	terms := &contract.Contract{Shards: 7, Args: []string{sim.Flows}, Outputs: []contract.Output{{Name: sim.TilesOutput, Reduce: contract.Concat}}}
	job := &Job{Path: t.TempDir() + "/flows/job.toml", File: &jobfile.Job{Contract: terms}}
	if err := (&Pool{Client: serve(t, sealed)}).Run(t.Context(), job); err != nil || afresh.Load() != 1 {
		t.Errorf("a result without its rows was asked for afresh %d times: %v", afresh.Load(), err)
	}
}

func TestAPoolShowsTheTimeThatAStudyTellsIt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1, Agents: 3})
	p := lazyPool{t, pooltest.Client(t, pool.Analyst), t.TempDir()}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	runner, job := &Pool{Client: p.Client, Outlook: func() Outlook { return Outlook{Left: 1000 * time.Hour} }}, p.job("flows", 1_000_000, "")
	running.Go(func() { _ = runner.Run(ctx, job) })
	var set client.Job
	pooltest.Eventually(t, "the study showed all of its time", func() bool {
		if page, _ := p.Jobs(ctx, client.JobFilter{Sets: true}); len(page.Jobs) == 1 {
			set = page.Jobs[0]
		}
		return set.SecondsLeft > 999*3600 && set.Members.Covers == client.WholeSet
	})
	for id, seconds := range map[string]float64{set.ID: -1, "0123456789abcdef": 1} {
		if p.TellForecast(ctx, id, client.Forecast{SecondsLeft: seconds}) == nil {
			t.Errorf("%s took %v seconds", id, seconds)
		}
	}
}
