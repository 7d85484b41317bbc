package main

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestAnEstimateCountsTheMemoryOfLargeScratchFiles(t *testing.T) {
	tier.Long(t)
	// The kernel writes from half to one and a half times so much.
	for mebibytes, counted := range map[int]uint64{8: 0, 130: 130 << 20} {
		path, err := kernels.Job{Shards: 2, FileBytes: mebibytes << 20, Unkept: true}.Write(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		file, err := jobfile.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		tried, err := takeSample(t.Context(), file, within(0))
		if more := tried.request(file, 1, 2).MemoryBytes - file.Contract.MemoryBytes; err != nil || more < counted/2 || more > 2*counted {
			t.Errorf("files of about %d MiB count as %d MiB: %v", mebibytes, more>>20, err)
		}
	}
}
