package flood

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A Runner computes a job and sets its result, or fails. It is given many at once. Local
// and Pool leave a note in a job's folder, so that an unchanged job is not computed twice.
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

// Pool runs jobs on a pool.
type Pool struct {
	Client   *client.Client
	Progress Progress

	first sync.Once
	// notWithdrawn stops all submissions, since they would overwrite the notes of the jobs to withdraw.
	notWithdrawn error
	// sealed has the results so far. A study's later jobs are made from them, and so rest on them.
	mu     sync.Mutex
	sealed []contract.Hash
}

// submitTurns hides the round trips of many scenarios, within a pool's limit on uploads at once.
var submitTurns = semaphore.NewWeighted(4)

// poolNote is the random part of a job's submission key. With it, a study that
// was interrupted finds its jobs again.
const poolNote = "submission.key"

// idNote lists the jobs that a folder's submissions made, the latest last. A changed study leaves its earlier ones running.
const idNote = "job.id"

// Run implements Runner.
func (p *Pool) Run(ctx context.Context, job *Job) (err error) {
	// The first job goes alone, and uploads the kernel for all.
	submitted := false
	p.first.Do(func() {
		if p.notWithdrawn = p.withdrawFromOthers(ctx, job); p.notWithdrawn == nil {
			submitted, err = true, p.submit(ctx, job)
		}
	})
	if p.notWithdrawn != nil {
		return p.notWithdrawn
	}
	if !submitted {
		err = p.submit(ctx, job)
	}
	if err != nil {
		return err
	}
	return p.wait(ctx, job)
}

// submit finds the job of an earlier run, unless that has been deleted, or makes one.
func (p *Pool) submit(ctx context.Context, job *Job) error {
	if err := submitTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer submitTurns.Release(1)
	err := p.submitByKey(ctx, job)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusConflict && strings.Contains(refusal.Message, "deleted") {
		if err = forget(job.note(poolNote)); err == nil {
			err = p.submitByKey(ctx, job)
		}
	}
	if err != nil {
		return err
	}
	return noteID(job.note(idNote), job.Result.ID)
}

func noteID(note, id string) error {
	if ids := notedIDs(note); len(ids) > 0 && ids[len(ids)-1] == id {
		return nil
	}
	file, err := os.OpenFile(note, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n" + id)
	return errors.Join(err, file.Close())
}

func notedIDs(note string) []string {
	data, _ := os.ReadFile(note)
	return strings.Fields(string(data))
}

// forget makes the next submission a new job.
func forget(note string) error { return os.RemoveAll(note) }

// forgetSpoilt forgets each of a study's jobs that is disputed, or that ended without a result. One such
// stops the run, and they come together: a dispute reaches every job that rests on the first.
func (p *Pool) forgetSpoilt(ctx context.Context, beside *Job) error {
	return forEachSubmitted(beside, func(id, keyNote string, latest bool) error {
		if !latest {
			return nil
		}
		if job, unknown := p.Client.Status(ctx, id); unknown == nil && (job.Dispute != nil || job.Err() != nil && !job.WorkKept) {
			return forget(keyNote)
		}
		return nil
	})
}

// withdrawFromOthers cancels the unfinished jobs of earlier runs that are not kept to the study's group, if it has one.
// They would go on handing its buildings to other machines.
func (p *Pool) withdrawFromOthers(ctx context.Context, beside *Job) error {
	if beside.File.Group == "" {
		return nil
	}
	return forEachSubmitted(beside, func(id, keyNote string, _ bool) error {
		job, err := p.Client.Status(ctx, id)
		if err == nil && job.Group != beside.File.Group && (!job.State.Ended() || job.WorkKept) {
			if _, err = p.Client.Cancel(ctx, id); err == nil {
				err = forget(keyNote)
			}
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Decides() {
			return nil // it is gone, has just ended, or is another analyst's
		}
		return err
	})
}

// forEachSubmitted visits each job that a study's folders made, until a visit fails.
func forEachSubmitted(beside *Job, visit func(id, keyNote string, latest bool) error) error {
	dir := filepath.Dir(filepath.Dir(beside.Path))
	folders, err := os.ReadDir(dir)
	for _, folder := range folders {
		ids := notedIDs(filepath.Join(dir, folder.Name(), idNote))
		for i := 0; i < len(ids) && err == nil; i++ {
			err = visit(ids[i], filepath.Join(dir, folder.Name(), poolNote), i == len(ids)-1)
		}
	}
	return err
}

func (p *Pool) submitByKey(ctx context.Context, job *Job) error {
	random, err := os.ReadFile(job.note(poolNote))
	if err != nil || len(random) == 0 {
		random = []byte(rand.Text())
		if err := os.WriteFile(job.note(poolNote), random, 0o644); err != nil {
			return err
		}
	}
	f := job.File
	terms := fmt.Appendf(random, " %v %q %q", f.Contract.Hash(), f.Assurance, f.Group)
	if f.Vouched {
		terms = append(terms, " vouched"...)
	}
	key := contract.HashOf(terms)
	job.Result, err = p.Client.Submit(ctx, f, client.SubmitOptions{Key: key.String()[:32], Labels: []string{"flood"}, RestsOn: p.sealedSoFar()})
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		return fmt.Errorf("%w; run the study again, which repeats no job", unknown.Err)
	}
	if err == nil && job.Result.WorkKept {
		job.Result, err = p.Client.Change(ctx, job.Result.ID, client.Change{Paused: new(false), Timeout: f.Timeout.String()})
	}
	return err
}

func (p *Pool) wait(ctx context.Context, job *Job) error {
	result, err := p.Client.Wait(ctx, job.Result.ID, func(now client.Job) { p.Progress.tell(job, now.Progress(), now.Waiting) })
	if err != nil {
		return fmt.Errorf("%w; job %s stays on the pool, and running the study again picks it up", err, job.Result.ID)
	}
	if result.WorkKept {
		return fmt.Errorf("job %s failed: %s. Its work is kept: raise pool.timeout, and run the study again", result.ID, result.Failure)
	}
	if err = result.Err(); result.Dispute != nil {
		err = fmt.Errorf("job %s is DISPUTED, so results from it may be wrong; run the study again to compute it afresh", result.ID)
	}
	if err != nil {
		return errors.Join(err, forget(job.note(poolNote)), p.forgetSpoilt(ctx, job)) // the next run starts afresh
	}
	job.Result = result
	p.Progress.tell(job, job.File.Contract.Shards, "") // Wait tells only of a job that has not ended
	p.mu.Lock()
	defer p.mu.Unlock()
	if result.State == client.Sealed && len(p.sealed) < client.MaxRestsOn {
		p.sealed = append(p.sealed, result.ResultHash)
	}
	return nil
}

func (p *Pool) sealedSoFar() []contract.Hash {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sealed
}
