// Package monitor tells operators what a pool is doing: it has a coordinator's metrics, and keeps the record of the last day.
//
// It only reads what the coordinator has anyway, so a vote costs nothing more for it. It looks at a sample of
// a large fleet, and at no job that has ended. docs/monitoring.md lists the metrics, and a test keeps that list true.
package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A Collector reads a coordinator's metrics when it is scraped.
type Collector struct{ Coordinator *coordinator.Coordinator }

// Describe sends nothing, since which metrics there are depends on who leads.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect sends only once it has let go of the coordinator.
func (c Collector) Collect(out chan<- prometheus.Metric) {
	var all samples
	c.collectState(&all)
	c.collectStorage(&all)
	all.flag("coordinator_leading", "1 on the coordinator that leads.", c.collectLeader(&all) == nil)
	c.collectJobs(&all)
	for _, metric := range all {
		out <- metric
	}
}

type samples []prometheus.Metric

func (s *samples) add(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	*s = append(*s, prometheus.MustNewConstMetric(prometheus.NewDesc("tidepool_"+name, help, nil, labels), kind, value))
}

func (s *samples) gauge(name, help string, value float64) {
	s.add(prometheus.GaugeValue, name, help, value, nil)
}

func (s *samples) gaugeBy(label, text, name, help string, value float64) {
	s.add(prometheus.GaugeValue, name, help, value, prometheus.Labels{label: text})
}

func (s *samples) counter(name, help string, value float64) {
	s.add(prometheus.CounterValue, name+"_total", help, value, nil)
}

func (s *samples) flag(name, help string, set bool) {
	if set {
		s.gauge(name, help, 1)
	} else {
		s.gauge(name, help, 0)
	}
}

func (c Collector) collectState(s *samples) {
	differed := map[string]bool{}
	for _, member := range c.Coordinator.Replica().Status().Members {
		if member.Differences > 0 || member.Disagrees {
			differed[member.Name] = true
		}
	}
	totals := c.Coordinator.Totals()
	s.gauge("state_differences", "Coordinators whose state has differed from the others', as far as this one knows.", float64(len(differed)))
	s.flag("halted", "1 if the pool has stopped because it was rolled back.", c.Coordinator.Halted())
	s.flag("sped_up", "1 if a benchmark has shortened the waits in the rules.", totals.SpedUp)
	s.gauge("rules_version", "The version of the rules in force.", float64(totals.Rules))
	s.counter("accepted_shards", "Shards that have got their quorum.", float64(totals.AcceptedShards))
	s.counter("accepted_work_seconds", "How long one ordinary slot would take to run each of those once.", totals.AcceptedSeconds)
	age := math.Inf(1)
	if totals.LastBackup != 0 { // one that a wrong clock has dated ahead must not pass for a new one
		age = c.Coordinator.Date().Sub(time.Unix(totals.LastBackup, 0)).Abs().Seconds()
	}
	s.gauge("backup_age_seconds", "The time since a whole backup was last saved.", age)
}

func (c Collector) collectStorage(s *samples) {
	report, health := c.Coordinator.Objects().Report(), c.Coordinator.Health()
	s.gauge("disk_bytes", "The size of the disk that holds the data folder.", float64(report.TotalBytes))
	s.gauge("disk_room_bytes", "What that disk has free beyond its reserve.", float64(report.Room()))
	s.gauge("object_bytes", "The bulk data that this coordinator holds.", float64(report.HeldBytes))
	s.gauge("missing_objects", "Objects that this coordinator has yet to fetch.", float64(report.Missing))
	s.gauge("lost_objects", "Objects of which it finds no copy anywhere.", float64(report.Lost))
	s.flag("cannot_store", "1 if its last write of an object failed, other than for want of room.", report.Trouble != "")
	// These are zero on all but the leader.
	s.flag("disks_full", "1 while all work is paused because the disks are full.", health.Full)
	s.flag("stalled", "1 while the pool has work and makes no progress.", health.Stall != "")
	s.gauge("overruled_servers", "Servers that have got a value wrong in the last week.", float64(health.Overruled))
	s.gauge("hindered_jobs", "Running jobs that are slowed or stopped by storage.", float64(len(health.Hindrances)))
}

