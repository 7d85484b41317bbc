package flood

import (
	"bytes"
	"context"
	"os"
	"path/filepath"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A Runner computes a job and sets its result, or fails. It is given many at once. Neither
// [Local] nor [Pool] computes an unchanged job twice.
type Runner interface {
	Run(ctx context.Context, job *Job) error
}

// Progress is told how many of a job's shards are done, and why it waits if it does.
// Calls for different jobs may overlap.
type Progress func(job *Job, done uint64, waiting string)

func (p Progress) tell(job *Job, done uint64, waiting string) {
	if p != nil {
		p(job, done, waiting)
	}
}

func (j *Job) note(name string) string { return filepath.Join(filepath.Dir(j.Path), name) }

// Local runs jobs on this machine's cores.
type Local struct{ Progress Progress }

// localNote is a job's result hash, then its encoded root value.
const localNote = "result.cache"

// Run implements Runner.
func (l Local) Run(ctx context.Context, job *Job) (err error) {
	root := job.rememberedRoot()
	if root == nil {
		if root, err = l.compute(ctx, job); err != nil {
			return err
		}
	}
	job.Result = client.Computed(job.File.Name, job.File.Contract, root)
	return nil
}

// localTurns lets one job fill the cores that another's last shards leave idle. More would only take memory.
var localTurns = semaphore.NewWeighted(2)

// rememberedRoot returns nil unless the note is whole and of this contract, both
// of which its hash shows.
func (j *Job) rememberedRoot() *reduce.Value {
	data, _ := os.ReadFile(j.note(localNote))
	size := min(len(contract.Hash{}), len(data))
	root, err := reduce.DecodeRoot(j.File.Contract, data[size:])
	if err != nil {
		return nil
	}
	if hash := reduce.ResultHash(j.File.Contract, root); !bytes.Equal(hash[:], data[:size]) {
		return nil
	}
	return root
}

func (l Local) compute(ctx context.Context, job *Job) (*reduce.Value, error) {
	if err := localTurns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer localTurns.Release(1)
	runner, err := job.File.Runner(sandbox.DefaultEngine)
	if err != nil {
		return nil, err
	}
	defer runner.Close()
	runner.Progress = func(done uint64) { l.Progress.tell(job, done, "") }
	l.Progress.tell(job, 0, "")
	root, err := runner.Job(ctx)
	if err != nil {
		return nil, err
	}
	hash := reduce.ResultHash(job.File.Contract, root)
	return root, os.WriteFile(job.note(localNote), append(hash[:], root.Encode()...), 0o644)
}

// forget makes the next run compute a job anew.
func forget(note string) error { return os.RemoveAll(note) }
