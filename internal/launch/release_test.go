//go:build unix

package launch_test

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent/volunteer"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A storedPool is what a release said of its pool in testdata. It computed the second hash with `tidepool run`.
type storedPool struct {
	release, key                   string
	sealedJob, sealedHash          string
	unfinishedJob, unfinishedHash  string
	acceptedAtBackup, acceptedLast uint64
}

var storedPools = []storedPool{
	{
		"0.1.0", "95ab4c2783b80bd59b0efa265c85ce24f72d96c963eb2e72b6722c599a33d7ce",
		"1bbe3f7093c726de", "120644ee9e7736dfededfee3440e5d4c98b18e2908f0a4d95310ef113a065fdf",
		"3fad274d02834a6a", "b77fb8c86b4b6bf095e2d455f4739869b2ecffd6cb0e5e08a37523ea15d51611", 56, 63,
	},
	{
		"0.2.0", "c5a8ad01591392ce95df1b25c1cae3bf9c3018b69e7f9a2e54f72c090bd256a1",
		"e058685406cf86de", "f21bd7bfd542f1ef5a0f1d2e5657d399a8667730c3d524e8a01fc32cc40fcdab",
		"472ed3db9b937933", "c5439691acfc25e783bad98e9be00bc7cc8e4160f708320746c9fdd60153ea74", 38, 38,
	},
	{
		"0.3.0", "57a5650d887d0c6a4a9f7b24027b96d8bc986b0f03b8f4dae8f9cac46be0887e",
		"de6229e65b691842", "f21bd7bfd542f1ef5a0f1d2e5657d399a8667730c3d524e8a01fc32cc40fcdab",
		"d9b2f0bed9e7f3e5", "c5439691acfc25e783bad98e9be00bc7cc8e4160f708320746c9fdd60153ea74", 196, 196,
	},
	{
		"0.4.0", "9157c93f037a0be88e4426111b8f4f2281824ac21950afedd7f379d5cd730c1a",
		"c2c8b23293ddaf9a", "d2809d44c007512942a5b0c3c6e58a4cbaee7813f64968db5daf2b06285fcab3",
		"2d626e7f8d303220", "a72978b252e1e0b6a907a6cc6666e98b3a5fede1908c33593261bc2213e0fc61", 47, 47,
	},
	{
		"0.5.0", "ddc8c6cda53ef81b33b651c9f0440e610e13773562d33b60051dd571fb6e1d77",
		"fce1c79736a96a38", "7de7c9a1fa6be4b9fd43e2c56917a7a8b5145ca29a695826c1050a82f92ab3c5",
		"23ea78f63c8c9e11", "a51687bee6344e0f87f108cb44b70904ba09eea1e4e55b06851265ad1fc642e4", 73, 73,
	},
	{
		"0.6.0", "6e83037111762dd9f49e4860ef54b9382d8416a78ac1b2baa5e171d49eac8659",
		"dc8e6a0ea4791253", "c0548454f1913d4e123bc169f110ea2adf39de34b5972c3bc62df868380def89",
		"8f0a5d3e626ed985", "618ffdfd1afcac265a01662d323b9ada2e292e5da31c6eaab1e5295dca1bc93d", 25, 25,
	},
	{
		"0.7.0", "a5a14a1d9c7cccb70b3b42c5026c59f83c42f3c7244c2e64d19876b0798a28b5",
		"23a309e185da1c76", "ee95d0f5027537063579b8e10383d326932d02bedf31ec82ec452ad9e2c9cb84",
		"5a1a759864a8e3ae", "7ce08d5e4cd0c9bd9d3cb685ec3600f4b59c87c1bc089144b715086fedba1738", 11, 11,
	},
}

// storedExports has, by job, the SHA-256 of the export that its own release gave.
var storedExports = map[string]string{
	"dc8e6a0ea4791253": "dee919b873cf0e01b09cc2a45f997c426c669580652066521207db80f9432c9e",
	"23a309e185da1c76": "c32b1669909be3896566a227ff213cf6c172630168147208144181c804c963ad",
}

var storedAgents = []string{"ann", "bob", "cy"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestThePoolOfEachReleaseResumes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, p := range storedPools {
		t.Run(p.release, func(t *testing.T) {
			t.Parallel()
			p.finishJobs(t, unpack(t, "testdata/release-"+p.release+".zip"), p.acceptedLast, false)
		})
	}
}

func TestTheBackupOfEachReleaseRestores(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, p := range storedPools {
		t.Run(p.release, func(t *testing.T) {
			t.Parallel()
			dir := unpack(t, "testdata/release-"+p.release+".zip")
			os.RemoveAll(filepath.Join(dir, "pool", "c1"))
			config := filepath.Join(dir, "pool", launch.ConfigDir, "c1") // it has a new port
			if result := pooltest.Run(t, "", "restore", filepath.Join(dir, "pool.backup"), "--replace-pool", "--config", config); result.Code != 0 {
				t.Fatal(result.Stderr)
			}
			p.finishJobs(t, dir, p.acceptedAtBackup, true)
		})
	}
}

