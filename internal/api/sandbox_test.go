package api_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestAJobOfVersion3KeepsItsSandbox(t *testing.T) {
	tier.Long(t)
	u, ctx := startPool(t, smallPool(3)).analyst, t.Context()
	load := func(revised bool) *jobfile.Job {
		file := must(jobfile.New(jobfile.Spec{
			Kernel: must(os.ReadFile("../../docs/vectors/kernel/rummage.wasm")), Shards: 4, Workdir: true,
			Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}},
		}))
		file.Contract.RevisedSandbox = revised
		return file
	}
	stored := must(u.Submit(ctx, load(false), client.SubmitOptions{Key: "old"}))
	if repeat := must(u.Submit(ctx, load(true), client.SubmitOptions{Key: "old"})); repeat.ID != stored.ID {
		t.Errorf("the key of job %s gave job %s", stored.ID, repeat.ID)
	}
	if fresh := must(u.Submit(ctx, load(true), client.SubmitOptions{})); must(u.Contract(ctx, fresh.ID)).Version() != 4 {
		t.Error("a new job has the old sandbox")
	}
	clocked := load(true)
	clocked.Contract.UseShardClocks()
	for key, want := range map[string]int{"old": 3, "revised": 4, "new": 5} {
		if want == 4 {
			must(u.Submit(ctx, load(true), client.SubmitOptions{Key: key}))
		}
		job := must(u.Submit(ctx, clocked, client.SubmitOptions{Key: key}))
		if version := must(u.Contract(ctx, job.ID)).Version(); version != want || must(u.Wait(ctx, job.ID, nil)).State != client.Sealed {
			t.Errorf("the job with the key %q has version %d, or is not sealed", key, version)
		}
	}
	body := fmt.Sprintf(`{"kernel": "%v", "seed": "", "shards": 4, "workdir": true, "outputs": {"x": {"type": "i64", "length": 1, "reduce": "sum"}}}`, contract.HashOf(load(false).Submitted))
	if unasked := decode[client.Job](t, u.send("POST", "/jobs", body).body); unasked.ContractHash != stored.ContractHash {
		t.Error("a caller who knows only version 3 got another contract")
	}
	sweep := func(revised bool) string {
		return must(u.SubmitSweep(ctx, "old", []jobfile.Variant{{Job: load(revised)}}, client.SubmitOptions{}))[0].ID
	}
	if first, resumed := sweep(false), sweep(true); first != resumed {
		t.Errorf("the sweep's job %s became job %s", first, resumed)
	}
	must(u.Wait(ctx, stored.ID, nil))
	longer := must(u.Extend(ctx, stored.ID, client.Extension{Shards: 8}))
	if version := must(u.Contract(ctx, longer.ID)).Version(); version != 3 || must(u.Wait(ctx, longer.ID, nil)).State != client.Sealed {
		t.Errorf("the extension has version %d, or is not sealed", version)
	}
}

func TestOnlyAStoredKernelMayOverflowItsStack(t *testing.T) {
	tier.Long(t)
	u, ctx := startPool(t, smallPool(3)).analyst, t.Context()
	kernel := must(os.ReadFile("../../docs/vectors/kernel/echo.wasm"))
	file := must(jobfile.New(jobfile.Spec{Kernel: kernel, Shards: 4, Outputs: []contract.Output{{Name: "made", Reduce: contract.Files}}}))
	assemble := exec.Command("wat2wasm", "-", "--output=-")
	assemble.Stdin = strings.NewReader(`(module (memory (export "memory") 2) (data (i32.const 1024) "data") (global (mut i32) (i32.const 66576))
		(func (export "_start") (global.set 0 (i32.sub (global.get 0) (i32.const 73728)))))`)
	if assemble.Err != nil {
		t.Skip(assemble.Err)
	}
	file.Submitted = must(assemble.Output())
	if _, err := u.Submit(ctx, file, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), "--stack-first") {
		t.Errorf("a new job gave %v", err)
	}
	file.IsReplay = true
	stored := must(u.Submit(ctx, file, client.SubmitOptions{Key: "stored"}))
	file.IsReplay = false
	if repeat := must(u.Submit(ctx, file, client.SubmitOptions{Key: "stored"})); repeat.ID != stored.ID {
		t.Errorf("the key of job %s gave job %s", stored.ID, repeat.ID)
	}
}
