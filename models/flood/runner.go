package flood

import (
	"bytes"
	"context"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A Runner computes a job and sets its result and any water, or fails. It is given many at once. Neither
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
func (l Local) Run(ctx context.Context, job *Job) error {
	take := func(root *reduce.Value) error {
		job.Result = client.Computed(job.File.Name, job.File.Contract, root)
		return job.ReadKept(ctx)
	}
	if root := job.rememberedRoot(); root != nil && take(root) == nil {
		return nil
	}
	root, err := l.compute(ctx, job)
	if err != nil {
		return err
	}
	return take(root)
}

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
	turn, err := takeTurn(ctx, job)
	if err != nil {
		return nil, err
	}
	defer turn.end()
	runner, err := job.File.Runner(sandbox.DefaultEngine)
	if err != nil {
		return nil, err
	}
	defer runner.Close()
	if err := forget(job.KeptIn()); err != nil {
		return nil, err
	}
	turn.Runner, runner.Program = runner.Program, turn
	runner.Keep = compute.KeepIn(job.KeptIn())
	runner.Progress = func(done uint64) { l.Progress.tell(job, done, "") }
	l.Progress.tell(job, 0, "")
	root, err := job.computeBy(ctx, runner)
	if err != nil {
		return nil, err
	}
	hash := reduce.ResultHash(job.File.Contract, root)
	return root, os.WriteFile(job.note(localNote), append(hash[:], root.Encode()...), 0o644)
}

// computeBy runs the job in some dozens of blocks, so that its first shards can be looked at on the way.
func (j *Job) computeBy(ctx context.Context, runner *compute.Runner) (*reduce.Value, error) {
	const blocksBits = 7
	shards, folder, looks := j.File.Contract.Shards, reduce.NewFolder(j.File.Contract, 0), newLooks(j)
	var blocks []reduce.Block
	for start := uint64(0); start < shards; start = blocks[len(blocks)-1].End() {
		blocks = append(blocks, reduce.Largest(start, shards, uint8(bits.Len64(shards>>blocksBits))))
	}
	err := runner.Blocks(ctx, blocks, func(i int, value *reduce.Value) error {
		if err := folder.Add(blocks[i], value); err != nil {
			return err
		}
		looks.ifDue(func() {
			if j.interimFiles != nil {
				j.interimFiles(j.readKeptFile)
			} else if first, err := folder.Value(); err == nil {
				j.interim(first.Outputs(), folder.Next())
			}
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return folder.Value()
}

// looks spaces those at a running job's outputs, which can be large.
type looks struct {
	wanted     bool
	began, due time.Time
}

func newLooks(job *Job) *looks {
	return &looks{wanted: job.interim != nil || job.interimFiles != nil, began: time.Now()}
}

// ifDue looks ever less often, and for no more than a twentieth of the time.
func (l *looks) ifDue(look func()) {
	if now := time.Now(); l.wanted && now.After(l.due) {
		look()
		l.due = now.Add(max(time.Second, now.Sub(l.began)/10, 20*time.Since(now)))
	}
}

// forget makes the next run compute a job anew.
func forget(note string) error { return os.RemoveAll(note) }
