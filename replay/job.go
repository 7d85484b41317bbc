package replay

import (
	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// Job returns the export as a job to submit to another pool.
func Job(export *bundle.Export) (*jobfile.Job, error) {
	if err := CheckKernel(export); err != nil {
		return nil, err
	}
	kernel, err := export.SubmittedKernel()
	if err != nil {
		return nil, err
	}
	inputs, err := export.Inputs()
	if err != nil {
		return nil, err
	}
	c := export.Contract
	return jobfile.New(jobfile.Spec{
		Name: "replay of " + export.Seal.Result.String()[:12], Kernel: kernel, Inputs: inputs,
		Args: c.Args, Seed: c.Seed, Shards: c.Shards, MemoryBytes: c.MemoryBytes, Outputs: c.Outputs,
	})
}