func TestTheAgentsOfRelease010KeepTheirAnswersTermsAndRecord(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "testdata/release-0.1.0.zip")
	home := volunteer.Home(filepath.Join(dir, "ann"))
	before := must(home.Status())
	os.Remove(filepath.Join(string(home), "status.json")) // so that all of the next comes from the agent
	startAgent(t, dir, "ann")
	var status volunteer.Status
	pooltest.Eventually(t, "the agent had read its spool", func() bool { status = must(home.Status()); return status.Undelivered > 0 })
	if before.Owner != "ann" || before.Worker == 0 || status.Undelivered != 2 || status.Slots != 1 || status.DiskBytes != 1<<30 {
		t.Errorf("the status went from %+v to %+v", before, status)
	}

	invite := must(pki.ParseInvite(string(must(os.ReadFile(filepath.Join(dir, "invitation"))))))
	if config := must(client.LoadConfig(filepath.Join(dir, "pool", launch.AnalystFile))); string(invite.CAPin) != config.CAPin || len(invite.Gateways) != 1 {
		t.Errorf("the invitation reads as %+v", invite)
	}
}

// unpack returns a folder with the archive's files, whose settings name free ports.
// Its agents get the usual priority, since at the lowest they would wait for all other tests to end.
func unpack(t *testing.T, path string) (dir string) {
	archive := must(zip.OpenReader(path))
	defer archive.Close()
	dir = t.TempDir()
	if err := os.CopyFS(dir, archive); err != nil {
		t.Fatal(err)
	}
	plan := must(node.LoadPlan(filepath.Join(dir, "pool", launch.ConfigDir)))
	moves := []string{"low_priority = true", "low_priority = false"}
	for _, old := range slices.Concat(plan.Coordinators, plan.Gateways) {
		free := must(launch.LoopbackHosts(old.Name))[0]
		moves = append(moves, old.Address, free.Address, old.Monitor, free.Monitor)
	}
	for _, file := range archive.File {
		if kind := filepath.Ext(file.Name); kind == ".toml" || kind == ".json" {
			text := strings.NewReplacer(moves...).Replace(string(must(fs.ReadFile(archive, file.Name))))
			if err := os.WriteFile(filepath.Join(dir, file.Name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	return dir
}

func startAgent(t *testing.T, dir, name string) {
	pooltest.Restart(t, launch.Node{
		Argv: []string{pooltest.Program(t, "tidepool"), "agent", "--dir", filepath.Join(dir, name)},
		Log:  filepath.Join(dir, name+".log"),
	})
}

func (p storedPool) finishJobs(t *testing.T, dir string, accepted uint64, restored bool) {
	poolDir := filepath.Join(dir, "pool")
	stored := must(client.LoadConfig(filepath.Join(poolDir, launch.AnalystFile)))
	pool := pooltest.Start(t, launch.Options{Dir: poolDir})
	if works := pool.Analyst.Token == stored.Token; works == restored {
		t.Errorf("the analyst's token works: %v", works)
	}
	if job := jobOf(t, poolDir, "status", p.unfinishedJob); job.State.Ended() || job.Accepted < accepted {
		t.Fatalf("the unfinished job is %+v, and had %d shards", job, accepted)
	}
	if job := jobOf(t, poolDir, "status", p.sealedJob); job.State != client.Sealed || !slices.Equal(job.Labels, []string{"levee"}) {
		t.Errorf("the sealed job is %+v", job)
	}

	if p.release >= "0.5.0" { // the sweep of 0.5.0 was only labels
		table := pooltest.Run(t, filepath.Join(poolDir, launch.AnalystFile), "sweep", "table", "levees", "--json")
		if table.Code != 0 || strings.Count(table.Stdout, `"sealed"`) != 2 {
			t.Errorf("its sweep gives %.300s%s", table.Stdout, table.Stderr)
		}
	}

	for _, w := range must(pooltest.Client(t, pool.Operator).Workers(t.Context(), client.WorkerFilter{})).Workers {
		if w.Speed < 1.0/64 || w.Speed > 64 {
			t.Errorf("%s has kept the speed %g", w.Owner, w.Speed)
		}
	}

	jobOf(t, poolDir, "job", "resume", p.unfinishedJob)
	for _, name := range storedAgents {
		startAgent(t, dir, name)
	}
	pooltest.Eventually(t, "the job ended", func() bool { return jobOf(t, poolDir, "status", p.unfinishedJob).State.Ended() })
	for id, want := range map[string]string{p.sealedJob: p.sealedHash, p.unfinishedJob: p.unfinishedHash} {
		export := filepath.Join(dir, id+".zip")
		exported := jobOf(t, poolDir, "export", id, "-o", export)
		replayed := jobOf(t, poolDir, "replay", export, "--pool-key", p.key, "--record", export+".record")
		if exported.ResultHash.String() != want || replayed.ResultHash.String() != want {
			t.Errorf("job %s has the hash %v and replays to %v, want %s", id, exported.ResultHash, replayed.ResultHash, want)
		}
		if stored, known := storedExports[id]; known && contract.HashOf(must(os.ReadFile(export))).String() != stored {
			t.Errorf("job %s exports as other bytes than in its own release", id)
		}
	}
	fleet := must(pooltest.Client(t, pool.Operator).Fleet(t.Context()))
	if fleet.Enrolled != len(storedAgents) || fleet.Standings[client.Caught] > 0 {
		t.Errorf("the fleet is %s", must(json.Marshal(fleet)))
	}
}
