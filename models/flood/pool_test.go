package flood

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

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
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Agents: 3})
	config := filepath.Join(pool.Dir, launch.AnalystFile)
	path := brook.New().Append("study.toml", "[pool]\nassurance = 'screening'").Write(t)

	forecast := tidepool[map[string]any](t, config, "estimate", path)
	if forecast["floods_before_years"] != 111.0 || forecast["core_hours"] == 0.0 {
		t.Errorf("the estimate is %v", forecast)
	}
	screened := tidepool[Results](t, config, "flood", "run", path)
	if screened.Sealed {
		t.Error("a screened study is marked as sealed")
	}
	for _, job := range screened.Jobs() {
		tidepool[client.Job](t, config, "seal", job.ID)
	}
	sealed := tidepool[Results](t, config, "flood", "run", path)
	local := tidepool[Results](t, "", "flood", "run", path, "--local", "-o", t.TempDir())
	if !sealed.Sealed || local.Sealed || len(sealed.Jobs()) != 5 {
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
}

func TestDemo(t *testing.T) {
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
