// Package contract defines all that decides a job's answer, and nothing else.
//
// A valid contract has exactly one encoding, so its hash names the job's
// result for ever. Labels, paths, time-outs and submitters stay outside it.
// Call [Contract.Validate] on a contract that did not come from [Decode]: the
// other packages assume a valid one. docs/spec.md defines the bytes.
package contract

import (
	"cmp"
	"fmt"
	"slices"
)

// Contract is a job as a pure function: equal contracts have equal results.
type Contract struct {
	// Kernel is the hash of the module as admitted, after its rewrite.
	Kernel      Hash     `json:"kernel"`
	Args        []string `json:"args,omitempty"`
	Seed        string   `json:"seed"`
	Shards      uint64   `json:"shards"`
	MemoryBytes uint64   `json:"memory_bytes"`
	// ScratchBytes is zero unless a shard has a working folder, and then bounds the files that it writes.
	ScratchBytes uint64 `json:"scratch_bytes,omitempty"`
	// RevisedSandbox makes it a contract of version 4, whose sandbox lacks faults that earlier versions must keep.
	RevisedSandbox bool `json:"revised_sandbox,omitempty"`
	// ShardClocks makes it one of version 5, in which each shard's clock starts at a second of its own. Set it with [Contract.UseShardClocks].
	ShardClocks bool `json:"shard_clocks,omitempty"`
	// Inputs and Outputs are each sorted by name.
	Inputs  []Input  `json:"inputs,omitempty"`
	Outputs []Output `json:"outputs"`
	// Table is nil unless each shard has a row of its own.
	Table *Table `json:"table,omitempty"`

	// These three need version 5.

	// MayFail is how many shards may fail without failing the job. They add nothing to any output.
	MayFail uint64 `json:"may_fail,omitempty"`
	// Stdout, if set, names the file in /out that also gets a shard's standard output.
	Stdout string `json:"stdout,omitempty"`
	// OnlyShards, if set, picks some shards of a longer job, in rising order. See [Contract.RunsAs].
	OnlyShards []uint64 `json:"only_shards,omitempty"`
}

// UseShardClocks makes c a contract of version 5, which has the revisions of version 4 too.
func (c *Contract) UseShardClocks() { c.RevisedSandbox, c.ShardClocks = true, true }

// NeedsVersion5 reports whether c has a clause that only a contract with [Contract.UseShardClocks] can hold.
func (c *Contract) NeedsVersion5() bool {
	return c.MayFail > 0 || c.Stdout != "" || len(c.OnlyShards) > 0
}

// RunsAs returns the index that a shard's kernel is given, and that decides its seed, its clock and its row of the table.
func (c *Contract) RunsAs(shard uint64) uint64 {
	if shard < uint64(len(c.OnlyShards)) {
		return c.OnlyShards[shard]
	}
	return shard
}

// Input is a file or a folder that every shard can read as /in/NAME.
type Input struct {
	Name string `json:"name"`
	// Hash is that of its bytes if it is whole, that of its [Digest] if it is [Kept], and otherwise that of its index.
	Hash Hash `json:"hash"`
	// Size counts all of a folder's files.
	Size uint64 `json:"size"`
	Kind Kind   `json:"kind,omitempty"`
	// Source is zero unless the input is [Kept].
	Source Source `json:"source,omitzero"`
	// Template has each shard see the file as its row of the [Table] fills it in.
	Template bool `json:"template,omitempty"`
}

// Digest returns that of all the files of a [Kept] input.
func (i Input) Digest() Digest { return Digest{i.Hash, i.Size} }

// Source names the output of an earlier job whose files an input holds: one for each of its shards.
type Source struct {
	Contract Hash   `json:"contract"`
	Output   string `json:"output"`
	Shards   uint64 `json:"shards"`
}

// Kind says what an input is, and how its hash covers it.
type Kind string

// The kinds. A whole file must be fetched whole to be checked. The others have
// an index of their chunks' hashes, which package inputs reads.
const (
	Whole   Kind = ""
	Chunked Kind = "chunked"
	Folder  Kind = "folder"
	// Kept is a folder of the files that an earlier job kept. It has no index: the tree of their digests serves.
	Kept Kind = "kept"
)

