package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Job is one submission, and how far it has come.
type Job struct {
	record       *schema.Job
	contract     *contract.Contract
	contractHash contract.Hash

	restsOn []*Job // its sources, while it is open

	subtrees []*subtree // in order
	// values has the objects of an open job's blocks, and objectBytes the size of those and of its subtrees.
	values      map[ObjectName]int
	objectBytes uint64

	// The rest is empty once VotesDropped, and pages also while the job is blank: see [Job.makePages].
	pages   []*page
	blocks  int
	settled uint64 // shards in blocks that are settled now
	folded  int    // pages
	// recheckBlocks is what a sealed job takes of [Rules.RecheckBlocks].
	recheckBlocks int
	// foldable has a flag for each page, so that finding the few that are reads no others.
	foldable []bool
	// firstVotes is nil until [Job.firstVotesOf] needs it.
	firstVotes map[WorkerID][]packedSpan
	// lowestFailure is the first block that is settled on a failure.
	lowestFailure *block
	// firstPages has, for a small job, the first page that each worker has voted in.
	firstPages map[WorkerID]uint16
	// readBack is set while its pages are evicted. idle says that they have not changed since the last checkpoint.
	readBack func(*Job)
	idle     bool

	unsaved bool
}

type submissionKey struct{ analyst, key string }

