package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// maxListed bounds a job's labels, and the analysts that it is shared with, since every list of jobs carries them.
const maxListed = 100

func (s *server) changeJob(c *call, change client.Change) (any, error) {
	end, err := s.beginEdit(c)
	if err != nil {
		return nil, err
	}
	defer end()
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	if change.Complete && job.view.Members == nil {
		return nil, invalid("only a study or a sweep can be complete")
	}
	if change.Group != "" && job.view.Members == nil {
		return nil, invalid("only a study or a sweep can be given a group later")
	}
	if change.Paused != nil && !*change.Paused {
		if err := s.check(func(l *ledger.Ledger) error { return checkMayResume(l, job.id, false) }); err != nil {
			return nil, err
		}
	}
	configure := configuration(job, change)
	if change.Timeout != "" {
		if configure.TimeoutMs, err = parseTimeout(change.Timeout); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(checkSettings(configure.Settings), checkGroupName(change.Group), s.checkAnalysts(change.Share)); err != nil {
		return nil, err
	}
	if err := s.checkRoomForLabels(job.id, configure.Settings.Labels); err != nil {
		return nil, err
	}
	if len(configure.Fields) == 0 && configure.TimeoutMs == 0 && configure.Group == "" {
		return s.answerJob(c, job.id)
	}
	return s.command(c, job.id, &schema.Command{Op: &schema.Command_Configure{Configure: configure}})
}

func configuration(job snapshot, change client.Change) *schema.Configure {
	settings := job.record.Settings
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
	configure := &schema.Configure{Job: job.id, Settings: settings, Fields: fields, Group: change.Group}
	if job.view.Members != nil {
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
		return invalid("a job can have at most %d labels, and be shared with at most as many analysts", maxListed)
	}
	for _, label := range settings.Labels {
		if label == "" {
			return invalid("a label cannot be empty")
		}
		if err := checkText("a label", label); err != nil {
			return err
		}
	}
	return checkText("name", settings.Name)
}

// checkText holds all that people name to the job file's rule for a name.
func checkText(what, text string) error { return invalidIf(jobfile.CheckLabel(what, text)) }

// checkAnalysts refuses a misspelt name, which would otherwise share a job with whoever takes it later.
func (s *server) checkAnalysts(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return s.check(func(l *ledger.Ledger) error {
		for _, name := range names {
			if account := l.Account(name); account == nil || account.Role != schema.Role_ROLE_ANALYST {
				return invalid("there is no analyst %.80q", name)
			}
		}
		return nil
	})
}

// command commits a command for a job, and answers with that job, or with the one that the command has made.
func (s *server) command(c *call, job uint64, command *schema.Command) (any, error) {
	outcome, err := s.do(c, command)
	if err != nil {
		return nil, err
	}
	return s.answerJob(c, cmp.Or(outcome.Job, job))
}

func (s *server) cancelJob(c *call, job snapshot) (any, error) {
	return s.command(c, job.id, &schema.Command{Op: &schema.Command_Cancel{Cancel: job.id}})
}

func (s *server) sealJob(c *call, job snapshot) (any, error) {
	var parked []uint64
	err := s.check(func(l *ledger.Ledger) error {
		var more room.Request
		for _, j := range slices.DeleteFunc(l.ToSeal(job.id), (*ledger.Job).Unfinished) {
			more.Add(j.Need())
			if err := checkMayGoOn(l, j); err != nil {
				return err
			}
			if j.Parked() {
				parked = append(parked, j.ID())
			}
		}
		if more.Jobs == 0 {
			return nil
		}
		return checkOpenJobs(l, job.view.Analyst, more)
	})
	for i := 0; i < len(parked) && err == nil; i++ {
		_, err = s.commit(c, &schema.Command{Op: &schema.Command_Unpark{Unpark: parked[i]}})
	}
	if err != nil {
		return nil, err
	}
	return s.command(c, job.id, &schema.Command{Op: &schema.Command_Seal{Seal: job.id}})
}

func (s *server) deleteJob(c *call, job snapshot) (any, error) {
	command := &schema.Command{Op: &schema.Command_Delete{Delete: job.id}}
	if word := c.parameter("runs"); word != "" {
		runs, known := schema.Runs_value["RUNS_"+strings.ToUpper(word)]
		if !known {
			return nil, invalid("runs is %.40q, but must be all, earlier or latest", word)
		}
		command.Op = &schema.Command_DeleteRuns{DeleteRuns: &schema.DeleteRuns{Set: job.id, Runs: schema.Runs(runs)}}
	}
	_, err := s.do(c, command)
	return struct{}{}, err
}

func (s *server) upholdJob(c *call) (any, error) {
	id, err := ledger.ParseJobName(c.PathValue("job"))
	if err == nil {
		_, err = s.do(c, &schema.Command{Op: &schema.Command_Uphold{Uphold: id}})
	}
	return struct{}{}, err
}

func (s *server) extendJob(c *call, extension client.Extension) (any, error) {
	return s.withFiles(c, func() (any, error) { return s.extend(c, extension) })
}

func (s *server) extend(c *call, extension client.Extension) (any, error) {
	parent, err := s.ownJob(c)
	if err != nil {
		// A retry must find its job, though the base may have been deleted since the first try.
		if earlier, _ := read(s, func(l *ledger.Ledger) (uint64, error) {
			return earlierExtension(l, c, extension), nil
		}); earlier != 0 {
			return s.answerJob(c, earlier)
		}
		return nil, err
	}
	if err := parent.refuseSet(); err != nil {
		return nil, err
	}
	terms, order := *parent.contract, parent.record.Order
	// It takes over its base's rows with no vote, so nothing else would count them before they are stored.
	resultBytes := parent.record.KeptBytes
	if parent.record.Bulky { // that counts only its root, since its subtrees are objects, and they have the same rows again
		resultBytes *= 2
	}
	order.ConcatBytes = max(order.ConcatBytes, room.RowBytesEach(&terms, reduce.LeastLevel(parent.record.LeastLevel), resultBytes))
	terms.Shards, order.Key, order.Extends = extension.Shards, extension.Key, parent.id
	settings := &schema.Settings{Name: parent.view.Name, Labels: parent.view.Labels, Priority: parent.view.Priority, Columns: parent.record.Settings.Columns}
	return s.submit(c, &terms, &schema.Submit{Order: order, Settings: settings})
}

func earlierExtension(l *ledger.Ledger, c *call, extension client.Extension) (id uint64) {
	base, err := ledger.ParseJobName(c.PathValue("job"))
	j := l.JobByKey(c.account.Name, extension.Key)
	if err != nil || j == nil || j.Deleted() || j.Order().Extends != base || j.Contract().Shards != extension.Shards {
		return 0
	}
	return j.ID()
}

func (s *server) stopJob(c *call, stop client.Stop) (any, error) {
	return s.withFiles(c, func() (any, error) { return s.stop(c, stop) })
}

func (s *server) stop(c *call, stop client.Stop) (any, error) {
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	if err := s.check(func(l *ledger.Ledger) error { return checkMayResume(l, job.id, true) }); err != nil { // a stop ends a pause
		return nil, err
	}
	if job.view.Members != nil {
		return s.stopSet(c, job.id, stop)
	}
	// A screened job loses its result while it is being sealed. A stop from before that must not cancel it when repeated.
	repeated, err := read(s, func(l *ledger.Ledger) (bool, error) {
		return l.JobByKey(job.record.Order.Analyst, rerunKey(job, stop.Shards)) != nil, nil
	})
	if err != nil {
		return nil, err
	}
	if (repeated || job.record.Result != nil) && stop.Shards > 0 && stop.Shards < job.contract.Shards {
		return s.runAgainShorter(c, job, stop.Shards)
	}
	request := &schema.Stop{Job: job.id, NewId: coordinator.NewID(), Shards: stop.Shards}
	err = s.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		request.Searched, request.Slots = d.SearchedThrough(job.id), uint32(d.Slots(job.id))
		switch j := l.Job(job.id); {
		case stop.Shards >= job.contract.Shards || !j.Unfinished():
			return nil
		case stop.Shards > 0:
			return l.CheckNoneRestsOn(j)
		default:
			return cmp.Or(l.CheckNoneRestsOn(j), checkLoss(l, j))
		}
	})
	if err != nil {
		return nil, err
	}
	return s.command(c, job.id, &schema.Command{Op: &schema.Command_Stop{Stop: request}})
}

