package api

import (
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (s *server) listLoads(*call) (any, error) {
	return read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (any, error) {
		list := client.LoadList{Jobs: []client.Load{}}
		for _, j := range l.OpenJobs() {
			if j.Running() {
				list.Jobs = append(list.Jobs, client.Load{
					ID: ledger.JobName(j.ID()), Analyst: j.Order().Analyst, State: stateOf(j),
					Shards: j.Contract().Shards, Screened: j.Screened(), Runs: j.Runs(), Submitted: timeOf(j.Submitted()),
				})
			}
		}
		return list, nil
	})
}

func (s *server) cancelAnyJob(c *call) (any, error) {
	id, err := ledger.ParseJobName(c.PathValue("job"))
	if err == nil {
		_, err = s.do(c, &schema.Command{Op: &schema.Command_Cancel{Cancel: id}})
	}
	if err != nil {
		return nil, err
	}
	return s.listLoads(c)
}
