package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// study opens a set, and submits a job to the place that each one's name gives.
func (u user) study(name string, jobs ...kernels.Job) (set string, ids []string) {
	set = must(u.OpenSet(u.t.Context(), client.NewSet{Kind: client.Study, Key: name, Name: name})).ID
	for _, job := range jobs {
		ids = append(ids, must(u.Submit(u.t.Context(), must(jobfile.Load(writeJob(u.t, job))), client.SubmitOptions{Set: set, Place: job.Name})).ID)
	}
	return set, ids
}

func (u user) rows(flags ...string) (ids []string) {
	for _, row := range decode[client.JobPage](u.t, u.run(append([]string{"job", "list", "--json"}, flags...)...)).Jobs {
		ids = append(ids, row.ID)
	}
	return ids
}

func TestASetIsOneRowAndEachCommandForItIsOneEntry(t *testing.T) {
	p := startPool(t, smallPool(0))
	before := p.analyst.submit(kernels.Job{Name: "before", Shards: 1}).ID
	set, jobs := p.analyst.study("river", kernels.Job{Name: "flows", Shards: 2}, kernels.Job{Name: "years", Shards: 3})
	after := p.analyst.submit(kernels.Job{Name: "after", Shards: 1}).ID
	for flags, want := range map[string][]string{
		"":                           {after, set, before},
		"--jobs":                     {after, jobs[1], jobs[0], before},
		"--set " + set:               {jobs[1], jobs[0]},
		"--search YEARS":             {set},
		"--state sealed":             nil,
		"--limit 1 --after " + after: {set},
	} {
		if got := p.analyst.rows(strings.Fields(flags)...); !slices.Equal(got, want) {
			t.Errorf("job list %s gives %v, want %v", flags, got, want)
		}
	}
	next := decode[client.JobPage](t, p.analyst.run("job", "list", "--limit", "2", "--json")).Next
	if got := p.analyst.rows("--after", next); !slices.Equal(got, []string{before}) {
		t.Errorf("the page after the set has %v", got)
	}
	contains(t, p.analyst.run("job", "list"), "river (study of 2 jobs so far, now flows, years)")
	contains(t, p.analyst.run("status", set), jobs[0], jobs[1])
	p.analyst.refused("name one of its jobs", "export", set, "-o", filepath.Join(t.TempDir(), "set.zip"))
	p.analyst.refused("name one of its jobs", "job", "extend", set, "--shards", "9")

	for _, step := range []struct {
		verb string
		want client.State
	}{{"pause", client.Paused}, {"resume", client.Running}, {"cancel", client.Cancelled}} {
		entries := len(must(p.operator.AuditLog(t.Context(), 1000)).Entries)
		got := p.analyst.job("job", step.verb, set)
		if got.State != step.want || len(got.Members.Jobs) != 2 || slices.ContainsFunc(got.Members.Jobs, func(j client.Job) bool { return j.State != step.want }) {
			t.Errorf("after %s, the set is %+v", step.verb, got.Members)
		}
		if added := len(must(p.operator.AuditLog(t.Context(), 1000)).Entries) - entries; added != 1 {
			t.Errorf("%s took %d entries", step.verb, added)
		}
	}
	p.analyst.run("job", "delete", set)
	if got := p.analyst.rows("--jobs"); !slices.Equal(got, []string{after, before}) {
		t.Errorf("after the deletion there are %v", got)
	}
	p.analyst.refused("there is no job", "status", set)
}

func TestOnlyThoseWhoShareASetSeeItsNameAndReport(t *testing.T) {
	p, ctx := startPool(t, smallPool(0)), t.Context()
	reviewer := p.addAccount("reviewer")
	set, jobs := p.analyst.study("secret river", kernels.Job{Name: "flows", Shards: 2}, kernels.Job{Name: "years", Shards: 3})
	must(p.analyst.AttachReport(ctx, set, []byte("secret report")))
	reviewer.refused("there is no job", "status", set)
	if _, err := reviewer.Submit(ctx, must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1}))), client.SubmitOptions{Set: set, Place: "years"}); err == nil {
		t.Error("another analyst put a job in the set")
	}

	p.analyst.run("job", "share", jobs[1], "reviewer")
	seen := reviewer.send(http.MethodGet, "/jobs/"+set, "").body + reviewer.send(http.MethodGet, "/jobs/"+set+"/report", "").body
	if strings.Contains(seen, "secret") || strings.Contains(seen, jobs[0]) || !slices.Equal(reviewer.rows(), jobs[1:]) {
		t.Errorf("with one job, the reviewer sees %s", seen)
	}

	p.analyst.run("job", "share", set, "reviewer")
	_, later := p.analyst.study("secret river", kernels.Job{Name: "maps", Shards: 4})
	must(p.analyst.AttachReport(ctx, set, []byte("second report")))
	contains(t, reviewer.send(http.MethodGet, "/jobs/"+set+"/report", "").body, "second report")
	if !slices.Equal(reviewer.rows(), []string{set}) || !slices.Equal(reviewer.rows("--jobs"), []string{later[0], jobs[1], jobs[0]}) {
		t.Errorf("with the set, the reviewer lists %v", reviewer.rows("--jobs"))
	}
	for _, command := range [][]string{{"job", "cancel"}, {"job", "pause"}, {"job", "delete"}, {"seal"}, {"stop"}} {
		reviewer.refused("only analyst can change it", append(command, set)...)
	}
	p.analyst.run("job", "unshare", set, "reviewer")
	if got := reviewer.rows("--jobs"); len(got) > 0 {
		t.Errorf("the reviewer still lists %v", got)
	}
}