// checkLoss keeps one slow, early shard from costing nearly all of a job's work, since a stop cannot be undone.
func checkLoss(l *ledger.Ledger, j *ledger.Job) error {
	if first := l.KeptShards(j); first < j.Screened()/ledger.LeastKept {
		return refuse(http.StatusConflict, "job %s has done %d shards, but not shard %d, so nearly all would be lost. Say how many first shards to keep, such as --shards %[2]d: any gaps among them are run",
			ledger.JobName(j.ID()), j.Screened(), first)
	}
	return nil
}

func rerunKey(job snapshot, shards uint64) string {
	return fmt.Sprintf("stop:%s:%d", job.view.ID, shards)
}

// runAgainShorter is for a job that ended before it could be stopped. It has dropped the values that a shorter one needs.
func (s *server) runAgainShorter(c *call, job snapshot, shards uint64) (any, error) {
	terms, order := *job.contract, job.record.Order
	terms.Shards, order.Key, order.Extends = shards, rerunKey(job, shards), 0
	// The key of a deleted job is spent, so each rerun that was deleted gives the next one its key.
	err := s.check(func(l *ledger.Ledger) (err error) {
		for j := l.JobByKey(order.Analyst, order.Key); j != nil && j.Deleted(); j = l.JobByKey(order.Analyst, order.Key) {
			order.Key = rerunKey(job, shards) + ":after:" + ledger.JobName(j.ID())
		}
		if earlier := l.JobByKey(order.Analyst, order.Key); earlier != nil {
			order.Assurance, order.Group = earlier.Order().Assurance, earlier.Order().Group // the longer job's may have changed since
		} else {
			order.Group, err = l.GroupOfRerun(l.Job(job.id))
		}
		if !l.PassesOnItsPlace(l.Job(job.id)) {
			order.Place = ""
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	settings := job.record.Settings
	settings.Paused, settings.Report, settings.PrivateReport = false, nil, nil
	return s.submit(c, &terms, &schema.Submit{Order: order, Settings: settings, Afresh: order.Set != 0})
}
