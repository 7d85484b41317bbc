package kernels

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestNativeKernelsGiveTheSandboxsBits(t *testing.T) {
	const shards = 5
	for _, job := range []Job{{}, {Sums: 5000, Top: true, Seed: "other"}, {Sums: Map, Wet: MapWet}, {Sums: 1234, Wet: 1200}, {Sums: 1234, Wet: 300, Scattered: true}} {
		job.Shards = shards
		program, native, folder := must(job.Load()), must(NativeFor(job.Contract())), reduce.NewFolder(job.Contract(), 0)
		want := must((&compute.Runner{Program: program, Contract: job.Contract()}).Job(t.Context()))
		program.Close()
		var outputs [][]byte
		for shard := range uint64(shards) {
			outputs = native.Run(shard, outputs)
			if err := folder.AddShard(outputs); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(must(folder.Encode()), want.Encode()) {
			t.Errorf("%+v differs", job)
		}
	}
}

func TestOtherJobsHaveNoNativeKernel(t *testing.T) {
	others := []Job{{Shards: 1, Input: []byte("x"), Unread: true}, {Shards: 1, Trap: []uint64{0}}, {Shards: 1, FileBytes: 10}}
	if at := slices.IndexFunc(others, func(job Job) bool { _, err := NativeFor(job.Contract()); return err == nil }); at >= 0 {
		t.Errorf("%+v was taken", others[at])
	}
}
