package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func paced(agents int, shardTime time.Duration) fleet.Profile {
	return fleet.Profile{Agents: agents, ShardTime: fleet.Duration{Duration: shardTime}}
}

func TestAnExtendedJobEqualsTheJobSubmittedWhole(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	spec := kernels.Job{Shards: 1001, Sums: 3, Top: true}
	job := p.analyst.finish(spec)
	p.analyst.refused("already has 1001 shards", "job", "extend", job.ID, "--shards", "1001")
	for _, shards := range []uint64{1024, 1100} {
		added := shards - spec.Shards
		spec.Shards = shards
		longer := p.analyst.job("job", "extend", job.ID, "--shards", fmt.Sprint(shards))
		longer, whole := p.analyst.job("wait", longer.ID), p.analyst.finish(spec)
		if longer.ResultHash != whole.ResultHash || longer.Extends != job.ID || whole.State != client.Sealed {
			t.Errorf("extended: %+v\nwhole: %+v", longer, whole)
		}
		if longer.Runs < added || longer.Runs >= 1001 {
			t.Errorf("%d more shards took %d runs", added, longer.Runs)
		}
		// The extension stands alone.
		p.analyst.run("job", "delete", job.ID)
		job = longer
	}
	saved := filepath.Join(t.TempDir(), "job.zip")
	p.analyst.run("export", job.ID, "-o", saved)
	if replayed := p.analyst.job("replay", saved, "--pool-key", must(p.operator.Pool(t.Context())).Key); replayed.ResultHash != job.ResultHash {
		t.Errorf("the replay gave %v, not %v", replayed.ResultHash, job.ResultHash)
	}
}

func TestAScreenedJobHasOutputsButNoHashUntilItIsSealed(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	path, saved := writeJob(t, kernels.Job{Shards: 500, Assurance: "screening"}), filepath.Join(t.TempDir(), "job.zip")
	text := p.analyst.run("submit", path, "--wait", "--json")
	job := decode[client.Job](t, text)
	if job.State != client.Screened || job.Screened != 500 || job.Outputs == nil || strings.Contains(text, "result_hash") {
		t.Fatalf("got %s", text)
	}
	p.analyst.refused("tidepool seal "+job.ID, "export", job.ID, "-o", saved)
	p.analyst.run("seal", job.ID)
	if sealed := p.analyst.job("wait", job.ID); sealed.ResultHash != p.analyst.job("run", path).ResultHash {
		t.Errorf("got %+v", sealed)
	}
}

func TestJobsAreListedLabelledAndControlled(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	ctx, path := t.Context(), writeJob(t, kernels.Job{Shards: 4})
	var ids []string
	for i := range 5 {
		ids = slices.Insert(ids, 0, p.analyst.job("submit", path, "--label", fmt.Sprint("batch-", i%2), "--max-block", "1").ID)
	}
	listed := func(flags ...string) (got []string) {
		for page := (client.JobPage{}); page.Jobs == nil || page.Next != ""; {
			page = decode[client.JobPage](t, p.analyst.run(append([]string{"job", "list", "--json", "--limit", "2", "--after", page.Next}, flags...)...))
			for _, job := range page.Jobs {
				got = append(got, job.ID)
			}
		}
		return got
	}
	expect := func(got []string, want ...string) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	expect(listed(), ids...)
	expect(listed("--label", "batch-1"), ids[1], ids[3])

	p.analyst.run("job", "pause", ids[0])
	p.analyst.run("job", "pause", ids[1])
	p.analyst.run("job", "resume", ids[1])
	p.analyst.run("job", "cancel", ids[2])
	expect(listed("--state", "paused"), ids[0])
	expect(listed("--state", "cancelled"), ids[2])
	p.analyst.refused("state is", "job", "list", "--state", "done")
	p.analyst.refused("has ended", "job", "pause", ids[2])
	p.analyst.refused("cancel it first", "job", "delete", ids[1])
	p.analyst.run("job", "delete", ids[2])
	p.analyst.refused("there is no job", "status", ids[2])
	expect(listed(), ids[0], ids[1], ids[3], ids[4])

	var editors sync.WaitGroup
	for _, label := range []string{"a", "b", "c", "d"} {
		editors.Go(func() { must(p.analyst.Change(ctx, ids[0], client.Change{AddLabels: []string{label}})) })
	}
	editors.Wait()
	p.analyst.run("job", "label", ids[0], "a", "e")
	p.analyst.run("job", "rename", ids[0], "=HYPERLINK(1)\u202e")
	p.analyst.run("job", "prioritise", ids[0], "--", "-3")
	job := p.analyst.job("job", "unlabel", ids[0], "batch-0", "never")
	expect(job.Labels, "a", "b", "c", "d", "e")
	contains(t, p.analyst.run("status", job.ID), "priority       -3", `=HYPERLINK(1)\u202e`, "paused")
	contains(t, p.analyst.run("job", "list", "--csv"), ",'=HYPERLINK(1)")
}

