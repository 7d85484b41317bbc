package api_test

import (
	"encoding/csv"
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
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestAStoppedJobIsTheShorterJobSubmittedWhole(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(3)), t.Context()
	for _, terms := range []kernels.Job{{Sums: 3, Top: true}, {Sums: kernels.Map, Wet: kernels.MapWet / 10}} {
		terms.Shards = 2_000_000
		long := p.analyst.submit(terms)
		var before, stopped client.Job
		pooltest.Eventually(t, "the job was stopped with its first shards done", func() bool {
			job := must(p.analyst.Outputs(ctx, long.ID))
			if job.ProvisionalShards < 40 || job.ProvisionalShards <= job.Accepted/3 {
				return false
			}
			before = p.analyst.job("job", "pause", long.ID)
			stop := pooltest.Run(t, p.analyst.path, "stop", long.ID, "--json")
			if stop.Code == 0 {
				stopped = decode[client.Job](t, stop.Stdout)
				return true
			}
			// Later shards can finish after the look above. Only that excuses a refusal.
			var done, gap uint64
			if _, err := fmt.Sscanf(stop.Stderr, "tidepool: job "+long.ID+" has done %d shards, but not shard %d,", &done, &gap); err != nil || gap >= done/4 || gap < job.ProvisionalShards {
				t.Fatalf("stop failed: %s", stop.Stderr)
			}
			p.analyst.run("job", "resume", long.ID)
			return false
		})
		short := p.analyst.job("wait", stopped.ID)

		terms.Shards = short.Shards
		if whole := p.analyst.job("run", writeJob(t, terms)); short.Shards < 40 || short.ResultHash != whole.ResultHash || short.ContractHash != whole.ContractHash {
			t.Errorf("%d shards were sealed as %v, and run whole as %v", short.Shards, short.ResultHash, whole.ResultHash)
		}
		export := p.analyst.export(short.ID)
		if replayed := p.analyst.job("replay", export, "--record", export+".record"); replayed.ResultHash != short.ResultHash {
			t.Errorf("it replays to %v", replayed.ResultHash)
		}
		// The commands have shown the pool each receipt, and it has not halted.
		if old := must(p.analyst.Status(ctx, long.ID)); old.Accepted < before.Accepted || old.StoppedAs != short.ID || old.State != client.Cancelled {
			t.Errorf("the long job was %+v, and is %+v", before, old)
		}
		if got := p.analyst.send(http.MethodGet, "/jobs/"+short.ID, "", client.ReceiptHeader, before.Receipt); got.StatusCode != http.StatusOK {
			t.Errorf("the long job's receipt gave %s", got.body)
		}
		if again := p.analyst.job("stop", long.ID); again.ID != short.ID {
			t.Errorf("a retry made job %s", again.ID)
		}
	}
}

func TestASealedJobCanBeCutAgainOnceItsShorterJobIsDeleted(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	long := p.analyst.finish(kernels.Job{Shards: 4})
	for range 3 {
		short := p.analyst.job("wait", p.analyst.job("stop", long.ID, "--shards", "2").ID)
		if again := p.analyst.job("stop", long.ID, "--shards", "2"); again.ID != short.ID || short.Shards != 2 {
			t.Fatalf("it made %+v, and a retry job %s", short, again.ID)
		}
		must(0, p.analyst.Delete(t.Context(), short.ID))
	}
}

func TestAStopOfAScreenedJobCanBeRepeatedOnceThatIsSealed(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	long := p.analyst.job("wait", p.analyst.submit(kernels.Job{Shards: 4, Assurance: "screening"}).ID)
	short := p.analyst.job("stop", long.ID, "--shards", "2")
	p.analyst.run("seal", long.ID)
	p.analyst.await(long.ID, func(job client.Job) bool { return job.State == client.Sealed })
	if again := p.analyst.job("stop", long.ID, "--shards", "2"); again.ID != short.ID {
		t.Errorf("it made job %s, and then %s", short.ID, again.ID)
	}
}

