package flood

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// A pool should have all towns' jobs at once, but a town's jobs are made from its terrain, and only one of those
// may be in memory. So the towns take turns. A visit runs a town's study as far as its ended jobs allow, submits
// what comes next, and lets the town go. It is visited again once those jobs have ended, like a study that was interrupted.

// errLeftRunning ends a visit.
var errLeftRunning = errors.New("it is still running")

// mostSubmissions of one place are its first, and one that replaces a wrong result.
const mostSubmissions = 2

// visitByTurns visits each town until its study has ended.
func (p *Pool) visitByTurns(ctx context.Context, towns int, visit func(town int, runner Runner) error) error {
	turn := semaphore.NewWeighted(1)
	group, ctx := errgroup.WithContext(ctx)
	for town := range towns {
		if err := turn.Acquire(ctx, 1); err != nil { // here, so that the first visits are in order
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			t := &townOnPool{ctx: ctx, region: p, submissions: map[string]int{}}
			for {
				t.begin()
				err := visit(town, t)
				if turn.Release(1); !errors.Is(err, errLeftRunning) {
					return err
				}
				if err = t.waitForJobs(); err == nil {
					err = turn.Acquire(ctx, 1)
				}
				if err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// townOnPool is the Runner of a town's visits.
type townOnPool struct {
	// ctx stands in for the study's own, which ends with the first job that is left running, before the others have been submitted.
	ctx    context.Context
	region *Pool
	own    *Pool // so that its jobs rest on no other town's

	mu          sync.Mutex
	running     []*Job
	failure     error
	submissions map[string]int
}

func (t *townOnPool) begin() {
	t.own, t.running = &Pool{Client: t.region.Client, leave: t.leave}, nil
}

// Run implements Runner.
func (t *townOnPool) Run(_ context.Context, job *Job) error {
	t.region.first.Do(func() {
		// The key of the set goes beside the towns' folders, as a study's goes beside its jobs'.
		t.region.notOpened = t.region.open(t.ctx, &Job{Path: filepath.Dir(filepath.Dir(job.Path)), File: job.File, studyGroup: job.studyGroup, pricingGroup: job.pricingGroup})
	})
	t.own.first.Do(func() { t.own.set, t.own.analyst, t.own.notOpened = t.region.set, t.region.analyst, t.region.notOpened })
	err := t.own.run(t.ctx, job, t.region.isAfresh(job))
	if err != nil && !errors.Is(err, errLeftRunning) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.failure = fmt.Errorf("%s: %w", job.Label, err)
	}
	return err
}

// leave keeps only what it takes to wait for a job.
func (t *townOnPool) leave(job *Job) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.submissions[job.Label]++; t.submissions[job.Label] > mostSubmissions {
		return errors.New("it has been computed twice, and neither result would do; if no file changed meanwhile, tell the pool's operator")
	}
	t.running = append(t.running, &Job{Label: job.Label, File: &jobfile.Job{Contract: job.File.Contract}, Result: client.Job{ID: job.Result.ID}})
	return errLeftRunning
}

func (t *townOnPool) waitForJobs() error {
	if t.failure != nil { // which the study did not return, since another job was left running first
		return t.failure
	}
	group, ctx := errgroup.WithContext(t.ctx)
	for _, job := range t.running {
		group.Go(func() error {
			if err := t.region.waitBy(ctx, job, t.region.Client.WaitForEnd); err != nil {
				return fmt.Errorf("%s: %w", job.Label, err)
			}
			return nil
		})
	}
	return group.Wait()
}
