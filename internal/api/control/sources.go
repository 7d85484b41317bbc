package control

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// findSources returns the jobs that some results come from. The parameter sealed_as may name the first ones' jobs.
func (s *Server) findSources(c *gate.Call, results []contract.Hash) ([]uint64, error) {
	if len(results) > client.MaxRestsOn {
		return nil, refuse.Invalid("rests_on has %d results, but may have %d", len(results), client.MaxRestsOn)
	}
	sealedAs := append(strings.Split(c.Parameter("sealed_as"), ","), make([]string, len(results))...)
	return gate.Read(s.gate, func(l *ledger.Ledger) (jobs []uint64, _ error) {
		for i, hash := range results {
			jobs = append(jobs, l.SourcesFor(c.Account.Name, hash, sealedAs[i])...)
		}
		return jobs, nil
	})
}

// addSources has an order rest on the jobs that it names by their ids, and on those whose files it reads.
func (s *Server) addSources(c *gate.Call, order *schema.Order, sources []jobfile.Source, keepers ...jobfile.Source) error {
	if len(sources) > client.MaxRestsOn {
		return refuse.Invalid("sources has %d jobs, but may have %d", len(sources), client.MaxRestsOn)
	}
	return s.gate.Check(func(l *ledger.Ledger) error {
		read := map[uint64]contract.Hash{}
		for _, source := range slices.Concat(sources, keepers) {
			id, err := ledger.ParseJobName(source.Job)
			j, hash := l.Job(id), source.OutputsHash
			switch says := hash != (contract.Hash{}); {
			case err != nil || !gate.MayRead(c.Account.Name, j):
				return gate.NoSuchJob(source.Job)
			case !says && !j.Sealed():
				return refuse.With(http.StatusConflict, "job %s is not sealed, so give the outputs_hash of what was read of it", ledger.JobName(id))
			case says && hash != cmp.Or(read[id], hash), says && j.Sealed() && !slices.Equal(hash[:], j.Result().Root):
				return refuse.With(http.StatusConflict, "job %s has other outputs than were read of it, as after sealing has changed them: read them again", ledger.JobName(id))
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

// addKeptInputs fills in each kept input from the outputs of the job that has its files. It returns those jobs, as they were read.
func (s *Server) addKeptInputs(c *gate.Call, wanted map[string]client.KeptInput, terms *contract.Contract, order *schema.Order) (sources []jobfile.Source, _ error) {
	if len(wanted) == 0 {
		return nil, nil
	}
	defer c.ReleaseMemory()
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
		output, err := job.Contract.FilesOutput(kept.Output)
		if err != nil {
			return nil, refuse.Invalid("input %q: %v", input.Name, err)
		}
		if len(sources) == 0 || sources[len(sources)-1].Job != job.View.ID {
			c.ReleaseMemory()
			if root, err = s.results.RootOf(c, job); err != nil {
				return nil, err
			}
			sources = append(sources, jobfile.Source{Job: job.View.ID, OutputsHash: contract.HashOf(root.Encode())})
		}
		terms.Inputs[i], order.KeptBy[i] = inputs.KeptInput(job.Contract, kept.Output, root.Digest(output)), job.ID
		terms.Inputs[i].Name = input.Name
	}
	return sources, nil
}

// keeperOf returns the job that a kept input names, if the caller may read it.
func (s *Server) keeperOf(c *gate.Call, name string, kept client.KeptInput) (jobs.Snapshot, error) {
	id, err := gate.Read(s.gate, func(l *ledger.Ledger) (string, error) {
		if kept.Result == (contract.Hash{}) {
			return kept.Job, nil
		}
		for _, id := range l.SourcesFor(c.Account.Name, kept.Result, kept.Job) {
			if gate.MayRead(c.Account.Name, l.Job(id)) {
				return ledger.JobName(id), nil
			}
		}
		return "", refuse.With(http.StatusNotFound, "input %q: this pool shows you no sealed job with the result %.12s…, so it lacks those files: submit the job that makes them first", name, kept.Result)
	})
	if err != nil {
		return jobs.Snapshot{}, err
	}
	job, err := s.jobs.ReadJob(c, id)
	return job, cmp.Or(err, job.RefuseSet())
}
