package kernels

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Each of these files has a go:generate line that builds a small module which is committed.
func TestCommittedModulesMatchTheirSources(t *testing.T) {
	for _, path := range []string{"kernels.go", "../sandboxbench/workloads.go", "../../../sandbox/selftest.go"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			args := strings.Fields(string(regexp.MustCompile(`//go:generate (.*)`).FindSubmatch(must(os.ReadFile(path)))[1]))
			if _, err := exec.LookPath(args[0]); err != nil {
				t.Skipf("%s is not installed", args[0])
			}
			output := &args[slices.Index(args, "-o")+1]
			committed := filepath.Join(filepath.Dir(path), *output)
			*output = filepath.Join(t.TempDir(), *output)
			build := exec.Command(args[0], args[1:]...)
			build.Dir = filepath.Dir(path)
			if text, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, text)
			}
			if !bytes.Equal(must(os.ReadFile(*output)), must(os.ReadFile(committed))) {
				t.Errorf("%s is out of date: run go generate in its folder", committed)
			}
		})
	}
}

func TestTheJobFileGivesTheSameContract(t *testing.T) {
	job := Job{Seed: "x", Shards: 9, Assurance: "strict", Timeout: time.Minute, Sums: MainRun, Top: true, Input: []byte("abc"), Trap: []uint64{4}}
	loaded := must(jobfile.Load(must(job.Write(t.TempDir()))))
	if loaded.Contract.Hash() != job.Contract().Hash() || loaded.Assurance != "strict" || loaded.Timeout != time.Minute {
		t.Errorf("got %+v", loaded.Contract)
	}
}

func TestSumsArePositiveAndFollowTheShardAndTheInput(t *testing.T) {
	seen := map[string]bool{}
	for _, input := range [][]byte{nil, append(make([]byte, 99_999), 1), append(make([]byte, 99_999), 2)} {
		p := must(Job{Shards: 2, Sums: Map, Top: true, Input: input}.Load())
		defer p.Close()
		for shard := range uint64(2) {
			outputs := must(p.Run(t.Context(), shard, sandbox.RunOptions{})).Outputs
			sums := make([]int64, Map)
			must(binary.Decode(outputs[0], binary.LittleEndian, sums))
			if len(outputs[0]) != 8*Map || len(outputs[1]) != 16 || slices.Min(sums) <= 0 || seen[string(outputs[0])] {
				t.Errorf("shard %d is wrong, or the same as another", shard)
			}
			seen[string(outputs[0])] = true
		}
	}
}

func TestShardsFailAsAsked(t *testing.T) {
	p := must(Job{Shards: 5, Trap: []uint64{0}, Exit: []uint64{1}, OutOfMemory: []uint64{2}, Loop: []uint64{3}}.Load())
	defer p.Close()
	for shard, want := range []string{"unreachable", "code 3", "memory limit"} {
		if _, err := p.Run(t.Context(), uint64(shard), sandbox.RunOptions{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("shard %d: got %v, want %q", shard, err, want)
		}
	}
	if _, err := p.Run(t.Context(), 3, sandbox.RunOptions{Timeout: time.Millisecond}); !errors.Is(err, sandbox.ErrTimeout) {
		t.Errorf("shard 3: got %v", err)
	}
	must(p.Run(t.Context(), 4, sandbox.RunOptions{}))
}
