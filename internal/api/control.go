package api

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// maxListed bounds a job's labels, and the analysts that it is shared with, since every list of jobs carries them.
const maxListed = 100

func (s *server) changeJob(c *call) (any, error) {
	var change client.Change
	if err := c.decode(&change); err != nil {
		return nil, err
	}
	s.editing.Lock()
	defer s.editing.Unlock()
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	configure := configuration(job, change)
	if change.Timeout != "" {
		timeout, ok := jobfile.ParseTimeout(change.Timeout)
		if !ok {
			return nil, invalid("timeout must be %s", jobfile.TimeoutForm)
		}
		configure.TimeoutMs = uint64(max(timeout.Milliseconds(), 1))
	}
	if err := cmp.Or(checkSettings(configure.Settings), s.checkAnalysts(change.Share)); err != nil {
		return nil, err
	}
	if len(configure.Fields) == 0 && configure.TimeoutMs == 0 {
		return s.withReceipt(job), nil
	}
	return s.command(c, job, &schema.Command{Op: &schema.Command_Configure{Configure: configure}})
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
	return &schema.Configure{Job: job.id, Settings: settings, Fields: fields}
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
func checkText(what, text string) error {
	if err := jobfile.CheckLabel(what, text); err != nil {
		return invalid("%v", err)
	}
	return nil
}

// checkAnalysts refuses a misspelt name, which would otherwise share a job with whoever takes it later.
func (s *server) checkAnalysts(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return s.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for _, name := range names {
			if account := l.Account(name); account == nil || account.Role != schema.Role_ROLE_ANALYST {
				return invalid("there is no analyst %.80q", name)
			}
		}
		return nil
	})
}

// command commits a command for a job, and answers with the job.
func (s *server) command(c *call, job snapshot, command *schema.Command) (any, error) {
	if _, err := s.do(c, command); err != nil {
		return nil, err
	}
	return s.answerJob(c, job.id)
}

func (s *server) cancelJob(c *call) (any, error) {
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	return s.command(c, job, &schema.Command{Op: &schema.Command_Cancel{Cancel: job.id}})
}

func (s *server) sealJob(c *call) (any, error) {
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	return s.command(c, job, &schema.Command{Op: &schema.Command_Seal{Seal: job.id}})
}

func (s *server) deleteJob(c *call) (any, error) {
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	_, err = s.do(c, &schema.Command{Op: &schema.Command_Delete{Delete: job.id}})
	return struct{}{}, err
}
