package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math/rand/v2"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// The kinds of job that analysts order.
const (
	plain     = "plain"
	tiny      = "tiny"
	wide      = "wide"   // a value as in the main run
	large     = "large"  // values too large to travel with a vote
	upload    = "upload" // an input of several MB
	strict    = "strict"
	screening = "screening"
	failing   = "failing"
	cancelled = "cancelled"
	extended  = "extended"
)

// jobKinds has each kind as often as it is ordered.
var jobKinds = []string{plain, plain, plain, wide, wide, large, upload, strict, screening, screening, failing, cancelled, extended}

// Sizes are for a job that lasts seconds, and for half an hour of them on a few GB of disk.
const (
	usualShards = 4000
	heavyShards = 48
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
	case upload:
		job.Shards, job.Input = 1+random.Uint64N(heavyShards), make([]byte, inputBytes+random.IntN(inputBytes))
		_, _ = rand.NewChaCha8(contract.HashOf([]byte(key))).Read(job.Input)
	case strict, screening:
		job.Assurance = kind
	case failing:
		job.Trap, job.Exit = []uint64{random.Uint64N(job.Shards)}, []uint64{random.Uint64N(job.Shards)}
	}
	return job
}

// prepare returns a job as it is submitted, and as an order with the answer from a run on this machine.
func prepare(ctx context.Context, job kernels.Job, kind string) (*jobfile.Job, history.Order, error) {
	c := job.Contract()
	order := history.Order{Key: job.Name, Kind: kind, Contract: c.Hash(), Shards: c.Shards}
	file, err := jobfile.New(jobfile.Spec{
		Name: job.Name, Assurance: job.Assurance, Kernel: kernels.Sums, Args: c.Args, Seed: c.Seed,
		Shards: c.Shards, MemoryBytes: c.MemoryBytes, Inputs: job.Inputs(), Outputs: c.Outputs,
	})
	if err == nil {
		order.Answer, err = runLocally(ctx, c, file.Admitted, job.Inputs())
	}
	return file, order, err
}

func runLocally(ctx context.Context, c *contract.Contract, kernel []byte, inputs map[string][]byte) (history.Answer, error) {
	runner, err := compute.Load(sandbox.DefaultEngine, c, kernel, inputs)
	if err != nil {
		return history.Answer{}, err
	}
	defer runner.Close()
	runner.Cores = 1
	root, err := runner.Job(ctx)
	if failure, ok := errors.AsType[*compute.Failure](err); ok {
		return history.Answer{FailedShard: &failure.Shard}, nil
	} else if err != nil {
		return history.Answer{}, err
	}
	return history.Answer{Result: reduce.ResultHash(c, root), Outputs: hashOutputs(root.Outputs())}, nil
}

func hashOutputs(outputs reduce.Outputs) contract.Hash {
	if outputs == nil {
		return contract.Hash{}
	}
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode(outputs) // outputs that cannot be written match no others
	return contract.Hash(hash.Sum(nil))
}

func viewOf(job client.Job) history.View {
	return history.View{
		Job: job.ID, Contract: job.ContractHash, State: job.State,
		Accepted: job.Accepted, Screened: job.Screened, Runs: job.Runs, Disputed: job.Dispute != nil,
		Answer: history.Answer{Result: job.ResultHash, Outputs: hashOutputs(job.Outputs), FailedShard: job.FailedShard},
	}
}

// replay does what a regulator would with an export.
func replay(ctx context.Context, file []byte) *history.Replay {
	r := &history.Replay{File: contract.HashOf(file)}
	var err error
	if r.Sealed, r.Result, err = rerun(ctx, file); err != nil {
		r.Error = err.Error()
	}
	return r
}

func rerun(ctx context.Context, file []byte) (sealed, result contract.Hash, err error) {
	export, err := bundle.Read(bytes.NewReader(file), int64(len(file)), nil)
	if err != nil {
		return sealed, result, err
	}
	kernel, noKernel := export.Kernel()
	inputs, noInputs := export.Inputs()
	if err := errors.Join(noKernel, noInputs); err != nil {
		return sealed, result, err
	}
	answer, err := runLocally(ctx, export.Contract, kernel, inputs)
	return export.Seal.Result, answer.Result, err
}
