package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/reduce"
)

// maxOpenJobs bounds one analyst's jobs whose blocks every coordinator keeps in memory.
const maxOpenJobs = 1000

// submitJob checks everything before its one command, so a refusal leaves no half-made job.
func (s *server) submitJob(c *call, submission client.Submission) (any, error) {
	terms, badTerms := outline(submission)
	order, badOrder := orderFor(submission)
	settings := &schema.Settings{Name: submission.Name, Labels: editSet(nil, submission.Labels, nil), Priority: submission.Priority}
	err := cmp.Or(badTerms, badOrder, checkSettings(settings))
	if err != nil {
		return nil, err
	}
	if settings.Columns, err = columnsFor(submission, terms); err != nil {
		return nil, err
	}
	if order.ConcatBytes, err = expectedConcatBytes(c, terms); err != nil {
		return nil, err
	}
	if order.RestsOn, err = s.findSources(c, submission.RestsOn); err != nil {
		return nil, err
	}
	return s.withFiles(c, func() (any, error) {
		if err := s.findFiles(c, submission.Kernel, terms, order); err != nil {
			return nil, err
		}
		return s.submit(c, terms, order, settings)
	})
}

func isGone(err error) bool {
	return errors.Is(err, ledger.ErrFilesGone) || errors.Is(err, replica.ErrNotFound) || errors.Is(err, objects.ErrNotFound)
}

// findFiles completes a contract and its order from the files that the caller has uploaded.
func (s *server) findFiles(c *call, kernel contract.Hash, terms *contract.Contract, order *schema.Order) (err error) {
	if err := s.sizeFiles(c, kernel, terms); err != nil {
		return err
	}
	if terms.Kernel, err = s.admissions.admitted(c.Context(), c.account.Name, kernel); err != nil {
		return err
	}
	order.Packs, err = s.findPacks(c, terms)
	return err
}

// findSources returns the jobs that some results come from. The parameter sealed_as may name the first ones' jobs.
func (s *server) findSources(c *call, results []contract.Hash) (jobs []uint64, err error) {
	if len(results) > client.MaxRestsOn {
		return nil, invalid("rests_on has %d results, but may have %d", len(results), client.MaxRestsOn)
	}
	sealedAs := append(strings.Split(c.parameter("sealed_as"), ","), make([]string, len(results))...)
	for i, hash := range results { // one at a time, since each takes a look at all jobs
		err = cmp.Or(err, s.check(func(l *ledger.Ledger) error {
			jobs = append(jobs, l.SourcesFor(c.account.Name, hash, sealedAs[i])...)
			return nil
		}))
	}
	slices.Sort(jobs)
	return slices.Compact(jobs), err
}

// sizeFiles fills in the size of each whole input or index, or refuses with the list of files to upload.
func (s *server) sizeFiles(c *call, kernel contract.Hash, terms *contract.Contract) error {
	return s.check(func(l *ledger.Ledger) error {
		var missing []contract.Hash
		sizeOf := func(hash contract.Hash) uint64 {
			blob := s.files.Held(l, c.account.Name, hash)
			if blob == nil && !slices.Contains(missing, hash) {
				missing = append(missing, hash)
			}
			return blob.GetSize()
		}
		if sizeOf(kernel) > contract.MaxKernelBytes {
			return invalid("kernel: it passes the limit of %d MiB", contract.MaxKernelBytes>>20)
		}
		for i, input := range terms.Inputs {
			terms.Inputs[i].Size = sizeOf(input.Hash)
		}
		if len(missing) == 0 {
			return nil
		}
		return missingFiles(missing)
	})
}

func missingFiles(missing []contract.Hash) error {
	refusal := refuse(http.StatusConflict, "upload the job's files first: %d are missing, such as %v", len(missing), missing[0])
	refusal.Missing = missing
	return refusal
}

func (s *server) submit(c *call, terms *contract.Contract, order *schema.Order, settings *schema.Settings) (any, error) {
	if err := cmp.Or(invalidIf(terms.Validate()), checkText("key", order.Key)); err != nil {
		return nil, err
	}
	order.Id, order.Analyst, order.Contract = coordinator.NewID(), c.account.Name, terms.Encode()
	var release func()
	submit, err := read(s, func(l *ledger.Ledger) (_ *schema.Submit, err error) {
		release, err = s.letIn(l, terms, order)
		return &schema.Submit{Order: order, Settings: settings, LostPacks: s.lostPacks(l, order)}, err
	})
	if release != nil {
		defer release()
	}
	if err != nil {
		return nil, err
	}
	return s.command(c, 0, &schema.Command{Op: &schema.Command_Submit{Submit: submit}})
}

// lostPacks returns those that a submission may replace. An extension's packs are its base's, and may be lost too.
func (s *server) lostPacks(l *ledger.Ledger, order *schema.Order) []uint64 {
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

// letIn refuses a job that there is no room for. See [server.bookRoom] for release, which is nil if nothing was booked.
func (s *server) letIn(l *ledger.Ledger, terms *contract.Contract, order *schema.Order) (release func(), err error) {
	if earlier := l.JobByKey(order.Analyst, order.Key); earlier != nil {
		if earlier.State() == schema.State_STATE_DELETED {
			return nil, refuse(http.StatusConflict, "the key %q was used for job %s, which has been deleted", order.Key, ledger.JobName(earlier.ID()))
		}
		return nil, nil
	}
	open := 0
	for _, j := range l.OpenJobs() {
		if j.Order().Analyst == order.Analyst {
			open++
		}
	}
	if open >= maxOpenJobs {
		return nil, refuse(http.StatusConflict, "you have %d jobs that are running, screened or out of time, which is the limit: wait for, seal or delete some", open)
	}
	return s.bookRoom(l, order.Analyst, reduce.RoomFor(terms, order.ConcatBytes))
}
