package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/resident"
)

// A jobBook has the jobs. Its lists and maps have only those that are in memory: see jobcache.go. The lists are in order of submission.
type jobBook struct {
	*clerk
	// jobs is in order only while nothing is read from the store.
	jobs         []*Job
	jobsBySerial map[uint64]*Job
	jobsByID     map[uint64]*Job
	jobsByKey    map[submissionKey]*Job
	setsByID     map[uint64]*Set
	setsByKey    map[setKey][]*Set
	directory    setDirectory
	gists        gistLog
	// These have only a part of the answer: use [jobBook.readersOf] and [jobBook.twinsOf].
	readersAtHand map[uint64][]*Job
	twinsAtHand   map[contract.Hash][]*Job
	// unread has the ids of jobs in memory that no job has named as a source since they were made, so that none need be sought in the store.
	unread map[uint64]bool

	remembered []*Job // those that still have their votes, but for some that rest
	open       []*Job // those that are running or screened
	building   []*Job // those of them that have sources
	endedOpen  []*Job // those of them that have ended, and some that no longer are both
	justParked []*Job // those that may still have their pages in memory
	disputed   []*Job
	recounting []*Job // those with recounts left
	restarted  []*Job // by the command being applied
	// recheckBlocks adds up that of every remembered job.
	recheckBlocks int
	// resident has the small sealed jobs that are not evicted, in no order.
	resident []*Job
	// newDispute says that the command being applied has disputed a job.
	newDispute bool
	// needingLess has the jobs that it has left without a result or without votes, and unused the files that it may have left without a user.
	needingLess []*Job
	unused      files
	// endedSources has the jobs that it has ended, and that others rest on.
	endedSources []*Job
	// changed has the jobs that it has changed, and lately, in no order, those whose changes the store may lack.
	changed, lately []*Job

	counts JobCounts
	// cached counts the jobs in memory that rest. uncached has those that have left it, by serial.
	cached   int
	uncached resident.Identities[uint64, Job]
	// readPagesBack is [Ledger.readBack].
	readPagesBack func(*Job)
}

func newJobBook(c *clerk) jobBook {
	return jobBook{
		clerk: c, jobsByID: map[uint64]*Job{}, jobsByKey: map[submissionKey]*Job{},
		jobsBySerial: map[uint64]*Job{}, unread: map[uint64]bool{}, counts: JobCounts{InState: map[schema.State]int{}},
		setsByID: map[uint64]*Set{}, setsByKey: map[setKey][]*Set{}, readersAtHand: map[uint64][]*Job{}, twinsAtHand: map[contract.Hash][]*Job{},
	}
}

type submissionKey struct{ analyst, key string }

// Job returns the job with an id, or nil. A deleted job keeps little: see [jobBook.bury].
func (book *jobBook) Job(id uint64) *Job {
	if j := book.jobsByID[id]; j != nil || id == 0 {
		return j
	}
	return book.findJob(withNumbers(listKey(jobIDList), id))
}

// IsOpen reports whether there is a job with an id, and it is [Job.Open]. It reads nothing.
func (book *jobBook) IsOpen(id uint64) bool {
	j := book.jobsByID[id]
	return j != nil && j.Open()
}

// JobByKey returns the job that an analyst submitted with a key, or nil.
func (book *jobBook) JobByKey(analyst, key string) *Job {
	if j := book.jobsByKey[submissionKey{analyst, key}]; j != nil || key == "" {
		return j
	}
	return book.findJob(listKey(jobKeyList, analyst, key))
}

// OpenJobs returns the jobs that are [Job.Open], in order of submission.
func (book *jobBook) OpenJobs() []*Job { return book.open }

// RememberedJobs returns the jobs that still have their votes, in order of submission. It may leave
// out those that are small, sealed and in no doubt.
func (book *jobBook) RememberedJobs() []*Job { return book.remembered }

// rememberedJob returns nil if the votes of the job with a serial have been dropped, and may if it rests.
func (book *jobBook) rememberedJob(serial uint64) *Job {
	if at, found := slices.BinarySearchFunc(book.remembered, serial, compareSerial); found {
		return book.remembered[at]
	}
	return nil
}

// stamp gives the record of a new job its serial and time. A command that makes many jobs takes serials from the next entries.
func (book *jobBook) stamp(r *schema.Job) {
	r.Serial, r.LogIndex, r.Submitted = book.index, 0, book.time
	if last := book.census.LastSerial; last >= book.index {
		r.Serial, r.LogIndex = last+1, book.index
	}
}

// LogIndex returns that of the command which made the job. Unlike its serial, it may be compared with others of the log.
func (j *Job) LogIndex() uint64 { return cmp.Or(j.record.LogIndex, j.record.Serial) }

// indexJob adds a job that the census does not have.
func (book *jobBook) indexJob(j *Job) {
	if len(book.readersAtHand[j.ID()]) == 0 {
		book.unread[j.ID()] = true
	}
	book.countJob(j)
	book.holdJob(j)
	book.indexMember(j)
}

// mapJob lets a job be found without the store.
func (book *jobBook) mapJob(j *Job) {
	book.jobs = append(book.jobs, j)
	book.jobsByID[j.ID()], book.jobsBySerial[j.Serial()] = j, j
	if j.record.Order.Key != "" {
		book.jobsByKey[submissionKey{j.record.Order.Analyst, j.record.Order.Key}] = j
	}
	book.indexReader(j)
	book.indexTwin(j)
}

// holdJob is for one that does not rest.
func (book *jobBook) holdJob(j *Job) {
	book.mapJob(j)
	book.counts.update(j)
	if !j.record.VotesDropped {
		book.remembered = append(book.remembered, j)
	}
	if j.Open() {
		book.open, j.need = append(book.open, j), room.NeedOf(j.contract, j.record.Order, j.LeastLevel())
		book.linkSources(j)
		if !j.Running() {
			book.endedOpen = append(book.endedOpen, j)
		}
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

// sealedInMemory yields those of [jobBook.RememberedJobs]. It passes over the open ones without a look at them.
func (book *jobBook) sealedInMemory() iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		open := book.open
		for _, j := range book.remembered {
			if len(open) > 0 && open[0] == j {
				open = open[1:]
			} else if j.Sealed() && !yield(j) {
				return
			}
		}
	}
}
