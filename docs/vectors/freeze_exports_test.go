package vectors

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func keptValues(t *testing.T, runner *compute.Runner) [][]byte {
	values, _, err := runner.Kept(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return values
}

// kernelSpec is for kernel.wasm in one of its modes.
func kernelSpec(mode string, shards uint64) jobfile.Spec {
	spec := jobfile.Spec{
		Kernel: must(os.ReadFile("kernel/kernel.wasm")), Args: []string{mode, "0"}, Seed: "vectors", Shards: shards, ShardClocks: new(false),
		Inputs: map[string][]byte{"salt": []byte("sea salt\n"), "unused": {}}, Outputs: plainContract(1, contract.F64, 1, contract.Sum).Outputs,
	}
	if mode == "all" {
		spec.Outputs = nil
		for _, reducer := range []contract.Reducer{contract.Sum, contract.Min, contract.Max, contract.Top, contract.Concat} {
			for _, typ := range []contract.Type{contract.F64, contract.I64} {
				output := plainContract(1, typ, 3, reducer).Outputs[0]
				output.Name = string(reducer) + "_" + string(typ[0])
				spec.Outputs = append(spec.Outputs, output)
			}
		}
	}
	return spec
}

func runJob(t *testing.T, mode string, shards uint64) exporttest.Job {
	spec := kernelSpec(mode, shards)
	job := must(jobfile.New(spec))
	runner := must(compute.Load(sandbox.DefaultEngine, job.Contract, job.Admitted, job.Local.Set()))
	defer runner.Close()
	return exporttest.Job{Contract: job.Contract, Submitted: job.Submitted, Admitted: job.Admitted, Inputs: spec.Inputs, Values: keptValues(t, runner)}
}

func exportVectors(t *testing.T) (vectors []exportVector) {
	save := func(name string, archive []byte, v exportVector) {
		v.File = v.Expect + "/" + name + ".zip"
		if err := errors.Join(os.MkdirAll(v.Expect, 0o755), os.WriteFile(v.File, archive, 0o644)); err != nil {
			t.Fatal(err)
		}
		vectors = append(vectors, v)
	}
	match := func(name string, job exporttest.Job, archive []byte, key string) {
		save(name, archive, exportVector{Expect: "match", ResultHash: job.Seal(t).Result, PoolKey: key})
	}
	single, every, long := runJob(t, "one", 1), runJob(t, "all", 37), runJob(t, "one", 8135)
	key := exporttest.PoolKey.String()
	match("one-shard", single, single.Export(t, exporttest.Key), key)
	match("every-reducer", every, every.Export(t, exporttest.Key), key)
	match("ragged-edge", long, long.Export(t, exporttest.Key), key)
	match("unsigned", single, single.Export(t, nil), "none")
	match("repacked", every, exporttest.Unpack(t, every.Export(t, exporttest.Key)).With("inputs/", nil).Pack(t, zip.Deflate), key)

	long.Values[5][0]++
	long.Values[900][0]++
	save("forged-subtrees", long.Export(t, exporttest.Key), exportVector{Expect: "mismatch", FirstShard: new(uint64(20))})
	failing := runJob(t, "one", 5)
	failing.Contract.Args = []string{"fail", "3"}
	save("hidden-failure", failing.Export(t, exporttest.Key), exportVector{Expect: "mismatch", FirstShard: new(uint64(3))})

	for _, broken := range brokenExports(t) {
		save(broken.name, broken.archive, exportVector{Expect: "refuse", Part: broken.part})
	}
	// It differs in one letter of a name, and is a kernel all the same.
	every.Submitted = bytes.Replace(every.Submitted, []byte("salt"), []byte("malt"), 1)
	save("swapped-submitted-kernel", every.Export(t, exporttest.Key), exportVector{Expect: "refuse", Part: "kernel-submitted.wasm"})

	folders := folderJob(t)
	parts := exporttest.Unpack(t, folders.Export(t, exporttest.Key))
	match("folders", folders, folders.Export(t, exporttest.Key), key)
	match("repacked-folders", folders, parts.With("indexes/", nil).With("inputs/tiles/a/", nil).Pack(t, zip.Deflate), key)
	broken := brokenFolders(parts)
	for _, name := range slices.Sorted(maps.Keys(broken)) {
		save(name, broken[name].entries.Pack(t, zip.Store), exportVector{Expect: "refuse", Part: broken[name].part})
	}
	keptExportVectors(t, save)
	tableExportVectors(t, save)
	workdirExportVectors(t, save)
	clockExportVectors(t, save)
	levelExportVectors(t, save)
	failureExportVectors(t, save)
	return vectors
}

type brokenExport struct {
	name, part string
	archive    []byte
}

// emptyModuleJob is for exports that are refused, and so never run.
func emptyModuleJob(t *testing.T) exporttest.Job {
	job := runJob(t, "one", 3)
	job.Submitted, job.Admitted = []byte("\x00asm\x01\x00\x00\x00"), []byte("\x00asm\x01\x00\x00\x00")
	job.Contract.Kernel = contract.HashOf(job.Admitted)
	return job
}

// brokenExports each have one fault.
func brokenExports(t *testing.T) (all []brokenExport) {
	job := emptyModuleJob(t)
	archive := job.Export(t, exporttest.Key)
	good := exporttest.Unpack(t, archive)
	add := func(name, part string, entries exporttest.Entries) {
		all = append(all, brokenExport{name, part, entries.Pack(t, zip.Store)})
	}
	replace := func(entries exporttest.Entries, part, from, to string) exporttest.Entries {
		return entries.With(part, bytes.Replace(entries.Get(part), []byte(from), []byte(to), 1))
	}
	reseal := func(entries exporttest.Entries, change func(*bundle.Seal)) exporttest.Entries {
		seal := job.Seal(t)
		change(&seal)
		return entries.Resealed(seal)
	}

	all = append(all,
		brokenExport{"truncated", "the archive", archive[:len(archive)-100]},
		brokenExport{"appended", "the archive", slices.Concat(archive, []byte("more"))},
		brokenExport{"altered-date", "the archive", slices.Concat(archive[:12], []byte{archive[12] ^ 1}, archive[13:])},
		brokenExport{"bomb", "subtrees.bin", good.With("subtrees.bin", make([]byte, 20<<20)).Pack(t, zip.Deflate)})
	for _, entry := range good {
		if name := entry.Name; name != "seal.txt" && len(entry.Data) > 0 {
			add("altered-"+strings.NewReplacer("/", "-", ".", "-").Replace(strings.ToLower(name)), name, good.Flip(name, len(entry.Data)-4))
		}
	}
	add("backdated", "seal.sig", replace(good, "seal.txt", "2027", "2026"))
	add("missing-signature", "seal.sig", good.Without("seal.sig"))
	add("missing-input", "inputs/unused", good.Without("inputs/unused"))
	add("spaced-outputs", "outputs.json", replace(good, "outputs.json", ":", ": "))
	add("long-subtrees", "subtrees.bin", good.With("subtrees.bin", append(good.Get("subtrees.bin"), 0)))
	add("extra-file", "notes.txt", good.With("notes.txt", []byte("trust us\n")))
	add("path-up", "../escaped", good.With("../escaped", nil))
	add("path-absolute", "/escaped", good.With("/escaped", nil))
	add("repeated-name", "README.txt", append(slices.Clone(good), good[0]))
	linked := slices.Clone(good)
	linked[0].SetMode(fs.ModeSymlink)
	add("link", "README.txt", linked)

	unsigned := exporttest.Unpack(t, job.Export(t, nil))
	add("seal-version-2", "seal.txt", replace(unsigned, "seal.txt", "/1/", "/2/"))
	add("seal-escape-code", "seal.txt", replace(unsigned, "seal.txt", "name: ", "name: \x1b"))
	add("seal-extra-line", "seal.txt", replace(unsigned, "seal.txt", "none\n", "none\nresult: other\n"))
	add("signature-without-key", "seal.sig", unsigned.With("seal.sig", good.Get("seal.sig")))

	// The pool itself signed these.
	add("signed-wrong-result", "subtrees.bin", reseal(good, func(s *bundle.Seal) { s.Result[0]++ }))
	padded := append(good.Get("contract.bin"), 0)
	add("signed-bad-contract", "contract.bin", reseal(good.With("contract.bin", padded), func(s *bundle.Seal) { s.Contract = contract.HashOf(padded) }))
	nan := bytes.Repeat([]byte{0xff}, 8)
	add("signed-bad-value", "subtrees.bin", reseal(good.With("subtrees.bin", bytes.Repeat(append(binary.BigEndian.AppendUint64(nil, 8), nan...), 3)),
		func(s *bundle.Seal) {
			s.Subtrees = bundle.SubtreesHash(slices.Repeat([]contract.Hash{contract.HashOf(nan)}, 3))
		}))
	return all
}
