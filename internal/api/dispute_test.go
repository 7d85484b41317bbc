package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// checkSeal asks as a regulator would, with no account.
func (p testPool) checkSeal(export string) (check client.SealCheck, stands bool) {
	result := pooltest.Run(p.t, "", "check-seal", export, "--gateway", p.Analyst.Gateways[0], "--ca-pin", p.Analyst.CAPin, "--json")
	return decode[client.SealCheck](p.t, result.Stdout), result.Code == 0
}

func (u user) export(id string) (path string) {
	path = filepath.Join(u.t.TempDir(), "job.zip")
	u.run("export", id, "-o", path)
	return path
}

func TestNeitherDeletionNorAnEarlierExportOrReportHidesADispute(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(0)), t.Context()
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	base := p.analyst.finish(kernels.Job{Shards: 1})
	extension := must(p.analyst.Wait(ctx, p.analyst.job("job", "extend", base.ID, "--shards", "2").ID, nil))
	baseExport, export := p.analyst.export(base.ID), p.analyst.export(extension.ID)
	const report = "<p>Sealed"
	must(p.analyst.AttachReport(ctx, extension.ID, []byte(report)))
	if check, stands := p.checkSeal(export); !stands || check.State != client.SealStands {
		t.Errorf("before any doubt: %+v", check)
	}

	p.analyst.run("job", "delete", base.ID)
	p.analyst.refused("no job", "status", base.ID)
	if check, stands := p.checkSeal(baseExport); stands || check.State != client.SealDeleted {
		t.Errorf("once deleted: %+v", check)
	}
	p.operator.run("worker", "ban", "1")
	if check, _ := p.checkSeal(export); check.Rechecking+check.Doubted != 2 {
		t.Errorf("once a voter is banned: %+v", check)
	}
	pooltest.Eventually(t, "the recheck had ended in a doubt", func() bool { check, _ := p.checkSeal(export); return check.Rechecking == 0 && check.Doubted == 2 })
	p.join(fleet.Profile{Agents: 3, Seed: 1}, "")
	pooltest.Eventually(t, "the base was disputed", func() bool { check, _ := p.checkSeal(baseExport); return check.State == client.SealDisputed })

	// This stands for another job of the study, which is sound itself.
	sibling := p.analyst.submit(kernels.Job{Shards: 1, Seed: "sibling"})
	must(p.analyst.AttachReport(ctx, sibling.ID, []byte(report)))
	naming := p.analyst.submit(kernels.Job{Shards: 1, Seed: "naming"})
	must(p.analyst.AttachReport(ctx, naming.ID, []byte("<p>It rests on job "+extension.ID)))
	contains(t, p.analyst.send(http.MethodGet, "/jobs/"+naming.ID+"/report", "").body, "Disputed")
	p.analyst.run("job", "delete", extension.ID)
	if page := p.analyst.send(http.MethodGet, "/jobs/"+sibling.ID+"/report", "").body; strings.Contains(page, report) || !strings.Contains(page, "Disputed") {
		t.Errorf("the report reads %q", page)
	}
	contains(t, p.analyst.send(http.MethodGet, "/jobs/"+sibling.ID+"/report?disputed=true", "").body, "The pool has not checked this page", report)
	if raw := p.analyst.send(http.MethodGet, "/jobs/"+sibling.ID+"/report?disputed=true&raw=true", ""); raw.body != report || raw.Header.Get("Content-Disposition") == "" {
		t.Errorf("the report's own bytes came as %+v", raw)
	}
	if check, stands := p.checkSeal(export); stands || check.State != client.SealDisputed || check.Dispute == nil {
		t.Errorf("once disputed and deleted: %+v", check)
	} else if check.Dispute.Source == base.ID {
		t.Error("the check names a job that its caller may not see")
	}
	contains(t, p.operator.run("audit-log"), "disputed job "+base.ID, "disputed job "+extension.ID)
	contains(t, p.operator.run("doctor"), extension.ID+" of analyst was disputed, and is deleted")
}

func TestAStudysReportIsDisputedByTheJobsThatItWasWrittenOn(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(0)), t.Context()
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	u, river := p.analyst, client.NewSet{Kind: client.Study, Key: "river"}
	study := must(u.OpenSet(ctx, river)).ID
	submit := func(place, seed string) (job string) {
		file := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1, Seed: seed})))
		return must(u.Submit(ctx, file, client.SubmitOptions{Set: study, Place: place})).ID
	}
	page := func() string { return u.send(http.MethodGet, "/jobs/"+study+"/report", "").body }
	wrong := u.job("wait", submit("years", "wrong")).ID
	must(u.AttachReport(ctx, study, []byte("<p>A wrong loss")))
	for _, liar := range []string{"1", "2", "3"} {
		p.operator.run("worker", "ban", liar)
	}
	p.join(fleet.Profile{Agents: 3, Seed: 1}, "")
	u.await(wrong, func(job client.Job) bool { return job.Dispute != nil })

	must(u.OpenSet(ctx, river))
	submit("maps", "other") // or the study would go with its only job
	u.run("job", "cancel", study)
	contains(t, page(), "Disputed")
	u.run("job", "delete", wrong)
	contains(t, page(), "Disputed")

	must(u.OpenSet(ctx, river))
	u.job("wait", submit("years", "right"))
	must(u.AttachReport(ctx, study, []byte("<p>The right loss")))
	contains(t, page(), "The right loss")
}