func TestProvisionalOutputsAreThoseOfTheFirstShards(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	spec, dir := kernels.Job{Shards: 4000, Sums: 2}, t.TempDir()
	job := p.analyst.submit(spec)
	p.analyst.refused("no outputs yet", "outputs", job.ID, "-o", filepath.Join(dir, "early.csv"))
	p.join(paced(4, 50*time.Millisecond), "")
	pooltest.Eventually(t, "there were provisional outputs", func() bool { return p.analyst.job("outputs", job.ID).ProvisionalShards > 0 })
	p.analyst.run("outputs", job.ID, "-o", filepath.Join(dir, "first.json"))
	job = decode[client.Job](t, string(must(os.ReadFile(filepath.Join(dir, "first.json")))))
	spec.Shards = job.ProvisionalShards
	if want := p.analyst.job("run", writeJob(t, spec)); job.State != client.Running || fmt.Sprint(job.Outputs) != fmt.Sprint(want.Outputs) {
		t.Errorf("got %+v, want the outputs of %+v", job, want)
	}
	contains(t, p.analyst.send(http.MethodGet, "/jobs/"+job.ID+"/outputs?format=csv", "").Header.Get("Content-Disposition"), "provisional.csv")
	p.analyst.run("job", "cancel", job.ID)

	job = p.analyst.finish(kernels.Job{Shards: 2, Sums: 2, Top: true})
	p.analyst.refused("only sums, top", "outputs", job.ID, "--name", "sum")
	p.analyst.run("outputs", job.ID, "--name", "sums", "-o", filepath.Join(dir, "sums.CSV"))
	want := fmt.Sprintf("output,row,column,value\nsums,0,0,%v\nsums,0,1,%v\n", job.Outputs["sums"].Int(0, 0), job.Outputs["sums"].Int(0, 1))
	if got := string(must(os.ReadFile(filepath.Join(dir, "sums.CSV")))); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAStoppedReplayOnAPoolGoesOnWithItsJob(t *testing.T) {
	p, export := startPool(t, smallPool(0)), filepath.Join(t.TempDir(), "local.zip")
	p.analyst.run("run", writeJob(t, kernels.Job{Shards: 4, Seed: export}), "-o", export) // no other run shares its note in the cache folder
	replay := []string{"replay", export, "--pool", "--everyone"}
	p.analyst.stopAfter("submitted job", replay...)

	p.join(fleet.Profile{Agents: 3}, "")
	for _, want := range []int{1, 2} { // one that has had its verdict is run anew
		contains(t, p.analyst.run(replay...), "MATCH")
		if jobs := must(p.analyst.Jobs(t.Context(), client.JobFilter{})).Jobs; len(jobs) != want {
			t.Fatalf("the pool has %d jobs, want %d", len(jobs), want)
		}
	}
}

func TestAConfidentialJobWaitsForItsGroup(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	path := writeJob(t, kernels.Job{Shards: 50})
	writeFile(t, path, "group = 'insurer'\n"+string(must(os.ReadFile(path))))
	job := p.analyst.job("submit", path)
	p.analyst.finish(kernels.Job{Shards: 50})
	job = p.analyst.await(job.ID, func(job client.Job) bool { return job.Waiting != "" })
	if !strings.Contains(job.Waiting, `has 0 in group "insurer"`) || job.Runs > 0 {
		t.Errorf("got %+v", job)
	}
	contains(t, p.analyst.run("estimate", path), "would wait", "has 0")

	p.join(fleet.Profile{Agents: 3}, "insurer")
	if job = p.analyst.job("wait", job.ID); job.State != client.Sealed {
		t.Errorf("got %+v", job)
	}
	sealed, local := filepath.Join(t.TempDir(), "sealed.zip"), filepath.Join(t.TempDir(), "local.zip")
	p.analyst.run("export", job.ID, "-o", sealed)
	p.analyst.run("run", path, "-o", local)
	for export, group := range map[string]string{sealed: "insurer", local: ""} {
		if group == "" {
			p.analyst.refused("may be confidential", "replay", export, "--pool")
			p.analyst.run("replay", export, "--pool", "--everyone")
		} else {
			p.addAccount("outsider").refused("may be confidential", "replay", export, "--pool")
			p.analyst.run("replay", export, "--pool")
		}
		if newest := must(p.analyst.Jobs(t.Context(), client.JobFilter{Label: "replay"})).Jobs[0]; newest.Group != group {
			t.Errorf("the replay of %s ran in group %q", export, newest.Group)
		}
	}
	estimate := decode[client.Estimate](t, p.analyst.run("estimate", path, "--shard-time", "1h", "--json"))
	if estimate.CoreHours < 100 || estimate.CoreHours > 150 || estimate.Seconds < estimate.CoreHours*3600/estimate.Slots {
		t.Errorf("got %+v", estimate)
	}
	if _, err := p.analyst.Estimate(t.Context(), client.EstimateRequest{Shards: 3 << 30, ShardSeconds: 1}); err != nil {
		t.Errorf("a sweep of three of the largest jobs: %v", err)
	}
}

func TestADisputedJobTellsItsAnalystEverywhere(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	// With nobody but liars who agree, the pool seals their answer.
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	job := p.analyst.finish(kernels.Job{Shards: 4})
	for _, id := range []string{"1", "2", "3"} {
		p.operator.run("worker", "ban", id)
	}
	p.join(fleet.Profile{Agents: 8, Seed: 1}, "")
	disputed := p.analyst.await(job.ID, func(job client.Job) bool { return job.Dispute != nil })
	if disputed.State != client.Sealed || disputed.ResultHash != job.ResultHash {
		t.Errorf("a sealed result changed: %+v", disputed)
	}
	export := []string{"export", job.ID, "-o", filepath.Join(t.TempDir(), "job.zip")}
	for _, args := range [][]string{{"status", job.ID}, {"wait", job.ID}, {"job", "list"}, append(export, "--disputed")} {
		result := pooltest.Run(t, p.analyst.path, args...)
		contains(t, result.Stdout+result.Stderr, "DISPUTED")
		contains(t, pooltest.Run(t, p.analyst.path, append(args, "--json")...).Stdout, `"dispute":{`)
	}
	// Neither a script nor a regulator may take it for a sound result by default.
	if result := pooltest.Run(t, p.analyst.path, "wait", job.ID); result.Code == 0 {
		t.Error("waiting for a disputed job succeeded")
	}
	for flag, name := range map[string]string{"--tables": "tables", "-o": "sums.csv"} {
		path := filepath.Join(t.TempDir(), name)
		if result := pooltest.Run(t, p.analyst.path, "outputs", job.ID, flag, path); result.Code == 0 || !strings.Contains(result.Stderr, "DISPUTED") {
			t.Errorf("outputs %s exited with %d, and said %q", flag, result.Code, result.Stderr)
		}
		must(os.Stat(path))
	}
	p.analyst.refused("--disputed", export...)
	p.analyst.run(append(export, "--disputed")...)
	p.analyst.refused("not disputed", "job", "extend", job.ID, "--shards", "8")
	contains(t, pooltest.Run(t, p.operator.path, "doctor").Stdout, job.ID+" of analyst is disputed")
}

func TestAnOperatorStopsTheJobOfARevokedAnalystWithoutReadingIt(t *testing.T) {
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Shards: 4})
	p.analyst.run("job", "rename", job.ID, "takeover-target")
	p.operator.run("account", "revoke", "analyst")

	listed := p.operator.run("pool", "jobs", "--json")
	contains(t, listed, job.ID, `"analyst":"analyst"`)
	cancelled := p.operator.run("pool", "cancel", job.ID, "--json")
	if shown := listed + cancelled; strings.Contains(shown, "takeover-target") || strings.Contains(shown, job.ContractHash.String()) {
		t.Errorf("the operator saw %s", shown)
	}
	if listed := p.operator.run("pool", "jobs"); strings.Contains(listed, job.ID) {
		t.Errorf("it still runs: %s", listed)
	}
	contains(t, p.operator.run("audit-log"), "cancelled job "+job.ID)
	p.operator.refused("no such job", "pool", "cancel", "nonsense")
}
