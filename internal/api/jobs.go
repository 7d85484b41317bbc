package api

import (
	"cmp"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

var states = map[schema.State]client.State{
	schema.State_STATE_RUNNING:   client.Running,
	schema.State_STATE_SEALED:    client.Sealed,
	schema.State_STATE_SCREENED:  client.Screened,
	schema.State_STATE_FAILED:    client.Failed,
	schema.State_STATE_CANCELLED: client.Cancelled,
}

func mayRead(analyst string, j *ledger.Job) bool {
	return j != nil && j.State() != schema.State_STATE_DELETED &&
		(j.Order().Analyst == analyst || slices.Contains(j.Settings().SharedWith, analyst))
}

func noSuchJob(name string) error {
	return refuse(http.StatusNotFound, "there is no job %.40q: `tidepool job list` shows yours", name)
}

// A snapshot is a copy of a job that outlives the ledger's lock.
type snapshot struct {
	id       uint64
	view     client.Job
	receipt  receipt
	record   *schema.Job
	contract *contract.Contract
}

// readJob returns a job or a set that the caller may read. Another's gets the same answer as one that never existed.
func (s *server) readJob(c *call, name string, lists listing) (snapshot, error) {
	endLook, err := s.beginLook(c)
	if err != nil {
		return snapshot{}, err
	}
	var recalled []recollection
	var gists []ledger.Gist
	job, err := readBoth(s, func(l *ledger.Ledger, d *dispatch.Dispatcher) (job snapshot, _ error) {
		id, err := ledger.ParseJobName(name)
		switch j := l.Job(id); {
		case err == nil && maySee(c.account.Name, l.Set(id)):
			job, recalled, gists = s.snapshotOfSet(l, d, l.Set(id), c.account.Name, lists)
		case err == nil && mayRead(c.account.Name, j):
			job = snapshot{id, s.viewJob(l, l.Groups(), j, d, c.account.Name), receiptFor(l, j), j.Snapshot(), j.Contract()}
			recalled, gists = append(recalled, recall(j, job.view)), l.Gists(id)
		default:
			return snapshot{}, noSuchJob(name)
		}
		// One who has only some jobs of a set gets no more than a short answer about it.
		if job.view.Analyst != c.account.Name && mayReadID(l, c.account.Name, id) {
			c.sharedJob.Store(id)
		}
		return job, nil
	})
	err = cmp.Or(err, s.checkSeals(recalled...))
	endLook()
	return job, cmp.Or(err, s.checkGists(gists))
}

func mayReadID(l *ledger.Ledger, analyst string, id uint64) bool {
	return mayRead(analyst, l.Job(id)) || mayReadWhole(analyst, l.Set(id))
}

// namedJobOrSet returns what the request's path names, for reading. A set comes without its jobs.
func (s *server) namedJobOrSet(c *call) (snapshot, error) {
	return s.readJob(c, c.PathValue("job"), listsNone)
}

// namedJob is for a request that makes no sense of a set.
func (s *server) namedJob(c *call) (snapshot, error) {
	job, err := s.namedJobOrSet(c)
	return job, cmp.Or(err, job.refuseSet())
}

func (job snapshot) refuseSet() error {
	if job.view.Members == nil {
		return nil
	}
	return refuse(http.StatusConflict, "%s is a %s, so name one of its jobs: `tidepool status %[1]s` lists them", job.view.ID, job.view.Noun())
}

// ownJob returns the job or set in the request's path, for changing.
func (s *server) ownJob(c *call) (snapshot, error) {
	job, err := s.namedJobOrSet(c)
	if err == nil && job.view.Analyst != c.account.Name {
		err = refuse(http.StatusForbidden, "%s %s is shared with you for reading: only %s can change it", job.view.Noun(), job.view.ID, job.view.Analyst)
	}
	return job, err
}

// withReceipt returns the job as an answer. Signing happens here, outside the ledger's lock.
func (s *server) withReceipt(job snapshot) client.Job {
	if job.view.Members == nil {
		job.view.Receipt, job.view.SealOrder = s.sign(job.receipt), job.record.GetSealedAt()
	}
	return job.view
}

// answerJob returns a job as it is after a command that concerned it.
func (s *server) answerJob(c *call, id uint64) (any, error) {
	job, err := s.readJob(c, ledger.JobName(id), c.lists)
	return s.withReceipt(job), err
}

func stateOf(j *ledger.Job) client.State {
	if j.Settings().Paused {
		return client.Paused
	}
	return states[j.State()]
}

// viewJob returns a job with its outlook: how long it will take, or what it waits for.
func (s *server) viewJob(l *ledger.Ledger, groups ledger.Groups, j *ledger.Job, d *dispatch.Dispatcher, reader string) client.Job {
	job := s.viewUntimed(l, groups, j, d, reader)
	if job.State == client.Running && job.Waiting == "" {
		if left, known := d.TimeLeft(j.ID()); known {
			job.SecondsLeft = left.Round(time.Millisecond).Seconds()
		}
	}
	return job
}

// viewUntimed leaves out the time left. For one variant, that takes a look at all blocks of its sweep.
func (s *server) viewUntimed(l *ledger.Ledger, groups ledger.Groups, j *ledger.Job, d *dispatch.Dispatcher, reader string) client.Job {
	job := viewRecord(l, groups, j, reader)
	switch job.State {
	case client.Running:
		job.Waiting = cmp.Or(s.node.Health().Hindrances[d.AsksForRoom(j.ID())], s.lostFiles(l, j), lostKeptFiles(l, j), d.Waiting(j.ID()), awaitedSeal(l, j), d.Finishing(j.ID()))
		if job.Progress() == 0 {
			if underway := client.Underway(d.Underway(j.ID())); underway != (client.Underway{}) || job.Waiting == "" {
				job.Underway = &underway
			}
		}
	case client.Paused:
		job.Waiting = d.Waiting(j.ID())
	}
	job.Waiting = hideSource(l, reader, job.Waiting)
	if reader != job.Analyst {
		job.Waiting = hideSource(l, reader, job.Waiting)
	}
	return job
}

// viewRecord returns what the ledger has of a job.
func viewRecord(l *ledger.Ledger, groups ledger.Groups, j *ledger.Job, reader string) client.Job {
	job := client.Job{
		ID: ledger.JobName(j.ID()), Name: j.Settings().Name, State: stateOf(j),
		Shards: j.Contract().Shards, Accepted: j.Accepted(), Screened: j.Screened(), Runs: j.Runs(),
		OneClassShards: j.OneClassShards(), OneMakerShards: j.OneMakerShards(), Vouched: j.Order().Vouched,
		ContractHash: contract.HashOf(j.Order().Contract),
		Analyst:      j.Order().Analyst, Assurance: coordinator.AssuranceName(j.Order().Assurance), Group: shownGroup(groups, j),
		Labels: slices.Clone(j.Settings().Labels), SharedWith: slices.Clone(j.Settings().SharedWith),
		Priority: j.Settings().Priority, HasReport: len(j.Settings().Report) > 0,
		Submitted: timeOf(j.Submitted()), Ended: timeOf(j.Ended()),
	}
	switch job.State {
	case client.Sealed:
		job.ResultHash, job.TwoVoteShards, job.Checks = contract.Hash(j.Result().Hash), twoVoteShards(l, j), viewChecks(l, j)
	case client.Failed:
		job.WorkKept = j.WorkKept()
		if j.FirstShardsKept() {
			job.KeptShards = l.KeptShards(j)
		}
		job.Failure, job.Log, _ = strings.Cut(string(j.Failure().Text), "\n")
		if j.Failure().Shard != nil {
			job.FailedShard = new(*j.Failure().Shard)
		}
	}
	job.SecondEngine = viewSecondEngine(j)
	if root := j.Result().GetRoot(); len(root) == len(job.OutputsHash) {
		job.OutputsHash = contract.Hash(root)
	}
	if order := j.Order(); order.Set != 0 {
		job.Set, job.Place, job.Parameters = ledger.JobName(order.Set), order.Place, viewParameters(order)
	}
	if j.Order().Extends != 0 {
		job.Extends = ledger.JobName(j.Order().Extends)
	}
	if j.StoppedAs() != 0 {
		job.StoppedAs = ledger.JobName(j.StoppedAs())
	}
	if j.StoppedFrom() != 0 {
		job.StoppedFrom = ledger.JobName(j.StoppedFrom())
	}
	job.Dispute = viewDispute(l, j, reader)
	if reader != job.Analyst {
		job.Failure = hideSource(l, reader, job.Failure)
	}
	return job
}

// awaitedSeal says so if a job lacks nothing but a source's seal, or needs that to go on.
func awaitedSeal(l *ledger.Ledger, j *ledger.Job) string {
	if source := j.AwaitedFiles(); source != nil && j.Running() {
		return "it reads the files of job " + l.SourceName(j.Order().Analyst, source.ID()) + ", and waits while that is being sealed"
	}
	source := j.UnsealedSource()
	if source == nil || j.Unsettled() > 0 {
		return ""
	}
	why := "it rests on job " + l.SourceName(j.Order().Analyst, source.ID()) + ", and waits for that to be sealed"
	switch {
	case !source.Screening():
	case !source.Unfinished() && checkMayGoOn(l, source) != nil:
		why += ", which it cannot be while files that it reads are no longer shared with its analyst"
	default:
		why += ": `tidepool seal` buys that job's missing votes"
	}
	return why
}

// lostFiles says "may", since gateways and agents can have copies in their caches.
func (s *server) lostFiles(l *ledger.Ledger, j *ledger.Job) string {
	if s.node.Objects().Inventory.Counts().Lost == 0 || !l.FilesAreLost(j, s.files.IsLost) {
		return ""
	}
	return "the pool has lost some of its files, so it may not finish: submit it again, which uploads them for both jobs"
}

var namedSource = regexp.MustCompile(`(?:rests on|reads the files of) job ([0-9a-f]{16})`)

// hideSource makes a message that was written for a job's analyst fit for another reader.
func hideSource(l *ledger.Ledger, reader, message string) string {
	if match := namedSource.FindStringSubmatch(message); match != nil {
		if id, _ := ledger.ParseJobName(match[1]); l.Job(id) != nil {
			return strings.Replace(message, match[1], l.SourceName(reader, id), 1)
		}
	}
	return message
}

func (s *server) getContract(c *call) (any, error) {
	job, err := s.namedJob(c)
	return job.contract, err
}