// JobName returns a job's id as users see it.
func JobName(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParseJobName is the inverse of [JobName].
func ParseJobName(name string) (uint64, error) {
	id, err := strconv.ParseUint(name, 16, 64)
	if err != nil {
		return 0, ErrNoSuchJob
	}
	return id, nil
}

// ID returns the job's id.
func (j *Job) ID() uint64 { return j.record.Order.Id }

// Running reports whether the job has yet to end. It may be paused.
func (j *Job) Running() bool { return j.record.State == schema.State_STATE_RUNNING }

// Sealed reports whether the job has a signed result.
func (j *Job) Sealed() bool { return j.record.State == schema.State_STATE_SEALED }

// Open reports whether the job is running or can be made to run again, and so keeps its blocks' values for folding.
func (j *Job) Open() bool {
	return j.Running() || j.isScreened() && !j.record.VotesDropped || j.record.WorkKept
}

func (j *Job) isScreened() bool { return j.record.State == schema.State_STATE_SCREENED }

func (j *Job) mayHaveResult() bool { return j.Open() || j.Sealed() || j.isScreened() }

// Job returns the job with an id, or nil. A deleted job keeps little: see [Job.bury].
func (l *Ledger) Job(id uint64) *Job { return l.jobsByID[id] }

// JobByKey returns the job that an analyst submitted with a key, or nil.
func (l *Ledger) JobByKey(analyst, key string) *Job { return l.jobsByKey[submissionKey{analyst, key}] }

// Jobs returns all jobs, deleted ones too, in order of submission.
func (l *Ledger) Jobs() []*Job { return l.jobs }

// OpenJobs returns the jobs that are [Job.Open], in order of submission.
func (l *Ledger) OpenJobs() []*Job { return l.open }

// RememberedJobs returns the jobs that still have their votes, in order of submission.
func (l *Ledger) RememberedJobs() []*Job { return l.remembered }

// rememberedJob returns nil if the votes of the job with a serial have been dropped.
func (l *Ledger) rememberedJob(serial uint64) *Job {
	if at, found := slices.BinarySearchFunc(l.remembered, serial, compareSerial); found {
		return l.remembered[at]
	}
	return nil
}

func newJob(r *schema.Job) (*Job, error) {
	j := &Job{record: r}
	if r.State == schema.State_STATE_DELETED {
		return j, nil
	}
	var err error
	j.contractHash = contract.HashOf(r.Order.GetContract())
	if j.contract, err = contract.Decode(r.Order.GetContract()); err != nil {
		return nil, err
	}
	return j, nil
}

func (l *Ledger) indexJob(j *Job) {
	l.jobs = append(l.jobs, j)
	l.jobsByID[j.ID()] = j
	if j.record.Order.Key != "" {
		l.jobsByKey[submissionKey{j.record.Order.Analyst, j.record.Order.Key}] = j
	}
	if !j.record.VotesDropped {
		l.remembered = append(l.remembered, j)
	}
	if j.Open() {
		l.open = append(l.open, j)
		l.linkSources(j)
	}
	if j.recounting() {
		l.recounting = append(l.recounting, j)
	}
	if j.record.Dispute != nil {
		l.disputed = append(l.disputed, j)
	}
}

// enlist puts a job in a list that is in order of submission, unless it is there.
func enlist(jobs []*Job, j *Job) []*Job {
	if at, found := slices.BinarySearchFunc(jobs, j.record.Serial, compareSerial); !found {
		return slices.Insert(jobs, at, j)
	}
	return jobs
}

// unlist takes a job out of a list that is in order of submission, if it is there.
func unlist(jobs []*Job, j *Job) []*Job {
	if at, found := slices.BinarySearchFunc(jobs, j.record.Serial, compareSerial); found {
		return slices.Delete(jobs, at, at+1)
	}
	return jobs
}

func compareSerial(j *Job, serial uint64) int { return cmp.Compare(j.record.Serial, serial) }

func (l *Ledger) submit(submit *schema.Submit) error {
	order := submit.Order
	if earlier := l.JobByKey(order.GetAnalyst(), order.GetKey()); earlier != nil {
		if earlier.contract != nil && !fulfils(earlier.record.Order, order) {
			return refuse("the key %q was used for job %s, which has another contract, group or assurance", order.Key, JobName(earlier.ID()))
		}
		l.outcome.Job = earlier.ID()
		return nil
	}
	if order.GetId() == 0 || l.Job(order.Id) != nil || !isHash(order.SubmittedKernel) {
		return refuse("a job needs a new id, and the hash of its kernel as submitted")
	}
	if order.Vouched && order.Assurance == schema.Assurance_ASSURANCE_SCREENING {
		return refuse("a screening job cannot ask for vouched votes: most of its blocks get only one vote")
	}
	settings := cmp.Or(submit.Settings, &schema.Settings{})
	j, err := newJob(&schema.Job{Order: order, Settings: settings, Serial: l.index, Submitted: l.time})
	if err != nil {
		return Refusal(err.Error())
	}
	for _, hash := range j.blobsInUse() {
		if l.blobs[hash] == nil {
			return ErrFilesGone
		}
	}
	if err := cmp.Or(l.checkPacks(order), l.checkSources(order)); err != nil {
		return err
	}
	if order.Extends != 0 {
		if err := l.withJob(order.Extends, func(parent *Job) error { return l.inherit(j, parent) }); err != nil {
			return err
		}
	}
	l.indexJob(j)
	l.announce(j)
	l.noteArrived(j)
	if len(submit.LostPacks) > 0 {
		l.replaceLostPacks(j, submit.LostPacks)
	}
	l.awaitSources(j)
	l.outcome.Job = j.ID()
	return nil
}

// fulfils reports whether an earlier order gives all that a later one asks. A screening job may have been raised since.
func fulfils(earlier, later *schema.Order) bool {
	return slices.Equal(earlier.Contract, later.Contract) && earlier.Group == later.Group && (earlier.Vouched || !later.Vouched) &&
		(earlier.Assurance == later.Assurance || later.Assurance == schema.Assurance_ASSURANCE_SCREENING)
}

// inherit settles the first shards of j with the kept subtrees of a sealed job.
func (l *Ledger) inherit(j, parent *Job) error {
	longer := *parent.contract
	longer.Shards = j.contract.Shards
	switch name := JobName(parent.ID()); {
	case !parent.Sealed() || parent.record.Dispute != nil:
		return refuse("job %s must be sealed, and not disputed, to be extended", name)
	case j.contract.Shards <= parent.contract.Shards:
		return refuse("job %s already has %d shards", name, parent.contract.Shards)
	case longer.Hash() != j.contract.Hash():
		return refuse("an extension may differ from job %s only in its shards", name)
	case j.Strict() && !parent.Strict():
		return refuse("job %s was not run at strict assurance, so its extension cannot be", name)
	case j.record.Order.Vouched && !parent.record.Order.Vouched:
		return refuse("job %s did not ask for vouched votes, so its extension cannot", name)
	}
	for _, span := range reduce.Kept(parent.contract) {
		p := j.pageOf(span.Start)
		b := p.cut(span)
		b.Inherited, b.Settled, b.Accepted, b.Screened = true, true, true, true
		p.count(b, +1)
		l.saveBlock(p, b)
	}
	j.record.Bulky = parent.Bulky()
	j.record.Accepted, j.record.Screened = parent.contract.Shards, parent.contract.Shards
	j.record.ShardSeconds, j.record.TimedShards = parent.record.ShardSeconds, parent.record.TimedShards
	return nil
}

// Strict reports whether every block needs a full quorum.
func (j *Job) Strict() bool { return j.record.Order.Assurance == schema.Assurance_ASSURANCE_STRICT }

// Screening reports whether most blocks need only one trusted worker's vote.
func (j *Job) Screening() bool {
	return j.record.Order.Assurance == schema.Assurance_ASSURANCE_SCREENING
}