// writeJobReading returns the path of a job file with one more input.
func writeJobReading(t *testing.T, job kernels.Job, input string) string {
	path := writeJob(t, job)
	writeFile(t, path, string(must(os.ReadFile(path)))+"\n[inputs]\nbase = "+input+"\n")
	return path
}

func byID(id string) string { return fmt.Sprintf("{ job = %q }", id) }

func TestAJobFileNamesItsSourceByIDAndHasTheContractOfItsExport(t *testing.T) {
	p := startPool(t, smallPool(3))
	source := p.analyst.finish(kernels.Job{Shards: 3, Sums: 2, Assurance: "screening"})
	path := writeJobReading(t, kernels.Job{Shards: 2}, byID(source.ID))
	p.addAccount("rival").refused("there is no job", "submit", path)
	reader := p.analyst.job("submit", path)
	p.analyst.await(reader.ID, func(job client.Job) bool { return strings.Contains(job.Waiting, "waits for that to be sealed") })
	p.analyst.run("seal", source.ID)
	sealed := p.analyst.job("wait", reader.ID)

	byExport := fmt.Sprintf("{ result = %q, export = %q }", p.analyst.job("status", source.ID).ResultHash, p.analyst.export(source.ID))
	for _, file := range []string{path, writeJobReading(t, kernels.Job{Shards: 2}, byExport)} {
		if local := p.analyst.job("run", file); local.ContractHash != sealed.ContractHash || local.ResultHash != sealed.ResultHash {
			t.Errorf("the pool sealed %v, and this machine computes %v", sealed.ResultHash, local.ResultHash)
		}
	}
	endless := p.analyst.submit(kernels.Job{Shards: 1 << 28})
	p.analyst.refused("has no result yet", "submit", writeJobReading(t, kernels.Job{Shards: 2}, byID(endless.ID)))
}

// Three machines with one bug screen a job. They are banned, and sound ones seal it.
func TestAJobFailsIfSealingChangesItsSource(t *testing.T) {
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	source := p.analyst.finish(kernels.Job{Shards: 2, Sums: 2, Assurance: "screening"})
	reader := p.analyst.job("submit", writeJobReading(t, kernels.Job{Shards: 1, Assurance: "screening"}, byID(source.ID)), "--wait")
	for _, id := range []string{"1", "2", "3"} {
		p.operator.run("worker", "ban", id)
	}
	p.join(fleet.Profile{Agents: 3, Seed: 1}, "")
	p.analyst.run("seal", reader.ID)
	p.analyst.run("seal", source.ID)
	if sealed := p.analyst.job("wait", source.ID); sealed.OutputsHash == source.OutputsHash {
		t.Fatal("sealing changed nothing")
	}
	if got := must(p.analyst.Status(t.Context(), reader.ID)); got.State != client.Failed || !strings.Contains(got.Failure, source.ID+", whose outputs changed") {
		t.Errorf("the reader is %+v", got)
	}
}

func TestAStudyCanBeSealedOnceARunHasReplacedItsDeletedJob(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(0)), t.Context()
	p.join(fleet.Profile{Agents: 3}, "")
	colleague := p.addAccount("colleague") // whose deletion is not refused for the study's sake
	run := func() (set string, jobs []jobfile.Source) {
		first := colleague.job("submit", writeJob(t, kernels.Job{Shards: 2, Assurance: "paired"}), "--wait")
		colleague.run("job", "share", first.ID, "analyst")
		jobs = append(jobs, first.AsSource())
		set = must(p.analyst.OpenSet(ctx, client.NewSet{Kind: client.Study, Key: "river", Assurance: "paired"})).ID
		for _, place := range []string{"flows", "years"} {
			file := must(jobfile.Load(writeJob(t, kernels.Job{Seed: place, Shards: 2, Assurance: "paired"})))
			job := must(p.analyst.Submit(ctx, file, client.SubmitOptions{Set: set, Place: place, Sources: jobs}))
			jobs = append(jobs, p.analyst.job("wait", job.ID).AsSource())
		}
		must(p.analyst.Change(ctx, set, client.Change{Complete: true}))
		return set, jobs
	}
	set, jobs := run()
	p.analyst.refused("could never be sealed", "job", "delete", jobs[1].Job)
	colleague.run("job", "delete", jobs[0].Job)
	p.analyst.run("job", "delete", jobs[1].Job)
	p.analyst.refused("can no longer be sealed", "seal", set)

	_, jobs = run()
	colleague.run("seal", jobs[0].Job)
	p.analyst.run("seal", set)
	if study := p.analyst.job("wait", set); study.State != client.Sealed {
		t.Errorf("the study is %+v", study)
	}
}
