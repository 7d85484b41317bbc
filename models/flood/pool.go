package flood

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// Pool runs one study's jobs on a pool, as a set in which each job's label is its place.
// The pool knows which of them it has computed before, and which are spoilt.
type Pool struct {
	Client   *client.Client
	Progress Progress
	// Name is the study's.
	Name string
	// Twin is the results folder of the study's draft, or of the study if this is its draft. Both have the same data, and so keep to one group.
	Twin string
	// Shards is about how many the study's jobs will have, if that is known.
	Shards uint64
	// Outlook, if it is not nil, gives the time left, which the pool is told now and then.
	Outlook func() Outlook

	first     sync.Once
	set       string
	notOpened error
	// sources has the jobs that have ended. A study's later jobs are made from them, and so rest on them.
	mu      sync.Mutex
	sources []jobfile.Source
	told    time.Time // when the outlook last was
}

// submitTurns hides the round trips of many scenarios, within a pool's limit on uploads at once.
var submitTurns = semaphore.NewWeighted(4)

// Set returns the id of the study's set, or nothing if no job has been run.
func (p *Pool) Set() string { return p.set }

// Complete tells the pool that the study has run all its jobs.
func (p *Pool) Complete(ctx context.Context) (err error) {
	if p.set != "" {
		_, err = p.Client.Change(ctx, p.set, client.Change{Complete: true})
	}
	return err
}

// Run implements Runner.
func (p *Pool) Run(ctx context.Context, job *Job) (err error) {
	// The first job goes alone, and uploads the kernel for all.
	submitted := false
	p.first.Do(func() {
		if p.notOpened = p.open(ctx, job); p.notOpened == nil {
			submitted, err = true, p.submit(ctx, job, false)
		}
	})
	if p.notOpened != nil {
		return p.notOpened
	}
	if !submitted {
		err = p.submit(ctx, job, false)
	}
	if err != nil {
		return err
	}
	computedBefore := job.Result.State.Ended()
	if err = p.wait(ctx, job); err == nil && computedBefore && job.CheckRows() != nil { // the last run stopped at that
		if err = p.submit(ctx, job, true); err == nil {
			err = p.wait(ctx, job)
		}
	}
	if err == nil {
		p.addSource(job.Result)
	}
	return err
}

// open begins a run of the study's set, with the group and assurance that all its jobs have.
func (p *Pool) open(ctx context.Context, first *Job) error {
	dir := filepath.Dir(filepath.Dir(first.Path))
	if p.Twin != "" && first.File.Group != "" {
		if err := p.keepToGroup(ctx, filepath.Join(p.Twin, filepath.Base(dir)), first.File.Group); err != nil {
			return worthRepeating(err)
		}
	}
	own, err := ownNote(ctx, p.Client, dir)
	if err != nil {
		return err
	}
	terms := client.NewSet{
		Kind: client.Study, Key: own.Key, Name: fmt.Sprintf("%.*s", jobfile.MaxLabelRunes, p.Name), Group: first.File.Group, Assurance: first.File.Assurance,
		Labels: []string{"flood"}, Jobs: own.Jobs, Shards: p.Shards,
	}
	set, err := p.Client.OpenSet(ctx, terms)
	if err == nil && len(terms.Jobs) > 0 { // they have joined as a run of their own, and this is the next
		terms.Jobs = nil
		set, err = p.Client.OpenSet(ctx, terms)
	}
	p.set = set.ID
	return worthRepeating(err)
}

// setOf returns that of a folder of jobs. It has no ID if the folder has never had one.
func (p *Pool) setOf(ctx context.Context, dir string) (client.Job, error) {
	if saved, err := readKeyNote(dir); err != nil || saved.Key == "" {
		return client.Job{}, err
	}
	own, err := ownNote(ctx, p.Client, dir)
	if err != nil {
		return client.Job{}, err
	}
	return p.Client.FindSet(ctx, client.Study, own.Key)
}

