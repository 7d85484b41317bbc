package api_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// sealsRightly waits for a job, and compares it with a run of its file on this machine.
func (u user) sealsRightly(id, path string) client.Job {
	u.t.Helper()
	job := u.job("wait", id)
	if want := u.job("run", path).ResultHash; job.State != client.Sealed || job.ResultHash != want {
		u.t.Errorf("got %+v, want the hash %v", job, want)
	}
	return job
}

func TestThreeOwnersFinishAJobThoughOneLies(t *testing.T) {
	p := startPool(t, smallPool(0))
	profile := paced(3, 0)
	profile.Liars = []fleet.Liars{{Kind: fleet.Always, Share: 0.3}}
	p.join(profile, "")
	path := writeJob(t, kernels.Job{Shards: 40})
	p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path)
	if caught := must(p.operator.Workers(t.Context(), client.WorkerFilter{Standing: client.Caught})).Workers; len(caught) != 1 {
		t.Errorf("these are caught: %+v", caught)
	}
}

func TestOnePersonsInvitationsAreOneOwner(t *testing.T) {
	p := startPool(t, smallPool(0))
	for _, name := range []string{"Zoë Smith", "zoe\u0308  smith", " ZOË SMITH"} {
		word := p.operator.run("invite", "create", name)
		t.Cleanup(must(fleet.Start(t.Context(), fleet.Config{Profile: paced(1, 0), Invite: must(pki.ParseInvite(word)), Salt: []byte(word)})).Stop)
	}
	job := p.analyst.submit(kernels.Job{Shards: 1})
	contains(t, p.analyst.await(job.ID, func(j client.Job) bool { return j.Runs > 0 && j.Waiting != "" }).Waiting, "owners, and has 1")
}

func TestAJobWaitsForTheVouchedVotesThatItAsksFor(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	path := writeJob(t, kernels.Job{Shards: 20})
	if err := os.WriteFile(path, append([]byte("vouched = true\n"), must(os.ReadFile(path))...), 0o600); err != nil {
		t.Fatal(err)
	}
	id := p.analyst.job("submit", path).ID
	if job := p.analyst.await(id, func(j client.Job) bool { return j.Runs >= j.Shards }); job.Accepted > 0 || !job.Vouched {
		t.Errorf("got %+v", job)
	}
	contains(t, p.analyst.run("status", id), "tidepool worker vouch")

	p.analyst.refused("operator", "worker", "vouch", "1")
	contains(t, p.operator.run("worker", "vouch", "1"), ", vouched", fmt.Sprint(runtime.GOOS, "/", runtime.GOARCH, "/", sandbox.DefaultEngine.Version()))
	if job := p.analyst.sealsRightly(id, path); job.OneClassShards != job.Shards {
		t.Errorf("on one kind of machine, %d shards rest on one class", job.OneClassShards)
	}
	if decode[client.Worker](t, p.operator.run("worker", "unvouch", "1", "--json")).Vouched {
		t.Error("it is still vouched for")
	}

	word := p.operator.run("invite", "create", "consortium", "--vouched")
	t.Cleanup(must(fleet.Start(t.Context(), fleet.Config{Profile: paced(1, 0), Invite: must(pki.ParseInvite(word)), Salt: []byte(word)})).Stop)
	p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path)
	contains(t, p.operator.run("audit-log"), "vouched for worker 1", "stopped vouching", "vouched for its machines")
}

func TestAClassWithABugNeverConfirmsItself(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	profile := paced(24, 5*time.Millisecond)
	profile.Platforms, profile.Liars = 8, []fleet.Liars{{Kind: fleet.SameBug, Share: 0.2, Rate: 0.01, OnePlatform: true}}
	p.join(profile, "")
	path := writeJob(t, kernels.Job{Shards: 1000})
	if job := p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path); job.OneClassShards > 0 {
		t.Errorf("%d shards rest on one class", job.OneClassShards)
	}
}
