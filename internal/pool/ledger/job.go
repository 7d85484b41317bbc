package ledger

import (
	"fmt"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Job is one submission, and how far it has come.
type Job struct {
	record       *schema.Job
	contract     *contract.Contract
	contractHash contract.Hash
	pageLevel    uint8 // of all but its last few pages
	jobCharge

	restsOn []*Job // its sources, while it is open
	// takesAnyTwin says that it waits for no source whose result another source vouches for.
	takesAnyTwin bool

	subtrees []*subtree // in order
	// values has the objects of an open job's blocks, and objectBytes the size of those and of its subtrees.
	values      map[ObjectName]int
	objectBytes uint64

	// The rest is empty once VotesDropped. pages has only the first so many: see [Job.page].
	pages   []*page
	blocks  int
	settled uint64 // shards in blocks that are settled now
	waived  uint64 // shards in blocks whose recheck has ended for lack of owners
	unfit   uint64 // those of them that have fewer votes than a strict job must, so that other jobs still wait
	onTwo   uint64 // shards in blocks that rest on two votes, until the job is sealed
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
	// newVoters are those of firstPages that the index lacks.
	newVoters []WorkerID
	// readBack is set while its pages are evicted. idle says that they have not changed since the last checkpoint.
	readBack          func(*Job)
	idle, readingBack bool
	parked            *parkedPages

	// rests is [clerk.mayRest] as of the last command. uncached says that only those who hold the job have it in memory.
	rests, uncached bool
	// usedAt is the count of checkpoints when it was last changed, or came into the cache.
	usedAt  uint64
	listed  listing
	counted jobCount
	// changed and announced are about the command being applied. changedLately says that it is in [jobBook.lately].
	changed, announced, changedLately bool

	unsaved bool
}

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
	return j.Running() || j.isScreened() && !j.record.VotesDropped || j.record.WorkKept || j.record.FirstShardsKept
}

func (j *Job) isScreened() bool { return j.record.State == schema.State_STATE_SCREENED }

func (j *Job) mayHaveResult() bool { return j.Open() || j.Sealed() || j.isScreened() }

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
	j.pageLevel = j.KeptLevel(j.contract.Shards)
	if j.countInherited(); r.Archived {
		j.settled = j.contract.Shards
	}
	return j, nil
}

// Strict reports whether every block needs a full quorum.
func (j *Job) Strict() bool { return j.record.Order.Assurance == schema.Assurance_ASSURANCE_STRICT }

// Screening reports whether the job asks for fewer votes than a seal needs, and so ends as screened.
func (j *Job) Screening() bool { return endsScreened(j.record.Order.Assurance) }

// Paired reports whether any two trusted owners settle a block. Such a job is [Job.Screening] too.
func (j *Job) Paired() bool { return j.record.Order.Assurance == schema.Assurance_ASSURANCE_PAIRED }

// TakesOneVote reports whether most blocks need only one trusted worker's vote.
func (j *Job) TakesOneVote() bool { return j.Screening() && !j.Paired() }

// What other packages may read of a job. They change none of it: only a command can.

// Contract returns nil once the job is deleted. A contract never changes, so callers may keep it.
func (j *Job) Contract() *contract.Contract { return j.contract }

// ContractHash returns the hash of [Job.Contract].
func (j *Job) ContractHash() contract.Hash { return j.contractHash }

// Order returns what the analyst asked for.
func (j *Job) Order() *schema.Order { return j.record.Order }

// Settings returns what the analyst can still change.
func (j *Job) Settings() *schema.Settings { return j.record.Settings }

// Serial orders jobs by their submission, and keys what is stored of them.
func (j *Job) Serial() uint64 { return j.record.Serial }

// State returns whether the job is running, or how it ended.
func (j *Job) State() schema.State {
	if j.record.Deleted {
		return schema.State_STATE_DELETED
	}
	return j.record.State
}

// Deleted reports whether its analyst has deleted the job. It may still be [Job.Sealed], for the sake of its extensions.
func (j *Job) Deleted() bool { return j.State() == schema.State_STATE_DELETED }

// FirstShardsKept reports whether the job has failed for good, but can still be stopped short of that failure.
func (j *Job) FirstShardsKept() bool { return j.record.FirstShardsKept }

// isLive is [Job.mayHaveResult] without a failed job, whose work only a shorter one can use.
func (j *Job) isLive() bool { return j.mayHaveResult() && !j.FirstShardsKept() }

// WorkKept reports whether the job has failed for lack of time, and can be resumed.
func (j *Job) WorkKept() bool { return j.record.WorkKept }

// Report returns the hash of the job's report, or of the one that it had when it was deleted.
func (j *Job) Report() []byte {
	if j.Deleted() {
		return j.record.FormerReport
	}
	return j.record.Settings.Report
}

// Submitted returns when the job was submitted, in Unix seconds.
func (j *Job) Submitted() int64 { return j.record.Submitted }

// Ended returns when the job ended, in Unix seconds, or zero.
func (j *Job) Ended() int64 { return j.record.Ended }

// Accepted returns how many shards have reached a quorum. It never falls.
func (j *Job) Accepted() uint64 { return max(j.record.Accepted, j.record.AcceptedBefore) }

// Screened returns how many shards have met the job's assurance. It never falls.
func (j *Job) Screened() uint64 { return j.record.Screened }

// Runs returns how many shard runs agents have reported.
func (j *Job) Runs() uint64 { return j.record.Runs }

// Result returns nil until the job is screened or sealed.
func (j *Job) Result() *schema.Result { return j.record.Result }

// Failure returns why the job failed, or nil.
func (j *Job) Failure() *schema.Failure { return j.record.Failure }

// Dispute returns the block on which the sealed result was contradicted, or nil.
func (j *Job) Dispute() *schema.Verdict { return j.record.Dispute }

// BudgetUsed returns how many fairly priced candidates of its risk budget the job has lost.
func (j *Job) BudgetUsed() int { return len(j.record.LostGambles) / j.leastPrice() }

// ValueBytes returns the size of the values that were stored for the job.
func (j *Job) ValueBytes() uint64 { return j.record.ValueBytes }

// ValueShards returns how many shards those values cover.
func (j *Job) ValueShards() uint64 { return j.record.ValueShards }

// VotesDropped reports whether the job's votes are forgotten, so that it can be rechecked only from an archive.
func (j *Job) VotesDropped() bool { return j.record.VotesDropped }

// Snapshot returns a copy of the job's record, which the caller may keep.
func (j *Job) Snapshot() *schema.Job { return j.record.CloneVT() }

// OneClassShards returns how many shards were accepted on the votes of a single class of machine.
func (j *Job) OneClassShards() uint64 { return j.record.OneClassShards }

// OneMakerShards returns how many of those are not known to have had processors of two makers either.
func (j *Job) OneMakerShards() uint64 { return j.record.OneClassShards - j.record.TwoMakerShards }
