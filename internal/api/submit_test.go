package api_test

import (
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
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

func TestThePythonExampleGetsPastAProxysErrorPage(t *testing.T) {
	if exec.Command("python3", "-c", "import tomllib, ssl").Run() != nil {
		t.Skip("Python 3.11 is not installed")
	}
	var asked atomic.Bool
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Swap(true) {
			fmt.Fprint(w, "{}")
		} else {
			http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
		}
	}))
	defer proxy.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	writeFile(t, authority, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})))
	const script = "import submit, sys; submit.Pool({'gateways': [sys.argv[1]], 'token': 't'}, sys.argv[2]).call('GET', '/me')"
	python := exec.CommandContext(t.Context(), "python3", "-E", "-S", "-B", "-c", script, proxy.Listener.Addr().String(), authority)
	python.Dir, python.Env = "../../examples/python", append(os.Environ(), "no_proxy=*")
	if output, err := python.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestThePythonExampleGetsPastAFrozenGatewayAndFailsOnADispute(t *testing.T) {
	tier.Long(t)
	if exec.Command("python3", "-c", "import tomllib, ssl").Run() != nil {
		t.Skip("Python 3.11 is not installed")
	}
	t.Parallel()
	frozen := must(net.Listen("tcp", "127.0.0.1:0"))
	defer frozen.Close()
	gateway := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"job": "1", "state": "sealed", "outputs": {}, "dispute": {"shards": 1}}`)
	}))
	defer gateway.Close()
	authority, config := filepath.Join(t.TempDir(), "ca.pem"), filepath.Join(t.TempDir(), "analyst.toml")
	writeFile(t, authority, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: gateway.Certificate().Raw})))
	writeFile(t, config, fmt.Sprintf("token = 't'\ngateways = ['%s', '%s']", frozen.Addr(), gateway.Listener.Addr()))
	python := exec.CommandContext(t.Context(), "python3", "-E", "-S", "-B", "../../examples/python/submit.py", authority, writeJob(t, kernels.Job{Shards: 1}))
	python.Env = append(os.Environ(), client.ConfigVariable+"="+config, "no_proxy=*")
	if output, err := python.CombinedOutput(); err == nil || !strings.Contains(string(output), "the job is disputed") {
		t.Errorf("%v: %s", err, output)
	}
}

func TestThePythonExampleMakesNoJobOfAnInputThatChanges(t *testing.T) {
	if exec.Command("python3", "-c", "import tomllib, ssl").Run() != nil {
		t.Skip("Python 3.11 is not installed")
	}
	// Each change comes once the folder's index has been uploaded.
	const script = `
import os, submit, sys, pathlib
job = pathlib.Path(sys.argv[1])
data = job.parent / "data"
class Pool(submit.Pool):
    def __init__(self): pass
    def call(self, method, path, body=None):
        if body.startswith(b"tidepool/2/index/"):
            time = (data / "b").stat().st_mtime_ns
            (data / sys.argv[2]).write_text(sys.argv[3])
            os.utime(data / "b", ns=(time, time))
        print(method, path)
Pool().submit(job)`
	for _, change := range [][]string{{"a", "a longer text"}, {"a", ""}, {"b", "rate=0.031"}, {"b", "rate=0.04"}, {"c", "new"}} {
		path := writeJob(t, kernels.Job{Shards: 1, Input: []byte("terrain")})
		writeFile(t, path, strings.Replace(string(must(os.ReadFile(path))), "[inputs]\n", "[inputs]\ndata = 'data'\n", 1))
		data := filepath.Join(filepath.Dir(path), "data")
		must(0, os.Mkdir(data, 0o700))
		writeFile(t, filepath.Join(data, "a"), "notes")
		writeFile(t, filepath.Join(data, "b"), "rate=0.03")
		python := exec.CommandContext(t.Context(), "python3", "-E", "-S", "-B", "-c", script, path, change[0], change[1])
		python.Dir = "../../examples/python"
		if output, _ := python.CombinedOutput(); strings.Contains(string(output), "POST /jobs") || !strings.Contains(string(output), "changed while it was being read") {
			t.Errorf("after writing %q: %s", change, output)
		}
	}
}

func TestThePythonExampleChangesNoValueOfAJobFile(t *testing.T) {
	if exec.Command("python3", "-c", "import tomllib, ssl").Run() != nil {
		t.Skip("Python 3.11 is not installed")
	}
	const script = `
