package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

type countedKernel struct{ loaded *atomic.Int64 }

func (k countedKernel) Close() { k.loaded.Add(-1) }

func TestVariantsLoadSideBySideAndRunInOrderUpToTheFirstError(t *testing.T) {
	const count, atOnce, never = 40, 4, -1
	for _, test := range []struct{ badLoad, badRun, wantUsed int }{{never, never, count}, {9, never, 9}, {10, 9, 10}, {0, never, 0}} {
		synctest.Test(t, func(t *testing.T) {
			var loaded atomic.Int64
			used, began := 0, time.Now()
			err := useInTurn(count, atOnce, func(i int) (countedKernel, error) {
				if i == test.badLoad {
					return countedKernel{}, os.ErrNotExist
				}
				if loaded.Add(1) > atOnce {
					t.Errorf("too many are loaded with variant %d", i)
				}
				time.Sleep(time.Second - time.Duration(i%atOnce))
				return countedKernel{&loaded}, nil
			}, func(i int, _ countedKernel) error {
				if used++; i != used-1 {
					t.Errorf("variant %d had turn %d", i, used-1)
				}
				if i == test.badRun {
					return os.ErrClosed
				}
				return nil
			})
			var want error
			if test.badRun != never {
				want = os.ErrClosed
			} else if test.badLoad != never {
				want = os.ErrNotExist
			}
			if took := time.Since(began); !errors.Is(err, want) || used != test.wantUsed || loaded.Load() != 0 || took > count/atOnce*time.Second {
				t.Errorf("%+v: got %v after %d variants and %v, with %d still loaded", test, err, used, took, loaded.Load())
			}
		})
	}
}

func TestFewerVariantsAreLoadedAtOnceIfTheyAreLargeOrNoChildCanStart(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	check := func(what string, local localFlags, kernelBytes, want int) {
		t.Helper()
		local.engine = string(sandbox.Wazero)
		files := []jobfile.Variant{{Job: &jobfile.Job{Admitted: []byte{0}}}, {Job: &jobfile.Job{Admitted: make([]byte, kernelBytes)}}}
		if got := loadedAtOnce(t.Context(), &local, files); got != want {
			t.Errorf("%s: %d are loaded at once, and not %d", what, got, want)
		}
	}
	check("small kernels", localFlags{}, 1, 8)
	check("three cores", localFlags{cores: 3}, 1, 3)
	check("a large kernel", localFlags{}, mostLoadedBytes/2, 2)
	check("one past the bound", localFlags{}, mostLoadedBytes+1, 1)
	absent := filepath.Join(t.TempDir(), "absent") // wazero's child needs a temporary folder
	t.Setenv("TMPDIR", absent)
	t.Setenv("TMP", absent)
	check("no child", localFlags{}, 1, 1)
}
