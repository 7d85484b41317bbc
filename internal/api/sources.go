package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// addAllSources has an order rest on all that its submission names.
func (s *server) addAllSources(c *call, submission client.Submission, terms *contract.Contract, order *schema.Order) error {
	if order.Key == "" && len(submission.RestsOn)+len(submission.KeptInputs)+len(submission.Sources) == 0 {
		return nil
	}
	repeated, err := read(s, func(l *ledger.Ledger) (bool, error) {
		return repeatSources(l, l.JobByKey(c.account.Name, order.Key), submission.KeptInputs, terms, order), nil
	})
	if repeated || err != nil {
		return err
	}
	if order.RestsOn, err = s.findSources(c, submission.RestsOn); err != nil {
		return err
	}
	keepers, err := s.addKeptInputs(c, submission.KeptInputs, terms, order)
	if err != nil {
		return err
	}
	return s.addSources(c, order, submission.Sources, keepers...)
}

// repeatSources gives a repeat the sources of the job that its key has made, since they may be unshared, deleted
// or changed by now. It makes no new job, whatever else it says. If it names other kept files, it is no repeat.
func repeatSources(l *ledger.Ledger, earlier *ledger.Job, wanted map[string]client.KeptInput, terms *contract.Contract, order *schema.Order) bool {
	if earlier == nil || earlier.Deleted() {
		return false
	}
	for i, input := range terms.Inputs {
		kept, isKept := wanted[input.Name]
		if !isKept {
			continue
		}
		had, source := earlier.KeptInput(input.Name)
		if source == 0 || had.Source.Output != kept.Output {
			return false
		}
		if kept.Job != ledger.JobName(source) && !slices.Equal(kept.Result[:], l.Job(source).Result().GetHash()) {
			return false
		}
		terms.Inputs[i] = had
	}
	order.RestsOn, order.KeptBy = slices.Clone(earlier.Order().RestsOn), slices.Clone(earlier.Order().KeptBy)
	return true
}

var errTwoGroups = refuse(http.StatusConflict, "it reads from a job that is kept to a group, so it cannot run in another group or read from one")

// shownGroup is the group that holds now, and not the order's, since clients give it to new jobs on the same inputs.
func shownGroup(groups ledger.Groups, j *ledger.Job) string {
	if group := groups.Of(j); group != ledger.Nobody {
		return group
	}
	return shownForNobody
}

const shownForNobody = "(no machine: it has the data of two groups)"

// checkGroupName refuses what [shownGroup] gives in place of a name, since a job in that group would wait for ever.
func checkGroupName(group string) error {
	if group == shownForNobody {
		return refuse(http.StatusConflict, "that is the group of a job that has the data of two groups, which no machine may run")
	}
	return checkText("group", group)
}

// checkGroup refuses a new job that no machine could run, or of which nobody can tell who may.
func checkGroup(l *ledger.Ledger, order *schema.Order) error {
	switch group := l.GroupFor(order); {
	case group == ledger.Nobody:
		return errTwoGroups
	case group != "":
		return nil
	}
	if source := l.SourceOfUnknownGroup(order); source != nil {
		return refuse(http.StatusConflict, "it reads from job %s, which was deleted before release 0.6.0, so the pool cannot tell whether that was kept to a group: "+
			"give this job a group, or run that one again", l.SourceName(order.Analyst, source.ID()))
	}
	return nil
}

// findSources returns the jobs that some results come from. The parameter sealed_as may name the first ones' jobs.
func (s *server) findSources(c *call, results []contract.Hash) ([]uint64, error) {
	if len(results) > client.MaxRestsOn {
		return nil, invalid("rests_on has %d results, but may have %d", len(results), client.MaxRestsOn)
	}
	if len(results) == 0 {
		return nil, nil
	}
	sealedAs := append(strings.Split(c.parameter("sealed_as"), ","), make([]string, len(results))...)
	return read(s, func(l *ledger.Ledger) (jobs []uint64, _ error) {
		for i, hash := range results {
			jobs = append(jobs, l.SourcesFor(c.account.Name, hash, sealedAs[i])...)
		}
		return jobs, nil
	})
}

// addSources has an order rest on the jobs that it names by their ids, and on those whose files it reads.
func (s *server) addSources(c *call, order *schema.Order, sources []jobfile.Source, keepers ...jobfile.Source) error {
	if len(sources) > client.MaxRestsOn {
		return invalid("sources has %d jobs, but may have %d", len(sources), client.MaxRestsOn)
	}
	if len(sources)+len(keepers)+len(order.RestsOn) == 0 {
		return nil
	}
	return s.check(func(l *ledger.Ledger) error {
		read := map[uint64]contract.Hash{}
		for _, source := range slices.Concat(sources, keepers) {
			id, err := ledger.ParseJobName(source.Job)
			j, hash := l.Job(id), source.OutputsHash
			switch says := hash != (contract.Hash{}); {
			case err != nil || !mayRead(c.account.Name, j):
				return noSuchJob(source.Job)
			case !says && !j.Sealed():
				return refuse(http.StatusConflict, "job %s is not sealed, so give the outputs_hash of what was read of it", ledger.JobName(id))
			case says && hash != cmp.Or(read[id], hash), says && j.Sealed() && !slices.Equal(hash[:], j.Result().Root):
				return refuse(http.StatusConflict, "job %s has other outputs than were read of it, as after sealing has changed them: read them again", ledger.JobName(id))
			case !j.Sealed() && read[id] != hash:
				read[id], order.Readings = hash, append(order.Readings, &schema.Reading{Job: id, Root: hash[:]})
			}
			order.RestsOn = append(order.RestsOn, id)
		}
		slices.Sort(order.RestsOn)
		order.RestsOn = slices.Compact(order.RestsOn)
		return nil
	})
}