import submit, sys, pathlib
print(submit.read_number("2e6"), submit.read_number("12345678901234567.0"), flush=True)
submit.Pool.submit(None, pathlib.Path(sys.argv[1]))`
	path := filepath.Join(t.TempDir(), "job.toml")
	for text, want := range map[string]string{
		"whole_inputs = 'false'":  "whole_inputs must be true or false",
		"priority = 1":            "unknown key priority",
		"timeout = ''":            "timeout is empty or zero",
		"limits.memory = ''":      "memory is empty or zero",
		"outputs.a.max_size = ''": "max_size is empty or zero",
	} {
		writeFile(t, path, text)
		python := exec.CommandContext(t.Context(), "python3", "-E", "-S", "-B", "-c", script, path)
		python.Dir = "../../examples/python"
		output, _ := python.CombinedOutput()
		contains(t, string(output), "2000000 1.2345678901234568e+16\n"+want)
	}
}

func TestThePythonExampleUploadsAgainWhatThePoolLacks(t *testing.T) {
	tier.Long(t)
	if exec.Command("python3", "-c", "import tomllib, ssl").Run() != nil {
		t.Skip("Python 3.11 is not installed")
	}
	// Uploads before the first submission are dropped, as if the pool had cleared them away.
	const script = `
import submit, sys
call, submitted = submit.Pool.call, False
def forgetful(self, method, path, body=None):
    global submitted
    submitted |= path == "/jobs"
    return call(self, method, path, body) if submitted or path.startswith("/blobs/") and method == sys.argv[3] else {}
submit.Pool.call = forgetful
submit.Pool.wait = lambda self, job: job | {"state": "sealed"}
sys.exit(submit.main(*sys.argv[1:3]))`
	p, authority := startPool(t, smallPool(0)), filepath.Join(t.TempDir(), "ca.pem")
	writeFile(t, authority, p.analyst.run("ca"))
	for _, kept := range []string{"nothing", http.MethodPut} {
		path := writeJob(t, kernels.Job{Shards: 1, Input: []byte("terrain")})
		writeFile(t, path, strings.Replace(string(must(os.ReadFile(path))), "[inputs]\n", "[inputs]\ndata = 'data'\n", 1))
		must(0, os.Mkdir(filepath.Join(filepath.Dir(path), "data"), 0o700))
		writeFile(t, filepath.Join(filepath.Dir(path), "data", "notes"), kept)
		python := exec.CommandContext(t.Context(), "python3", "-E", "-S", "-B", "-c", script, authority, path, kept)
		python.Dir, python.Env = "../../examples/python", append(os.Environ(), client.ConfigVariable+"="+p.analyst.path, "no_proxy=*")
		if output, err := python.CombinedOutput(); err != nil {
			t.Errorf("with %s kept: %v: %s", kept, err, output)
		}
	}
}

func TestThePythonExampleGetsTheHashOfRun(t *testing.T) {
	tier.Long(t)
	if exec.Command("python3", "-c", "import tomllib, ssl").Run() != nil {
		t.Skip("Python 3.11 is not installed")
	}
	p := startPool(t, smallPool(3))
	path, authority := writeJob(t, kernels.Job{Shards: 20, Top: true, Input: []byte("terrain")}), filepath.Join(t.TempDir(), "ca.pem")
	noise := make([]byte, 10<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise[:9<<20]) // the zeros that end it have no cut
	files := map[string][]byte{"large": noise, "tiles/a/1": noise[:300_000], "tiles/a-b": nil, "tiles/a/Thumbs.db": noise[:9], "tiles/é": noise[:5], "empty/file": nil}
	for i := range 40 {
		files[fmt.Sprint("tiles/B/", i)] = noise[i*i*1000:][:i*1000]
	}
	for name, data := range files {
		name = filepath.Join(filepath.Dir(path), name)
		_ = os.MkdirAll(filepath.Dir(name), 0o700)
		writeFile(t, name, string(data))
	}
	text := strings.Replace(string(must(os.ReadFile(path))), "[inputs]\n", "[inputs]\nlarge = 'large'\ntiles = 'tiles'\nempty = 'empty'\n", 1)
	contains(t, text, "tiles")
	writeFile(t, path, "\ufefftimeout = '5m'\nlimits.memory = '64MiB'\n"+text)
	writeFile(t, authority, p.analyst.run("ca"))
	python := exec.CommandContext(t.Context(), "python3", "-E", "-S", "-B", "../../examples/python/submit.py", authority, path)
	python.Env = append(os.Environ(), client.ConfigVariable+"="+p.analyst.path, "no_proxy=*")
	output, err := python.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if job, local := decode[client.Job](t, string(output)), p.analyst.job("run", path); job.ResultHash != local.ResultHash || job.Outputs["top"].Rows() == 0 {
		t.Errorf("Python got %+v, and run %+v", job, local)
	}
}
