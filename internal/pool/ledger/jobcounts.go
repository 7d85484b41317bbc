package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// JobCounts sums up all jobs, in memory or not.
type JobCounts struct {
	// InState counts the jobs by [Job.State]. Those that are Paused are among the running ones.
	InState map[schema.State]int
	Paused  int
	// Accepted adds up [Job.Accepted].
	Accepted uint64
	// Computed counts the shards that have been accepted since the ledger was loaded, so no rule may read it.
	// It keeps those of deleted jobs, and leaves out those that a new job takes over.
	Computed uint64
	// ComputedSeconds is how long one slot of speed 1 would take to run each of those once.
	ComputedSeconds float64
}

// JobCounts returns running totals, which the caller may not change or keep.
func (book *jobBook) JobCounts() JobCounts { return book.counts }

// A jobCount is one job's part of [JobCounts]. The zero value is none.
type jobCount struct {
	state        schema.State
	jobs, paused int8
	accepted     uint64
}

func (j *Job) count() jobCount {
	return jobCount{j.State(), 1, int8(bit(j.record.Settings.GetPaused())), j.Accepted()}
}

func (c *JobCounts) update(j *Job) {
	was, now := j.counted, j.count()
	if was.state != now.state || was.jobs == 0 {
		c.InState[was.state] -= int(was.jobs)
		c.InState[now.state]++
	}
	c.Paused += int(now.paused - was.paused)
	c.Accepted += now.accepted - was.accepted
	if was.jobs > 0 && now.accepted > was.accepted {
		c.Computed += now.accepted - was.accepted
		c.ComputedSeconds += float64(now.accepted-was.accepted) * j.ShardSeconds()
	}
	j.counted = now
}

func (c *JobCounts) startFrom(resting totals) {
	c.Accepted = resting[acceptedTotal][""]
	for name, jobs := range resting[stateTotal] {
		c.InState[schema.State(schema.State_value[name])] = int(jobs)
	}
}
