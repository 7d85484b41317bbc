package api

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// addKeptInputs fills in each kept input from the outputs of the job that has its files. It returns those jobs, as they were read.
func (s *server) addKeptInputs(c *call, wanted map[string]client.KeptInput, terms *contract.Contract, order *schema.Order) (sources []jobfile.Source, _ error) {
	if len(wanted) == 0 {
		return nil, nil
	}
	defer c.releaseOutputs()
	order.KeptBy = make([]uint64, len(terms.Inputs))
	var root *reduce.Value
	for i, input := range terms.Inputs {
		kept, isKept := wanted[input.Name]
		if !isKept {
			continue
		}
		job, err := s.keeperOf(c, input.Name, kept)
		if err != nil {
			return nil, err
		}
		output, err := job.contract.FilesOutput(kept.Output)
		if err != nil {
			return nil, invalid("input %q: %v", input.Name, err)
		}
		if len(sources) == 0 || sources[len(sources)-1].Job != job.view.ID {
			c.releaseOutputs()
			if root, err = s.rootOf(c, job); err != nil {
				return nil, err
			}
			if err := jobfile.CheckSource(terms, root); err != nil {
				return nil, invalid("input %q: %v", input.Name, err)
			}
			sources = append(sources, jobfile.Source{Job: job.view.ID, OutputsHash: contract.HashOf(root.Encode())})
		}
		terms.Inputs[i], order.KeptBy[i] = inputs.KeptInput(job.contract, kept.Output, root.Digest(output)), job.id
		terms.Inputs[i].Name = input.Name
	}
	return sources, nil
}

// keeperOf returns the job that a kept input names, if the caller may read it.
func (s *server) keeperOf(c *call, name string, kept client.KeptInput) (snapshot, error) {
	id, err := read(s, func(l *ledger.Ledger) (string, error) {
		if kept.Result == (contract.Hash{}) {
			return kept.Job, nil
		}
		for _, id := range l.SourcesFor(c.account.Name, kept.Result, kept.Job) {
			if mayRead(c.account.Name, l.Job(id)) {
				return ledger.JobName(id), nil
			}
		}
		return "", refuse(http.StatusNotFound, "input %q: this pool shows you no sealed job with the result %.12s…, so it lacks those files: submit the job that makes them first", name, kept.Result)
	})
	if err != nil {
		return snapshot{}, err
	}
	job, err := s.readJob(c, id, listsNone)
	return job, cmp.Or(err, job.refuseSet())
}

// checkMayReadFiles refuses an analyst from whom the files of another's job have been taken back.
func checkMayReadFiles(l *ledger.Ledger, analyst string, sources ...uint64) error {
	for _, id := range sources {
		if j := l.Job(id); j != nil && j.Order().Analyst != analyst && !mayRead(analyst, j) {
			return refuse(http.StatusForbidden, "it reads the files of job %s, which is no longer shared with you", ledger.JobName(id))
		}
	}
	return nil
}

// checkMayGoOn asks that for a job which exists. The files of a source that was only deleted stay for its sake.
func checkMayGoOn(l *ledger.Ledger, j *ledger.Job) error {
	sources := slices.DeleteFunc(slices.Clone(j.Order().KeptBy), func(id uint64) bool {
		return id == 0 || l.Job(id).Deleted() && !l.Job(id).WasTakenBackFrom(j.Order().Analyst)
	})
	return checkMayReadFiles(l, j.Order().Analyst, sources...)
}

// checkMayResume asks that for a job that stands still, or for each of a set's that a resumption or a stop may run.
func checkMayResume(l *ledger.Ledger, id uint64, stops bool) (err error) {
	jobs := []*ledger.Job{l.Job(id)}
	if set := l.Set(id); set != nil {
		cutsFailedJobs := stops && set.Record().Kind == schema.SetKind_SET_KIND_SWEEP
		jobs = slices.DeleteFunc(slices.Clone(set.Jobs()), func(j *ledger.Job) bool {
			mayRun := j.Running() || (j.WorkKept() || j.FirstShardsKept() && cutsFailedJobs) && set.IsCurrent(j)
			return !mayRun
		})
	}
	for _, j := range jobs {
		if j != nil && (j.Unfinished() || j.FirstShardsKept()) && stateOf(j) != client.Running {
			err = cmp.Or(err, checkMayGoOn(l, j))
		}
	}
	return err
}

// lostKeptFiles says so if some of the files that a job reads must be made again. Its agents would only say that they cannot fetch them.
func lostKeptFiles(l *ledger.Ledger, j *ledger.Job) string {
	for _, id := range j.Order().KeptBy {
		if id == 0 {
			continue
		}
		if mender := l.MenderOf(l.Job(id)); mender != nil {
			why := "it reads the files of job " + l.SourceName(j.Order().Analyst, id) + ", and the pool has lost some of those: "
			if stateOf(mender) == client.Running {
				return why + "it makes them again"
			}
			return why + "that job's analyst must resume or delete the job that makes them again"
		}
	}
	return ""
}

// getOutputPart lets an analyst's own machine read the files that a job has kept, as a later job's shards would.
func (s *server) getOutputPart(c *call) (any, error) {
	all, err := s.keptFiles(c)
	if err != nil {
		return nil, err
	}
	return s.sendPart(c, all.job.id, all.output, all.end)
}

// getInputPart does the same for the files that a job reads.
func (s *server) getInputPart(c *call, job snapshot) (any, error) {
	var input contract.Input
	source, err := read(s, func(l *ledger.Ledger) (source uint64, _ error) {
		if j := l.Job(job.id); j != nil {
			input, source = j.KeptInput(c.PathValue("name"))
		}
		return source, checkMayReadFiles(l, c.account.Name, source)
	})
	if err != nil {
		return nil, err
	}
	return s.sendPart(c, source, input.Source.Output, input.Source.Shards)
}

func (s *server) sendPart(c *call, job uint64, output string, files uint64) (any, error) {
	part, found := inputs.ParseKeptPart(c.PathValue("part"), files)
	if !found {
		return nil, refuse(http.StatusNotFound, "there are no kept files of that name with the part %.40q", c.PathValue("part"))
	}
	data, err := s.parts.Read(c.Context(), job, output, part)
	if err != nil {
		return nil, err
	}
	return resumed(c, download{"application/octet-stream", "", copying(bytes.NewReader(data))}), nil
}
