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

// maxWaitSeconds ends a long poll before a proxy would.
const maxWaitSeconds = 50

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

// readJob returns a job that the caller may read. Another's job gets the same answer as one that never existed.
func (s *server) readJob(c *call, name string) (snapshot, error) {
	var recalled recollection
	job, err := readBoth(s, func(l *ledger.Ledger, d *dispatch.Dispatcher) (snapshot, error) {
		id, err := ledger.ParseJobName(name)
		j := l.Job(id)
		if err != nil || !mayRead(c.account.Name, j) {
			return snapshot{}, noSuchJob(name)
		}
		if j.Order().Analyst != c.account.Name {
			c.sharedJob.Store(id)
		}
		view := s.viewJob(l, j, d, c.account.Name)
		recalled = recall(j, view)
		return snapshot{id, view, receiptFor(l, j), j.Snapshot(), j.Contract()}, nil
	})
	return job, cmp.Or(err, s.checkMemory(recalled))
}

// namedJob returns the job in the request's path, for reading.
func (s *server) namedJob(c *call) (snapshot, error) { return s.readJob(c, c.PathValue("job")) }

// ownJob returns the job in the request's path, for changing.
func (s *server) ownJob(c *call) (snapshot, error) {
	job, err := s.namedJob(c)
	if err == nil && job.view.Analyst != c.account.Name {
		err = refuse(http.StatusForbidden, "job %s is shared with you for reading: only %s can change it", job.view.ID, job.view.Analyst)
	}
	return job, err
}

// withReceipt returns the job as an answer. Signing happens here, outside the ledger's lock.
func (s *server) withReceipt(job snapshot) client.Job {
	job.view.Receipt = s.sign(job.receipt)
	return job.view
}

// answerJob returns a job as it is after a command that concerned it.
func (s *server) answerJob(c *call, id uint64) (any, error) {
	job, err := s.readJob(c, ledger.JobName(id))
	return s.withReceipt(job), err
}

func stateOf(j *ledger.Job) client.State {
	if j.Settings().Paused {
		return client.Paused
	}
	return states[j.State()]
}

func (s *server) viewJob(l *ledger.Ledger, j *ledger.Job, d *dispatch.Dispatcher, reader string) client.Job {
	job := client.Job{
		ID: ledger.JobName(j.ID()), Name: j.Settings().Name, State: stateOf(j),
		Shards: j.Contract().Shards, Accepted: j.Accepted(), Screened: j.Screened(), Runs: j.Runs(),
		OneClassShards: j.OneClassShards(), OneMakerShards: j.OneMakerShards(), Vouched: j.Order().Vouched,
		ContractHash: contract.HashOf(j.Order().Contract),
		Analyst:      j.Order().Analyst, Assurance: coordinator.AssuranceName(j.Order().Assurance), Group: j.Order().Group,
		Labels: slices.Clone(j.Settings().Labels), SharedWith: slices.Clone(j.Settings().SharedWith),
		Priority: j.Settings().Priority, HasReport: len(j.Settings().Report) > 0,
		Submitted: timeOf(j.Submitted()), Ended: timeOf(j.Ended()),
	}
	switch job.State {
	case client.Running:
		job.Waiting = cmp.Or(s.node.Health().Hindrances[j.ID()], s.lostFiles(l, j), d.Waiting(j.ID()))
		if left, known := d.TimeLeft(j.ID()); known && job.Waiting == "" {
			job.SecondsLeft = left.Round(time.Millisecond).Seconds()
		}
	case client.Paused:
		job.Waiting = d.Waiting(j.ID())
	case client.Sealed:
		job.ResultHash = contract.Hash(j.Result().Hash)
	case client.Failed:
		job.WorkKept = j.WorkKept()
		job.Failure, job.Log, _ = strings.Cut(string(j.Failure().Text), "\n")
		if j.Failure().Shard != nil {
			job.FailedShard = new(*j.Failure().Shard)
		}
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
		job.Waiting, job.Failure = hideSource(l, reader, job.Waiting), hideSource(l, reader, job.Failure)
	}
	return job
}

// lostFiles says "may", since gateways and agents can have copies in their caches.
func (s *server) lostFiles(l *ledger.Ledger, j *ledger.Job) string {
	if s.node.Objects().Inventory.Counts().Lost == 0 || !l.FilesAreLost(j, s.files.IsLost) {
		return ""
	}
	return "the pool has lost some of its files, so it may not finish: submit it again, which uploads them for both jobs"
}

