package flood

import (
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// JobRecord is what a reader needs to find a job and check it. It holds only what the
// job's export proves, so that the check of a study can make it again.
type JobRecord struct {
	ID           string        `json:"job"`
	State        client.State  `json:"state"`
	Shards       uint64        `json:"shards"`
	ContractHash contract.Hash `json:"contract_hash"`
	ResultHash   contract.Hash `json:"result_hash,omitzero"`
	Label        string        `json:"label"`
	JobFile      string        `json:"job_file"` // within the results folder
	Kernel       contract.Hash `json:"kernel_hash"`
	// Depths is the hash of a years job's input, which is the rows of the jobs labelled DepthsFrom, in order of flow.
	Depths     contract.Hash `json:"depths_hash,omitzero"`
	DepthsFrom []string      `json:"depths_from,omitempty"`
}

// SealedByPool reports whether untrusted machines agreed on this result.
func (r JobRecord) SealedByPool() bool { return r.State == client.Sealed && r.ID != client.LocalID }

// Record returns the job without its outputs.
func (j *Job) Record() JobRecord {
	r, c := j.Result, j.File.Contract
	record := JobRecord{
		ID: r.ID, State: r.State, Shards: r.Shards, ContractHash: r.ContractHash, ResultHash: r.ResultHash,
		Label: j.Label, JobFile: path.Join(jobsFolder, j.Label, jobFileName), Kernel: c.Kernel,
	}
	for _, input := range c.Inputs {
		if input.Name == sim.DepthsInput {
			record.Depths = input.Hash
		}
	}
	return record
}

// Jobs returns each of the study's jobs once, a flows job before the years that use it.
func (r *Results) Jobs() (jobs []JobRecord) {
	for _, s := range r.Scenarios {
		for _, job := range s.Jobs {
			if !slices.ContainsFunc(jobs, func(other JobRecord) bool { return other.Label == job.Label }) {
				jobs = append(jobs, job)
			}
		}
	}
	return jobs
}

// HasRun reports whether any run has left the years of a scenario in the results folder dir.
func HasRun(dir, scenario string) bool {
	_, err := os.Stat(filepath.Join(dir, jobsFolder, scenario+"-years", jobFileName))
	return err == nil
}