// HasIndex reports whether such an input is cut into chunks.
func (k Kind) HasIndex() bool { return k == Chunked || k == Folder }

// Output is a file that every shard writes as /out/NAME, in rows of Length values unless it is kept as it is.
type Output struct {
	Name   string  `json:"name"`
	Type   Type    `json:"type,omitempty"`
	Length uint32  `json:"length,omitempty"`
	Reduce Reducer `json:"reduce"`
	// Keep is the number of rows that [Top] keeps, and zero for other reducers.
	Keep uint32 `json:"keep,omitempty"`
	// MaxBytes bounds one shard's file for [Files], and is zero for other reducers.
	MaxBytes uint64 `json:"max_bytes,omitempty"`
}

// Width returns how many values the output counts for, in the limits of a job and of its kept subtrees.
func (o Output) Width() uint64 {
	if o.Reduce == Files {
		return DigestBytes / ValueBytes
	}
	return uint64(o.Length) * uint64(max(o.Keep, 1))
}

// HasWorkdir reports whether a shard starts in a writable folder that shows its inputs.
func (c *Contract) HasWorkdir() bool { return c.ScratchBytes > 0 }

// WritableBytes bounds all the files that a shard has written, which are kept in memory.
func (c *Contract) WritableBytes() uint64 { return cmp.Or(c.ScratchBytes, MaxOutBytes) }

// OutputIndex returns the place of an output in Outputs, or -1.
func (c *Contract) OutputIndex(name string) int {
	return slices.IndexFunc(c.Outputs, func(o Output) bool { return o.Name == name })
}

// FilesOutput is [Contract.OutputIndex] for an output that must keep files.
func (c *Contract) FilesOutput(name string) (int, error) {
	var others []string
	for i, output := range c.Outputs {
		if output.Reduce == Files && output.Name == name {
			return i, nil
		} else if output.Reduce == Files {
			others = append(others, output.Name)
		}
	}
	if len(others) == 0 {
		return 0, fmt.Errorf(`that job keeps no files as %.220q: none of its outputs has reduce = "files"`, name)
	}
	return 0, fmt.Errorf("that job keeps no files as %.220q, but only as %q", name, others)
}

// BlobIndex returns the place of the input whose bytes or index have a hash, or -1. A [Kept] input has neither.
func (c *Contract) BlobIndex(hash Hash) int {
	return slices.IndexFunc(c.Inputs, func(input Input) bool { return input.Hash == hash && input.Kind != Kept })
}

// ReadsKeptFiles reports whether any input is [Kept].
func (c *Contract) ReadsKeptFiles() bool {
	return slices.ContainsFunc(c.Inputs, func(input Input) bool { return input.Kind == Kept })
}

// UploadedBytes returns the size of the inputs that come with the job: all but the kept ones.
func (c *Contract) UploadedBytes() (bytes uint64) {
	for _, input := range c.Inputs {
		if input.Kind != Kept {
			bytes += input.Size
		}
	}
	return bytes
}

// KeepsFiles reports whether any output has the reducer [Files].
func (c *Contract) KeepsFiles() bool { return c.FileBytes() > 0 }

// FileBytes returns the most that one shard can keep in files.
func (c *Contract) FileBytes() (bytes uint64) {
	for _, output := range c.Outputs {
		bytes += output.MaxBytes
	}
	return bytes
}

// RowBytes returns the size of one row as a kernel writes it.
func (o Output) RowBytes() int { return int(o.Length) * ValueBytes }

// Type is the type of an output's values.
type Type string

// The types. A kernel writes both as 8 little-endian bytes.
const (
	I64 Type = "i64"
	F64 Type = "f64"
)

// Reducer says how two subtrees' values of an output combine.
type Reducer string

// The reducers.
const (
	Sum    Reducer = "sum"
	Min    Reducer = "min"
	Max    Reducer = "max"
	Top    Reducer = "top"
	Concat Reducer = "concat"
	// Files keeps each shard's bytes as they are. Only their [Digest] is part of a value.
	Files Reducer = "files"
)

// OneRow reports whether every shard writes exactly one row.
func (r Reducer) OneRow() bool { return r == Sum || r == Min || r == Max }