func TestTheCheckOfASealNeedsItsHashAndTrustsOnlyItsKey(t *testing.T) {
	p := startPool(t, smallPool(3))
	export := must(bundle.Open(p.analyst.export(p.analyst.finish(kernels.Job{Shards: 2}).ID), nil))
	defer export.Close()
	guess, foreign := export.Seal, export.Seal
	guess.Result, foreign.PoolKey = contract.HashOf(nil), make(bundle.PublicKey, len(foreign.PoolKey))
	if check := must(client.CheckSeal(t.Context(), p.Analyst, guess)); check.State != client.SealUnknown {
		t.Errorf("with another hash: %+v", check)
	}
	if check, err := client.CheckSeal(t.Context(), p.Analyst, foreign); err == nil {
		t.Errorf("with another key: %+v", check)
	}
	if got := p.analyst.send(http.MethodGet, "/seals/"+guess.Job+"/"+guess.Result.String()+"?nonce=a%0Ab", ""); got.StatusCode != http.StatusBadRequest {
		t.Errorf("with a nonce of two lines: %s", got.body)
	}
}

// writeReader writes a job that reads another's result.
func writeReader(t *testing.T, source client.Job, export string) (path string) {
	path = writeJob(t, kernels.Job{Shards: 1, Seed: "later"})
	input := fmt.Sprintf("inputs.earlier = { result = %q, export = %q }\n", source.ResultHash, export)
	must(0, os.WriteFile(path, append([]byte(input), must(os.ReadFile(path))...), 0o600))
	return path
}

func TestAJobThatRestsOnAWrongResultFailsOnceThatIsDisputed(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	source := p.analyst.finish(kernels.Job{Shards: 1})
	export := p.analyst.export(source.ID)
	p.analyst.run("job", "delete", p.analyst.finish(kernels.Job{Shards: 1}).ID) // a twin, which will never be rechecked
	for _, id := range []string{"1", "2", "3"} {
		p.operator.run("worker", "ban", id)
	}
	path, bob := writeReader(t, source, export), p.addAccount("bob")
	later := must(p.analyst.Submit(t.Context(), must(jobfile.Load(path)), client.SubmitOptions{}))
	his := bob.job("submit", path)

	p.join(fleet.Profile{Agents: 8, Seed: 1}, "")
	later = p.analyst.await(later.ID, func(job client.Job) bool { return job.State.Ended() })
	if later.State != client.Failed || later.Dispute == nil || later.Dispute.Source != source.ID {
		t.Errorf("got %+v", later)
	}
	p.analyst.refused("which is disputed", "submit", path)

	// Bob has the export, and shares its dispute, but the pool does not show him the job.
	bob.await(his.ID, func(job client.Job) bool { return job.Dispute != nil })
	if told := bob.send(http.MethodGet, "/jobs/"+his.ID, "").body + pooltest.Run(t, bob.path, "submit", path).Stderr; strings.Contains(told, source.ID) {
		t.Errorf("Bob is told: %s", told)
	}
	p.analyst.run("job", "share", later.ID, "bob")
	for _, id := range []string{later.ID, source.ID} {
		must(p.analyst.AttachReport(t.Context(), id, []byte("<p>Sealed")))
		if told := bob.send(http.MethodGet, "/jobs/"+later.ID+"/report", "").body; strings.Contains(told, source.ID) || !strings.Contains(told, "another answer") {
			t.Errorf("in place of the report, Bob is told: %s", told)
		}
	}
	if told := bob.send(http.MethodGet, "/jobs/"+later.ID, "").body + bob.send(http.MethodGet, "/jobs", "").body; strings.Contains(told, source.ID) || !strings.Contains(told, "rests on job") {
		t.Errorf("of a job that is shared with him, Bob is told: %s", told)
	}
}

func TestDoctorAsksForAReplayOfTheJobThatWasContradicted(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.operator.run("pool", "idle-checks", "off")
	leave := p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	base := p.analyst.finish(kernels.Job{Shards: 1})
	leave()
	p.join(fleet.Profile{Agents: 4, Seed: 1}, "")
	extension := must(p.analyst.Wait(t.Context(), p.analyst.job("job", "extend", base.ID, "--shards", "2").ID, nil))
	p.analyst.run("job", "delete", base.ID)
	p.operator.run("worker", "ban", "1")
	p.analyst.await(extension.ID, func(job client.Job) bool { return job.Dispute != nil })
	contains(t, pooltest.Run(t, p.operator.path, "doctor").Stdout, "gives job "+base.ID+" its sealed hash")
}
