// Package control has the requests by which an analyst makes jobs and sets, and changes, stops or deletes them.
//
// Each request becomes one command of the ledger. The ledger decides all that must come out the same on every coordinator.
// Here are the checks that only the leader can make, such as of room and of files, and those that keep a bad request out of the log.
package control

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/results"
	"github.com/tidepool-compute/tidepool/internal/api/uploads"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Server is safe for concurrent use.
type Server struct {
	node    *coordinator.Coordinator
	gate    *gate.Gate
	jobs    *jobs.Server
	results *results.Server
	uploads *uploads.Server
	files   files.Store
	// editing is held from reading a job's settings to storing their changed copy, so that no edit undoes another.
	editing sync.Mutex
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, j *jobs.Server, r *results.Server, u *uploads.Server) *Server {
	return &Server{node: node, gate: g, jobs: j, results: r, uploads: u, files: files.Store{Node: node}}
}

// maxListed bounds a job's labels, and the analysts that it is shared with, since every list of jobs carries them.
const maxListed = 100

// ChangeJob answers PATCH /jobs/{job}.
func (s *Server) ChangeJob(c *gate.Call, change client.Change) (any, error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	job, err := s.jobs.OwnJob(c)
	if err != nil {
		return nil, err
	}
	if change.Complete && job.View.Members == nil {
		return nil, refuse.Invalid("only a study or a sweep can be complete")
	}
	configure := configuration(job, change)
	if change.Timeout != "" {
		if configure.TimeoutMs, err = parseTimeout(change.Timeout); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(checkSettings(configure.Settings), s.checkAnalysts(change.Share)); err != nil {
		return nil, err
	}
	if len(configure.Fields) == 0 && configure.TimeoutMs == 0 {
		return s.jobs.WithReceipt(job), nil
	}
	return s.jobs.Command(c, job.ID, &schema.Command{Op: &schema.Command_Configure{Configure: configure}})
}

func configuration(job jobs.Snapshot, change client.Change) *schema.Configure {
	settings := job.Record.Settings
	var fields []string
	if change.Name != nil {
		settings.Name, fields = *change.Name, append(fields, "name")
	}
	if change.Paused != nil {
		settings.Paused, fields = *change.Paused, append(fields, "paused")
	}
	if change.Priority != nil {
		settings.Priority, fields = *change.Priority, append(fields, "priority")
	}
	if len(change.AddLabels)+len(change.RemoveLabels) > 0 {
		settings.Labels, fields = editSet(settings.Labels, change.AddLabels, change.RemoveLabels), append(fields, "labels")
	}
	if len(change.Share)+len(change.Unshare) > 0 {
		settings.SharedWith, fields = editSet(settings.SharedWith, change.Share, change.Unshare), append(fields, "shared_with")
	}
	if change.Complete {
		fields = append(fields, "complete")
	}
	configure := &schema.Configure{Job: job.ID, Settings: settings, Fields: fields}
	if job.View.Members != nil {
		configure.Share, configure.Unshare = editSet(nil, change.Share, nil), editSet(nil, change.Unshare, nil)
	}
	return configure
}

// editSet returns a sorted set.
func editSet(set, add, remove []string) []string {
	set = slices.Concat(set, add)
	slices.Sort(set)
	slices.Sort(remove)
	return slices.DeleteFunc(slices.Compact(set), func(word string) bool {
		_, removed := slices.BinarySearch(remove, word)
		return removed
	})
}

func checkSettings(settings *schema.Settings) error {
	if max(len(settings.Labels), len(settings.SharedWith)) > maxListed {
		return refuse.Invalid("a job can have at most %d labels, and be shared with at most as many analysts", maxListed)
	}
	for _, label := range settings.Labels {
		if label == "" {
			return refuse.Invalid("a label cannot be empty")
		}
		if err := refuse.CheckText("a label", label); err != nil {
			return err
		}
	}
	return refuse.CheckText("name", settings.Name)
}

// checkAnalysts refuses a misspelt name, which would otherwise share a job with whoever takes it later.
func (s *Server) checkAnalysts(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return s.gate.Check(func(l *ledger.Ledger) error {
		for _, name := range names {
			if account := l.Account(name); account == nil || account.Role != schema.Role_ROLE_ANALYST {
				return refuse.Invalid("there is no analyst %.80q", name)
			}
		}
		return nil
	})
}

// CancelJob answers POST /jobs/{job}/cancel.
func (s *Server) CancelJob(c *gate.Call, job jobs.Snapshot) (any, error) {
	return s.jobs.Command(c, job.ID, &schema.Command{Op: &schema.Command_Cancel{Cancel: job.ID}})
}

// SealJob answers POST /jobs/{job}/seal.
func (s *Server) SealJob(c *gate.Call, job jobs.Snapshot) (any, error) {
	if job.View.State == client.Screened {
		if err := s.gate.Check(func(l *ledger.Ledger) error { return checkOpenJobs(l, job.View.Analyst, 1) }); err != nil {
			return nil, err
		}
	}
	return s.jobs.Command(c, job.ID, &schema.Command{Op: &schema.Command_Seal{Seal: job.ID}})
}

// DeleteJob answers DELETE /jobs/{job}.
func (s *Server) DeleteJob(c *gate.Call, job jobs.Snapshot) (any, error) {
	_, err := c.Do(&schema.Command{Op: &schema.Command_Delete{Delete: job.ID}})
	return struct{}{}, err
}

// ExtendJob answers POST /jobs/{job}/extend.
func (s *Server) ExtendJob(c *gate.Call, extension client.Extension) (any, error) {
	return s.uploads.WithFiles(c, func() (any, error) { return s.extend(c, extension) })
}

func (s *Server) extend(c *gate.Call, extension client.Extension) (any, error) {
	parent, err := s.jobs.OwnJob(c)
	if err != nil {
		// A retry must find its job, though the base may have been deleted since the first try.
		if earlier, _ := gate.Read(s.gate, func(l *ledger.Ledger) (uint64, error) {
			return earlierExtension(l, c, extension), nil
		}); earlier != 0 {
			return s.jobs.AnswerJob(c, earlier)
		}
		return nil, err
	}
	if err := parent.RefuseSet(); err != nil {
		return nil, err
	}
	terms, order := *parent.Contract, parent.Record.Order
	terms.Shards, order.Key, order.Extends = extension.Shards, extension.Key, parent.ID
	settings := &schema.Settings{Name: cmp.Or(extension.Name, parent.View.Name), Labels: parent.View.Labels, Priority: parent.View.Priority, Columns: parent.Record.Settings.Columns}
	place := client.Submission{Assurance: parent.View.Assurance, SubmitOptions: client.SubmitOptions{Set: extension.Set, Place: extension.Place}}
	if err := cmp.Or(checkSettings(settings), s.addPlace(c, order, place)); err != nil {
		return nil, err
	}
	err = s.gate.Check(func(l *ledger.Ledger) error {
		if base := l.Job(parent.ID); base != nil {
			room.DeclareAsSeen(order, parent.Contract, base.StoredBytes(), base.CrateBytes())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.submit(c, &terms, &schema.Submit{Order: order, Settings: settings})
}

func earlierExtension(l *ledger.Ledger, c *gate.Call, extension client.Extension) (id uint64) {
	base, err := ledger.ParseJobName(c.PathValue("job"))
	j := l.JobByKey(c.Account.Name, extension.Key)
	if err != nil || j == nil || j.Deleted() || j.Order().Extends != base || j.Contract().Shards != extension.Shards {
		return 0
	}
	return j.ID()
}
