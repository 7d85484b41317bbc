package replay

import (
	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// Job returns the export as a job to submit to another pool. It reads its inputs from the export, which must stay open.
func Job(export *bundle.Export) (job *jobfile.Job, err error) {
	if err := CheckKernel(export); err != nil {
		return nil, err
	}
	job = &jobfile.Job{
		Name: "replay of " + export.Seal.Result.String()[:12], Assurance: jobfile.DefaultAssurance,
		Timeout: jobfile.DefaultTimeout, Contract: export.Contract,
	}
	if job.Submitted, err = export.SubmittedKernel(); err != nil {
		return nil, err
	}
	if job.Admitted, err = export.Kernel(); err != nil {
		return nil, err
	}
	job.Local, err = export.LocalInputs()
	return job, err
}
