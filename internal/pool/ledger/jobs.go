package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A jobBook has the jobs. Its lists are in order of submission.
type jobBook struct {
	*clerk
	jobs      []*Job
	jobsByID  map[uint64]*Job
	jobsByKey map[submissionKey]*Job
	setsByID  map[uint64]*Set
	setsByKey map[setKey][]*Set
	// readers has the jobs that name each job as a source, and twins those that were sealed with each result hash.
	readers map[uint64][]*Job
	twins   map[contract.Hash][]*Job

	remembered []*Job // those that still have their votes
	open       []*Job // those that are running or screened
	disputed   []*Job
	recounting []*Job // those with recounts left
	restarted  []*Job // by the command being applied
	// recheckBlocks adds up that of every remembered job.
	recheckBlocks int
	// resident has the small sealed jobs that are not evicted, in no order.
	resident []*Job
	// newDispute says that the command being applied has disputed a job.
	newDispute bool
	// fruitless has the jobs that it has ended without a result, and unused the files that it may have left without a user.
	fruitless []*Job
	unused    files
	// endedSources has the jobs that it has ended, and that others rest on.
	endedSources []*Job
}

func newJobBook(c *clerk) jobBook {
	return jobBook{
		clerk: c, jobsByID: map[uint64]*Job{}, jobsByKey: map[submissionKey]*Job{},
		setsByID: map[uint64]*Set{}, setsByKey: map[setKey][]*Set{}, readers: map[uint64][]*Job{}, twins: map[contract.Hash][]*Job{},
	}
}

type submissionKey struct{ analyst, key string }

// Job returns the job with an id, or nil. A deleted job keeps little: see [jobBook.bury].
func (book *jobBook) Job(id uint64) *Job { return book.jobsByID[id] }

// JobByKey returns the job that an analyst submitted with a key, or nil.
func (book *jobBook) JobByKey(analyst, key string) *Job {
	return book.jobsByKey[submissionKey{analyst, key}]
}

// Jobs returns all jobs, deleted ones too, in order of submission.
func (book *jobBook) Jobs() []*Job { return book.jobs }

// OpenJobs returns the jobs that are [Job.Open], in order of submission.
func (book *jobBook) OpenJobs() []*Job { return book.open }

// RememberedJobs returns the jobs that still have their votes, in order of submission.
func (book *jobBook) RememberedJobs() []*Job { return book.remembered }

// rememberedJob returns nil if the votes of the job with a serial have been dropped.
func (book *jobBook) rememberedJob(serial uint64) *Job {
	if at, found := slices.BinarySearchFunc(book.remembered, serial, compareSerial); found {
		return book.remembered[at]
	}
	return nil
}

// stamp gives the record of a new job its serial and time. A command that makes many jobs takes serials from the next entries.
func (book *jobBook) stamp(r *schema.Job) {
	r.Serial, r.LogIndex, r.Submitted = book.index, 0, book.time
	if last := len(book.jobs) - 1; last >= 0 && book.jobs[last].Serial() >= book.index {
		r.Serial, r.LogIndex = book.jobs[last].Serial()+1, book.index
	}
}

// LogIndex returns that of the command which made the job. Unlike its serial, it may be compared with others of the log.
func (j *Job) LogIndex() uint64 { return cmp.Or(j.record.LogIndex, j.record.Serial) }

func (book *jobBook) indexJob(j *Job) {
	book.jobs = append(book.jobs, j)
	book.jobsByID[j.ID()] = j
	if j.record.Order.Key != "" {
		book.jobsByKey[submissionKey{j.record.Order.Analyst, j.record.Order.Key}] = j
	}
	book.indexMember(j)
	book.indexReader(j)
	book.indexTwin(j)
	if !j.record.VotesDropped {
		book.remembered = append(book.remembered, j)
	}
	if j.Open() {
		book.open, j.need = append(book.open, j), room.NeedOf(j.contract, j.record.Order)
		book.linkSources(j)
	}
	if j.recounting() {
		book.recounting = append(book.recounting, j)
	}
	if j.record.Dispute != nil {
		book.disputed = append(book.disputed, j)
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

func (book *jobBook) withJob(id uint64, change func(*Job) error) error {
	j := book.Job(id)
	if j == nil || j.Deleted() {
		return ErrNoSuchJob
	}
	return change(j)
}

func (book *jobBook) loadJob(_ []byte, r *schema.Job) error {
	j, err := newJob(r)
	if err == nil {
		book.indexJob(j)
	}
	return err
}

// JobsToCheck returns the first so many jobs after a serial that [Job.NeedsChecks] of some kind.
func (book *jobBook) JobsToCheck(after uint64, most int) (jobs []*Job) {
	from, _ := slices.BinarySearchFunc(book.jobs, after+1, compareSerial)
	for _, j := range book.jobs[from:] {
		if len(jobs) < most && slices.ContainsFunc(CheckKinds, j.NeedsChecks) {
			jobs = append(jobs, j)
		}
	}
	return jobs
}
