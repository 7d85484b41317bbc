package vectors

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func workdirVectors() (vectors []contractVector) {
	with := func(scratch uint64, input string) *contract.Contract {
		c := plainContract(1, contract.I64, 1, contract.Sum)
		c.ScratchBytes, c.Inputs = scratch, []contract.Input{{Name: input}}
		return c
	}
	refuse := func(why string, encoded []byte) {
		vectors = append(vectors, contractVector{Why: why, Contract: encoded, Refuse: true})
	}
	most, least := with(1<<31, "input"), with(1, "a").Encode()
	vectors = []contractVector{{Why: "a working folder with the most scratch space", Contract: most.Encode(), Fields: most, Hash: most.Hash()}}
	refuse("too much scratch space", with(1<<31+1, "a").Encode())
	refuse("no scratch space", append(bytes.Clone(least[:len(least)-1]), 0))
	for _, name := range []string{"dev", "in", "out", "tmp"} {
		refuse("a working folder with an input named "+name, with(1, name).Encode())
	}
	for _, scratch := range []uint64{0, 1} {
		c := with(scratch, "a")
		c.RevisedSandbox = true
		vectors = append(vectors, contractVector{Why: fmt.Sprintf("version 4, with %d of the clauses", scratch), Contract: c.Encode(), Fields: c, Hash: c.Hash()})
	}
	return vectors
}

func workdirExportVectors(t *testing.T, save func(name string, archive []byte, v exportVector)) {
	source, dir := runRelay(t, 12, nil, "2"), t.TempDir()
	kept := exporttest.Kept{By: source.Job}
	err := os.CopyFS(dir, fstest.MapFS{"tiles/a/b": {Data: []byte("a tile")}, "tiles/b": {}})
	for shard, file := range source.files {
		kept.Digests, err = append(kept.Digests, contract.DigestOf(file)), errors.Join(err, compute.KeepIn(dir)("made", uint64(shard), file))
	}
	if err != nil {
		t.Fatal(err)
	}
	spec := jobfile.Spec{
		Kernel: must(os.ReadFile("kernel/rummage.wasm")), Outputs: plainContract(1, contract.I64, 1, contract.Concat).Outputs, Workdir: true,
		Table: append([]byte("n\n"), bytes.Repeat([]byte("1\n22\n"), 16)...), Cases: 32, Templates: map[string][]byte{"filled": []byte("n = {n}")},
		Inputs: map[string][]byte{"whole": []byte("sea salt")}, InputPaths: map[string]string{"tiles": filepath.Join(dir, "tiles")},
		InputResults: map[string]jobfile.Result{"from": {Contract: source.Contract, Root: source.Open(t).Root, Output: "made", Files: dir}},
	}
	job := runSpec(t, spec)
	job.Kept = map[string]exporttest.Kept{"from": kept}
	save("workdir-revised", job.Export(t, exporttest.Key), exportVector{Expect: "match", ResultHash: job.Seal(t).Result, PoolKey: exporttest.PoolKey.String()})

	unrevised := func() *jobfile.Job {
		file := must(jobfile.New(spec))
		file.Contract.RevisedSandbox = false
		return file
	}
	job = runFile(t, unrevised())
	job.Kept = map[string]exporttest.Kept{"from": kept}

	// The limit is the least that all shards need, so that a replayer must count their bytes exactly.
	failure := func(scratch uint64) *compute.Failure {
		spec.ScratchBytes = scratch
		runner := must(unrevised().Runner(sandbox.DefaultEngine))
		defer runner.Close()
		_, err := runner.Job(t.Context())
		found, _ := errors.AsType[*compute.Failure](err)
		return found
	}
	tooLittle := uint64(0)
	for step := uint64(1 << 12); step > 0; step /= 2 {
		if failure(tooLittle+step) != nil {
			tooLittle += step
		}
	}
	job.Contract.ScratchBytes = tooLittle + 1
	save("workdir", job.Export(t, exporttest.Key), exportVector{Expect: "match", ResultHash: job.Seal(t).Result, PoolKey: exporttest.PoolKey.String()})
	job.Contract.ScratchBytes = tooLittle
	save("past-the-scratch-limit", job.Export(t, exporttest.Key), exportVector{Expect: "mismatch", FirstShard: &failure(tooLittle).Shard})
}
