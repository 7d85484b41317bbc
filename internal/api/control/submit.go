package control

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// maxOpenJobs bounds one analyst's jobs whose blocks every coordinator keeps in memory.
const maxOpenJobs = 1000

// filesRules is the version of the rules from which a job may keep files, or read them.
const filesRules = 5

// hintRules is the version of the rules from which the log can hold a hint of a job's cost.
const hintRules = 5

// SubmitJob checks everything before its one command, so a refusal leaves no half-made job.
func (s *Server) SubmitJob(c *gate.Call, submission client.Submission) (any, error) {
	terms, badTerms := outline(submission)
	order, badOrder := orderFor(submission)
	settings := &schema.Settings{Name: submission.Name, Labels: editSet(nil, submission.Labels, nil), Priority: submission.Priority}
	err := cmp.Or(badTerms, badOrder, checkSettings(settings))
	if err != nil {
		return nil, err
	}
	if terms.KeepsFiles() {
		if order.FileBytes, err = c.Number("file_bytes", sandbox.MaxOutBytes); err != nil {
			return nil, err
		}
	}
	if settings.Columns, err = columnsFor(submission, terms); err != nil {
		return nil, err
	}
	if order.ConcatBytes, err = expectedConcatBytes(c, terms); err != nil {
		return nil, err
	}
	if order.ShardSeconds, err = c.Number("shard_seconds", MaxShardSeconds); err != nil {
		return nil, err
	}
	if order.RestsOn, err = s.findSources(c, submission.RestsOn); err != nil {
		return nil, err
	}
	keepers, err := s.addKeptInputs(c, submission.KeptInputs, terms, order)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.addSources(c, order, submission.Sources, keepers...), s.addPlace(c, order, submission)); err != nil {
		return nil, err
	}
	return s.uploads.WithFiles(c, func() (any, error) {
		if err := s.uploads.FindFiles(c, submission.Kernel, terms, order); err != nil {
			return nil, err
		}
		return s.submit(c, terms, &schema.Submit{Order: order, Settings: settings, Afresh: submission.Afresh && order.Set != 0})
	})
}

func (s *Server) submit(c *gate.Call, terms *contract.Contract, submit *schema.Submit) (any, error) {
	order := submit.Order
	if err := cmp.Or(refuse.InvalidIf(terms.Validate()), refuse.CheckText("key", order.Key)); err != nil {
		return nil, err
	}
	order.Id, order.Analyst, order.Contract = coordinator.NewID(), c.Account.Name, terms.Encode()
	var release func()
	err := s.gate.Check(func(l *ledger.Ledger) (err error) {
		if l.RulesVersion() < hintRules {
			order.ShardSeconds = 0
		}
		release, err = s.letIn(l, terms, submit)
		submit.LostPacks = s.lostPacks(l, order)
		return err
	})
	if release != nil {
		defer release()
	}
	if err != nil {
		return nil, err
	}
	return s.jobs.Command(c, 0, &schema.Command{Op: &schema.Command_Submit{Submit: submit}})
}

// lostPacks returns those that a submission may replace. An extension's packs are its base's, and may be lost too.
func (s *Server) lostPacks(l *ledger.Ledger, order *schema.Order) []uint64 {
	const most = 100_000 // which fit in a log entry
	if order.Extends != 0 || s.node.Objects().Inventory.Counts().Lost == 0 {
		return nil
	}
	lost := l.LostPacks(s.files.IsLost)
	if slices.ContainsFunc(order.Packs, func(id uint64) bool { return slices.Contains(lost, id) }) {
		return nil // found only just now
	}
	return lost[:min(len(lost), most)]
}

// letIn refuses a job that there is no room for. See [uploads.Server.BookRoom] for release, which is nil if nothing was booked.
func (s *Server) letIn(l *ledger.Ledger, terms *contract.Contract, submit *schema.Submit) (release func(), err error) {
	order := submit.Order
	if earlier := l.JobByKey(order.Analyst, order.Key); earlier != nil {
		if earlier.State() == schema.State_STATE_DELETED {
			return nil, refuse.With(http.StatusConflict, "the key %q was used for job %s, which has been deleted", order.Key, ledger.JobName(earlier.ID()))
		}
		return nil, nil
	}
	if (terms.KeepsFiles() || terms.ReadsKeptFiles()) && l.RulesVersion() < filesRules {
		return nil, refuse.With(http.StatusConflict, "the pool cannot keep files yet: an operator must finish upgrading the coordinators")
	}
	if _, earlier, err := l.Placed(submit); earlier != nil || err != nil {
		return nil, err
	}
	if err := gate.CheckMayReadFiles(l, order.Analyst, order.KeptBy...); err != nil {
		return nil, err
	}
	return s.bookJobs(l, order.Analyst, room.Request{Jobs: 1, Need: room.NeedOf(terms, order)})
}

// bookJobs is [uploads.Server.BookRoom] for some new jobs, which it also refuses if their analyst would have too many.
func (s *Server) bookJobs(l *ledger.Ledger, analyst string, request room.Request) (release func(), err error) {
	if err := checkOpenJobs(l, analyst, request.Jobs); err != nil {
		return nil, err
	}
	return s.uploads.BookRoom(l, analyst, request)
}

// checkOpenJobs leaves out screened jobs, since the ledger bounds their votes by itself.
func checkOpenJobs(l *ledger.Ledger, analyst string, more int) error {
	if open := l.UnfinishedJobs(analyst); open+more > maxOpenJobs {
		return refuse.With(http.StatusConflict, "you have %d jobs that are running, paused or out of time, and %d is the limit: wait for or cancel some", open, maxOpenJobs)
	}
	return nil
}

// MaxShardSeconds is a year, which is longer than any volunteer's machine stays up.
const MaxShardSeconds = 365 * 24 * 3600

// expectedConcatBytes returns what the caller expects of a shard, or else one row of each concat output that has room for so many.
func expectedConcatBytes(c *gate.Call, terms *contract.Contract) (float64, error) {
	bytes, err := c.Number("concat_bytes", contract.MaxOutputs*contract.MaxConcatBytes)
	if bytes > 0 || err != nil {
		return bytes, err
	}
	for _, o := range terms.Outputs {
		if row := float64(o.RowBytes()); o.Reduce == contract.Concat && row > 0 && row*float64(terms.Shards) <= contract.MaxConcatBytes {
			bytes += row
		}
	}
	return bytes, nil
}