func TestARepeatedStopLeavesAJobThatIsBeingSealed(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	long := p.analyst.job("wait", p.analyst.submit(kernels.Job{Shards: 4, Assurance: "screening"}).ID)
	stop := []string{"stop", long.ID, "--shards", "2"}
	short := p.analyst.job("wait", p.analyst.job(stop...).ID)
	for _, id := range []string{"1", "2", "3"} {
		p.operator.run("worker", "ban", id) // so that the sealing lasts
	}
	p.analyst.run("seal", long.ID)
	if again := p.analyst.job(stop...); again.ID != short.ID {
		t.Errorf("it made job %s, and then %s", short.ID, again.ID)
	}
	p.analyst.run("job", "pause", long.ID)
	p.analyst.run("job", "delete", short.ID)
	if anew := p.analyst.job(stop...); anew.State != client.Running {
		t.Errorf("in place of the deleted job it gave %+v", anew)
	}
	if now := p.analyst.job("status", long.ID); now.State != client.Paused {
		t.Errorf("the long job is %s", now.State)
	}
}

func TestAStoppedJobIsDisputedOnceItsVotersAreOutvoted(t *testing.T) {
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}, "")
	long := p.analyst.submit(kernels.Job{Shards: 2_000_000})
	p.analyst.await(long.ID, func(job client.Job) bool { return job.Accepted > 10 })
	short := p.analyst.job("wait", p.analyst.job("stop", long.ID, "--shards", "2").ID)
	p.operator.run("worker", "ban", "1")
	p.join(fleet.Profile{Agents: 3, Seed: 1}, "")
	p.analyst.await(short.ID, func(job client.Job) bool { return job.Dispute != nil })
}

// writeSweep has texts that a spreadsheet would run. The kernel ignores a word that it does not know.
func writeSweep(t *testing.T, shards int) string {
	dir := t.TempDir()
	text := fmt.Sprintf(`kernel = "sums.wasm"
args = ["2", "x{note}", "x{shift}"]
seed = 1
shards = %d
sweep = { note = ["=1+1", "a;@b"], shift = [-0.5, 2] }
outputs.sums = { type = "i64", length = 2, reduce = "sum", columns = ["=cmd()", "b;-c"] }
`, shards)
	for name, data := range map[string][]byte{"sums.wasm": kernels.Sums, "sweep.toml": []byte(text)} {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "sweep.toml")
}

// table returns the CSV that a command writes, without the column of jobs' ids.
func (u user) table(args ...string) (rows [][]string) {
	path := filepath.Join(u.t.TempDir(), "table.csv")
	u.run(append(args, "-o", path)...)
	for _, row := range must(csv.NewReader(strings.NewReader(string(must(os.ReadFile(path))))).ReadAll()) {
		rows = append(rows, slices.Delete(row, len(row)-2, len(row)-1))
	}
	return rows
}

func TestASweepIsStoppedAtTheSameShardsAndMatchesALocalOne(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(3)), t.Context()
	path := writeSweep(t, 2_000_000)
	for range 2 {
		p.analyst.run("sweep", "submit", path, "--id", "walls")
	}
	if jobs := must(p.analyst.Jobs(ctx, client.JobFilter{})).Jobs; len(jobs) != 4 {
		t.Fatalf("submitting twice made %d jobs", len(jobs))
	}
	pooltest.Eventually(t, "every variant had begun", func() bool {
		variants, _, err := p.analyst.Sweep(ctx, "walls")
		return err == nil && !slices.ContainsFunc(variants, func(v client.Variant) bool { return v.Accepted < 10 })
	})
	for range 2 {
		p.analyst.run("sweep", "stop", "walls")
	}
	got := p.analyst.table("sweep", "table", "walls", "--wait")
	if want := p.analyst.table("sweep", "run", path, "--shards", got[1][4]); fmt.Sprint(got) != fmt.Sprint(want) || len(got) != 5 {
		t.Errorf("the pool's table is\n%v\nand this machine's\n%v", got, want)
	}
	contains(t, fmt.Sprint(got), "[variant note shift state shards sums.=cmd() sums.b;'-c result_hash] [1 '=1+1 -0.5 sealed", "[4 a;'@b 2 sealed")

	// These have ended by now, so they are run again.
	p.analyst.run("sweep", "stop", "walls", "--shards", "3")
	if got, want := p.analyst.table("sweep", "table", "walls", "--wait"), p.analyst.table("sweep", "run", path, "--shards", "3"); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the pool's table is\n%v\nand this machine's\n%v", got, want)
	}
}

