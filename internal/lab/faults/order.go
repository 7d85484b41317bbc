package faults

import (
	"context"
	"math/rand/v2"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// The kinds of job that analysts order.
const (
	plain     = "plain"
	tiny      = "tiny"
	wide      = "wide"   // a value as in the main run
	large     = "large"  // values too large to travel with a vote
	floodMaps = "maps"   // large values, and enough of them to merge
	upload    = "upload" // an input of several MB
	strict    = "strict"
	screening = "screening"
	failing   = "failing"
	cancelled = "cancelled"
	extended  = "extended"
)

// jobKinds has each kind as often as it is ordered.
var jobKinds = []string{plain, plain, plain, wide, wide, large, floodMaps, upload, strict, screening, screening, failing, cancelled, extended}

// Sizes are for a job that lasts seconds, and for half an hour of them on a few GB of disk.
const (
	usualShards = 4000
	heavyShards = 48
	mapShards   = 400
	tinyShards  = 8
	largeSums   = 50_000
	inputBytes  = 2 << 20
)

// drawJob describes a job that no other has the contract of, since its seed is its key.
func drawJob(random *rand.Rand, kind, key string) kernels.Job {
	job := kernels.Job{Name: key, Seed: key, Shards: 1 + random.Uint64N(usualShards), Sums: kernels.SmallValue, Top: true}
	switch kind {
	case tiny:
		job.Shards = 1 + random.Uint64N(tinyShards)
	case wide:
		job.Sums = kernels.MainRun
	case large:
		job.Shards, job.Sums = 1+random.Uint64N(heavyShards), largeSums
	case floodMaps:
		job = drawMaps(random, key)
	case extended, screening:
		if random.IntN(mapsOneIn) == 0 {
			job = drawMaps(random, key)
		}
		if kind == screening {
			job.Assurance = kind
		}
	case upload:
		job.Shards, job.Input = 1+random.Uint64N(heavyShards), make([]byte, inputBytes+random.IntN(inputBytes))
		_, _ = rand.NewChaCha8(contract.HashOf([]byte(key))).Read(job.Input)
	case strict:
		job.Assurance = kind
	case failing:
		job.Trap, job.Exit = []uint64{random.Uint64N(job.Shards)}, []uint64{random.Uint64N(job.Shards)}
	}
	return job
}

// One in mapsOneIn of the jobs that are extended or screened writes maps too.
const mapsOneIn = 3

// drawMaps has few wet cells, which keeps the disks small and changes nothing else.
func drawMaps(random *rand.Rand, key string) kernels.Job {
	return kernels.Job{Name: key, Seed: key, Shards: 1 + random.Uint64N(mapShards), Sums: kernels.Map, Wet: kernels.MapWet / 20}
}

// prepare returns a job as it is submitted, and as an order with the answer from a run on this machine.
func prepare(ctx context.Context, job kernels.Job, kind string) (*jobfile.Job, history.Order, error) {
	c := job.Contract()
	order := history.Order{Key: job.Name, Kind: kind, Contract: c.Hash(), Shards: c.Shards}
	kernel, _ := job.Kernel()
	file, err := jobfile.New(jobfile.Spec{
		Name: job.Name, Assurance: job.Assurance, Kernel: kernel, Args: c.Args, Seed: c.Seed,
		Shards: c.Shards, MemoryBytes: c.MemoryBytes, Inputs: job.Inputs(), Outputs: c.Outputs,
	})
	if err == nil {
		order.Answer, err = runLocally(ctx, c, file.Admitted, job.Inputs())
	}
	return file, order, err
}
