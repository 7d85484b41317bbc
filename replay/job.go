package replay

import (
	"errors"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// Job returns the export as a job to submit to another pool. A pool admits
// kernels itself, so the kernel as submitted must still become the contract's.
func Job(export *bundle.Export) (*jobfile.Job, error) {
	kernel, err := export.SubmittedKernel()
	if err != nil {
		return nil, err
	}
	inputs, err := export.Inputs()
	if err != nil {
		return nil, err
	}
	c := export.Contract
	job, err := jobfile.New(jobfile.Spec{
		Name: "replay of " + export.Seal.Result.String()[:12], Kernel: kernel, Inputs: inputs,
		Args: c.Args, Seed: c.Seed, Shards: c.Shards, MemoryBytes: c.MemoryBytes, Outputs: c.Outputs,
	})
	if err != nil || job.Contract.Hash() != export.Seal.Contract {
		return nil, errors.New("this release does not admit kernel-submitted.wasm as the contract's kernel, so only a replay without a pool can run it")
	}
	return job, nil
}