func TestALabelCannotPassForAParameter(t *testing.T) {
	p := startPool(t, smallPool(0))
	options := client.SubmitOptions{Labels: []string{"shift=9", "variant:2/7"}}
	variants := must(p.analyst.SubmitSweep(t.Context(), "s", must(jobfile.LoadSweep(writeSweep(t, 4)))[:2], options))
	p.analyst.run("job", "unlabel", variants[0].ID, "sweep:s", "shift=-0.5")
	contains(t, fmt.Sprint(p.analyst.table("sweep", "table", "s")), "[1 '=1+1 -0.5 running", "[2 '=1+1 2 running")
}

func TestAnotherAnalystCanNeitherStopASweepNorSlipAJobIntoIt(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(0)), t.Context()
	rival, path := p.addAccount("rival"), writeSweep(t, 10)
	p.analyst.run("sweep", "submit", path, "--id", "walls")
	for _, verb := range []string{"table", "stop", "cancel"} {
		rival.refused("no sweep", "sweep", verb, "walls")
	}
	for _, job := range must(p.analyst.Jobs(ctx, client.JobFilter{})).Jobs {
		p.analyst.run("job", "share", job.ID, "rival")
	}
	rival.run("sweep", "table", "walls")
	rival.refused("only analyst can change it", "sweep", "stop", "walls", "--shards", "5")
	rival.refused("only analyst can change it", "sweep", "cancel", "walls")

	for _, v := range must(rival.SubmitSweep(ctx, "walls", must(jobfile.LoadSweep(path)), client.SubmitOptions{})) {
		rival.run("job", "share", v.ID, "analyst")
	}
	variants, _, err := p.analyst.Sweep(ctx, "walls")
	if err != nil || len(variants) != 4 || slices.ContainsFunc(variants, func(v client.Variant) bool { return v.Analyst != "analyst" || v.State != client.Running }) {
		t.Errorf("the sweep is %+v: %v", variants, err)
	}
}

func TestEndingASweepLeavesNoEarlierExtensionRunning(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	for _, command := range [][]string{{"sweep", "cancel", "first"}, {"sweep", "stop", "second", "--shards", "8"}} {
		id := command[2]
		variants := must(p.analyst.SubmitSweep(t.Context(), id, must(jobfile.LoadSweep(writeSweep(t, 4)))[:2], client.SubmitOptions{}))
		p.analyst.run("sweep", "table", id, "--wait")
		for _, v := range variants {
			for _, shards := range []string{"100000000", "200000000"} {
				p.analyst.run("job", "pause", p.analyst.job("job", "extend", v.ID, "--shards", shards).ID)
			}
		}
		p.analyst.run(command...)
		for _, job := range must(p.analyst.Jobs(t.Context(), client.JobFilter{Label: "sweep:" + id})).Jobs {
			if long := job.Shards > 8; long != (job.State == client.Cancelled) {
				t.Errorf("after %v, a job of %d shards is %s", command, job.Shards, job.State)
			}
		}
	}
	for _, job := range must(p.analyst.Jobs(t.Context(), client.JobFilter{Label: "sweep:first", State: client.Cancelled})).Jobs {
		p.analyst.run("job", "delete", job.ID)
	}
	if variants, _, err := p.analyst.Sweep(t.Context(), "first"); err != nil || variants[0].State != client.Sealed {
		t.Errorf("without its cancelled extensions, the sweep is %+v: %v", variants, err)
	}
}

func TestStoppingASweepKeepsTheWorkOfAnExtensionWhoseSuccessorWasCancelled(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	variants := must(p.analyst.SubmitSweep(t.Context(), "s", must(jobfile.LoadSweep(writeSweep(t, 4)))[:2], client.SubmitOptions{}))
	p.analyst.run("sweep", "table", "s", "--wait")
	var wanted string
	for _, v := range variants {
		wanted = p.analyst.job("job", "extend", v.ID, "--shards", "100000000").ID
		p.analyst.run("job", "pause", wanted)
	}
	p.analyst.run("job", "cancel", p.analyst.job("job", "extend", variants[1].ID, "--shards", "200000000").ID)
	p.analyst.run("sweep", "stop", "s", "--shards", "8")
	shorter := must(p.analyst.Status(t.Context(), wanted)).StoppedAs
	p.analyst.run("sweep", "table", "s", "--wait")
	variants, _, err := p.analyst.Sweep(t.Context(), "s")
	if err != nil || variants[1].ID != shorter || variants[1].State != client.Sealed || variants[1].Shards != 8 {
		t.Errorf("the extension has handed its work to %q, and the sweep is %+v: %v", shorter, variants, err)
	}
}
