package ledger

import "slices"

// Checks wait for idle machines, unless an analyst is about to rely on the seal. The ledger keeps who that is, so that every leader knows.

// ChecksAskedBy returns the analyst in whose share the job's checks run, or nothing if they wait for idle machines.
func (j *Job) ChecksAskedBy() string { return j.record.ChecksAskedBy }

// ChecksToAskFor returns the jobs that are owed checks which nobody has asked for: a job or a set's jobs, and all that those rest on.
func (l *Ledger) ChecksToAskFor(id uint64) (jobs []*Job) {
	if set := l.Set(id); set != nil {
		jobs = slices.Clone(set.Jobs())
	} else if j := l.Job(id); j != nil {
		jobs = []*Job{j}
	}
	jobs = append(jobs, l.sourcesOf(jobs...)...)
	return slices.DeleteFunc(jobs, func(j *Job) bool { return j.ChecksAskedBy() != "" || !j.needsAnyCheck() })
}

// MayAskForChecks reports whether the pool would take that command now.
func (c *clerk) MayAskForChecks() bool {
	return c.RulesVersion() >= 7 && !c.pool.ChecksOff && c.pool.Halted == ""
}

func (l *Ledger) askChecks(id uint64, analyst string) error {
	switch j := l.Job(id); {
	case l.Set(id) == nil && (j == nil || j.Deleted()):
		return ErrNoSuchJob
	case l.Set(id) == nil && !j.Sealed():
		return refuse("job %s is not sealed, and only a seal is checked", JobName(id))
	case l.pool.ChecksOff:
		return refuse("the operator has turned the checks of sealed jobs off")
	}
	for _, j := range l.ChecksToAskFor(id) {
		l.saveJob(j)
		j.record.ChecksAskedBy = analyst
		l.offerChecks(j)
	}
	return nil
}

// CheckProgress is how far a seal's checks have come, in shards. A shard counts once for each kind of check that it is owed.
type CheckProgress struct {
	Done, Left uint64
	// Asked says that an analyst has asked for all that are left.
	Asked bool
}

// CheckProgress returns that of a sealed job, with all the jobs that it rests on.
func (book *jobBook) CheckProgress(j *Job) (p CheckProgress, known bool) {
	p.Asked = !book.pool.ChecksOff && j.Dispute() == nil // or none is under way, whoever has asked
	for _, j := range append([]*Job{j}, book.sourcesOf(j)...) {
		if _, known = j.Unchecked(thirdVote); !known {
			return CheckProgress{}, false
		}
		for _, checks := range j.record.Checks {
			partly := min(checks.Partly, max(checks.Shards, 1)-1) // some are left until the last page is finished
			p.Done, p.Left = p.Done+checks.Done+partly, p.Left+checks.Shards-partly
			p.Asked = p.Asked && (checks.Shards == 0 || j.ChecksAskedBy() != "")
		}
	}
	p.Asked = p.Asked && p.Left > 0
	return p, true
}
