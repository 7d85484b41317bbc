package flood

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestMain(m *testing.M) {
	// The tests run many studies at once, whose jobs take longer to load than to run. Two turns among them all would leave most cores idle.
	localTurns = semaphore.NewWeighted(int64(2 + runtime.GOMAXPROCS(0)/5))
	fineTurns = localTurns
	pooltest.Main(m)
}

// tidepool runs the program, and decodes what it prints.
func tidepool[T any](t *testing.T, config string, args ...string) (printed T) {
	t.Helper()
	result := pooltest.Run(t, config, append(args, "--json")...)
	if err := json.Unmarshal([]byte(result.Stdout), &printed); err != nil || result.Code != 0 {
		t.Fatalf("tidepool %v: %v, %+v", args, err, result)
	}
	return printed
}

func TestStudyOnAPool(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Agents: 3})
	config := filepath.Join(pool.Dir, launch.AnalystFile)
	path := brook.New().Append("study.toml", "[pool]\nassurance = 'screening'").Write(t)

	forecast := tidepool[map[string]any](t, config, "estimate", path)
	if forecast["floods_before_years"] != 132.0 || forecast["core_hours"] == 0.0 {
		t.Errorf("the estimate is %v", forecast)
	}
	screened := tidepool[Results](t, config, "flood", "run", path)
	if screened.Sealed {
		t.Error("a screened study is marked as sealed")
	}
	rows := tidepool[client.JobPage](t, config, "job", "list").Jobs
	if len(rows) != 1 || rows[0].State != client.Screened || !rows[0].HasReport || rows[0].Members.Count != 6 {
		t.Fatalf("the study is listed as %+v", rows)
	}
	tidepool[client.Job](t, config, "seal", rows[0].ID)
	if set := tidepool[client.Job](t, config, "wait", rows[0].ID); set.State != client.Sealed {
		t.Fatalf("the study is %+v", set)
	}
	sealed := tidepool[Results](t, config, "flood", "run", path)
	tidepool[any](t, config, "flood", "jobs", path)
	if set := tidepool[client.Job](t, config, "status", rows[0].ID); !set.HasReport || set.Members.Count != 6 {
		t.Errorf("once its job folders were written, the study has %d jobs; a report: %v", set.Members.Count, set.HasReport)
	}
	local := tidepool[Results](t, "", "flood", "run", path, "--local", "-o", t.TempDir())
	if !sealed.Sealed || local.Sealed || len(sealed.Jobs()) != 6 {
		t.Fatalf("on the pool: %+v; locally: %+v", sealed, local)
	}
	for i, job := range sealed.Jobs() {
		if job.ID != screened.Jobs()[i].ID {
			t.Errorf("%s was submitted twice", job.Label)
		}
		export := filepath.Join(t.TempDir(), "job.zip")
		tidepool[client.Job](t, config, "export", job.ID, "-o", export)
		replayed := tidepool[client.Job](t, "", "replay", export)
		if want := local.Jobs()[i].ResultHash; job.ResultHash != want || replayed.ResultHash != want {
			t.Errorf("%s: %v on the pool, %v replayed, and %v locally", job.Label, job.ResultHash, replayed.ResultHash, want)
		}
	}
	export := filepath.Join(t.TempDir(), "study.zip")
	tidepool[any](t, config, "flood", "export", path, "-o", export)
	type verdict struct {
		Verified     string
		Shards, Runs int
	}
	full, sample := tidepool[verdict](t, "", "flood", "verify", export), tidepool[verdict](t, "", "flood", "verify", export, "--percent", "10")
	if full.Verified != "full" || full.Runs != full.Shards || sample.Verified != "sample" || sample.Runs >= full.Runs {
		t.Errorf("verified %+v, and by sample %+v", full, sample)
	}
	if !tidepool[client.Job](t, config, "status", sealed.Scenarios[0].YearsJob().ID).HasReport {
		t.Error("the years job has no report")
	}
	deleted := sealed.Scenarios[0].YearsJob()
	tidepool[any](t, config, "job", "delete", deleted.ID)
	again := tidepool[Results](t, config, "flood", "run", path)
	if years := again.Scenarios[0].YearsJob(); years.ID == deleted.ID || again.Jobs()[0].ID != sealed.Jobs()[0].ID {
		t.Errorf("after %s was deleted, the jobs are %+v", deleted.ID, again.Jobs())
	}
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, bytes.Replace(text, []byte("[flows]"), []byte("[flows]\nsizes = 4\nextra_sizes = 0"), 1), 0o644); err != nil {
		t.Fatal(err)
	}
	tidepool[any](t, config, "flood", "jobs", path)
	if set := tidepool[client.Job](t, config, "status", rows[0].ID); set.HasReport || set.Members.Count != 3 {
		t.Errorf("with other floods, the study has %d jobs; a report: %v", set.Members.Count, set.HasReport)
	}
}

