package control

import (
	"fmt"
	"net/http"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A stop that names no shards must keep at least one in leastKept of those that are done.
const leastKept = 4

// StopJob answers POST /jobs/{job}/stop.
func (s *Server) StopJob(c *gate.Call, stop client.Stop) (any, error) {
	return s.uploads.WithFiles(c, func() (any, error) { return s.stop(c, stop) })
}

func (s *Server) stop(c *gate.Call, stop client.Stop) (any, error) {
	job, err := s.jobs.OwnJob(c)
	if err != nil {
		return nil, err
	}
	if job.View.Members != nil {
		return s.stopSet(c, job.ID, stop)
	}
	// A screened job loses its result while it is being sealed. A stop from before that must not cancel it when repeated.
	repeated, err := gate.Read(s.gate, func(l *ledger.Ledger) (bool, error) {
		return l.JobByKey(job.Record.Order.Analyst, rerunKey(job, stop.Shards)) != nil, nil
	})
	if err != nil {
		return nil, err
	}
	if (repeated || job.Record.Result != nil) && stop.Shards > 0 && stop.Shards < job.Contract.Shards {
		return s.runAgainShorter(c, job, stop.Shards)
	}
	request := &schema.Stop{Job: job.ID, NewId: coordinator.NewID(), Shards: stop.Shards}
	err = s.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		request.Searched, request.Slots = d.SearchedThrough(job.ID), uint32(d.Slots(job.ID))
		if stop.Shards > 0 {
			return nil
		}
		return checkLoss(l.Job(job.ID))
	})
	if err != nil {
		return nil, err
	}
	return s.jobs.Command(c, job.ID, &schema.Command{Op: &schema.Command_Stop{Stop: request}})
}

// checkLoss keeps one slow, early shard from costing nearly all of a job's work, since a stop cannot be undone.
func checkLoss(j *ledger.Job) error {
	if !j.Unfinished() {
		return nil
	}
	if first := j.SettledPrefix(); first < j.Screened()/leastKept {
		return refuse.With(http.StatusConflict, "job %s has done %d shards, but not shard %d, so nearly all would be lost. Say how many first shards to keep, such as --shards %[2]d: any gaps among them are run",
			ledger.JobName(j.ID()), j.Screened(), first)
	}
	return nil
}

func rerunKey(job jobs.Snapshot, shards uint64) string {
	return fmt.Sprintf("stop:%s:%d", job.View.ID, shards)
}

// runAgainShorter is for a job that ended before it could be stopped. It has dropped the values that a shorter one needs.
func (s *Server) runAgainShorter(c *gate.Call, job jobs.Snapshot, shards uint64) (any, error) {
	terms, order := *job.Contract, job.Record.Order
	terms.Shards, order.Key, order.Extends = shards, rerunKey(job, shards), 0
	// The key of a deleted job is spent, so each rerun that was deleted gives the next one its key.
	err := s.gate.Check(func(l *ledger.Ledger) error {
		for j := l.JobByKey(order.Analyst, order.Key); j != nil && j.Deleted(); j = l.JobByKey(order.Analyst, order.Key) {
			order.Key = rerunKey(job, shards) + ":after:" + ledger.JobName(j.ID())
		}
		if earlier := l.JobByKey(order.Analyst, order.Key); earlier != nil {
			order.Assurance = earlier.Order().Assurance // the longer job may have been sealed since
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	settings := job.Record.Settings
	settings.Paused, settings.Report, settings.PrivateReport = false, nil, nil
	return s.submit(c, &terms, &schema.Submit{Order: order, Settings: settings, Afresh: order.Set != 0})
}

func (s *Server) stopSet(c *gate.Call, id uint64, stop client.Stop) (any, error) {
	request := &schema.StopSet{Set: id, Seed: coordinator.NewID(), Shards: stop.Shards}
	var release func()
	err := s.node.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		set := l.Set(id)
		if set == nil {
			return gate.NoSuchJob(ledger.JobName(id))
		}
		for _, j := range set.Jobs() {
			if j.Unfinished() {
				request.Jobs = append(request.Jobs, &schema.Stop{Job: j.ID(), Searched: d.SearchedThrough(j.ID()), Slots: uint32(d.Slots(j.ID()))})
			}
		}
		length, cuts, err := l.PlanStop(set, stop.Shards)
		var reruns room.Request
		for _, cut := range cuts {
			if cut.Rerun != nil && !cut.Rerun.Unfinished() {
				terms := *cut.Rerun.Contract()
				terms.Shards = length
				reruns.Add(room.NeedOf(&terms, cut.Rerun.Order()))
			}
		}
		if reruns.Jobs > 0 {
			release, err = s.bookJobs(l, c.Account.Name, reruns)
		}
		return err
	})
	if release != nil {
		defer release()
	}
	if err != nil {
		return nil, err
	}
	return s.jobs.Command(c, id, &schema.Command{Op: &schema.Command_StopSet{StopSet: request}})
}
