// Package jobs finds the job or set that a request names, and shows it, alone or in a list.
//
// Every handler that is given a job's name gets its [Snapshot] here. So here it is decided whether the caller may see the job, and
// here a result's hash is checked against its seal before anybody is shown it.
package jobs

import (
	"cmp"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/receipt"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Server is safe for concurrent use.
type Server struct {
	node  *coordinator.Coordinator
	gate  *gate.Gate
	files files.Store
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate) *Server {
	return &Server{node: node, gate: g, files: files.Store{Node: node}}
}

// maxWaitSeconds ends a long poll before a proxy would.
const maxWaitSeconds = 50

// setPoll is how often a long poll looks at a set, whose state follows from all its jobs.
const setPoll = time.Second

// A Snapshot is a copy of a job that outlives the ledger's lock.
type Snapshot struct {
	ID       uint64
	View     client.Job
	receipt  receipt.Job
	Record   *schema.Job
	Contract *contract.Contract
}

// ReadJob returns a job or a set that the caller may read. Another's gets the same answer as one that never existed.
func (s *Server) ReadJob(c *gate.Call, name string) (Snapshot, error) {
	var recalled []RememberedSeal
	job, err := gate.ReadBoth(s.gate, func(l *ledger.Ledger, d *dispatch.Dispatcher) (job Snapshot, _ error) {
		id, err := ledger.ParseJobName(name)
		switch j := l.Job(id); {
		case err == nil && gate.MaySee(c.Account.Name, l.Set(id)):
			job, recalled = s.snapshotOfSet(l, d, l.Set(id), c.Account.Name)
		case err == nil && gate.MayRead(c.Account.Name, j):
			job = Snapshot{id, s.viewJob(l, j, d, c.Account.Name), receipt.ForJob(l, j), j.Snapshot(), j.Contract()}
			recalled = append(recalled, Recall(j, job.View))
		default:
			return Snapshot{}, gate.NoSuchJob(name)
		}
		// One who has only some jobs of a set gets no more than a short answer about it.
		if job.View.Analyst != c.Account.Name && gate.MayReadID(l, c.Account.Name, id) {
			c.ReadsShared(id)
		}
		return job, nil
	})
	return job, cmp.Or(err, s.CheckMemory(recalled...))
}

// NamedJobOrSet returns what the request's path names, for reading.
func (s *Server) NamedJobOrSet(c *gate.Call) (Snapshot, error) {
	return s.ReadJob(c, c.PathValue("job"))
}

// NamedJob is for a request that makes no sense of a set.
func (s *Server) NamedJob(c *gate.Call) (Snapshot, error) {
	job, err := s.NamedJobOrSet(c)
	return job, cmp.Or(err, job.RefuseSet())
}

// RefuseSet returns nil for a job, and tells the caller to name one if this is a set.
func (job Snapshot) RefuseSet() error {
	if job.View.Members == nil {
		return nil
	}
	return refuse.With(http.StatusConflict, "%s is a %s, so name one of its jobs: `tidepool status %[1]s` lists them", job.View.ID, job.View.Noun())
}

// OwnJob returns the job or set in the request's path, for changing.
func (s *Server) OwnJob(c *gate.Call) (Snapshot, error) {
	job, err := s.NamedJobOrSet(c)
	if err == nil && job.View.Analyst != c.Account.Name {
		err = refuse.With(http.StatusForbidden, "%s %s is shared with you for reading: only %s can change it", job.View.Noun(), job.View.ID, job.View.Analyst)
	}
	return job, err
}

// WithReceipt returns the job as an answer. Signing happens here, outside the ledger's lock.
func (s *Server) WithReceipt(job Snapshot) client.Job {
	if job.View.Members == nil {
		job.View.Receipt = s.gate.Sign(job.receipt)
	}
	return job.View
}

// AnswerJob returns a job as it is after a command that concerned it.
func (s *Server) AnswerJob(c *gate.Call, id uint64) (any, error) {
	job, err := s.ReadJob(c, ledger.JobName(id))
	return s.WithReceipt(job), err
}

// GetJob holds its answer for up to "wait" seconds, until the job ends.
func (s *Server) GetJob(c *gate.Call) (any, error) {
	seconds, err := c.Number("wait", maxWaitSeconds)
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
		job, err := s.NamedJobOrSet(c)
		if err != nil {
			return nil, err
		}
		var poll <-chan time.Time
		if job.View.Members != nil {
			poll = time.After(setPoll)
		}
		if !waiting || job.View.State.Ended() {
			return s.WithReceipt(job), nil
		}
		select {
		case <-changed:
		case <-poll:
		case <-timeout:
			waiting = false
		case <-c.Context().Done():
			return nil, c.Context().Err()
		}
		// Meanwhile this node may have been deposed, or the token revoked.
		if err := c.Admit(); err != nil {
			return nil, err
		}
	}
}

// GetContract answers GET /jobs/{job}/contract.
func (s *Server) GetContract(c *gate.Call) (any, error) {
	job, err := s.NamedJob(c)
	return job.Contract, err
}

// Command commits a command for a job, and answers with that job, or with the one that the command has made.
func (s *Server) Command(c *gate.Call, job uint64, command *schema.Command) (any, error) {
	outcome, err := c.Do(command)
	if err != nil {
		return nil, err
	}
	return s.AnswerJob(c, cmp.Or(outcome.Job, job))
}
