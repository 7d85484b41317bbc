package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// writeWideSweep has three input files, and so many variants for each.
func writeWideSweep(t *testing.T, each int) string {
	dir, values := t.TempDir(), make([]string, each)
	for i := range values {
		values[i] = fmt.Sprint(i)
	}
	text := fmt.Sprintf(`kernel = "sums.wasm"
args = ["2", "x{n}"]
seed = 1
shards = 2
inputs.land = "{land}.txt"
sweep = { land = ["a", "b", "c"], n = [%s] }
outputs.sums = { type = "i64", length = 2, reduce = "sum" }
`, strings.Join(values, ", "))
	for name, data := range map[string]string{"sums.wasm": string(kernels.Sums), "sweep.toml": text, "a.txt": "a", "b.txt": "b", "c.txt": "c"} {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(data), 0o600))
	}
	return filepath.Join(dir, "sweep.toml")
}

func TestSweepsHaveALimitOfTheirOwnAndAreRefusedWhole(t *testing.T) {
	tier.Long(t)
	p, ctx := startPool(t, smallPool(0)), t.Context()
	large := writeWideSweep(t, 3333)
	p.analyst.run("sweep", "submit", large, "--id", "first")
	p.analyst.run("sweep", "submit", large, "--id", "second")
	p.analyst.refused("20000 is the limit", "sweep", "submit", writeWideSweep(t, 1), "--id", "third")
	if set := must(p.analyst.FindSet(ctx, client.Sweep, "third")); set.Members.Count != 0 {
		t.Errorf("the refused sweep has %d jobs", set.Members.Count)
	}
	p.analyst.run("sweep", "submit", large, "--id", "first") // which makes none
	p.analyst.submit(kernels.Job{Shards: 1})

	variants, _, err := p.analyst.Sweep(ctx, "second")
	if err != nil || len(variants) != 9999 {
		t.Fatalf("it has %d variants: %v", len(variants), err)
	}
	terms := must(p.analyst.Contract(ctx, variants[3340].ID))
	if terms.Args[1] != "x7" || terms.Inputs[0].Hash != contract.HashOf([]byte("b")) {
		t.Errorf("the variant of %v has the contract %+v", variants[3340].Parameters, terms)
	}
	contains(t, p.analyst.run("status", variants[0].Set), "For the other 9,979")
}

func TestVariantsThatDoNotFitTheirFormsAreRefused(t *testing.T) {
	p := startPool(t, smallPool(0))
	p.analyst.submit(kernels.Job{Shards: 1}) // which uploads the kernel
	set := must(p.analyst.OpenSet(t.Context(), client.NewSet{Kind: client.Sweep, Key: "s", Places: 2}))
	form := fmt.Sprintf(`{"kernel": "%v", "args": ["1"], "seed": 1, "shards": 1, "outputs": {"sums": {"type": "i64", "length": 1, "reduce": "sum"}}`, contract.HashOf(kernels.Sums))
	for want, body := range map[string]string{
		"from 1 to":          `{"forms": [], "variants": []}`,
		"one of the forms":   `{"forms": [FORM}], "variants": [{"args": ["1"]}, {"form": 1, "args": ["2"]}]}`,
		"as many args":       `{"forms": [FORM}], "variants": [{"args": ["1"]}, {"args": ["2", "3"]}]}`,
		"variant 2":          `{"forms": [FORM}], "variants": [{"args": ["1"]}, {"args": ["\u0000"]}]}`,
		"without = in it":    `{"forms": [FORM}], "variants": [{"args": ["1"], "parameters": {"a=": "b"}}]}`,
		"a form has no key,": `{"forms": [FORM, "key": "k"}], "variants": [{"args": ["1"]}]}`,
	} {
		got := p.analyst.send(http.MethodPost, "/sets/"+set.ID+"/variants", strings.ReplaceAll(body, "FORM", form))
		if got.StatusCode != http.StatusBadRequest || !strings.Contains(got.body, want) {
			t.Errorf("%s gave %d %s", body, got.StatusCode, got.body)
		}
	}
	good := `{"forms": [` + form + `}], "variants": [{"args": ["1"]}, {"args": ["2"]}]}`
	if got := p.addAccount("other").send(http.MethodPost, "/sets/"+set.ID+"/variants", good); got.StatusCode != http.StatusNotFound {
		t.Errorf("another analyst got %d %s", got.StatusCode, got.body)
	}
	if now := must(p.analyst.Status(t.Context(), set.ID)); now.Members.Count != 0 {
		t.Errorf("the sweep has %d jobs", now.Members.Count)
	}
}

