package api

import (
	"fmt"
	"net/http"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A stop that names no shards must keep at least one in leastKept of those that are done.
const leastKept = 4

func (s *server) stopJob(c *call) (any, error) {
	var stop client.Stop
	if err := c.decode(&stop); err != nil {
		return nil, err
	}
	job, err := s.ownJob(c)
	if err != nil {
		return nil, err
	}
	if job.record.Result != nil && stop.Shards > 0 && stop.Shards < job.contract.Shards {
		return s.runAgainShorter(c, job, stop.Shards)
	}
	request := &schema.Stop{Job: job.id, NewId: coordinator.NewID(), Shards: stop.Shards}
	err = s.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		request.Searched = d.SearchedThrough(job.id)
		if stop.Shards > 0 {
			return nil
		}
		return checkLoss(l.Job(job.id))
	})
	if err != nil {
		return nil, err
	}
	outcome, err := s.do(c, &schema.Command{Op: &schema.Command_Stop{Stop: request}})
	if err != nil {
		return nil, err
	}
	return s.answerJob(c, outcome.Job)
}

// checkLoss keeps one slow, early shard from costing nearly all of a job's work, since a stop cannot be undone.
func checkLoss(j *ledger.Job) error {
	if !j.Running() && !j.WorkKept() {
		return nil
	}
	if first := j.SettledPrefix(); first < j.Screened()/leastKept {
		return refuse(http.StatusConflict, "job %s has done %d shards, but not shard %d, so nearly all would be lost. Say how many first shards to keep, such as --shards %[2]d: any gaps among them are run",
			ledger.JobName(j.ID()), j.Screened(), first)
	}
	return nil
}

// runAgainShorter is for a job that ended before it could be stopped. It has dropped the values that a shorter one needs.
func (s *server) runAgainShorter(c *call, job snapshot, shards uint64) (any, error) {
	terms, order := *job.contract, job.record.Order
	terms.Shards, order.Key, order.Extends = shards, fmt.Sprintf("stop:%s:%d", job.view.ID, shards), 0
	settings := job.record.Settings
	settings.Report, settings.PrivateReport = nil, nil
	return s.submit(c, &terms, order, settings)
}