func (c Collector) collectLeader(s *samples) (notLeading error) {
	var g dispatch.Gauges
	var expired, late uint64
	var disputed int
	notLeading = c.Coordinator.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
		g, disputed = d.Gauges(), len(slices.DeleteFunc(slices.Clone(l.DisputedJobs()), (*ledger.Job).Deleted))
		expired, late = d.Losses()
		return nil
	})
	if notLeading != nil {
		return notLeading
	}
	s.counter("expired_lease_shards", "Shards whose leases expired, since this leader began.", float64(expired))
	s.counter("late_answers", "Answers that came after their lease had ended, since this leader began.", float64(late))
	s.counter("released_leases", "Leases that agents gave back, since this leader began.", float64(g.Releases))
	s.gauge("disputed_jobs", "Sealed jobs on which a recheck disagreed.", float64(disputed))
	s.gauge("owed_checks", "Rounds of checks that sealed jobs are owed.", float64(g.OwedChecks))
	s.gauge("owed_check_seconds", "How long one slot would take for those that are due.", g.CheckSeconds)
	s.flag("overloaded", "1 while the fleet could answer faster than the leader can count.", g.Overloaded)
	s.addFleet(g)
	return nil
}

// mostReleases bounds the series that agents can make, since each says what it likes.
const mostReleases = 10

func (s *samples) addFleet(g dispatch.Gauges) {
	s.gauge("slots", "Shards that the connected agents can run at once.", scaled(g, g.Sample.Slots))
	s.gauge("busy_slots", "Slots that hold a lease.", scaled(g, g.Sample.BusySlots))
	s.gauge("offered_slots", "How many ordinary slots would do as much as the agents that may vote.", g.Sample.Capacity*g.Scale)
	for _, standing := range []ledger.Standing{ledger.Novice, ledger.Trusted, ledger.Caught} {
		s.gaugeBy("standing", string(standing), "agents", "Connected agents.", scaled(g, g.Sample.Standings[standing]))
	}
	for release, agents := range Commonest(g.Sample.Versions, mostReleases) {
		s.gaugeBy("release", release, "agent_releases", "Connected agents, by their program's version.", scaled(g, agents))
	}
	for name, part := range g.Analysts {
		s.gaugeBy("analyst", name, "analyst_slots", "Slots that run an analyst's shards.", scaled(g, part.Slots))
		s.gaugeBy("analyst", name, "analyst_due_share", "The part of a busy fleet that is due to an analyst who has work.", part.Due)
	}
}

func scaled(g dispatch.Gauges, inSample int) float64 { return math.Round(float64(inSample) * g.Scale) }

// collectJobs looks at the unfinished jobs, a millisecond at a time.
func (c Collector) collectJobs(s *samples) {
	var running, waiting, unsettled, unconfirmed float64
	notLeading := c.Coordinator.WalkJobs(func(j *ledger.Job, d *dispatch.Dispatcher) bool {
		if !j.Running() {
			return true
		}
		running, unsettled = running+1, unsettled+float64(j.Unsettled())
		if j.Settings().Paused {
			return true
		}
		unconfirmed += float64(d.Unconfirmed(j.ID()))
		if d.Waiting(j.ID()) != "" {
			waiting++
		}
		return true
	})
	if notLeading == nil {
		s.gauge("running_jobs", "Jobs that have not ended.", running)
		s.gauge("waiting_jobs", "Running jobs that lack agents to run them.", waiting)
		s.gauge("unsettled_shards", "Shards of running jobs that still need votes.", unsettled)
		s.gauge("unconfirmed_shards", "Shards that have a vote, and wait for another owner to confirm it.", unconfirmed)
	}
}