func TestSweepsAreWholeThroughALeadersDeath(t *testing.T) {
	tier.Long(t)
	const sweeps, each = 12, 100
	p, path := startPool(t, launch.Options{Coordinators: 3}), writeWideSweep(t, each)
	p.analyst.run("sweep", "submit", path, "--id", "first")
	leader := p.withRole("leader")
	var submitting sync.WaitGroup
	for i := range sweeps {
		submitting.Go(func() { pooltest.Run(t, p.analyst.path, "sweep", "submit", path, "--id", fmt.Sprint(i)) }) // which may fail
		if time.Sleep(20 * time.Millisecond); i == sweeps-2 {
			kill(t, leader)
		}
	}
	submitting.Wait()
	p.withRole("leader")
	for i := range sweeps {
		id := fmt.Sprint(i)
		if set, err := p.analyst.FindSet(t.Context(), client.Sweep, id); err == nil && set.Members.Count%(3*each) != 0 {
			t.Errorf("sweep %d has %d variants", i, set.Members.Count)
		}
		p.analyst.run("sweep", "submit", path, "--id", id)
	}
	if jobs := must(p.operator.Pool(t.Context())).Jobs[client.Running]; jobs != (sweeps+1)*3*each {
		t.Errorf("the pool has %d jobs", jobs)
	}
}

func TestAnotherFileUnderASweepsIDFillsNoneOfItsGaps(t *testing.T) {
	p := startPool(t, smallPool(0))
	p.analyst.run("sweep", "submit", writeSweep(t, 4), "--id", "s")
	first := must(p.analyst.FindSet(t.Context(), client.Sweep, "s")).Members.Variants()[0]
	p.analyst.run("job", "cancel", first.ID)
	p.analyst.run("job", "delete", first.ID)
	p.analyst.refused("another contract", "sweep", "submit", writeSweep(t, 5), "--id", "s")
	if jobs := must(p.analyst.FindSet(t.Context(), client.Sweep, "s")).Members.Count; jobs != 3 {
		t.Errorf("after the refusal the sweep has %d jobs, and it had 3", jobs)
	}
}

func TestManyFormsKeepTheirPlacesAndTheFirstBadOneIsNamed(t *testing.T) {
	p, ctx := startPool(t, smallPool(0)), t.Context()
	file := must(jobfile.Load(must(kernels.Job{Shards: 1}.Write(t.TempDir()))))
	variants := make([]jobfile.Variant, 300)
	for i := range variants {
		own := *file
		own.Contract = kernels.Job{Shards: 1, Sums: i + 1}.Contract()
		variants[i] = jobfile.Variant{Job: &own, Parameters: map[string]string{"sums": fmt.Sprint(i + 1)}}
	}
	made := must(p.analyst.SubmitSweep(ctx, "forms", variants, client.SubmitOptions{}))
	for _, i := range []int{0, 127, 128, 299} {
		if sums := must(p.analyst.Contract(ctx, made[i].ID)).Outputs[0].Length; int(sums) != i+1 {
			t.Errorf("variant %d has %d sums", i+1, sums)
		}
	}
	variants[200].Contract.Outputs[0].Reduce, variants[210].Contract.Outputs[0].Reduce = "first", "second"
	if _, err := p.analyst.SubmitSweep(ctx, "bad", variants, client.SubmitOptions{}); err == nil || !strings.Contains(err.Error(), `"first"`) {
		t.Errorf("got %v", err)
	}
}
