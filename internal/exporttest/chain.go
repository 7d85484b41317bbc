package exporttest

import (
	"bytes"
	_ "embed"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// CustomSection may follow any kernel, and changes nothing that it computes.
const CustomSection = "\x00\x05\x04note"

//go:embed testdata/step.wasm
var stepKernel []byte

// Chain runs a model of tiles through some steps, and returns the last job. A shard reads
// its own tile's file from the step before, and reach more on each side, which is at most 9.
func Chain(t testing.TB, steps int, tiles uint64, reach int) (last Job) {
	t.Helper()
	admitted, err := sandbox.Admit(stepKernel)
	check(t, err)
	loader := sandbox.Loader{Engine: sandbox.DefaultEngine, Recent: sandbox.NewRecentCode()}
	var files inputs.KeptFolder
	for step := range steps {
		c := &contract.Contract{
			Kernel: contract.HashOf(admitted), Seed: "1", Shards: tiles, MemoryBytes: 1 << 20, Args: []string{strconv.Itoa(reach)},
			Outputs: []contract.Output{{Name: "state", Reduce: contract.Files, MaxBytes: 4}},
		}
		job := Job{Contract: c, Submitted: stepKernel, Admitted: admitted}
		var contents []*inputs.Content
		if step > 0 {
			digests, err := files.Digests(t.Context(), 0, tiles)
			check(t, err)
			kept := inputs.NewKept(inputs.KeptInput(last.Contract, "state", contract.JoinAll(digests)), inputs.Kept{Listing: inputs.NewTree(tiles, files.Digests).Listing, Read: files.Read})
			contents, c.Inputs, job.Kept = append(contents, kept), append(c.Inputs, kept.Outline("from", false)), map[string]Kept{"from": {last, digests}}
		}
		local, err := inputs.Describe(c.Inputs, contents)
		check(t, err)
		program, err := loader.Load(t.Context(), c, sandbox.Fetched(admitted), local.Set())
		check(t, err)
		dir := t.TempDir()
		runner := compute.Runner{Program: program, Contract: c, Keep: compute.KeepIn(dir)}
		job.Values, _, err = runner.Kept(t.Context())
		runner.Close()
		check(t, err)
		last, files = job, inputs.KeptFolder(filepath.Join(dir, "state"))
	}
	return last
}

// ChainOverFolder returns the last of some steps that cannot be run. Each reads a folder "tiles",
// whose files have the longest names and the one byte "x". With distinct, no two steps have the same names.
func ChainOverFolder(steps, files int, distinct bool) (last Job) {
	tiles, empty := bytes.Repeat([]byte("x"), files), contract.DigestOf(nil)
	var index *inputs.Index
	for step := range steps {
		if step == 0 || distinct {
			index = new(inputs.Index)
			for file := range files {
				index.Files = append(index.Files, inputs.File{Path: fmt.Sprintf("%0*d", inputs.MaxPathBytes-len("tiles/"), step*files+file), Size: 1})
				index.Chunks = append(index.Chunks, inputs.Chunk{Hash: contract.HashOf(tiles[:1]), Offset: uint64(file), Size: 1})
			}
		}
		c := &contract.Contract{
			Kernel: contract.HashOf(nil), Seed: "1", Shards: 1, MemoryBytes: 1 << 20, Outputs: []contract.Output{{Name: "state", Reduce: contract.Files, MaxBytes: 4}},
			Inputs: []contract.Input{{Name: "tiles", Kind: contract.Folder, Hash: contract.HashOf(index.Encode()), Size: uint64(files)}},
		}
		job := Job{Contract: c, Inputs: map[string][]byte{"tiles": tiles}, Indexes: map[string]*inputs.Index{"tiles": index}, Values: [][]byte{append(empty.Hash[:], 0)}}
		if step > 0 {
			from := inputs.KeptInput(last.Contract, "state", empty)
			from.Name = "from"
			c.Inputs, job.Kept = slices.Insert(c.Inputs, 0, from), map[string]Kept{"from": {last, []contract.Digest{empty}}}
		}
		last = job
	}
	return last
}
