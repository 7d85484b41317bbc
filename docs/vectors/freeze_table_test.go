package vectors

import (
	"archive/zip"
	"bytes"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func tableVectors() (vectors []contractVector) {
	full := func() *contract.Contract {
		c := plainContract(3, contract.I64, 1, contract.Sum)
		c.Table = &contract.Table{Rows: 3, Columns: []string{"Rain (mm)", "a", "\uFF5E", "🌊"}}
		c.Inputs = []contract.Input{{Name: contract.TableInput, Kind: contract.Chunked}, {Name: "a", Size: 1, Template: true}, {Name: "b", Size: 1<<24 - 1, Template: true}}
		return c
	}
	encoded := full().Encode()
	vectors = []contractVector{
		{Why: "a table, and the largest templates", Contract: encoded, Fields: full(), Hash: full().Hash()},
		{Why: "a template's clause with a body", Contract: append(bytes.Clone(encoded[:len(encoded)-1]), 1, 0), Refuse: true},
	}
	spoil := func(why string, change func(*contract.Contract)) {
		c := full()
		change(c)
		vectors = append(vectors, contractVector{Why: why, Contract: c.Encode(), Refuse: true})
	}
	spoil("more shards than rows", func(c *contract.Contract) { c.Shards++ })
	spoil("too many rows", func(c *contract.Contract) { c.Table.Rows = 1<<30 + 1 })
	spoil("no columns", func(c *contract.Contract) { c.Table.Columns = nil })
	spoil("a column with no name", func(c *contract.Contract) { c.Table.Columns[0] = "" })
	spoil("a column twice", func(c *contract.Contract) { c.Table.Columns[0] = "a" })
	spoil("columns in the order of UTF-16", func(c *contract.Contract) { slices.Reverse(c.Table.Columns[2:]) })
	spoil("a brace in a column", func(c *contract.Contract) { c.Table.Columns[1] = "a}" })
	spoil("too long a column", func(c *contract.Contract) { c.Table.Columns[1] = "a" + strings.Repeat("é", 100) })
	spoil("a table with no rows' input", func(c *contract.Contract) { c.Inputs = c.Inputs[1:] })
	spoil("a folder for a table", func(c *contract.Contract) { c.Inputs[0].Kind = contract.Folder })
	spoil("a table's input with no table", func(c *contract.Contract) { c.Table, c.Inputs = nil, c.Inputs[:1] })
	spoil("a template with no table", func(c *contract.Contract) { c.Table, c.Inputs = nil, c.Inputs[1:] })
	spoil("a table that is a template", func(c *contract.Contract) { c.Inputs[0].Kind, c.Inputs[0].Template = contract.Whole, true })
	spoil("a template in chunks", func(c *contract.Contract) { c.Inputs[1].Kind = contract.Chunked })
	spoil("too large templates", func(c *contract.Contract) { c.Inputs[1].Size++ })
	return vectors
}

func runSpec(t *testing.T, spec jobfile.Spec) exporttest.Job {
	return runFile(t, must(jobfile.New(spec)))
}

func runFile(t *testing.T, job *jobfile.Job) exporttest.Job {
	runner := must(job.Runner(sandbox.DefaultEngine))
	defer runner.Close()
	made := exporttest.Job{
		Contract: job.Contract, Submitted: job.Submitted, Admitted: job.Admitted,
		Inputs: map[string][]byte{}, Indexes: map[string]*inputs.Index{}, Values: keptValues(t, runner),
	}
	for i, input := range job.Contract.Inputs {
		if input.Kind == contract.Kept {
			continue
		}
		made.Inputs[input.Name], made.Indexes[input.Name] = must(job.Chunk(i, inputs.Chunk{Size: input.Size})), job.Local.Indexes[i]
	}
	return made
}

func tableExportVectors(t *testing.T, save func(name string, archive []byte, v exportVector)) {
	run := func() exporttest.Job {
		return runSpec(t, jobfile.Spec{
			Kernel: must(os.ReadFile("kernel/echo.wasm")), Outputs: keepingContract(1, 1<<17).Outputs,
			Table: []byte("a,pluie ≈,long\n1,2,\n{pluie ≈},{{},\n,\"x\ny\",\nlast,row," + strings.Repeat("x", 65_000) + "\n"),
			Cases: 4, TextColumns: []string{"a", "pluie ≈", "long"},
			Args:      []string{"{a}", "{a}{pluie ≈}-{a}", "{{a}} {{}a} {{{}} {} {a {1} }a{", "{long}"},
			Inputs:    map[string][]byte{"plain": []byte("{a}")},
			Templates: map[string][]byte{"empty": {}, "settings": []byte("\xff{a}\r\nrain = {pluie ≈}{")},
		})
	}
	match := func(name string, job exporttest.Job) {
		archive := exporttest.Unpack(t, job.Export(t, exporttest.Key)).Pack(t, zip.Deflate)
		save(name, archive, exportVector{Expect: "match", ResultHash: job.Seal(t).Result, PoolKey: exporttest.PoolKey.String()})
	}
	match("table", run())
	cut := run()
	cut.Indexes[contract.TableInput] = cutEvery(1<<20, cut.Inputs[contract.TableInput][:20])
	rest := cut.Inputs[contract.TableInput][20:]
	cut.Indexes[contract.TableInput].Chunks = append(cut.Indexes[contract.TableInput].Chunks, inputs.Chunk{Hash: contract.HashOf(rest), Offset: 20, Size: uint64(len(rest))})
	cut.Contract.Inputs[0].Kind, cut.Contract.Inputs[0].Hash = contract.Chunked, contract.HashOf(cut.Indexes[contract.TableInput].Encode())
	match("table-in-chunks", cut)

	// Each fails the last shard, whose row ends at the offset in bytes 32 to 39.
	broken := map[string]func(rows []byte) []byte{
		"row-past-the-table":   func(rows []byte) []byte { return rows[:len(rows)-1] },
		"row-that-ends-first":  func(rows []byte) []byte { clear(rows[32:40]); return rows },
		"row-cut-short":        func(rows []byte) []byte { rows[39]--; return rows },
		"row-with-a-byte-over": func(rows []byte) []byte { rows[39]++; return append(rows, 0) },
		"row-with-a-zero-byte": func(rows []byte) []byte { return bytes.Replace(rows, []byte("last"), []byte("la\x00t"), 1) },
	}
	for _, name := range slices.Sorted(maps.Keys(broken)) {
		job := run()
		rows := broken[name](job.Inputs[contract.TableInput])
		job.Inputs[contract.TableInput], job.Contract.Inputs[0].Hash, job.Contract.Inputs[0].Size = rows, contract.HashOf(rows), uint64(len(rows))
		save(name, exporttest.Unpack(t, job.Export(t, exporttest.Key)).Pack(t, zip.Deflate), exportVector{Expect: "mismatch", FirstShard: new(uint64(3))})
	}
}
