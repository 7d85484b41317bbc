package bundle_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
)

func sumOf(t *testing.T, values ...int64) (*contract.Contract, *reduce.Value) {
	c := &contract.Contract{
		Shards: uint64(len(values)), MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}},
	}
	folder := reduce.NewFolder(c, 0)
	for _, value := range values {
		if err := folder.AddShard([][]byte{binary.LittleEndian.AppendUint64(nil, uint64(value))}); err != nil {
			t.Fatal(err)
		}
	}
	root, _ := folder.Value()
	return c, root
}

func TestALinkIsShownOnlyIfTheOutputsAreTheResults(t *testing.T) {
	c, root := sumOf(t, 5, -7)
	honest, _ := bundle.ResultFolder(c, root)
	data, _ := io.ReadAll(honest.Open())
	if !bytes.HasSuffix(data, []byte("\xfe\xff\xff\xff\xff\xff\xff\xff")) {
		t.Fatalf("the folder ends with %x, not -2", data[len(data)-8:])
	}
	files := []inputs.File{{Path: ".contract", Size: uint64(len(c.Encode()))}, {Path: ".root", Size: 1}, {Path: "x", Size: 8}}
	for _, want := range [][]bundle.Link{{{Input: "in", Contract: c.Hash(), Result: reduce.ResultHash(c, root)}}, nil} {
		job, index := sampleJob(), &inputs.Index{Files: files, Chunks: []inputs.Chunk{{Hash: contract.HashOf(data), Size: uint64(len(data))}}}
		job.Contract.Inputs = []contract.Input{{Name: "in", Hash: contract.HashOf(index.Encode()), Size: uint64(len(data)), Kind: contract.Folder}}
		job.Inputs, job.Indexes = map[string][]byte{"in": data}, map[string]*inputs.Index{"in": index}
		if got := job.Open(t).Links(); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		data[len(data)-8]++
	}
	if _, err := bundle.ResultFolder(sumOf(t, math.MaxInt64, 1)); err == nil {
		t.Error("a sum of 65 bits was cut short")
	}
}
