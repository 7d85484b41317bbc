package flood

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// PrepareFromLastRun is [Prepare] with the floods that the study's last run has solved. It returns nil if that lacks any.
// It begins no other run, which would put that one's years and report out of sight.
func (p *Pool) PrepareFromLastRun(ctx context.Context, s *study.Study, dir string) *Plan {
	set, err := p.setOf(ctx, filepath.Join(dir, jobsFolder))
	if err != nil || set.Members == nil || set.Group != s.Pool.Group {
		return nil
	}
	plan, err := Prepare(ctx, s, dir, lastRun{p, set.Members.Jobs})
	if err != nil {
		return nil
	}
	return plan
}

// A lastRun is a Runner that only reads the results of some jobs.
type lastRun struct {
	pool *Pool
	jobs []client.Job
}

func (l lastRun) Run(ctx context.Context, job *Job) error {
	at := slices.IndexFunc(l.jobs, func(ran client.Job) bool {
		isAssured := ran.State == client.Sealed || ran.State == client.Screened && ran.Assurance == job.File.Assurance
		return isAssured && ran.Place == job.Label && ran.ContractHash == job.File.Contract.Hash()
	})
	if at < 0 {
		return errors.New("the last run has no such job")
	}
	job.Result = l.jobs[at]
	return l.pool.wait(ctx, job)
}
