package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// networkKernel is a module that imports env.connect.
const networkKernel = "\x00asm\x01\x00\x00\x00" + "\x01\x04\x01\x60\x00\x00" + "\x02\x0f\x01\x03env\x07connect\x00\x00"

func writeFile(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestBadInputGetsOneLineAndLeavesNoJob(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	// broken returns a good job, one of whose files is replaced or, by an empty text, removed.
	broken := func(name, text string) string {
		path := writeJob(t, kernels.Job{Shards: 4, Input: []byte("terrain")})
		if file := filepath.Join(filepath.Dir(path), name); text != "" {
			writeFile(t, file, text)
		} else if err := os.Remove(file); err != nil {
			t.Fatal(err)
		}
		return path
	}
	good := writeJob(t, kernels.Job{Shards: 4, Input: []byte("terrain")})
	input := must(jobfile.Load(good)).Contract.Inputs[0].Name
	p.analyst.refused("line 1", "submit", broken("job.toml", "shards = = 4"))
	p.analyst.refused("WebAssembly", "submit", broken("sums.wasm", "#!/bin/sh\n"))
	p.analyst.refused("connect", "submit", broken("sums.wasm", networkKernel))
	p.analyst.refused("there is no file", "submit", broken(input, ""))
	p.analyst.refused("control characters", "submit", good, "--label", "a\x1bb")
	p.analyst.refused("usage: tidepool status JOB", "status")
	p.operator.refused("needs an analyst's token", "submit", good)

	saved := filepath.Join(t.TempDir(), "job.zip")
	for _, id := range []string{"0123456789abcdef", "nonsense", "", "..", "a/b?c", "%"} {
		p.analyst.refused("there is no job", "status", id)
		p.analyst.refused("there is no job", "wait", id)
		p.analyst.refused("there is no job", "export", id, "-o", saved)
	}
	if left := must(os.ReadDir(filepath.Dir(saved))); len(left) > 0 {
		t.Errorf("a refused export left %v", left)
	}

	config := p.Analyst
	config.Token = "wrong"
	stranger := user{t: t, path: filepath.Join(t.TempDir(), "wrong.toml")}
	stranger.refused("no such file", "submit", good)
	if err := config.Save(stranger.path); err != nil {
		t.Fatal(err)
	}
	stranger.refused("does not know this token", "submit", good)
	stranger.refused("does not know this token", "wait", "1")
	user{t: t}.refused("set TIDEPOOL_CONFIG", "submit", good)

	if jobs := must(p.operator.Pool(t.Context())).Jobs; len(jobs) > 0 {
		t.Errorf("refusals left the jobs %v", jobs)
	}
	p.Stop()
	p.analyst.refused("the pool is unavailable", "submit", good)
}

func TestThePoolItselfChecksASubmission(t *testing.T) {
	p := startPool(t, smallPool(0))
	upload := func(data string) string {
		hash := contract.HashOf([]byte(data)).String()
		if got := p.analyst.send(http.MethodPut, "/blobs/"+hash, data); got.StatusCode != http.StatusOK {
			t.Fatal(got.body)
		}
		return hash
	}
	kernel := upload(string(kernels.Sums))
	good := fmt.Sprintf(`{"kernel": %q, "seed": 1, "shards": 4, "outputs": {"sums": {"type": "i64", "length": 1, "reduce": "sum"}}}`, kernel)
	with := func(field string) string { return good[:len(good)-1] + ", " + field + "}" }
	for body, want := range map[string]string{
		strings.Replace(good, kernel, upload(networkKernel), 1): "connect",
		strings.Replace(good, kernel, upload(""), 1):            "WebAssembly",
		strings.Replace(good, `"seed": 1,`, "", 1):              "seed is missing",
		strings.Replace(good, `"sums"`, `"../sums"`, 1):         "../sums",
		strings.Replace(good, `"shards": 4`, `"shards": 0`, 1):  "shards is 0",
		strings.Replace(good, `"shards": 4`, `"shards": -1`, 1): "shards cannot be",
		strings.Replace(good, `"seed": 1`, `"seed": 1.5`, 1):    "seed cannot be",
		with(`"shard": 1`):                                   `unknown field "shard"`,
		with(`"assurance": "high"`):                          `"high"`,
		with(`"timeout": "-1s"`):                             "timeout must be",
		with(`"limits": {"memory": "8GiB"}`):                 "memory must be",
		with(`"name": "a\nb"`):                               "name must be one line",
		with(`"name": "` + strings.Repeat("a", 1<<20) + `"`): "over the limit",
		strings.Repeat("[", 100_000):                         "depth",
		good + good:                                          "goes on after",
		"":                                                   "not the JSON",
	} {
		var got reply
		pooltest.Eventually(t, "the pool took the request", func() bool {
			got = p.analyst.send(http.MethodPost, "/jobs", body)
			return got.StatusCode != http.StatusTooManyRequests
		})
		if got.StatusCode/100 != 4 || !strings.Contains(decode[client.Error](t, got.body).Message, want) {
			t.Errorf("%.200s: got %d %s, want %q", body, got.StatusCode, got.body, want)
		}
	}
	contains(t, p.analyst.send(http.MethodPost, "/jobs?shard_seconds=NaN", good).body, "shard_seconds is")
	contains(t, p.analyst.send(http.MethodPut, "/blobs/"+kernel, "other bytes").body, "did it change")
	if list := must(p.analyst.Jobs(t.Context(), client.JobFilter{})); len(list.Jobs) > 0 {
		t.Errorf("refusals left %+v", list.Jobs)
	}
}

func TestAKeyMakesOneJobAndFilesAreUploadedOnce(t *testing.T) {
	p := startPool(t, smallPool(0))
	path := writeJob(t, kernels.Job{Shards: 4, Input: make([]byte, 3<<20)})
	file := must(jobfile.Load(path))
	var racers sync.WaitGroup
	for range 4 {
		racers.Go(func() {
			if _, err := p.analyst.Submit(t.Context(), file, client.SubmitOptions{Key: "once", ShardSeconds: 0.5}); err != nil {
				t.Error(err)
			}
		})
	}
	racers.Wait()
	first := p.analyst.job("submit", path, "--key", "once")
	second := must(p.analyst.Submit(t.Context(), file, client.SubmitOptions{OnUpload: func(uint64, uint64) { t.Error("a file was sent again") }}))
	if list := must(p.analyst.Jobs(t.Context(), client.JobFilter{})); len(list.Jobs) != 2 || list.Jobs[0].ID != second.ID || list.Jobs[1].ID != first.ID {
		t.Errorf("got %+v", list.Jobs)
	}
	if first.ContractHash != file.Contract.Hash() {
		t.Errorf("the pool made another contract than the job file's")
	}
	p.analyst.refused("another contract", "submit", writeJob(t, kernels.Job{Shards: 5}), "--key", "once")
	p.analyst.run("job", "cancel", first.ID)
	p.analyst.run("job", "delete", first.ID)
	p.analyst.refused("has been deleted", "submit", path, "--key", "once")
}

func TestATrappingKernelFailsOnlyItsOwnJob(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	bad, good := p.analyst.submit(kernels.Job{Shards: 40, Trap: []uint64{17, 30}}), writeJob(t, kernels.Job{Shards: 40, Top: true})
	sealed := p.analyst.job("submit", good, "--wait")
	if local := p.analyst.job("run", good); sealed.ResultHash != local.ResultHash || fmt.Sprint(sealed.Outputs) != fmt.Sprint(local.Outputs) {
		t.Errorf("the pool gave %+v, and run %+v", sealed, local)
	}
	result := pooltest.Run(t, p.analyst.path, "wait", bad.ID, "--json")
	failed := decode[client.Job](t, result.Stdout)
	if result.Code == 0 || failed.State != client.Failed || *failed.FailedShard != 17 || strings.Contains(result.Stdout, "result_hash") {
		t.Errorf("got %+v", result)
	}
	contains(t, p.analyst.run("job", "log", bad.ID), "trapping as asked")
	p.analyst.refused("is failed", "export", bad.ID, "-o", filepath.Join(t.TempDir(), "job.zip"))
	p.analyst.refused("is sealed", "job", "log", sealed.ID)
}

func TestOldCommandsGetNoOutputsThatLackShards(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	for want, traps := range map[int][]uint64{http.StatusOK: nil, http.StatusConflict: {2}} {
		path := writeJob(t, kernels.Job{Shards: 4, Trap: traps})
		writeFile(t, path, "may_fail = 1\n"+string(must(os.ReadFile(path))))
		job := "/jobs/" + p.analyst.job("submit", path, "--wait").ID
		for _, path := range []string{job, job + "/outputs"} {
			old, script := p.analyst.send(http.MethodGet, path, "", client.LifeHeader, "yes"), p.analyst.send(http.MethodGet, path, "")
			if old.StatusCode != want || script.StatusCode != http.StatusOK {
				t.Errorf("%s with the traps %v: an old command gets %d, and a script %d", path, traps, old.StatusCode, script.StatusCode)
			}
		}
		if old := p.analyst.send(http.MethodGet, job+"/root", "", client.LifeHeader, "yes"); old.StatusCode != http.StatusConflict {
			t.Errorf("an old command gets %d for an encoding that it cannot read", old.StatusCode)
		}
	}
}

func TestAnOldCommandsJobHasAnExportThatItCanRead(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	base := p.analyst.finish(kernels.Job{Shards: 2}).ID
	for life, want := range map[string]reduce.LeastLevel{client.LifeOfOldCommands: 0, client.LifeAsTold: 1} {
		answer := p.analyst.send(http.MethodPost, "/jobs/"+base+"/extend", `{"shards": 32}`, client.LifeHeader, life)
		job := must(p.analyst.Wait(t.Context(), decode[client.Job](t, answer.body).ID, nil))
		export := must(bundle.Open(p.analyst.export(job.ID), nil))
		if export.Close(); export.Seal.LeastLevel != want {
			t.Errorf("a caller that sends %q gets the least level %d, want %d", life, export.Seal.LeastLevel, want)
		}
	}
}
