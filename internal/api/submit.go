package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// maxOpenJobs bounds one analyst's jobs whose blocks every coordinator keeps in memory.
// The variants of sweeps are counted apart, since few of them have blocks at a time.
const maxOpenJobs, maxOpenVariants = 1000, 2 * jobfile.MaxVariants

// maxFailedJobs bounds those that stay there for the shards before their failure. The pool never drops those by itself.
const maxFailedJobs = 3000

// submitJob checks everything before its one command, so a refusal leaves no half-made job.
func (s *server) submitJob(c *call, submission client.Submission) (any, error) {
	terms, submit, err := s.draft(c, submission)
	if err != nil {
		return nil, err
	}
	return s.withFiles(c, func() (any, error) {
		if err := s.findFiles(c, submission.Kernel, terms, submit.Order); err != nil {
			return nil, err
		}
		return s.submit(c, terms, submit)
	})
}

// draft returns a submission's contract and command, as far as they do not depend on its files.
func (s *server) draft(c *call, submission client.Submission) (*contract.Contract, *schema.Submit, error) {
	terms, badTerms := outline(submission)
	order, badOrder := orderFor(submission)
	settings := &schema.Settings{Name: submission.Name, Labels: editSet(nil, submission.Labels, nil), Priority: submission.Priority}
	if err := cmp.Or(badTerms, badOrder, checkSettings(settings)); err != nil {
		return nil, nil, err
	}
	var badFiles, badColumns, badRows, badSeconds error
	if terms.KeepsFiles() {
		order.FileBytes, badFiles = c.number("file_bytes", sandbox.MaxOutBytes)
	}
	settings.Columns, badColumns = columnsFor(submission, terms)
	order.ConcatBytes, badRows = expectedConcatBytes(c, terms)
	order.ShardSeconds, badSeconds = c.number("shard_seconds", maxShardSeconds)
	if err := cmp.Or(badFiles, badColumns, badRows, badSeconds); err != nil {
		return nil, nil, err
	}
	err := cmp.Or(s.addAllSources(c, submission, terms, order), s.addPlace(c, order, submission))
	return terms, &schema.Submit{Order: order, Settings: settings, Afresh: submission.Afresh && order.Set != 0}, err
}

func isGone(err error) bool {
	return errors.Is(err, ledger.ErrFilesGone) || errors.Is(err, replica.ErrNotFound) || errors.Is(err, objects.ErrNotFound)
}

// findFiles completes a contract and its order from the files that the caller has uploaded.
func (s *server) findFiles(c *call, kernel contract.Hash, terms *contract.Contract, order *schema.Order) (err error) {
	if err := s.sizeFiles(c, kernel, terms); err != nil {
		return err
	}
	key := admissionKey{analyst: c.account.Name, submitted: kernel}
	err = s.check(func(l *ledger.Ledger) error {
		key.isStored = c.URL.Query().Has("replay") || l.JobByKey(key.analyst, order.Key) != nil
		return nil
	})
	if err != nil {
		return err
	}
	if terms.Kernel, err = s.admissions.admitted(c.Context(), key); err != nil {
		return err
	}
	if order.Packs, err = s.findPacks(c, terms); err != nil {
		return err
	}
	return s.checkExportable(c, terms, order)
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
			if input.Kind != contract.Kept {
				terms.Inputs[i].Size = sizeOf(input.Hash)
			}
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

func (s *server) submit(c *call, terms *contract.Contract, submit *schema.Submit) (any, error) {
	order := submit.Order
	if err := cmp.Or(invalidIf(terms.Validate()), checkText("key", order.Key)); err != nil {
		return nil, err
	}
	order.Id, order.Analyst, order.Contract = coordinator.NewID(), c.account.Name, terms.Encode()
	var release func()
	err := s.check(func(l *ledger.Ledger) (err error) {
		order.SmallPages = c.isFromOldCommand() && l.GivesLargePages() // or it could not replay its job, nor export its study
		keepEarlierSandbox(l, terms, submit)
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
	return s.command(c, 0, &schema.Command{Op: &schema.Command_Submit{Submit: submit}})
}

// keepEarlierSandbox makes an order the repeat of a stored job that differs only in having an earlier version's sandbox.
// Otherwise a key or a sweep from before an upgrade would be refused as another job's.
func keepEarlierSandbox(l *ledger.Ledger, terms *contract.Contract, submit *schema.Submit) {
	if !terms.RevisedSandbox || submit.Order.Extends != 0 {
		return
	}
	for _, revised := range []bool{true, false} {
		older, repeat := *terms, submit.CloneVT()
		older.RevisedSandbox, older.ShardClocks = revised, false
		repeat.Order.Contract = older.Encode()
		earlier := l.JobByKey(repeat.Order.Analyst, repeat.Order.Key)
		if earlier == nil {
			_, earlier, _ = l.Placed(repeat)
		}
		if earlier != nil && earlier.State() != schema.State_STATE_DELETED && earlier.Contract().Hash() == older.Hash() {
			submit.Order.Contract = repeat.Order.Contract
			return
		}
	}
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
func (s *server) letIn(l *ledger.Ledger, terms *contract.Contract, submit *schema.Submit) (release func(), err error) {
	order := submit.Order
	if earlier := l.JobByKey(order.Analyst, order.Key); earlier != nil {
		if earlier.State() == schema.State_STATE_DELETED {
			return nil, refuse(http.StatusConflict, "the key %q was used for job %s, which has been deleted", order.Key, ledger.JobName(earlier.ID()))
		}
		return nil, nil
	}
	placed, earlier, err := l.Placed(submit)
	if earlier != nil || err != nil {
		return nil, err
	}
	if err := cmp.Or(checkMayReadFiles(l, order.Analyst, order.KeptBy...), checkGroup(l, placed)); err != nil {
		return nil, err
	}
	var request room.Request
	request.Add(l.NeedOfNew(terms, order))
	return s.bookJobs(l, order.Analyst, request)
}

// bookJobs is [server.bookRoom] for some new jobs, which it also refuses if their analyst would have too many.
func (s *server) bookJobs(l *ledger.Ledger, analyst string, request room.Request) (release func(), err error) {
	if err := checkOpenJobs(l, analyst, s.arrivals.with(analyst, request)); err != nil {
		return nil, err
	}
	return s.bookRoom(l, analyst, request)
}

// checkOpenJobs leaves out screened jobs, since the ledger bounds their votes by itself.
func checkOpenJobs(l *ledger.Ledger, analyst string, more room.Request) error {
	use := l.TakenBy(analyst)
	if open := use.Jobs - use.Variants; more.Jobs > more.Variants && open+more.Jobs-more.Variants > maxOpenJobs {
		return refuse(http.StatusConflict, "you have %d jobs that are running, paused or out of time, and %d is the limit: wait for or cancel some", open, maxOpenJobs)
	}
	if use.Variants+more.Variants > maxOpenVariants {
		return refuse(http.StatusConflict, "your sweeps have %d variants that are running, paused or out of time, and %d is the limit: wait for or cancel a sweep", use.Variants, maxOpenVariants)
	}
	if failed := l.JobsKeepingShards(analyst); more.Jobs > 0 && failed >= maxFailedJobs {
		return refuse(http.StatusConflict, "you have %d failed jobs that keep their first shards, and %d is the limit: stop or delete some", failed, maxFailedJobs)
	}
	return nil
}