// keepToGroup gives the set of a folder of jobs a group, if it has a set.
func (p *Pool) keepToGroup(ctx context.Context, dir, group string) error {
	set, err := p.setOf(ctx, dir)
	if err == nil && set.ID != "" && set.Group != group {
		_, err = p.Client.Change(ctx, set.ID, client.Change{Group: group})
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && set.ID != "" && (refusal.Status == http.StatusBadRequest || refusal.Status == http.StatusConflict) {
		if err = nil; !set.State.Ended() { // a pool that has yet to be upgraded can only end its jobs
			_, err = p.Client.Cancel(ctx, set.ID)
		}
	}
	if isNotFound(err) {
		return nil
	}
	return err
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == http.StatusNotFound
}

func worthRepeating(err error) error {
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		return fmt.Errorf("%w; run the study again, which repeats no job", unknown.Err)
	}
	return err
}

func (p *Pool) submit(ctx context.Context, job *Job, afresh bool) (err error) {
	if err := submitTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer submitTurns.Release(1)
	options := client.SubmitOptions{Set: p.set, Place: job.Label, Afresh: afresh, Labels: []string{"flood"}, Sources: p.sourcesOf(job)}
	if job.Result, err = p.Client.Submit(ctx, job.File, options); err == nil && job.Result.WorkKept {
		job.Result, err = p.Client.Change(ctx, job.Result.ID, client.Change{Paused: new(false), Timeout: job.File.Timeout.String()})
	}
	return worthRepeating(err)
}

func (p *Pool) wait(ctx context.Context, job *Job) error {
	looks := newLooks(job)
	result, err := p.Client.Wait(ctx, job.Result.ID, func(now client.Job) {
		const usualMostRuns = 3
		job.worked = min(float64(now.Runs)/usualMostRuns, float64(job.File.Contract.Shards))
		p.Progress.tell(job, now.Progress(), now.Waiting)
		p.tellOutlook(ctx)
		if now.Waiting == "" && now.Screened > 0 {
			looks.ifDue(func() { p.look(ctx, job) })
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("%w; the study stays on the pool, and running it again picks it up, or `tidepool job cancel %s` ends it", err, p.set)
	case result.WorkKept:
		return fmt.Errorf("job %s failed: %s. Its work is kept: raise pool.timeout, and run the study again", result.ID, result.Failure)
	case result.Dispute != nil:
		return fmt.Errorf("job %s is DISPUTED, so results from it may be wrong; run the study again to compute it afresh", result.ID)
	case result.Err() != nil:
		return result.Err()
	}
	job.Result = result
	p.Progress.tell(job, job.File.Contract.Shards, "") // Wait tells only of a job that has not ended
	if !job.NeedsWater() {
		return nil
	}
	files, err := FetchWater(ctx, p.Client, result)
	if err != nil {
		return fmt.Errorf("%w; running the study again picks it up", err)
	}
	return job.SetWater(files)
}

// tellOutlook does so unless it just has. The study does without, as on a pool of an earlier release.
func (p *Pool) tellOutlook(ctx context.Context) {
	const interval = 2 * time.Second
	p.mu.Lock()
	isDue := p.Outlook != nil && time.Since(p.told) > interval
	if isDue {
		p.told = time.Now()
	}
	if p.mu.Unlock(); !isDue {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	outlook := p.Outlook()
	_ = p.Client.TellForecast(ctx, p.set, client.Forecast{SecondsLeft: outlook.Left.Seconds(), AtLeast: outlook.AtLeast})
}

// look reads a job's provisional outputs. The study does without them if they do not come soon.
func (p *Pool) look(ctx context.Context, job *Job) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if job.interimFiles != nil {
		job.interimFiles(func(shard uint64) ([]byte, error) {
			return p.Client.ProvisionalFile(ctx, job.Result.ID, sim.WaterOutput, shard)
		})
	} else if now, err := p.Client.Outputs(ctx, job.Result.ID); err == nil && now.ProvisionalShards > 0 {
		job.interim(now.Outputs, now.ProvisionalShards)
	}
}

func (p *Pool) addSource(job client.Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sources) < client.MaxRestsOn {
		p.sources = append(p.sources, job.AsSource())
	}
}

// sourcesOf returns those so far, and first the job whose floods one prices, which its file names.
func (p *Pool) sourcesOf(job *Job) []jobfile.Source {
	p.mu.Lock()
	defer p.mu.Unlock()
	if job.floods == nil {
		return p.sources
	}
	floods := job.floods.Result.AsSource()
	sources := append([]jobfile.Source{floods}, slices.DeleteFunc(slices.Clone(p.sources), func(s jobfile.Source) bool { return s == floods })...)
	return sources[:min(len(sources), client.MaxRestsOn)]
}