// Three machines with one bug screen two jobs, and seal them. Only the first is then run again by sound ones.
func TestAScreenedStudysLaterJobsShareTheDisputesOfItsEarlierOnes(t *testing.T) {
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1})
	analyst, operator := filepath.Join(pool.Dir, launch.AnalystFile), filepath.Join(pool.Dir, launch.OperatorFile)
	join := func(profile fleet.Profile, group string) {
		word := tidepool[struct{ Invitation string }](t, operator, "invite", "create", "lab", "--uses", "9", "--owner-each", "--group", group).Invitation
		invite, err := pki.ParseInvite(word)
		if err != nil {
			t.Fatal(err)
		}
		agents, err := fleet.Start(t.Context(), fleet.Config{Profile: profile, Invite: invite, Salt: []byte(word)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(agents.Stop)
	}
	join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "first")
	p := lazyPool{t, pooltest.Client(t, pool.Analyst), t.TempDir()}
	runner, flows, years := &Pool{Client: p.Client}, p.job("flows", 2, ""), p.job("years", 3, "first")
	for _, job := range []*Job{flows, years} {
		job.File.Assurance = "screening"
		if err := runner.Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
	}
	for _, job := range []*Job{years, flows} {
		tidepool[client.Job](t, analyst, "seal", job.Result.ID)
	}
	tidepool[client.Job](t, analyst, "wait", years.Result.ID)
	for _, worker := range []string{"1", "2", "3"} {
		tidepool[any](t, operator, "worker", "ban", worker)
	}
	join(fleet.Profile{Agents: 3, Seed: 1}, "")
	pooltest.Eventually(t, "the years shared the floods' dispute", func() bool {
		now, _ := p.Status(t.Context(), years.Result.ID)
		return now.Dispute != nil && now.Dispute.Source == flows.Result.ID
	})
	if set, err := p.Status(t.Context(), runner.Set()); err != nil || set.Dispute == nil {
		t.Errorf("the study shows no dispute: %v", err)
	}

	disputed := flows.Result.ID
	if err := (&Pool{Client: p.Client}).Run(t.Context(), flows); err != nil || flows.Result.ID == disputed {
		t.Errorf("the next run took up the disputed job: %v", err)
	}
}

func TestDemo(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it solves Muncie 64 times")
	}
	t.Parallel()
	demo := tidepool[struct {
		Results
		Note       string        `json:"note"`
		ResultHash contract.Hash `json:"result_hash"`
		ReplayHash contract.Hash `json:"replay_hash"`
	}](t, "", "demo")
	if !demo.Sealed || demo.ResultHash == (contract.Hash{}) || demo.ResultHash != demo.ReplayHash {
		t.Errorf("%+v", demo)
	}
	if want := fmt.Sprintf("solves %d flood sizes", len(demo.Scenarios[0].Floods)); !strings.Contains(demo.Note, want) {
		t.Errorf("the note is %q, and should say that the demo %s", demo.Note, want)
	}
	if loss := demo.Scenarios[0].AverageAnnualLoss; loss < 2.5e6 || loss > 4.5e6 {
		t.Errorf("an average annual loss of $%.0f; want $2.5 to $4.5 million", loss)
	}
}
