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

// findSources returns the jobs that some results come from. The parameter sealed_as may name the first ones' jobs.
func (s *server) findSources(c *call, results []contract.Hash) ([]uint64, error) {
	if len(results) > client.MaxRestsOn {
		return nil, invalid("rests_on has %d results, but may have %d", len(results), client.MaxRestsOn)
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