var namedSource = regexp.MustCompile(`rests on job ([0-9a-f]{16})`)

// hideSource makes a message that was written for a job's analyst fit for another reader.
func hideSource(l *ledger.Ledger, reader, message string) string {
	if match := namedSource.FindStringSubmatch(message); match != nil {
		if id, _ := ledger.ParseJobName(match[1]); l.Job(id) != nil {
			return strings.Replace(message, match[1], l.SourceName(reader, id), 1)
		}
	}
	return message
}

// getJob holds its answer for up to "wait" seconds, until the job ends.
func (s *server) getJob(c *call) (any, error) {
	seconds, err := c.number("wait", maxWaitSeconds)
	if err != nil {
		return nil, err
	}
	id, _ := ledger.ParseJobName(c.PathValue("job"))
	timeout := time.After(time.Duration(seconds * float64(time.Second)))
	for waiting := seconds > 0; ; {
		// Asked for before the read, so that a change between the two is not missed.
		var changed <-chan struct{}
		if waiting {
			changed = s.node.Changed(id)
		}
		job, err := s.namedJob(c)
		if err != nil {
			return nil, err
		}
		if !waiting || job.view.State.Ended() {
			return s.withReceipt(job), nil
		}
		select {
		case <-changed:
		case <-timeout:
			waiting = false
		case <-c.Context().Done():
			return nil, c.Context().Err()
		}
		// Meanwhile this node may have been deposed, or the token revoked.
		if err := s.admit(c); err != nil {
			return nil, err
		}
	}
}

func (s *server) getContract(c *call) (any, error) {
	job, err := s.namedJob(c)
	return job.contract, err
}

func (s *server) listJobs(c *call) (any, error) {
	after, size, err := c.paging()
	if err != nil {
		return nil, err
	}
	state, label := client.State(c.parameter("state")), c.parameter("label")
	if !slices.Contains([]client.State{"", client.Running, client.Paused, client.Sealed, client.Screened, client.Failed, client.Cancelled}, state) {
		return nil, invalid("state is %.40q, but must be running, paused, sealed, screened, failed or cancelled", state)
	}
	search := strings.ToLower(c.parameter("search"))
	left, err := read(s, func(l *ledger.Ledger) (int, error) {
		older, err := jobsBefore(l, c.account.Name, after)
		return len(older), err
	})
	list := client.JobPage{Jobs: []client.Job{}}
	if err != nil || left == 0 {
		return list, err
	}
	var recalled []recollection
	err = s.node.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		left--
		switch j := l.Jobs()[left]; {
		case !mayRead(c.account.Name, j) || state != "" && stateOf(j) != state || label != "" && !slices.Contains(j.Settings().Labels, label):
		case search != "" && !mentions(j, search):
		case len(list.Jobs) == size:
			list.Next = list.Jobs[size-1].ID
		default:
			job := s.viewJob(l, j, d, c.account.Name)
			job.Log = ""
			list.Jobs, recalled = append(list.Jobs, job), append(recalled, recall(j, job))
		}
		return list.Next == "" && left > 0
	})
	return list, cmp.Or(err, s.checkMemory(recalled...))
}

// mentions reports whether a job's id, name or labels contain a text in lower case.
func mentions(j *ledger.Job, text string) bool {
	contains := func(word string) bool { return strings.Contains(strings.ToLower(word), text) }
	return contains(ledger.JobName(j.ID())) || contains(j.Settings().Name) || slices.ContainsFunc(j.Settings().Labels, contains)
}

// jobsBefore returns the jobs submitted before the one with a name, or all if the name is empty.
// A page ends at a job's name, since a serial number would tell how busy other analysts are.
func jobsBefore(l *ledger.Ledger, analyst, name string) ([]*ledger.Job, error) {
	if name == "" {
		return l.Jobs(), nil
	}
	id, _ := ledger.ParseJobName(name)
	last := l.Job(id)
	if last == nil || last.Order().Analyst != analyst && !mayRead(analyst, last) {
		return nil, invalid("after is %.40q, which is none of your jobs: start from the first page", name)
	}
	at, _ := slices.BinarySearchFunc(l.Jobs(), last.Serial(), func(j *ledger.Job, serial uint64) int { return cmp.Compare(j.Serial(), serial) })
	return l.Jobs()[:at], nil
}
