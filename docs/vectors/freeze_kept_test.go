package vectors

import (
	"archive/zip"
	"bytes"
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func keepingContract(shards int, maxBytes uint64) *contract.Contract {
	c := plainContract(shards, contract.I64, 1, contract.Sum)
	c.Outputs[0] = contract.Output{Name: "made", Reduce: contract.Files, MaxBytes: maxBytes}
	return c
}

func clauseVectors() (vectors []contractVector) {
	full := func() *contract.Contract {
		c := keepingContract(5, contract.MaxFileBytes)
		c.Inputs = []contract.Input{{Name: "a"}, {Name: "from", Size: 1 << 56, Kind: contract.Kept, Source: contract.Source{Contract: contract.HashOf(nil), Output: "wet", Shards: 1 << 30}}}
		c.Outputs = append(c.Outputs, contract.Output{Name: "more", Reduce: contract.Files, MaxBytes: contract.MaxFileBytes}, plainContract(1, contract.I64, 1<<23-10, contract.Sum).Outputs[0])
		return c
	}
	refuse := func(why string, encoded []byte) {
		vectors = append(vectors, contractVector{Why: why, Contract: encoded, Refuse: true})
	}
	spoil := func(why string, change func(*contract.Contract)) {
		c := full()
		change(c)
		refuse(why, c.Encode())
	}
	const first, second, nine = "max-bytes/made", "max-bytes/more", "\x00\x00\x00\x00\x00\x00\x00\x09"
	two := keepingContract(1, 9)
	two.Outputs = append(two.Outputs, contract.Output{Name: "more", Reduce: contract.Files, MaxBytes: 9})
	withClauses := func(texts ...string) []byte {
		e := contract.Encoder(two.Encode()[:bytes.Index(two.Encode(), []byte(first))-16])
		e.Number(uint64(len(texts) / 2))
		for _, text := range texts {
			e.Text(text)
		}
		return e
	}
	vectors = append(vectors,
		contractVector{Why: "version 3, with two outputs that keep files", Contract: withClauses(first, nine, second, nine), Fields: two, Hash: two.Hash()},
		contractVector{Why: "the most kept files, bytes and width", Contract: full().Encode(), Fields: full(), Hash: full().Hash()})
	refuse("clauses out of order", withClauses(second, nine, first, nine))
	refuse("a clause twice", withClauses(first, nine, first, nine, second, nine))
	refuse("files with no bound", withClauses(first, nine))
	refuse("a bound of zero", withClauses(first, nine, second, strings.Repeat("\x00", 8)))
	refuse("a clause cut short", withClauses(first, nine, second, nine[1:]))
	refuse("a byte after a clause's end", withClauses(first, nine, second, nine+"\x00"))
	refuse("a clause about no output", withClauses(first, nine, second, nine, "max-bytes/x", nine))
	refuse("an unknown clause", withClauses(first, nine, second, nine, "tide", ""))
	refuse("version 2 with clauses", bytes.Replace(full().Encode(), []byte("/3/"), []byte("/2/"), 1))
	refuse("version 3 with no clause", append(bytes.Replace(plainContract(1, contract.I64, 1, contract.Sum).Encode(), []byte("/1/"), []byte("/3/"), 1), make([]byte, 8)...))
	refuse("files in version 1", keepingContract(1, 0).Encode())
	spoil("files with a type", func(c *contract.Contract) { c.Outputs[0].Type = contract.I64 })
	spoil("files with a length", func(c *contract.Contract) { c.Outputs[0].Length = 1 })
	spoil("files with keep", func(c *contract.Contract) { c.Outputs[0].Keep = 1 })
	spoil("too high a bound", func(c *contract.Contract) { c.Outputs[0].MaxBytes++; c.Outputs[1].MaxBytes-- })
	spoil("bounds that are too high together", func(c *contract.Contract) {
		c.Outputs[2] = contract.Output{Name: "x", Reduce: contract.Files, MaxBytes: 1}
	})
	spoil("a bound on a sum", func(c *contract.Contract) { c.Outputs[1].MaxBytes--; c.Outputs[2].MaxBytes++ })
	spoil("too wide, with files", func(c *contract.Contract) { c.Outputs[2].Length++ })
	spoil("a kept input with no source", func(c *contract.Contract) { c.Inputs[1].Source, c.Inputs[1].Size = contract.Source{}, 0 })
	spoil("a source for a whole input", func(c *contract.Contract) { c.Inputs[0].Source = c.Inputs[1].Source })
	spoil("a source of no shards", func(c *contract.Contract) { c.Inputs[1].Source.Shards, c.Inputs[1].Size = 0, 0 })
	spoil("a source of too many shards", func(c *contract.Contract) { c.Inputs[1].Source.Shards++ })
	spoil("more bytes than the kept files can have", func(c *contract.Contract) { c.Inputs[1].Size++ })
	spoil("a path for a source's output", func(c *contract.Contract) { c.Inputs[1].Source.Output = "../x" })
	return vectors
}

func keptTreeVectors() (vectors []treeVector) {
	add := func(why string, files ...string) {
		v := treeVector{Why: why, Contract: keepingContract(len(files), 3).Encode()}
		for _, file := range files {
			v.Files = append(v.Files, []hexBytes{hexBytes(file)})
		}
		v.treeAnswer = computeTree(v)
		vectors = append(vectors, v)
	}
	add("one kept file has its own hash", "abc")
	add("seven kept files, some empty", "a", "", "abc", "a", "", "\x00", "\xff\xfe")
	add("a kept file past its bound", "abc", "abcd")
	return vectors
}

func digestVectors() (vectors []valueVector) {
	add := func(why string, refuse bool, hashBytes int, size string) {
		vectors = append(vectors, valueVector{why, keepingContract(2, 3).Encode(), append(make([]byte, hashBytes), size...), refuse})
	}
	add("two kept files at their bound", false, 32, "\x0c")
	add("two kept files past their bound", true, 32, "\x0e")
	add("kept files of -1 bytes", true, 32, "\x01")
	add("a digest with a padded size", true, 32, "\x82\x00")
	add("a digest with no size", true, 32, "")
	add("a digest cut short", true, 31, "")
	return vectors
}

// A relay is a job of relay.wasm, and the files that it is said to have kept.
type relay struct {
	exporttest.Job
	files [][]byte
}

func runRelay(t *testing.T, shards int, from *relay, args ...string) *relay {
	c := keepingContract(shards, 100)
	r := &relay{exporttest.Job{Contract: c, Submitted: must(os.ReadFile("kernel/relay.wasm")), Inputs: map[string][]byte{"salt": []byte("salt")}}, make([][]byte, shards)}
	r.Admitted = must(sandbox.Admit(r.Submitted))
	c.Kernel, c.MemoryBytes, c.Args = contract.HashOf(r.Admitted), 1<<20, args
	c.Outputs = append(c.Outputs, plainContract(1, contract.I64, 1, contract.Sum).Outputs[0])
	contents := []*inputs.Content{inputs.FromBytes(r.Inputs["salt"])}
	c.Inputs = []contract.Input{contents[0].Outline("salt", true)}
	if from != nil {
		var digests []contract.Digest
		for _, file := range from.files {
			digests = append(digests, contract.DigestOf(file))
		}
		tree := inputs.NewTree(from.Contract.Shards, func(_ context.Context, start, end uint64) ([]contract.Digest, error) { return digests[start:end], nil })
		kept := inputs.NewKept(inputs.KeptInput(from.Contract, "made", contract.JoinAll(digests)), inputs.Kept{
			Listing: tree.Listing,
			Read: func(_ context.Context, file uint64, p []byte, within uint64) error {
				copy(p, from.files[file][within:])
				return nil
			},
		})
		contents, c.Inputs = slices.Insert(contents, 0, kept), slices.Insert(c.Inputs, 0, kept.Outline("from", false))
		r.Kept = map[string]exporttest.Kept{"from": {By: from.Job, Digests: digests}}
	}
	runner := must(compute.Load(sandbox.DefaultEngine, c, r.Admitted, must(inputs.Describe(c.Inputs, contents)).Set()))
	defer runner.Close()
	runner.Keep = func(_ string, shard uint64, file []byte) error {
		r.files[shard] = bytes.Clone(file)
		return nil
	}
	r.Values = keptValues(t, runner)
	return r
}

// claiming returns the job as a dishonest pool might describe it.
func (r *relay) claiming(change func(*relay)) *relay {
	forged := &relay{r.Job, slices.Clone(r.files)}
	forged.Contract = must(contract.Decode(r.Contract.Encode()))
	change(forged)
	return forged
}

func keptExportVectors(t *testing.T, save func(name string, archive []byte, v exportVector)) {
	match := func(name string, r *relay, archive []byte) {
		save(name, archive, exportVector{Expect: "match", ResultHash: r.Seal(t).Result, PoolKey: exporttest.PoolKey.String()})
	}
	first := runRelay(t, 7, nil, "5")
	second := runRelay(t, 6, first, "3")
	third, walker := runRelay(t, 5, second, "1"), runRelay(t, 2, runRelay(t, 130, nil, "2"), "1", "walk")
	good := exporttest.Unpack(t, third.Export(t, exporttest.Key))
	far, near := "sources/"+first.Contract.Hash().String()+"/", "sources/"+second.Contract.Hash().String()+"/"
	match("kept-files", first, first.Export(t, exporttest.Key))
	match("kept-folder", walker, walker.Export(t, exporttest.Key))
	match("kept-chain", third, third.Export(t, exporttest.Key))
	match("repacked-chain", third, good.With("sources/", nil).With(far, nil).With(near+"indexes/", nil).Pack(t, zip.Deflate))

	mismatch := func(name string, shard uint64, r *relay) {
		save(name, r.Export(t, exporttest.Key), exportVector{Expect: "mismatch", FirstShard: &shard})
	}
	reading := func(change func(*relay)) *relay { return runRelay(t, 6, first.claiming(change), "3") }
	forged := reading(func(r *relay) { r.files[4] = make([]byte, len(r.files[4])) })
	mismatch("forged-kept-file", 4, forged)
	mismatch("forged-file-of-a-source", 4, runRelay(t, 5, forged, "1"))
	mismatch("emptied-kept-file", 2, reading(func(r *relay) { r.files[2] = nil }))
	mismatch("hidden-failure-of-a-source", 4, reading(func(r *relay) { r.Contract.Outputs[0].MaxBytes, r.files[4] = 19, r.files[4][:19] }))

	as := func(r *relay) exporttest.Entries { return exporttest.Unpack(t, r.Export(t, exporttest.Key)) }
	digests := good.Get("indexes/from")
	broken := map[string]brokenEntries{
		"altered-digest":              {"indexes/from", good.Flip("indexes/from", 45)},
		"altered-kept-size":           {"indexes/from", good.Flip("indexes/from", 79)},
		"swapped-digests":             {"indexes/from", good.With("indexes/from", slices.Concat(digests[40:80], digests[:40], digests[80:]))},
		"short-digests":               {"indexes/from", good.With("indexes/from", digests[:200])},
		"long-digests":                {"indexes/from", good.With("indexes/from", append(slices.Clone(digests), 0))},
		"missing-digests":             {near + "indexes/from", good.Without(near + "indexes/from")},
		"altered-source-contract":     {far + "contract.bin", good.Flip(far+"contract.bin", 30)},
		"altered-source-kernel":       {near + "kernel.wasm", good.Flip(near+"kernel.wasm", 30)},
		"altered-source-input":        {far + "inputs/salt", good.Flip(far+"inputs/salt", 0)},
		"missing-source-contract":     {far + "contract.bin", good.Without(far + "contract.bin")},
		"missing-source-submitted":    {far + "kernel-submitted.wasm", good.Without(far + "kernel-submitted.wasm")},
		"swapped-source-submitted":    {far + "kernel-submitted.wasm", good.With(far+"kernel-submitted.wasm", bytes.Replace(first.Submitted, []byte("salt"), []byte("malt"), 1))},
		"extra-file-in-source":        {near + "seal.txt", good.With(near+"seal.txt", nil)},
		"kept-file-in-export":         {"inputs/from/1", good.With("inputs/from/1", second.files[1])},
		"signed-file-past-its-bound":  {"indexes/from", as(reading(func(r *relay) { r.files[6] = make([]byte, 101) }))},
		"signed-source-with-no-files": {"contract.bin", as(second.claiming(func(r *relay) { r.Contract.Inputs[0].Source.Output = "x" }))},
		"signed-source-of-other-size": {"contract.bin", as(second.claiming(func(r *relay) {
			all := contract.JoinAll(r.Kept["from"].Digests[:6])
			r.Contract.Inputs[0].Hash, r.Contract.Inputs[0].Size, r.Contract.Inputs[0].Source.Shards = all.Hash, all.Size, 6
		}))},
	}
	for _, name := range slices.Sorted(maps.Keys(broken)) {
		save(name, broken[name].entries.Pack(t, zip.Deflate), exportVector{Expect: "refuse", Part: broken[name].part})
	}
}
