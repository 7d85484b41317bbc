package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestASweepStopsIfAnInputGrowsWhileItRuns(t *testing.T) {
	const sweep = `kernel = %q
args = ["wide", "{width}"]
seed = 1
shards = 2
inputs.salt = "salt"
outputs.x = { type = "f64", length = 3, reduce = "sum" }
sweep.width = [3]
`
	dir := t.TempDir()
	path, input := filepath.Join(dir, "sweep.toml"), filepath.Join(dir, "salt")
	kernel, err := filepath.Abs("../../docs/vectors/kernel/kernel.wasm")
	if err = errors.Join(err, os.WriteFile(path, fmt.Appendf(nil, sweep, kernel), 0o600), os.WriteFile(input, []byte("sea"), 0o600)); err != nil {
		t.Fatal(err)
	}
	files, err := jobfile.LoadSweep(path)
	if err = errors.Join(err, os.WriteFile(input, []byte("sea salt"), 0o600)); err != nil {
		t.Fatal(err)
	}
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	if _, err := runSweep(cmd, &localFlags{engine: string(sandbox.DefaultEngine)}, files, 2); err == nil || !strings.Contains(err.Error(), "changed while") {
		t.Errorf("got %v", err)
	}
}

// A pool is given each variant's contract. So `sweep run`, `sweep submit` and `run` agree if these hashes do.
func TestEachVariantIsTheJobThatItStandsFor(t *testing.T) {
	const job = "kernel = %q\nseed = 1\ntable = 'rows-%s.csv'\nargs = ['{%s}']\noutputs.made.reduce = 'files'\n%s\n"
	kernel, _ := filepath.Abs("../../docs/vectors/kernel/echo.wasm")
	cmd, local := new(cobra.Command), &localFlags{engine: string(sandbox.DefaultEngine)}
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	for seed := range uint64(4) {
		dir, random, rows := t.TempDir(), rand.New(rand.NewPCG(seed, 0)), map[string]uint64{}
		write := func(name, text string) string {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			return filepath.Join(dir, name)
		}
		for _, name := range []string{"a", "b", "c"} {
			text := "rain,wind\n"
			rows[name] = 1 + random.Uint64N(20)
			for range rows[name] {
				text += fmt.Sprintf("%d,%d\n", 100+random.IntN(99), 100+random.IntN(99))
			}
			write("rows-"+name+".csv", text)
		}
		cases := fmt.Sprintf("cases = { 'rows-a.csv' = %d, 'rows-b.csv' = %d, 'rows-c.csv' = %d }\n", rows["a"], rows["b"], rows["c"])
		files, err := jobfile.LoadSweep(write("sweep.toml", fmt.Sprintf(job, kernel, "{file}", "{column}", cases+"sweep = { file = ['a', 'b', 'c'], column = ['rain', 'wind'] }")))
		if err != nil {
			t.Fatal(err)
		}
		most := max(1, max(rows["a"], rows["b"], rows["c"])>>(seed%2))
		variants, err := runSweep(cmd, local, files, most)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for i, v := range variants {
			file := v.Parameters["file"]
			single, err := jobfile.Load(write("job.toml", fmt.Sprintf(job, kernel, file, v.Parameters["column"], fmt.Sprint("cases = ", rows[file]))))
			if err != nil || single.Contract.Hash() != files[i].Contract.Hash() {
				t.Fatalf("seed %d: %v has another contract than its own job: %v", seed, v.Parameters, err)
			}
			single.Contract.Shards = min(most, rows[file])
			root, err := runLocally(cmd, local, single, "")
			if err != nil || v.ResultHash != reduce.ResultHash(single.Contract, root) {
				t.Errorf("seed %d: %v, of %d shards, has another result than its own job: %v", seed, v.Parameters, v.Shards, err)
			}
		}
	}
}
