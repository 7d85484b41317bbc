package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func runLocally(ctx context.Context, c *contract.Contract, kernel []byte, files map[string][]byte) (history.Answer, error) {
	runner, err := compute.Load(sandbox.DefaultEngine, c, kernel, inputs.Memory(c, files))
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
	files, noInputs := export.Inputs()
	if err := errors.Join(noKernel, noInputs); err != nil {
		return sealed, result, err
	}
	answer, err := runLocally(ctx, export.Contract, kernel, files)
	return export.Seal.Result, answer.Result, err
}
