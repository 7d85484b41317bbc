package vectors

import (
	"archive/zip"
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

func lenientContract(shards int, mayFail uint64, typ contract.Type, reducer contract.Reducer) *contract.Contract {
	c := plainContract(shards, typ, 1, reducer)
	c.UseShardClocks()
	c.MayFail = mayFail
	return c
}

func failureVectors() (vectors []contractVector) {
	full := func() *contract.Contract {
		c := lenientContract(2, contract.MaxMayFail, contract.I64, contract.Sum)
		c.Stdout, c.OnlyShards = "printed.txt", []uint64{0, 7, contract.MaxShards - 1}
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
	vectors = []contractVector{{Why: "every clause of version 5", Contract: full().Encode(), Fields: full(), Hash: full().Hash()}}
	one := lenientContract(1, 1, contract.I64, contract.Sum).Encode()
	refuse("no shard may fail", append(bytes.Clone(one[:len(one)-1]), 0))
	refuse("may-fail in version 4", bytes.Replace(one, []byte("/5/"), []byte("/4/"), 1))
	spoil("stdout in version 4", func(c *contract.Contract) { c.ShardClocks, c.MayFail, c.OnlyShards = false, 0, nil })
	spoil("only-shards in version 4", func(c *contract.Contract) { c.ShardClocks, c.MayFail, c.Stdout = false, 0, "" })
	spoil("too many shards may fail", func(c *contract.Contract) { c.MayFail++ })
	spoil("a path for stdout", func(c *contract.Contract) { c.Stdout = "a/b" })
	spoil("too few listed shards", func(c *contract.Contract) { c.Shards = 4 })
	spoil("a shard listed twice", func(c *contract.Contract) { c.OnlyShards[1] = 0 })
	spoil("a listed shard out of range", func(c *contract.Contract) { c.OnlyShards[2]++ })
	return vectors
}

func failureTreeVectors() (vectors []treeVector) {
	add := func(why string, mayFail uint64, typ contract.Type, reducer contract.Reducer, files ...hexBytes) {
		v := treeVector{Why: why, Contract: lenientContract(len(files), mayFail, typ, reducer).Encode()}
		for _, file := range files {
			v.Files = append(v.Files, []hexBytes{file})
		}
		v.treeAnswer = computeTree(v)
		vectors = append(vectors, v)
	}
	const f64, i64 = contract.F64, contract.I64
	bad := hexBytes("?")
	add("no shard fails, though one may", 1, i64, contract.Sum, raw[int64](1), raw[int64](2))
	add("a failed shard adds no zero", 2, f64, contract.Sum, bad, raw(math.Copysign(0, -1)), raw(math.NaN()))
	add("failed shards keep their places in the tree", 1, f64, contract.Sum, bad, raw(1e16), raw(1.0), raw(1.0))
	add("a failed shard is no minimum", 2, i64, contract.Min, bad, bad, raw[int64](5), raw[int64](7))
	add("a failed shard is no maximum", 1, i64, contract.Max, raw[int64](-5), bad)
	add("every shard of a sum fails", 3, f64, contract.Sum, bad, bad, bad)
	add("every shard of a top fails", 3, i64, contract.Top, bad, bad)
	add("a failed shard of a concat", 1, i64, contract.Concat, raw[int64](1, 2), bad, nil, raw[int64](3))
	add("one failure too many", 2, i64, contract.Sum, bad, raw[int64](1), bad, raw[int64](1), bad, bad)
	return vectors
}

func failureValueVectors() (vectors []valueVector) {
	add := func(why string, refuse bool, mayFail uint64, reducer contract.Reducer, root string) {
		vectors = append(vectors, valueVector{why, lenientContract(2, mayFail, contract.I64, reducer).Encode(), hexBytes(root), refuse})
	}
	add("the second shard has failed", false, 1, contract.Sum, "\x02\x02\x0a")
	add("both shards have failed", false, 2, contract.Sum, "\x04\x00\x02")
	add("a row though all shards have failed", true, 2, contract.Sum, "\x04\x00\x02\x00")
	add("a row of a concat though all shards have failed", true, 2, contract.Concat, "\x04\x00\x02\x02\x00")
	add("no row though one shard has not failed", true, 2, contract.Min, "\x02\x00")
	add("the sum of two though one has failed", true, 1, contract.Sum, "\x02\x00\xfc\xff\xff\xff\xff\xff\xff\xff\xff\x03")
	add("a root with too many failed shards", true, 1, contract.Sum, "\x04\x00\x02")
	add("a failed shard twice", true, 2, contract.Sum, "\x04\x00\x00")
	add("a failed shard past the end", true, 2, contract.Sum, "\x02\x04\x00")
	add("a failed shard below 0", true, 2, contract.Sum, "\x02\x01\x00")
	add("-1 failed shards", true, 2, contract.Sum, "\x01\x00")
	return vectors
}

// faultySpec is for a job whose every third shard fails, from shard 1 on.
func faultySpec(shards uint64) jobfile.Spec {
	return jobfile.Spec{
		Kernel: must(os.ReadFile("kernel/faulty.wasm")), Args: []string{"3", "1"}, Seed: "vectors", Shards: shards, MayFail: 6, Stdout: "printed",
		Outputs: append(plainContract(1, contract.F64, 2, contract.Sum).Outputs, contract.Output{Name: "printed", Reduce: contract.Files}),
	}
}

func failureExportVectors(t *testing.T, save func(name string, archive []byte, v exportVector)) {
	match := func(name string, job exporttest.Job) {
		save(name, job.Export(t, exporttest.Key), exportVector{Expect: "match", ResultHash: job.Seal(t).Result, PoolKey: exporttest.PoolKey.String()})
	}
	mismatch := func(name string, shard uint64, job exporttest.Job) {
		save(name, job.Export(t, exporttest.Key), exportVector{Expect: "mismatch", FirstShard: &shard})
	}
	changed := func(shards uint64, change func(*jobfile.Spec)) exporttest.Job {
		spec := faultySpec(shards)
		change(&spec)
		return runSpec(t, spec)
	}
	source := runSpec(t, faultySpec(19))
	match("failed-shards", source)
	match("failed-shards-in-large-subtrees", source.At(t, 3))
	match("failed-shards-in-a-workdir", changed(5, func(s *jobfile.Spec) { s.Workdir = true }))
	match("all-shards-failed", changed(3, func(s *jobfile.Spec) { s.Args = []string{"1", "0"} }))
	match("only-some-shards", changed(100, func(s *jobfile.Spec) {
		s.OnlyShards, s.Args = []uint64{2, 4, 99}, []string{"{n}", "1"}
		s.Table, s.Cases = append([]byte("n\n"), bytes.Repeat([]byte("2\n3\n"), 50)...), 100
	}))

	// claiming returns the job with the value of another shard in place of one.
	claiming := func(job exporttest.Job, shard uint64, add func(*reduce.Folder) error) exporttest.Job {
		folder := reduce.NewFolder(job.Contract, shard)
		if err := add(folder); err != nil {
			t.Fatal(err)
		}
		job.Values = slices.Clone(job.Values)
		job.Values[shard] = must(folder.Encode())
		return job
	}
	short := runSpec(t, faultySpec(4))
	mismatch("sound-shard-called-failed", 2, claiming(short, 2, (*reduce.Folder).AddFailure))
	mismatch("failed-shard-called-sound", 1, claiming(short, 1, func(f *reduce.Folder) error { return f.AddShard([][]byte{nil, raw(1.0, 0)}) }))
	entries := exporttest.Unpack(t, short.Export(t, exporttest.Key))
	silent := bytes.Replace(entries.Get("outputs.json"), []byte(`"failed shards":[["1"]],`), nil, 1)
	save("failed-shards-left-out", entries.With("outputs.json", silent).Pack(t, zip.Store), exportVector{Expect: "refuse", Part: "outputs.json"})

	// Each is allowed in its own subtree, and every hash is right.
	excess, seal := changed(5, func(s *jobfile.Spec) { s.MayFail = 2 }), short.Seal(t)
	entries, root := exporttest.Unpack(t, excess.Export(t, exporttest.Key)), excess.Open(t).Root
	seal.Subtrees, excess.Contract.MayFail = excess.Seal(t).Subtrees, 1
	seal.Contract, seal.Result = excess.Contract.Hash(), reduce.ResultHash(excess.Contract, root)
	save("too-many-failed-shards", entries.With("contract.bin", excess.Contract.Encode()).Resealed(seal).Pack(t, zip.Store), exportVector{Expect: "refuse", Part: "subtrees.bin"})

	// reading returns a job that reads what the source has printed, or says that it has.
	reading := func(source exporttest.Job, printed func(shard uint64) []byte) exporttest.Job {
		dir, kept := t.TempDir(), exporttest.Kept{By: source}
		for shard := range source.Contract.Shards {
			kept.Digests = append(kept.Digests, contract.DigestOf(printed(shard)))
			if err := compute.KeepIn(dir)("printed", shard, printed(shard)); err != nil {
				t.Fatal(err)
			}
		}
		job := changed(4, func(s *jobfile.Spec) {
			s.Args = []string{"9", "8"}
			s.InputResults = map[string]jobfile.Result{"from": {Contract: source.Contract, Root: source.Open(t).Root, Output: "printed", Files: dir}}
		})
		job.Kept = map[string]exporttest.Kept{"from": kept}
		return job
	}
	without := func(failed ...uint64) func(uint64) []byte {
		return func(shard uint64) []byte {
			if slices.Contains(failed, shard) {
				return nil
			}
			return fmt.Appendln(nil, "shard", shard)
		}
	}
	match("source-with-failed-shards", reading(short, without(1)))
	forged := reading(claiming(short, 2, (*reduce.Folder).AddFailure), without(1, 2))
	mismatch("sound-shard-of-a-source-called-failed", 2, forged)
	mismatch("wrong-file-called-a-failure", 2, claiming(forged, 2, (*reduce.Folder).AddFailure))
}
